//! The pure step before the node: parsing, hashing and signature checks, which drivers run on many threads.

use std::fmt;

use bytes::Bytes;
use instep_model::{SpaceId, TypeName, codec::Reader, verify_changes};
use instep_wire::{Malformed, Record, ToNode, limits};

use crate::message::{Batch, MARK, Message};

/// How many type names the records of one batch may share.
const SHARED_TYPES: usize = 32;

/// A frame that has been parsed, hashed and checked.
pub struct Incoming(pub(crate) Frame);

impl Incoming {
    /// Whether it is a device's offer of changes.
    pub fn is_offer(&self) -> bool {
        matches!(self.0, Frame::Offer(_))
    }
}

impl fmt::Debug for Incoming {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ids = |records: &[Record]| records.iter().map(|record| record.change.id()).collect::<Vec<_>>();
        match &self.0 {
            Frame::Heartbeat => f.write_str("Heartbeat"),
            Frame::Offer(offer) => write!(f, "Offer({:?}, {:?})", offer.space, ids(&offer.signed)),
            Frame::Peer(Message::Ship { upto, .. }, records) => write!(f, "Ship({upto}, {:?})", ids(&records.concat())),
            Frame::Peer(Message::Follow(follow), _) => {
                write!(f, "Follow({:?}, {:?}, {:?})", follow.view.layout.stage(), follow.lane, follow.cursor)
            }
            Frame::Peer(message, _) => write!(f, "{:.200}", format!("{message:?}")),
            Frame::Device(message) => write!(f, "{:.200}", format!("{message:?}")),
        }
    }
}

pub(crate) enum Frame {
    Heartbeat,
    Offer(Offer),
    Device(ToNode),
    /// With the records of each batch in the message. The first owner has checked their signatures.
    Peer(Message, Vec<Vec<Record>>),
}

pub(crate) struct Offer {
    pub space: SpaceId,
    pub signed: Vec<Record>,
    pub forged: Vec<Record>,
    pub bytes: usize,
}

/// Parses a frame from a device or a node, empty ones included. On an error, close the connection.
pub fn decode(frame: Bytes) -> Result<Incoming, Malformed> {
    let parsed = match frame.split_first() {
        None => Frame::Heartbeat,
        Some((&MARK, message)) => {
            let message = instep_wire::decode(message)?;
            let batches: &[Batch] = match &message {
                Message::Ship { batches, .. } => batches,
                Message::History { batch, .. } => batch.as_slice(),
                _ => &[],
            };
            let records = batches.iter().map(|batch| records(batch.space, &batch.records, usize::MAX));
            let records = records.collect::<Result<_, _>>()?;
            Frame::Peer(message, records)
        }
        Some(_) => match instep_wire::decode(&frame)? {
            ToNode::Offer { space, records } => Frame::Offer(verify_offer(space, &records)?),
            message => Frame::Device(message),
        },
    };
    Ok(Incoming(parsed))
}

fn verify_offer(space: SpaceId, bytes: &Bytes) -> Result<Offer, Malformed> {
    let all = records(space, bytes, limits::OFFER_CHANGES)?;
    let (signed, forged) = match verify_changes(all.iter().map(|record| &record.change)) {
        true => (all, Vec::new()),
        false => all.into_iter().partition(|record| record.change.is_signed()),
    };
    Ok(Offer { space, signed, forged, bytes: bytes.len() })
}

fn records(space: SpaceId, bytes: &Bytes, limit: usize) -> Result<Vec<Record>, Malformed> {
    let (mut input, mut records, mut types) = (Reader::sharing(bytes), Vec::new(), Vec::<TypeName>::new());
    while !input.is_empty() {
        if records.len() == limit {
            return Err(Malformed("too many changes in one offer"));
        }
        let mut record = Record::decode(&mut input, space)?;
        // Records that share their type's name spare the node's thread a cold read and a free for each.
        match types.iter().find(|ty| **ty == record.ty) {
            Some(ty) => record.ty.clone_from(ty),
            None if types.len() < SHARED_TYPES => types.push(record.ty.clone()),
            None => {}
        }
        records.push(record);
    }
    Ok(records)
}
