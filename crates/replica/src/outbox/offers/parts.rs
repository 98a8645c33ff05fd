//! Sending a long batch in parts, and going on from where the node says that it is.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_wire::{BatchName, ConnId, ToNode};

use super::{Round, Seq, Stage, read_encoded};
use crate::{Result, core::Core, space::Space};

#[derive(Debug)]
pub(super) struct Parts {
    name: BatchName,
    /// How many of its changes the node will have once all that is sent has arrived.
    next: usize,
    /// The same after each part that is not yet answered.
    expected: VecDeque<usize>,
    /// The node has more or fewer than that, so nothing is sent until all is answered.
    is_astray: bool,
}

impl Parts {
    pub fn is_all_sent(&self) -> bool {
        !self.is_astray && self.next == self.name.changes as usize
    }

    /// Whether it is the device's turn.
    pub fn is_paused(&self) -> bool {
        self.expected.is_empty() && !self.is_all_sent()
    }

    /// Takes the answer to the oldest part.
    fn answered(&mut self, changes: usize) {
        self.is_astray |= self.expected.pop_front() != Some(changes);
        if self.is_astray && self.expected.is_empty() {
            (self.next, self.is_astray) = (changes.min(self.name.changes as usize), false);
        }
    }
}

impl Space {
    /// Begins with the first part, or by asking how far the node is if it has been sent some before.
    pub(super) fn begin_parts(&mut self, core: &mut Core, round: &Round, last: Seq) {
        let (size, begun_at) = (self.outbox.size(last), self.offers.begun.insert(last, round.node));
        // Probes go round the owners, which keep what they have been sent.
        let is_begun = begun_at.is_some_and(|node| node == round.node || self.offers.probing.is_on());
        let batch =
            BatchName { last: self.outbox.changes[&last].id, changes: size.changes as u32, bytes: size.bytes as u32 };
        let parts =
            Parts { name: batch, next: 0, expected: is_begun.then_some(0).into_iter().collect(), is_astray: is_begun };
        self.offers.note_sent(last, round.sent(size, Stage::InParts(Box::new(parts))));
        if is_begun {
            let question = ToNode::OfferPart { space: self.id, batch, after: 0, records: Bytes::new() };
            self.send_for(core, round.conn, &question, [last]);
        } else {
            self.offers.unfinished.insert(last);
        }
    }

    /// Sends the next part of the first batch that has any left, and says whether there was one. A batch stays on its
    /// connection, even if others have begun to go to `saver`.
    pub(super) fn send_part(&mut self, core: &mut Core, saver: ConnId) -> Result<bool> {
        let Some(&last) = self.offers.unfinished.first() else { return Ok(false) };
        let Some(super::Sent { conn, stage: Stage::InParts(parts), .. }) = self.offers.sent.get_mut(&last) else {
            return Ok(false);
        };
        let (conn, batch, after, mut records) = (*conn, parts.name, parts.next, Vec::new());
        if conn != saver && !core.links.has_room(conn) {
            return Ok(false);
        }
        for seq in self.outbox.members(last).skip(after) {
            records.extend_from_slice(&read_encoded(&core.store, self.id, seq)?);
            parts.next += 1;
            if records.len() >= core.links.frame_bytes() {
                break;
            }
        }
        parts.expected.push_back(parts.next);
        self.review_parts(last);
        self.send_for(
            core,
            conn,
            &ToNode::OfferPart { space: self.id, batch, after: after as u32, records: records.into() },
            [last],
        );
        Ok(true)
    }

    /// Takes in how many `changes` of a batch the node has.
    pub fn take_gathered(&mut self, core: &Core, conn: ConnId, batch: BatchName, changes: usize) {
        let Some((last, _)) = self.outbox.find(&batch.last) else { return };
        let Some(sent) = self.offers.sent.get_mut(&last).filter(|sent| sent.conn == conn) else { return };
        let Stage::InParts(parts) = &mut sent.stage else { return };
        parts.answered(changes);
        let gathered_bytes = sent.size.bytes / sent.size.changes * changes;
        self.offers.hedging.note_gathered(core, conn, gathered_bytes);
        self.review_parts(last);
    }

    fn review_parts(&mut self, last: Seq) {
        let offers = &mut self.offers;
        let Some(sent @ super::Sent { stage: Stage::InParts(parts), .. }) = offers.sent.get(&last) else { return };
        let is_ahead = sent.is_ahead_on(sent.conn);
        if parts.is_astray || parts.is_all_sent() {
            offers.unfinished.remove(&last)
        } else {
            offers.unfinished.insert(last)
        };
        if is_ahead {
            offers.unblock(last);
        }
    }
}
