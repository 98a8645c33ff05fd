//! Sending a long batch in parts, and going on from where the node says that it is. A part has whole records, or else a
//! piece of one that is long for the link.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_rules::OpenOffers;
use instep_wire::{BatchName, ConnId, ToNode, encode};

use super::{Offers, Seq, Size, Stage, choosing::Round, read_encoded};
use crate::{Result, core::Core, outbox::Local};

/// A batch goes in parts if it is longer than this many frames,
const BATCH_FRAMES: usize = 2;
/// and a record in pieces if it is longer than this many, which take half a second at the least.
const RECORD_FRAMES: usize = 4;
/// A piece has one frame's bytes, or so many frames' if those pack into two.
const PIECE_FRAMES: [usize; 2] = [16, 4];

pub(super) fn goes_in_parts(size: Size, frame_bytes: usize) -> bool {
    size.bytes > frame_bytes * if size.changes > 1 { BATCH_FRAMES } else { RECORD_FRAMES }
}

/// So many of a batch's changes, and so many bytes of the next one's record.
type Reach = (u32, u32);

/// About how many bytes of a batch lie within a reach.
fn bytes_within(batch: BatchName, (changes, bytes): Reach) -> usize {
    ((batch.bytes / batch.changes.max(1)) as usize).saturating_mul(changes as usize).saturating_add(bytes as usize)
}

#[derive(Debug)]
pub(super) struct Parts {
    name: BatchName,
    /// What the node has last said that it has.
    gathered: Reach,
    /// What the node will have once all that is sent has arrived.
    next: Reach,
    /// The same after each part that is not yet answered.
    expected: VecDeque<Reach>,
    /// The node has more or less than that, so nothing is sent until all is answered.
    is_astray: bool,
}

impl Parts {
    pub fn is_all_sent(&self) -> bool {
        !self.is_astray && self.next.0 == self.name.changes
    }

    /// Whether it is the device's turn.
    pub fn is_paused(&self) -> bool {
        self.expected.is_empty() && !self.is_all_sent()
    }

    /// About how much the node has, unless that is all.
    pub fn unfinished_bytes(&self) -> Option<usize> {
        (self.gathered.0 < self.name.changes).then(|| bytes_within(self.name, self.gathered))
    }

    /// Takes the answer to the oldest part.
    fn answered(&mut self, reach: Reach) {
        self.gathered = reach;
        self.is_astray |= self.expected.pop_front() != Some(reach);
        if self.is_astray && self.expected.is_empty() {
            (self.next, self.is_astray) = (reach.min((self.name.changes, 0)), false);
        }
    }
}

impl Offers {
    fn review_parts(&mut self, last: Seq) {
        let Some(sent @ super::Sent { stage: Stage::InParts(parts), .. }) = self.sent.get(&last) else { return };
        let is_ahead = sent.is_ahead_on(sent.conn);
        if parts.is_astray || parts.is_all_sent() {
            self.unfinished.remove(&last);
        } else {
            self.unfinished.insert(last);
            self.again.extend((!self.turns.has(last)).then_some(last));
        }
        if is_ahead {
            self.unblock(last);
        }
    }
}

impl Local {
    /// Begins with the first part, or by asking how far the node is if it has been sent some before.
    pub(super) fn begin_parts(&mut self, core: &mut Core, round: &Round, last: Seq) {
        // A node keeps the parts, and decides again at each question about them.
        self.outbox.count_offers(last, |open| *open = OpenOffers::UNKNOWN);
        let (size, begun_at) = (self.outbox.size(last), self.offers.begun.insert(last, round.node));
        // Probes go round the owners, which keep what they have been sent. So do batches that are set aside.
        let goes_round = self.offers.probing.is_on() || self.offers.is_set_aside(last);
        let is_begun = begun_at.is_some_and(|node| node == round.node || goes_round);
        let expected = is_begun.then_some((0, 0)).into_iter().collect();
        let parts = Parts { name: self.name_of(last), gathered: (0, 0), next: (0, 0), expected, is_astray: is_begun };
        self.offers.note_sent(last, round.sent(size, Stage::InParts(Box::new(parts))));
        self.offers.review_parts(last);
        if is_begun {
            self.send_for(core, round.conn, encode(&self.question_about(core, last)), [last]);
        }
    }

    fn name_of(&self, last: Seq) -> BatchName {
        let size = self.outbox.size(last);
        BatchName { last: self.outbox.changes[&last].id, changes: size.changes as u32, bytes: size.bytes as u32 }
    }

    /// The message that asks a node how much of a batch it has.
    pub(super) fn question_about(&self, core: &Core, last: Seq) -> ToNode {
        let (standing, batch) = (Some(self.standing(core, &[last])), self.name_of(last));
        ToNode::OfferPart { space: self.id, standing, batch, after: 0, records: Bytes::new() }
    }

    /// Sends the next part of a batch that has any left, and says whether it could. A batch stays on its connection,
    /// even if others have begun to go to `saver`.
    pub(super) fn send_part(&mut self, core: &mut Core, saver: ConnId, last: Seq) -> Result<bool> {
        let sent = self.offers.sent.get(&last).filter(|_| self.offers.unfinished.contains(&last));
        let Some(&super::Sent { conn, stage: Stage::InParts(ref parts), .. }) = sent else { return Ok(false) };
        if conn != saver && !core.links.has_room(conn) {
            return Ok(false);
        }
        let (frame, reach) = self.make_part(core, last, parts)?;
        if let Some(super::Sent { stage: Stage::InParts(parts), .. }) = self.offers.sent.get_mut(&last) {
            parts.next = reach;
            parts.expected.push_back(reach);
        }
        self.offers.review_parts(last);
        self.send_for(core, conn, frame, [last]);
        Ok(true)
    }

    /// The next part of a batch, and how far it reaches.
    fn make_part(
        &self,
        core: &Core,
        last: Seq,
        &Parts { name: batch, next: (after, from), .. }: &Parts,
    ) -> Result<(Bytes, Reach)> {
        let (space, standing, frame_bytes) = (self.id, Some(self.standing(core, &[last])), core.links.frame_bytes());
        let is_long = |seq: &Seq| goes_in_parts(Size::of(&self.outbox.changes[seq]), frame_bytes);
        let mut members = self.outbox.members(last).skip(after as usize).peekable();
        let Some(seq) = members.next_if(|seq| from > 0 || is_long(seq)) else {
            let (mut records, mut changes) = (Vec::new(), after);
            while let Some(seq) = members.next_if(|seq| records.len() < frame_bytes && !is_long(seq)) {
                records.extend_from_slice(&read_encoded(&core.store, space, seq)?);
                changes += 1;
            }
            return Ok((
                ToNode::OfferPart { space, standing, batch, after, records: records.into() }.pack(),
                (changes, 0),
            ));
        };
        let record = Bytes::from(read_encoded(&core.store, space, seq)?);
        let rest = record.slice(record.len().min(from as usize)..);
        let piece = |frames: usize| {
            let (bytes, is_last) =
                (rest.slice(..rest.len().min(frames * frame_bytes)), rest.len() <= frames * frame_bytes);
            let reach = if is_last { (after + 1, 0) } else { (after, from + bytes.len() as u32) };
            (ToNode::OfferPiece { space, standing, batch, after, from, bytes, is_last }.pack(), reach)
        };
        let fitting = PIECE_FRAMES.into_iter().map(piece).find(|(frame, _)| frame.len() <= 2 * frame_bytes);
        Ok(fitting.unwrap_or_else(|| piece(1)))
    }

    /// Takes in how much of a batch the node has.
    pub fn take_gathered(&mut self, core: &mut Core, conn: ConnId, batch: BatchName, reach: Reach) {
        let Some((last, _)) = self.outbox.find(&batch.last) else { return };
        self.offers.weigh_head_start(core, conn, last, bytes_within(batch, reach));
        let Some(sent) = self.offers.sent.get_mut(&last).filter(|sent| sent.conn == conn) else { return };
        let Stage::InParts(parts) = &mut sent.stage else { return };
        parts.answered(reach);
        self.offers.hedging.note_gathered(core, conn, bytes_within(batch, reach));
        self.offers.review_parts(last);
    }
}
