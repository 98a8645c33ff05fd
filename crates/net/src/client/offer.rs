//! Offering signed changes until all of them are saved.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use instep_model::limits::CHUNK_BYTES;
use instep_model::{ChangeId, PayloadHash, SpaceId, chunk_hash};
use instep_wire::{PayloadKey, PayloadMessage, PayloadPart, Record, Refusal, ToDevice, ToNode, Verdict};

use super::{Attempts, Client, ClientError, Session};

const OFFER_BYTES: usize = 128 << 10;
const OFFER_CHANGES: usize = 1024;
/// The most bytes of offers that await their verdicts.
const WINDOW_BYTES: usize = 2 << 20;
/// A node that is alive but decides nothing for this long is left for another.
const STALL: Duration = Duration::from_secs(8);

impl Client {
    /// Offers `records`, which come parents first, and returns once all are saved. The key needs the right to write in
    /// the space, as do the changes' authors.
    pub async fn offer(&self, space: SpaceId, records: &[Record]) -> Result<(), ClientError> {
        self.offer_with_payloads(space, records, |_| None).await
    }

    /// [`Client::offer`] for changes with large payloads, whose bytes `payload` gives when a node asks for them.
    pub async fn offer_with_payloads(
        &self,
        space: SpaceId,
        records: &[Record],
        payload: impl Fn(&PayloadKey) -> Option<Bytes>,
    ) -> Result<(), ClientError> {
        let unsaved = records.iter().map(|record| record.change.id()).collect();
        let mut offering = Offering { space, records, unsaved, payload, recent_payloads: Vec::new() };
        let mut attempts = Attempts::new(self, space);
        let mut slow_node = None;
        loop {
            let (node, unsaved_before) = (attempts.node(), offering.unsaved.len());
            let Err(mut error) = offering.attempt(self.session(&node)).await else { return Ok(()) };
            // One node's clock may be the wrong one, so it takes two to refuse a time.
            if matches!(error, ClientError::Refused(_, Refusal::AheadOfClock))
                && *slow_node.get_or_insert(node.index) == node.index
            {
                error = ClientError::Unavailable;
            }
            if offering.unsaved.len() < unsaved_before {
                attempts.progressed();
            }
            attempts.failed(node, error).await?;
        }
    }
}

struct Offering<'a, P> {
    space: SpaceId,
    records: &'a [Record],
    unsaved: HashSet<ChangeId>,
    payload: P,
    /// A node asks for a payload chunk by chunk, and making it again may be costly.
    recent_payloads: Vec<(PayloadHash, Bytes)>,
}

impl<P: Fn(&PayloadKey) -> Option<Bytes>> Offering<'_, P> {
    /// Offers each unsaved change once. Whatever the node cannot take is left for the next attempt.
    async fn attempt(&mut self, mut session: Session) -> Result<(), ClientError> {
        let mut unsent = self.records.iter();
        let mut undecided = HashMap::new();
        let mut undecided_bytes = 0;
        let mut setback = None;
        loop {
            while setback.is_none() && undecided_bytes < WINDOW_BYTES && unsent.len() > 0 {
                let mut offer = Vec::new();
                for record in unsent.by_ref().take(OFFER_CHANGES) {
                    let (id, start) = (record.change.id(), offer.len());
                    if self.unsaved.contains(&id) && !undecided.contains_key(&id) {
                        record.encode(&mut offer);
                        undecided.insert(id, offer.len() - start);
                    }
                    if offer.len() >= OFFER_BYTES {
                        break;
                    }
                }
                if !offer.is_empty() {
                    undecided_bytes += offer.len();
                    session.send(&ToNode::Offer { space: self.space, standing: None, records: offer.into() });
                }
            }
            if undecided.is_empty() {
                return setback.map_or(Ok(()), Err);
            }
            match session.receive_within(STALL).await? {
                ToDevice::Verdicts { verdicts, .. } => {
                    for (id, verdict) in verdicts {
                        undecided_bytes -= undecided.remove(&id).unwrap_or(0);
                        match verdict {
                            Verdict::Saved => drop(self.unsaved.remove(&id)),
                            Verdict::Refused(why) => return Err(ClientError::Refused(id, why)),
                            Verdict::Gone => return Err(ClientError::Gone(id)),
                            Verdict::ParentMissing => drop(setback.get_or_insert(ClientError::ParentMissing(id))),
                            Verdict::Contested => setback = Some(ClientError::Contested),
                            Verdict::Unavailable | Verdict::Crowded | Verdict::NoRoom | Verdict::Outdated(_) => {
                                setback = Some(ClientError::Unavailable)
                            }
                        }
                    }
                }
                ToDevice::Payload(PayloadMessage::Want { request, key, part }) => {
                    session.send(&ToNode::Payload(match self.part(&key, part) {
                        Some(bytes) => PayloadMessage::Part { request, bytes },
                        None => PayloadMessage::Missing { request },
                    }));
                }
                _ => {}
            }
        }
    }

    fn part(&mut self, key: &PayloadKey, part: PayloadPart) -> Option<Bytes> {
        const RECENT_MAX: usize = 16;
        if !self.recent_payloads.iter().any(|(hash, _)| *hash == key.hash) {
            self.recent_payloads.truncate(RECENT_MAX - 1);
            self.recent_payloads.insert(0, (key.hash, (self.payload)(key)?));
        }
        let (_, bytes) = self.recent_payloads.iter().find(|(hash, _)| *hash == key.hash)?;
        let mut chunks = bytes.chunks(CHUNK_BYTES);
        let Some((chunk, from)) = part.in_chunk() else {
            return Some(chunks.flat_map(chunk_hash).skip(part.start()).collect());
        };
        Some(bytes.slice_ref(chunks.nth(chunk as usize)?.get(from..)?))
    }
}
