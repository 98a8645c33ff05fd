//! The pure step before the node: parsing, hashing, and the checks of shapes and signatures, which drivers run on many threads.

use std::fmt;

use bytes::Bytes;
use instep_model::{SpaceId, verify_changes};
use instep_wire::{BatchName, Malformed, Offered, PayloadMessage, Protocol, Record, Standing, ToNode, limits};

use super::{Batch, MARK, Message, PIECE_MARK};

/// A frame that has been parsed, hashed and checked.
pub struct Incoming(pub(crate) Frame);

/// A frame, sorted by the side of the node that takes it.
#[derive(Debug)]
pub enum Sides {
    /// For [`crate::Saver::received`].
    Saver(Incoming),
    /// For [`instep_feed::Feed::received`].
    Feed(Box<ToNode>),
}

impl Incoming {
    /// Which side takes it.
    pub fn sides(self) -> Sides {
        match self.0 {
            Frame::Device(message @ ToNode::Payload(PayloadMessage::Want { .. })) => Sides::Feed(message.into()),
            Frame::Device(
                ToNode::Recall { .. }
                | ToNode::Proof { .. }
                | ToNode::Found { .. }
                | ToNode::Admin(_)
                | ToNode::WantMap
                | ToNode::Payload(_),
            ) => Sides::Saver(self),
            Frame::Device(message) => Sides::Feed(message.into()),
            _ => Sides::Saver(self),
        }
    }

    /// Whether it is empty.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.0, Frame::Heartbeat)
    }

    /// Whether it is a node's frame with changes from its log.
    pub fn has_records(&self) -> bool {
        matches!(&self.0, Frame::Peer(_, batches) if !batches.is_empty())
    }

    /// The change that has lapsed, if it tells a node to give up its log for that.
    pub fn lapsed_change(&self) -> Option<instep_model::ChangeId> {
        if let Frame::Peer(Message::Lapsed(doubt), _) = &self.0 { Some(doubt.change) } else { None }
    }

    /// Whether it is a device's offer of changes.
    pub fn is_offer(&self) -> bool {
        self.offered_space().is_some()
    }

    pub(crate) fn offered_space(&self) -> Option<SpaceId> {
        match self.0 {
            Frame::Offer(Offer { space, .. }) | Frame::Part(Part { space, .. }) => Some(space),
            _ => None,
        }
    }
}

impl fmt::Debug for Incoming {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ids = |records: &[Record]| records.iter().map(|record| record.change.id()).collect::<Vec<_>>();
        match &self.0 {
            Frame::Heartbeat => f.write_str("Heartbeat"),
            Frame::Piece(piece) => write!(f, "Piece({})", piece.len()),
            Frame::Offer(offer) => write!(f, "Offer({:?}, {:?})", offer.space, ids(&offer.signed.records)),
            Frame::Part(part) => write!(f, "Part({:?}, {:?}, {})", part.space, part.batch, part.after),
            Frame::Peer(Message::Ship { upto, .. }, records) => write!(f, "Ship({upto}, {:?})", ids(&records.concat())),
            Frame::Peer(Message::Follow(follow), _) => {
                write!(f, "Follow({:?}, {:?}, {:?})", follow.view.outline.stage, follow.lane, follow.cursor)
            }
            Frame::Peer(message, _) => write!(f, "{:.200}", format!("{message:?}")),
            Frame::Device(message) => write!(f, "{:.200}", format!("{message:?}")),
        }
    }
}

pub(crate) enum Frame {
    Heartbeat,
    Offer(Offer),
    Part(Part),
    Device(ToNode),
    /// With its mark.
    Piece(Bytes),
    /// With the records of each batch in the message. The first owner has checked their signatures.
    Peer(Message, Vec<Vec<Record>>),
}

pub(crate) struct Offer {
    pub space: SpaceId,
    pub standing: Option<Standing>,
    pub signed: Offered,
    /// The batches in which some record is not [valid](are_valid).
    pub invalid: Offered,
    pub bytes: usize,
}

/// A part of a long batch.
pub(crate) struct Part {
    pub space: SpaceId,
    pub standing: Option<Standing>,
    pub batch: BatchName,
    pub after: u32,
    pub records: Vec<Record>,
    pub is_valid: bool,
    /// In place of records.
    pub piece: Option<RecordPiece>,
}

/// Some bytes of one record.
pub(crate) struct RecordPiece {
    pub from: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// Whether a node's frame is a piece of a copy. Those take no parsing, and the copy's own window bounds them.
pub fn is_piece(frame: &[u8]) -> bool {
    frame.first() == Some(&PIECE_MARK)
}

/// Parses a frame of a connection in `protocol`, empty ones included. On an error, close the connection.
///
/// A message that only a later release knows counts as a heartbeat.
pub fn decode_in(protocol: Protocol, frame: Bytes) -> Result<Incoming, Malformed> {
    let parsed = match protocol {
        _ if frame.is_empty() => Frame::Heartbeat,
        Protocol::Device => decode_from_device(&frame)?,
        Protocol::Node => decode_from_node(frame)?,
    };
    Ok(Incoming(parsed))
}

/// [`decode_in`] for a driver that has no handshake, and so goes by the mark that a node's frames begin with.
pub fn decode(frame: Bytes) -> Result<Incoming, Malformed> {
    let is_marked = matches!(frame.first(), Some(&(MARK | PIECE_MARK)));
    decode_in(if is_marked { Protocol::Node } else { Protocol::Device }, frame)
}

fn decode_from_node(frame: Bytes) -> Result<Frame, Malformed> {
    if is_piece(&frame) {
        return Ok(Frame::Piece(frame));
    }
    let message = frame.strip_prefix(&[MARK]).ok_or(Malformed("not a frame of the nodes' protocol"))?;
    let Some(message) = instep_wire::read(message)? else { return Ok(Frame::Heartbeat) };
    let batches: &[Batch] = match &message {
        Message::Ship { batches, .. } | Message::Deletions(batches) => batches,
        Message::History { batch, .. } => batch.as_slice(),
        Message::Stage { slice, .. } => std::slice::from_ref(slice),
        _ => &[],
    };
    let records = batches.iter().map(|batch| Offered::decode(&batch.records, batch.space, usize::MAX));
    let records = records.map(|run| run.map(|run| run.records)).collect::<Result<_, _>>()?;
    Ok(Frame::Peer(message, records))
}

fn decode_from_device(frame: &[u8]) -> Result<Frame, Malformed> {
    let Some(message) = ToNode::read(frame)? else { return Ok(Frame::Heartbeat) };
    Ok(match message {
        ToNode::Offer { space, standing, records } => Frame::Offer(verify_offer(space, standing, &records)?),
        ToNode::OfferPart { space, standing, batch, after, records } => {
            let records = Offered::decode(&records, space, limits::OFFER_CHANGES)?.records;
            let is_valid = are_valid(&records, batch.changes as usize);
            Frame::Part(Part { space, standing, batch, after, is_valid, records, piece: None })
        }
        ToNode::OfferPiece { space, standing, batch, after, from, bytes, is_last } => {
            let piece = Some(RecordPiece { from: from as usize, bytes, is_last });
            Frame::Part(Part { space, standing, batch, after, is_valid: true, records: Vec::new(), piece })
        }
        ToNode::Recall { changes, .. }
            if changes.iter().map(|(_, names)| names.len().max(1)).sum::<usize>() > limits::OFFER_CHANGES =>
        {
            return Err(Malformed("too many changes in one recall"));
        }
        ToNode::Proof { space, proof } if !proof.is_signed(space) => Frame::Heartbeat,
        message => Frame::Device(message),
    })
}

fn are_signed(records: &[Record]) -> bool {
    verify_changes(records.iter().map(|record| &record.change))
}

fn are_in_shape(records: &[Record], changes: usize) -> bool {
    records.iter().all(|record| Offered::is_in_shape(record, changes))
}

/// Whether records are signed, and may be in a batch of so many `changes`. Intake meets no others.
pub(crate) fn are_valid(records: &[Record], changes: usize) -> bool {
    are_in_shape(records, changes) && are_signed(records)
}

fn verify_offer(space: SpaceId, standing: Option<Standing>, bytes: &Bytes) -> Result<Offer, Malformed> {
    let (mut signed, mut invalid) = (Offered::decode(bytes, space, limits::OFFER_CHANGES)?, Offered::default());
    if !signed.batches().all(|batch| are_in_shape(batch, batch.len())) || !are_signed(&signed.records) {
        for batch in std::mem::take(&mut signed).batches() {
            let sorted = if are_valid(batch, batch.len()) { &mut signed } else { &mut invalid };
            sorted.push(batch.iter().cloned());
        }
    }
    Ok(Offer { space, standing, signed, invalid, bytes: bytes.len() })
}
