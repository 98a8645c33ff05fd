//! Making a frame of the batches whose turn it is, and sending it to the owner that takes offers.

use std::{collections::BTreeMap, mem::take, time::Duration};

use bytes::Bytes;
use instep_model::TypeName;
use instep_rules::OpenOffers;
use instep_wire::{Capabilities, ConnId, Now, Offered, ShortName, Standing, ToNode, encode, limits::OFFER_CHANGES};

use super::{
    Facts, Io, Uploader,
    choosing::{Choice, LOOKS, Round},
    offers::Stage,
    parts::goes_in_parts,
};
use crate::{
    Result,
    outbox::{Outbox, Seq},
};

/// A batch that is set aside is tried every few seconds, maybe for days. With more bytes of records than this it goes in
/// parts, which a node keeps, so that a later try takes only its name.
const REPEATED_BYTES: usize = 1024;
/// With this many batches waiting for verdicts, later ones are gathered into fewer offers. A node checks one signature in
/// five times the time that it takes among thirty, and has more to do for each offer besides.
const BUSY_BATCHES: usize = 32;
/// They are gathered for this part of the time that the oldest has waited, and at most for so long.
const GATHERING_SHARE: u32 = 8;
const LONGEST_GATHERING: Duration = Duration::from_millis(16);

/// More unsaved records than this are a backlog. Fewer are the day's work, which must not fall behind for others' bulk.
const BACKLOG_BYTES: u64 = 256 << 10;

pub(super) fn is_backlog(outbox: &Outbox) -> bool {
    outbox.unsaved_record_bytes() > BACKLOG_BYTES
}

impl Uploader {
    /// Offers a frame of what is durable and not yet on its way.
    pub fn offer(&mut self, io: &mut impl Io, outbox: &mut Outbox, facts: Facts) -> Result<()> {
        self.follow(outbox);
        self.take_back_overdue(io);
        self.ask_after_head_start(io, outbox);
        self.end_waits(io, &facts);
        if !self.has_any_to_send(outbox, &facts) {
            // A connection that ends under an offer must count against its node, or that is dialled again without a pause.
            if self.offers.all_sent().len() == 0 {
                self.hedging.rest();
            }
            return Ok(());
        }
        let Some(conn) = self.saver(io, facts.is_seeking_node, !outbox.unsaved.is_empty()) else { return Ok(()) };
        let lined_up_to = if facts.is_disk_stuck { u64::MAX } else { facts.durable };
        if self.line_up(outbox, lined_up_to, LOOKS) {
            io.clock().again();
        }
        let links = io.links();
        if !links.has_room(conn, is_backlog(outbox)) {
            return Ok(());
        }
        let (node, capabilities) = (links.open[&conn].node, links.open[&conn].capabilities);
        let mut round = Round {
            space: io.space(),
            conn,
            node,
            capabilities,
            now: io.now(),
            facts,
            // The owner of choice may have most of an upload already, so another does not get it for answering a dial sooner.
            takes_uploads: !facts.is_seeking_node || node == io.owner(0) || self.hedging.has_keeper(),
            spacing: links.spacing(),
            frame_bytes: links.frame_bytes(),
            looks: 0,
            withheld: None,
        };
        self.ask_after_unanswered(io, outbox, &round);
        // A batch that has begun goes on even while no other may begin.
        let unfinished = self.offers.unfinished().next().map(|(last, _)| last);
        if self.send_batches(io, outbox, &mut round)?
            || unfinished.map_or(Ok(false), |last| self.send_part(io, outbox, conn, last))?
            || round.looks >= LOOKS
        {
            io.clock().again();
        }
        io.links_mut().keep_spacing(round.spacing);
        if let Some(last) = round.withheld {
            self.withhold(io, outbox, &round, last);
        }
        Ok(())
    }

    /// A batch that may not go to a node counts as turned away by it, unless the node has yet to say what it can do.
    fn withhold(&mut self, io: &mut impl Io, outbox: &Outbox, round: &Round, last: Seq) {
        if round.capabilities != Capabilities::NONE {
            self.aside.note_turned_away(io, last, outbox.payload_bytes(last), false);
            self.hedging.pass_over(round.conn, round.now);
            io.clock().again();
        }
        self.offers.take(last);
        self.offer_again(last);
    }

    /// Lets the batches go whose pause is over, or whose disk works again.
    fn end_waits(&mut self, io: &mut impl Io, facts: &Facts) {
        if self.offers.is_any_resting() {
            if !std::mem::replace(&mut self.rest.has_begun, true) {
                io.pause(&mut self.rest.outage);
            }
            if io.clock().due(self.rest.until()) {
                self.rest.contested_bytes = 0;
                self.offers.wake_resting();
            }
        }
        if let Some(last) = self.aside.take_due(io.clock()) {
            self.offer_again(last);
        }
        if !facts.is_disk_stuck {
            self.offers.wake_stranded();
        }
        if !facts.holds_uploads {
            self.offers.wake_held();
        }
    }

    /// This device's standing for an offer of these batches, by the later of what it has been told and what it holds.
    pub(super) fn standing(&self, io: &impl Io, outbox: &Outbox, lasts: &[Seq]) -> Standing {
        let held = io.standing();
        let standing = self.told_standing.filter(|(then, _)| *then == held).map_or(held, |(_, told)| told);
        standing.bringing_back(lasts.iter().any(|last| outbox.was_saved(*last)))
    }

    /// Sends a frame that stands for these batches.
    pub(super) fn send_for(&mut self, io: &mut impl Io, conn: ConnId, frame: Bytes, lasts: &[Seq]) {
        self.offered_at = io.now();
        io.send(conn, frame);
        let place = io.links().open.get(&conn).map_or(0, |link| link.place());
        for &last in lasts {
            self.offers.note_frame(last, place, io.now());
        }
    }

    /// Asks the node what it has of the batches whose verdicts never came, unless it is as quick to send them again.
    fn ask_after_unanswered(&mut self, io: &mut impl Io, outbox: &mut Outbox, round: &Round) {
        // Their names would add up too, so while probing one goes at a time, and only if no other can be the probe.
        let has_probe = self.offers.small_batches() > 0 || self.offers.is_any_in_turn();
        let most = if self.probing.is_on() { usize::from(!has_probe) } else { OFFER_CHANGES };
        let mut lasts = Vec::new();
        for _ in 0..most {
            let Some(last) = self.offers.take_unanswered() else { break };
            if outbox.commit_of(last).is_none() {
                continue;
            }
            let may_go = round.may_send(outbox, last) && !self.releases.is_held(outbox, round.facts, last);
            if self.offers.begun_at(last) == Some(round.node) && may_go {
                self.begin_parts(io, outbox, round, Choice { last, turn: None });
            } else if outbox.size(last).payload.is_some() || outbox.is_batch(last) {
                // A recall tells only that the node shows a change, and nothing of its large payloads. Nor does it tell of
                // the rest of its batch, of which a restored cluster can have a part.
                self.line_up_one(outbox, last, round.facts.durable);
            } else {
                lasts.push(last);
            }
        }
        if lasts.iter().map(|last| outbox.size(*last).bytes).sum::<usize>() <= 2 * round.frame_bytes {
            for last in lasts {
                self.line_up_one(outbox, last, round.facts.durable);
            }
            return;
        }
        self.last_request += 1;
        let (request, mut changes) = (self.last_request, BTreeMap::<TypeName, Vec<_>>::new());
        for &last in &lasts {
            let queued = &outbox.changes[&last];
            changes.entry(outbox.type_of(last).clone()).or_default().push(ShortName::of(queued.tree, queued.id));
            self.note_sent(last, round.sent(outbox.size(last), Stage::Recalled(request)));
        }
        let recall = ToNode::Recall { space: round.space, request, changes: changes.into_iter().collect() };
        self.send_for(io, round.conn, encode(&recall), &lasts);
    }

    /// Fills a frame with whole batches, and begins or goes on with a long one. Says whether there was any.
    fn send_batches(&mut self, io: &mut impl Io, outbox: &mut Outbox, round: &mut Round) -> Result<bool> {
        if !io.clock().due(self.gathered_at) {
            return Ok(false);
        }
        let (frame_bytes, mut records, mut lasts, mut long) = (round.frame_bytes, Vec::new(), Vec::new(), None);
        let mut sent_bytes = 0;
        while sent_bytes + records.len() < frame_bytes
            && let Some(choice) = self.next_batch(outbox, round, io.clock())
        {
            let (last, size) = (choice.last, outbox.size(choice.last));
            let is_worth_keeping = self.aside.has(last) && size.bytes > REPEATED_BYTES;
            if goes_in_parts(size, frame_bytes) || is_worth_keeping || self.offers.begun_at(last).is_some() {
                long = Some(choice);
                break;
            }
            // An offer says of all its batches that they were saved before, and a new one must not share their privileges.
            if lasts.last().is_some_and(|before| outbox.was_saved(*before) != outbox.was_saved(last)) {
                sent_bytes += records.len();
                self.send_offer(io, outbox, round, take(&mut records), &take(&mut lasts));
            }
            Offered::begin_batch(&mut records, size.changes);
            for seq in outbox.members(last) {
                records.extend_from_slice(&io.record(seq)?);
            }
            outbox.count_offers(last, OpenOffers::note_offer);
            self.note_sent(last, round.sent(size, Stage::Offered));
            lasts.push(last);
        }
        if !lasts.is_empty() {
            if sent_bytes + records.len() < frame_bytes && long.is_none() {
                self.gathered_at = round.now + self.gathering(round.now);
            }
            self.send_offer(io, outbox, round, records, &lasts);
        }
        let Some(long) = long else { return Ok(!lasts.is_empty()) };
        if self.offers.sent(long.last).is_some() {
            return Ok(self.send_part(io, outbox, round.conn, long.last)? || !lasts.is_empty());
        }
        self.begin_parts(io, outbox, round, long);
        Ok(true)
    }

    fn send_offer(&mut self, io: &mut impl Io, outbox: &Outbox, round: &Round, records: Vec<u8>, lasts: &[Seq]) {
        let standing = Some(self.standing(io, outbox, lasts));
        let offer = ToNode::Offer { space: round.space, standing, records: records.into() };
        self.send_for(io, round.conn, offer.pack(), lasts);
    }

    /// How long to gather batches after an offer that has taken all there were.
    fn gathering(&self, now: Now) -> Duration {
        let oldest = self.offers.oldest_sent(|sent| !sent.is_upload());
        let oldest = oldest.filter(|_| self.offers.small_batches() >= BUSY_BATCHES);
        oldest.map_or(Duration::ZERO, |oldest| LONGEST_GATHERING.min(now.saturating_sub(oldest.at) / GATHERING_SHARE))
    }
}
