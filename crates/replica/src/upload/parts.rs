//! Sending a long batch in parts, and going on from where the node says that it is. A part has whole records, or else a
//! piece of one that is long for the link.

use bytes::Bytes;
use instep_model::TypeName;
use instep_rules::OpenOffers;
use instep_wire::{BatchName, ConnId, ToNode, encode};

use super::{
    Io, Uploader,
    choosing::{Choice, Round},
    offers::Stage,
    sending::is_backlog,
};
use crate::{
    Result,
    outbox::{Outbox, Seq, Size},
};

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
    /// The type whose turns it takes, one for each part.
    pub turn: TypeName,
    /// What the node has last said that it has.
    gathered: Reach,
    /// What the node will have once all that is sent has arrived.
    next: Reach,
    /// The node may have some from an earlier try, so nothing is sent until it has said how much.
    is_asking: bool,
}

impl Parts {
    fn new(name: BatchName, turn: TypeName, is_asking: bool) -> Self {
        Self { name, turn, gathered: (0, 0), next: (0, 0), is_asking }
    }

    pub fn is_all_sent(&self) -> bool {
        self.next.0 == self.name.changes
    }

    pub fn has_more_to_send(&self) -> bool {
        !self.is_asking && !self.is_all_sent()
    }

    /// Whether it is the device's turn.
    pub fn is_paused(&self) -> bool {
        self.gathered == self.next && self.has_more_to_send()
    }

    /// About how much the node has, unless that is all.
    pub fn unfinished_bytes(&self) -> Option<usize> {
        (self.gathered.0 < self.name.changes).then(|| bytes_within(self.name, self.gathered))
    }

    /// Takes an answer, which may be to a part of an earlier try. They come in order, so one that names less than the
    /// last shows that the node has forgotten the batch.
    fn answered(&mut self, reach: Reach) {
        let reach = reach.min((self.name.changes, 0));
        if reach < self.gathered || reach > self.next {
            self.next = reach;
        }
        self.gathered = reach;
        self.is_asking = false;
    }
}

fn name_of(outbox: &Outbox, last: Seq) -> BatchName {
    let size = outbox.size(last);
    BatchName { last: outbox.changes[&last].id, changes: size.changes as u32, bytes: size.bytes as u32 }
}

impl Uploader {
    /// Begins with the first part, or by asking how far the node is if it has been sent some before.
    pub(super) fn begin_parts(&mut self, io: &mut impl Io, outbox: &mut Outbox, round: &Round, choice: Choice) {
        let Choice { last, turn } = choice;
        // A node keeps the parts, and decides again at each question about them.
        outbox.count_offers(last, |open| *open = OpenOffers::UNKNOWN);
        // Probes go round the owners, which keep what they have been sent. So do batches that are set aside.
        let goes_round = self.probing.is_on() || self.aside.has(last);
        let is_begun = self.offers.begun_at(last).is_some_and(|node| node == round.node || goes_round);
        self.offers.note_begun(last, round.node);
        let turn = turn.unwrap_or_else(|| outbox.type_of(last).clone());
        let parts = Parts::new(name_of(outbox, last), turn, is_begun);
        self.note_sent(last, round.sent(outbox.size(last), Stage::InParts(Box::new(parts))));
        if is_begun {
            let question = self.question_about(io, outbox, last);
            self.send_for(io, round.conn, question, &[last]);
        }
    }

    /// The frame that asks a node how much of a batch it has.
    pub(super) fn question_about(&self, io: &impl Io, outbox: &Outbox, last: Seq) -> Bytes {
        let (standing, batch) = (Some(self.standing(io, outbox, &[last])), name_of(outbox, last));
        encode(&ToNode::OfferPart { space: io.space(), standing, batch, after: 0, records: Bytes::new() })
    }

    /// Sends the next part of a batch that has any left, and says whether it could. A batch stays on its connection,
    /// even if others have begun to go to `saver`.
    pub(super) fn send_part(&mut self, io: &mut impl Io, outbox: &Outbox, saver: ConnId, last: Seq) -> Result<bool> {
        let sent = self.offers.sent(last).filter(|_| self.offers.is_unfinished(last));
        let Some((conn, parts)) = sent.and_then(|sent| Some((sent.conn, sent.parts()?))) else { return Ok(false) };
        if conn != saver && !io.links().has_room(conn, is_backlog(outbox)) {
            return Ok(false);
        }
        let (frame, reach) = self.make_part(io, outbox, last, parts)?;
        self.offers.update_parts(last, |parts| parts.next = reach);
        self.send_for(io, conn, frame, &[last]);
        Ok(true)
    }

    /// The next part of a batch, and how far it reaches.
    fn make_part(&self, io: &impl Io, outbox: &Outbox, last: Seq, parts: &Parts) -> Result<(Bytes, Reach)> {
        let &Parts { name: batch, next: (after, from), .. } = parts;
        let (space, standing, frame_bytes) =
            (io.space(), Some(self.standing(io, outbox, &[last])), io.links().frame_bytes());
        let is_long = |seq: &Seq| goes_in_parts(Size::of(&outbox.changes[seq]), frame_bytes);
        let mut members = outbox.members(last).skip(after as usize).peekable();
        let Some(seq) = members.next_if(|seq| from > 0 || is_long(seq)) else {
            let (mut records, mut changes) = (Vec::new(), after);
            while let Some(seq) = members.next_if(|seq| records.len() < frame_bytes && !is_long(seq)) {
                records.extend_from_slice(&io.record(seq)?);
                changes += 1;
            }
            let part = ToNode::OfferPart { space, standing, batch, after, records: records.into() };
            return Ok((part.pack(), (changes, 0)));
        };
        let record = Bytes::from(io.record(seq)?);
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
    pub fn take_gathered(
        &mut self,
        io: &mut impl Io,
        outbox: &mut Outbox,
        conn: ConnId,
        batch: BatchName,
        reach: Reach,
    ) {
        self.follow(outbox);
        let Some((last, _)) = outbox.find(&batch.last) else { return };
        // A batch that has lost dead changes since is another one to the node.
        if batch != name_of(outbox, last) {
            return;
        }
        self.weigh_head_start(io, conn, last, bytes_within(batch, reach));
        if self.offers.sent_on(last, conn).is_some_and(|sent| sent.parts().is_some()) {
            self.offers.update_parts(last, |parts| parts.answered(reach));
            self.hedging.note_gathered(io, conn, bytes_within(batch, reach));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CHANGES: u32 = 100;
    const WINDOW: usize = 8;

    /// Counts the parts that get a batch up, one change in each. The link still has `earlier` parts ahead of the question,
    /// and the node forgets the batch once, when it has `forgotten_at` changes.
    fn parts_sent(earlier: u32, mut forgotten_at: Option<u32>) -> u32 {
        let name = BatchName { last: Default::default(), changes: CHANGES, bytes: CHANGES };
        let mut parts = Parts::new(name, TypeName::members(), true);
        let mut link = VecDeque::from_iter((0..earlier).map(Some).chain([None]));
        let (mut gathered, mut sent) = (0, 0);
        while let Some(part) = link.pop_front() {
            if forgotten_at.take_if(|at| *at == gathered).is_some() {
                gathered = 0;
            }
            gathered += u32::from(part == Some(gathered));
            parts.answered((gathered, 0));
            while link.len() < WINDOW && parts.has_more_to_send() {
                link.push_back(Some(parts.next.0));
                parts.next.0 += 1;
                sent += 1;
            }
        }
        assert!(gathered == CHANGES && parts.is_all_sent());
        sent
    }

    #[test]
    fn answers_to_an_earlier_try_cost_no_more_than_its_parts() {
        assert_eq!([0, 1, 6].map(|earlier| parts_sent(earlier, None)), [CHANGES, CHANGES - 1, CHANGES - 1]);
    }

    #[test]
    fn a_batch_that_the_node_forgets_goes_again_once() {
        assert_eq!(parts_sent(0, Some(30)), 30 + WINDOW as u32 + CHANGES);
    }
}
