//! Making a frame of the batches whose turn it is, and sending it to the owner that takes offers.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use instep_model::TypeName;
use instep_rules::OpenOffers;
use instep_wire::{ConnId, Now, Offered, PayloadKey, ShortName, Standing, ToNode, encode, limits::OFFER_CHANGES};

use super::{LOOKS, Offers, Seq, Stage, choosing::Round, parts::goes_in_parts, read_encoded};
use crate::{Result, core::Core, outage::Outage, outbox::Lane, outbox::Local, route::Route};

/// A batch that is set aside is tried every few seconds, maybe for days. With more bytes of records than this it goes in
/// parts, which a node keeps, so that a later try takes only its name.
const REPEATED_BYTES: usize = 1024;
/// With this many batches waiting for verdicts, later ones are gathered into fewer offers. A node checks one signature in
/// five times the time that it takes among thirty, and has more to do for each offer besides.
const BUSY_BATCHES: usize = 32;
/// They are gathered for this part of the time that the oldest has waited, and at most for so long.
const GATHERING_SHARE: u32 = 8;
const LONGEST_GATHERING: Duration = Duration::from_millis(16);

impl Offers {
    /// How long to gather batches after an offer that has taken all there were.
    fn gathering(&self, now: Now) -> Duration {
        let oldest = self.sent.values().find(|sent| !sent.is_upload());
        let oldest = oldest.filter(|_| self.small_batches() >= BUSY_BATCHES);
        oldest.map_or(Duration::ZERO, |oldest| LONGEST_GATHERING.min(now.saturating_sub(oldest.at) / GATHERING_SHARE))
    }
}

impl Local {
    /// Offers a frame of what is durable and not yet on its way.
    pub fn offer(&mut self, core: &mut Core, route: &mut Route) -> Result<()> {
        self.mark_confirmed(core);
        if !self.offers.confirmed.is_empty() {
            return Ok(());
        }
        self.refuse_unfit(core)?;
        if self.is_refusing() {
            return Ok(());
        }
        self.offers.take_back_overdue(core, route);
        self.ask_after_head_start(core);
        if !self.offers.resting.is_empty() && core.clock.due(self.offers.rest.until) {
            self.offers.again.extend(self.offers.resting.drain(..));
        }
        self.offers.again.extend(self.offers.aside.take_due(core));
        let is_disk_stuck = core.check_disk().is_err();
        if !is_disk_stuck {
            self.offers.again.extend(std::mem::take(&mut self.offers.stranded));
        }
        let may_doubt = self.footing.is_denied || self.footing.is_caught_up;
        if !self.offers.has_any_to_send(&self.outbox, may_doubt) {
            // A connection that ends under an offer must count against its node, or that is dialled again without a pause.
            if self.offers.sent.is_empty() {
                self.offers.hedging.rest();
            }
            return Ok(());
        }
        let Some(conn) = self.saver(core, route) else { return Ok(()) };
        if self.offers.line_up(&self.outbox, if is_disk_stuck { u64::MAX } else { core.store.synced() }, LOOKS) {
            core.clock.again();
        }
        if !core.links.has_room(conn) {
            return Ok(());
        }
        let (now, node) = (core.clock.now, core.links.open[&conn].node);
        // The owner of choice may have most of an upload already, so another does not get it for answering a dial sooner.
        let takes_uploads = !self.footing.is_seeking || node == route.owner(0) || self.offers.hedging.has_keeper();
        let (durable, membership_agreed) = (core.store.synced(), self.membership_agreed(core));
        let frame_bytes = core.links.frame_bytes();
        let mut round = Round {
            space: self.id,
            conn,
            node,
            now,
            durable,
            is_disk_stuck,
            takes_uploads,
            pace: core.links.pace(),
            may_doubt,
            membership_agreed,
            frame_bytes,
            looks: 0,
        };
        self.ask_after_unanswered(core, &round);
        // A batch that has begun goes on even while no other may begin.
        let unfinished = self.offers.unfinished.first().copied();
        if self.send_batches(core, &mut round)?
            || unfinished.map_or(Ok(false), |last| self.send_part(core, conn, last))?
            || round.looks >= LOOKS
        {
            core.clock.again();
        }
        core.links.keep_pace(round.pace);
        Ok(())
    }

    /// This device's standing for an offer of these batches, by the later of what it has been told and what it holds.
    pub(super) fn standing(&self, core: &Core, lasts: &[Seq]) -> Standing {
        let held = Standing::of(self.trees.members(), &core.config.key.id());
        let standing = self.offers.told_standing.filter(|(then, _)| *then == held).map_or(held, |(_, told)| told);
        let was_saved = |last: &Seq| Lane::of(*last) != Lane::Local || !self.outbox.unsaved.contains(last);
        standing.bringing_back(lasts.iter().any(was_saved))
    }

    /// Whether the cluster is known to have all the membership that is held here.
    fn membership_agreed(&self, core: &Core) -> bool {
        let rescued = self.outbox.unsaved.first().is_some_and(|seq| *seq < self.outbox.next_seq(Lane::LostMembers));
        !rescued && (self.footing.is_denied || self.footing.have_members_matched && self.trees.has_members(core))
    }

    /// Whether a change with this payload waits for its verdict on `conn`.
    pub fn is_uploading(&self, key: &PayloadKey, conn: ConnId) -> bool {
        let mut sent =
            self.outbox.with_payload(key).filter_map(|it| self.offers.sent.get(&self.outbox.batches.last_of(it)));
        sent.any(|sent| sent.conn == conn)
    }

    /// Sends a frame that stands for these batches.
    pub(super) fn send_for(
        &mut self,
        core: &mut Core,
        conn: ConnId,
        frame: Bytes,
        lasts: impl IntoIterator<Item = Seq>,
    ) {
        self.sent_bytes += frame.len() as u64;
        self.offers.offered_at = core.clock.now;
        core.send_frame(conn, frame);
        let place = core.links.open.get(&conn).map_or(0, |link| link.place());
        for last in lasts {
            self.offers.sent.entry(last).and_modify(|sent| (sent.at, sent.place) = (core.clock.now, place));
        }
    }

    /// Asks the node what it has of the batches whose verdicts never came, unless it is as quick to send them again.
    fn ask_after_unanswered(&mut self, core: &mut Core, round: &Round) {
        let mut lasts = Vec::from_iter(std::iter::from_fn(|| self.offers.unanswered.pop_first()).take(OFFER_CHANGES));
        lasts.retain(|last| self.outbox.changes.contains_key(last) && !self.offers.sent.contains_key(last));
        let is_begun = |last: &mut Seq| self.offers.begun.get(last) == Some(&round.node);
        for last in Vec::from_iter(lasts.extract_if(.., is_begun)) {
            self.begin_parts(core, round, last);
        }
        // A recall tells only that the node shows a change, and nothing of its large payloads. Nor does it tell of the rest
        // of its batch, of which a restored cluster can have a part.
        lasts.retain(|last| self.outbox.size(*last).payload.is_none() && self.outbox.batches.get(*last).is_none());
        if lasts.iter().map(|last| self.outbox.size(*last).bytes).sum::<usize>() <= 2 * core.links.frame_bytes() {
            return;
        }
        self.offers.last_request += 1;
        let (request, mut changes) = (self.offers.last_request, BTreeMap::<TypeName, Vec<_>>::new());
        for &last in &lasts {
            let (queued, size) = (&self.outbox.changes[&last], self.outbox.size(last));
            let ty = self.outbox.trees[&queued.tree].ty.clone();
            changes.entry(ty).or_default().push(ShortName::of(queued.tree, queued.id));
            self.offers.note_sent(last, round.sent(size, Stage::Recalled(request)));
        }
        let recall = ToNode::Recall { space: self.id, request, changes: changes.into_iter().collect() };
        self.send_for(core, round.conn, encode(&recall), lasts);
    }

    /// Fills a frame with whole batches, and begins or goes on with a long one. Says whether there was any.
    fn send_batches(&mut self, core: &mut Core, round: &mut Round) -> Result<bool> {
        if !core.clock.due(self.offers.gathered_at) {
            return Ok(false);
        }
        let (frame_bytes, mut records, mut lasts, mut long) = (round.frame_bytes, Vec::new(), Vec::new(), None);
        while records.len() < frame_bytes
            && let Some(last) = self.offers.next_batch(&self.outbox, round, &mut core.clock)
        {
            let size = self.outbox.size(last);
            let is_worth_keeping = self.offers.is_set_aside(last) && size.bytes > REPEATED_BYTES;
            if goes_in_parts(size, frame_bytes) || is_worth_keeping || self.offers.begun.contains_key(&last) {
                long = Some(last);
                break;
            }
            Offered::begin_batch(&mut records, size.changes);
            for seq in self.outbox.members(last) {
                records.extend_from_slice(&read_encoded(&core.store, self.id, seq)?);
            }
            self.outbox.count_offers(last, OpenOffers::note_offer);
            self.offers.note_sent(last, round.sent(size, Stage::Offered));
            lasts.push(last);
        }
        let is_any = !lasts.is_empty();
        if !lasts.is_empty() {
            if records.len() < frame_bytes && long.is_none() {
                self.offers.gathered_at = round.now + self.offers.gathering(round.now);
            }
            let standing = Some(self.standing(core, &lasts));
            self.send_for(
                core,
                round.conn,
                ToNode::Offer { space: self.id, standing, records: records.into() }.pack(),
                lasts,
            );
        }
        let Some(last) = long else { return Ok(is_any) };
        if self.offers.sent.contains_key(&last) {
            return Ok(self.send_part(core, round.conn, last)? || is_any);
        }
        self.begin_parts(core, round, last);
        Ok(true)
    }

    /// Whether queued changes wait only for room to leave: they are saved or being refused, or a node has turned some down
    /// for a reason that the feed has yet to bring.
    pub fn is_draining(&self, core: &Core) -> bool {
        let has_answers = self.outbox.changes.len() > self.outbox.unsaved.len() || !self.offers.resting.is_empty();
        self.is_refusing()
            || core.links.is_up() && (has_answers || self.footing.is_denied && !self.outbox.changes.is_empty())
    }

    /// Offers the resting changes at once, because what they waited for may have come.
    pub fn end_rest(&mut self) {
        self.offers.rest = Outage::default();
    }
}
