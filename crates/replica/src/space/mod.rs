//! One joined space: the order in which its parts take their turn, and the news that passes between them.
//!
//! A part calls only those below it. What it has for those above, it queues, and [`Space::pass_news`] delivers.
//! All syncing runs in [`Space::guarded`]: if anything fails before the commit, store and memory go back to the last one.

mod handback;
mod new_epoch;
mod offering;
mod put_review;
#[cfg(test)]
mod tests;
mod untold;

use std::{collections::BTreeSet, time::Duration};

use instep_model::{Selection, SpaceId, TreeId, TypeName};
use instep_store::Damage;
use instep_wire::{ConnId, Now, PayloadKey, ToDevice};

use self::new_epoch::NewEpoch;
use self::{put_review::PutReview, untold::Untold};
use crate::{
    Barrier, Commit, Pace, Passage, Result, Retry, Status, SyncToken,
    core::{Core, Level},
    meta::Joined,
    outage::Outage,
    outbox::Local,
    read::{Bookmarks, LongHistories, Reader},
    status::{Monitor, Parts},
    stream::{Hearsay, Inbox, Notice, Stream, channel_of},
    syncs::{Deletions, SaveChecks, Syncs},
    trees::Choice,
    upload::Uploader,
};

/// A failure of the store this long after the last rest has nothing to do with the one before.
const RECOVERED_AFTER: Duration = Duration::from_secs(5);

/// What a message of the stream has led to.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Receipt {
    pub needs_turn: bool,
    /// It is in the inbox.
    pub is_queued: bool,
}

#[derive(Debug)]
pub(crate) struct Space {
    local: Local,
    uploader: Uploader,
    stream: Stream,
    syncs: Syncs,
    deletions: Deletions,
    save_checks: SaveChecks,
    new_epoch: NewEpoch,
    monitor: Monitor,
    untold: Untold,
    put_review: Option<PutReview>,
    bookmarks: Bookmarks,
    /// Syncing rests after the store has failed.
    rest: Outage,
    /// Offers go on meanwhile, until they fail too: the outbox may be all that can be rescued.
    do_offers_rest: bool,
}

/// # Its parts
impl Space {
    /// It has nothing of the store before [`Space::load`].
    pub fn new(core: &Core, id: SpaceId, joined: Joined) -> Self {
        Self {
            local: Local::new(core, id, joined),
            uploader: Uploader::default(),
            stream: Stream::new(core, id),
            syncs: Syncs::default(),
            deletions: Deletions::default(),
            save_checks: SaveChecks::default(),
            new_epoch: NewEpoch::default(),
            monitor: Monitor::default(),
            untold: Untold::default(),
            put_review: None,
            bookmarks: Bookmarks::default(),
            rest: Outage::default(),
            do_offers_rest: false,
        }
    }

    /// Reads from the store all that memory mirrors. If that fails, it is tried again at the space's turns.
    pub fn load(&mut self, core: &mut Core) -> Result<()> {
        let loaded = self.stream.load(core).and_then(|()| self.local.load(core));
        let loaded = loaded.and_then(|()| NewEpoch::load(core, self.id())).map(|loaded| self.new_epoch = loaded);
        self.local.set_must_reload(loaded.is_err());
        loaded
    }

    pub fn id(&self) -> SpaceId {
        self.local.id()
    }

    pub fn local(&self) -> &Local {
        &self.local
    }

    /// For local writes, and for what else concerns no other part.
    pub fn local_mut(&mut self) -> &mut Local {
        &mut self.local
    }

    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    pub fn stream_mut(&mut self) -> &mut Stream {
        &mut self.stream
    }

    pub fn syncs_mut(&mut self) -> &mut Syncs {
        &mut self.syncs
    }

    pub fn monitor_mut(&mut self) -> &mut Monitor {
        &mut self.monitor
    }

    pub fn reader<'a>(&'a self, core: &'a Core, long_histories: &'a LongHistories) -> Reader<'a> {
        Reader { core, local: &self.local, bookmarks: &self.bookmarks, long_histories }
    }

    pub fn status(&self, core: &Core, now: Now) -> Result<Status> {
        self.monitor.status(
            core,
            Parts { local: &self.local, uploader: &self.uploader, stream: &self.stream, syncs: &self.syncs },
            now,
        )
    }
}

/// # Its turns
impl Space {
    /// Does all that is due, and commits.
    pub fn take_turn(&mut self, core: &mut Core) {
        let holds_payloads = self.holds_payloads(core);
        self.local.downloads_mut().hold(core, holds_payloads);
        if core.clock.due(self.rest.until) {
            if self.local.must_reload() {
                self.reload(core);
            }
            self.do_offers_rest = false;
            self.follow_grant(core);
            self.guarded(core, Self::sync_on);
        } else if !self.do_offers_rest {
            let until = self.rest.until;
            self.guarded(core, Self::offer);
            self.do_offers_rest = self.rest.until != until;
        }
        core.room.note_outbox(self.id(), self.local.claim(), self.is_draining(core));
        core.room.note_need_of_members(self.id(), self.needs_members(core));
        self.local.store_verdicts(core);
        self.local.forget_confirmed(core);
        if self.local.free_remains(core) {
            self.settle(core);
        }
        let has_matched = self.stream.connected(core).is_some_and(|following| following.covers(0));
        self.local.reclaim_payloads(core, has_matched);
        self.local.clear_up_expired(core);
        self.review_puts(core);
        self.untold.tell_slice(core, &self.local);
        self.stream.report(core, &self.local);
        self.syncs.report_barriers(core, &self.local, &self.stream);
        if self.local.take_moved() {
            self.monitor.note_moved();
        }
        self.monitor.report(
            core,
            Parts { local: &self.local, uploader: &self.uploader, stream: &self.stream, syncs: &self.syncs },
        );
        self.stream.watch_box(core, &self.local, self.monitor.supply().fetched_bytes);
        self.stream.watch_node(core, &self.local, self.monitor.received(), self.syncs.are_waiting());
    }

    /// Whether large payloads wait, both ways.
    fn holds_payloads(&self, core: &Core) -> bool {
        core.pace != Pace::Live && !self.syncs.are_waiting()
    }

    fn sync_on(&mut self, core: &mut Core) -> Result<()> {
        self.heed_damage(core)?;
        if self.stream.is_seeking() {
            // Ahead of the subscription, so that the verdicts do not queue behind what the device has missed.
            self.offer(core)?;
        }
        self.stream.keep_session(core, &self.local, self.syncs.are_waiting())?;
        self.pass_news(core);
        self.stream.fetch(core, &mut self.local)?;
        self.offer_in_new_epoch(core)?;
        self.offer(core)?;
        self.local.clear_unfinished(core)?;
        self.local.drop_receipts(core)?;
        self.deletions.ask(core, &mut self.local, &mut self.stream);
        self.save_checks.ask(core, &mut self.local, &mut self.stream)?;
        self.advance_syncs(core)
    }

    fn advance_syncs(&mut self, core: &mut Core) -> Result<()> {
        self.syncs.advance(core, &mut self.local, &mut self.stream, self.monitor.supply())
    }

    /// Whether it waits for something that all spaces share, such as an fsync or room on a link.
    pub fn is_restless(&self, core: &Core) -> bool {
        // Without a link, an outbox waits for nothing but a dial.
        let may_save = core.links.is_up() || core.store.synced() < core.store.committed();
        !self.local.outbox().changes.is_empty() && may_save
            || self.stream.conn().is_some() && self.syncs.hold_the_inbox()
            || self.syncs.are_waiting() && core.links.is_up()
            || self.local.is_reclaiming()
            || self.new_epoch.is_handing_back()
            || self.local.trees().downloads().awaits_payloads()
    }

    /// Delivers what each part has queued for those above it.
    fn pass_news(&mut self, core: &Core) {
        self.uploader.follow(self.local.for_upload().0);
        self.stream.heed_demands(&mut self.local);
        self.syncs.expect_echoes(&mut self.local, &self.stream, core.clock.now);
        while let Some(notice) = self.stream.next_notice() {
            match notice {
                Notice::Subscribed { token } => {
                    self.syncs.note_subscribed(token, core.clock.now);
                    self.local.expect_fetched();
                }
                Notice::Reconnected => self.restart_offers(),
                Notice::Denied { is_final } => {
                    self.syncs.deny();
                    if is_final {
                        self.uploader.end_rest();
                    }
                }
            }
        }
        self.local.set_denied(self.stream.is_denied());
    }

    /// Runs `work` and commits. If that fails the space goes back to its last commit, and subscribes anew after a pause.
    fn guarded(&mut self, core: &mut Core, work: impl FnOnce(&mut Self, &mut Core) -> Result<()>) {
        if self.local.must_reload() {
            return;
        }
        if let Err(error) = work(self, core).and_then(|()| self.commit(core)) {
            self.pause_after(core, &error);
        }
    }

    fn pause_after(&mut self, core: &mut Core, error: &crate::Error) {
        tracing::warn!(space = ?self.id(), %error, "syncing has to pause");
        core.note_failure(error);
        self.monitor.note_failure(error);
        self.start_over(core);
    }

    /// Goes back to the last commit, and subscribes anew after a pause that grows while this keeps happening.
    fn start_over(&mut self, core: &mut Core) {
        if core.clock.now > self.rest.until + RECOVERED_AFTER {
            self.rest = Outage::default();
        }
        self.reload(core);
    }

    /// Commits what follows for the outbox from a change that has its own commit.
    fn settle(&mut self, core: &mut Core) {
        self.guarded(core, |_, _| Ok(()));
        self.pass_news(core);
    }

    fn commit(&mut self, core: &mut Core) -> Result<()> {
        self.stream.drop_expired(core, &mut self.local)?;
        self.pass_news(core);
        let before = core.store.committed();
        self.local.commit(core)?;
        if core.store.committed() > before {
            self.monitor.note_stored();
        }
        self.syncs.commit();
        self.pass_news(core);
        Ok(())
    }

    fn reload(&mut self, core: &mut Core) {
        self.syncs.roll_back(&core.roll_back());
        self.stream.end_session(core);
        self.local.roll_back(core);
        self.pass_news(core);
        // It is tried again after the pause.
        self.load(core).ok();
        self.rest.pause(core);
    }
}

/// # From the application
impl Space {
    pub fn select(&mut self, core: &mut Core, selection: Selection, on_demand: BTreeSet<TypeName>) -> Result<Commit> {
        let reach = self.local.trees().reach().clone();
        let (commit, moved) = self.local.select(core, Choice { selection, on_demand, reach })?;
        self.reconsider(core, &moved);
        Ok(commit.unwrap_or_else(|| core.hurry()))
    }

    /// Follows a change in whether these types are selected.
    fn reconsider(&mut self, core: &mut Core, moved: &BTreeSet<TypeName>) {
        for ty in moved {
            self.local.reconsider(core, ty);
            self.untold.add(ty);
            self.syncs.owe_again(ty);
            self.settle(core);
        }
    }

    /// Narrows and widens the private types as the device's grant does.
    fn follow_grant(&mut self, core: &mut Core) {
        if self.local.must_reload() {
            return;
        }
        let following = self.stream.connected(core);
        let has_matched = following.is_some_and(|it| it.covers(0) && it.is_verified());
        match self.local.follow_grant(core, has_matched) {
            Ok(moved) => self.reconsider(core, &moved),
            // A `sync` must not end without a type that has become readable.
            Err(error) => self.pause_after(core, &error),
        }
    }

    pub fn pin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        let (commit, pinned) = self.local.pin(core, tree)?;
        if pinned.is_some() {
            self.syncs.note_pin(core, tree);
            self.pass_news(core);
        }
        Ok(commit)
    }

    pub fn unpin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        let (commit, dropped) = self.local.unpin(core, tree)?;
        if dropped.is_some() {
            self.settle(core);
        }
        Ok(commit)
    }

    pub fn want(&mut self, core: &mut Core, tree: TreeId) -> Result<()> {
        self.local.want(core, tree)?;
        if core.pace == Pace::Thrifty {
            self.uploader.release(self.local.for_upload().0, tree);
            core.clock.again();
        }
        self.pass_news(core);
        Ok(())
    }

    pub fn sync(&mut self, core: &mut Core) -> Result<SyncToken> {
        self.syncs.begin(core, &self.local)
    }

    pub fn ask_barrier(&mut self, core: &mut Core, object: Option<TreeId>) -> Barrier {
        self.syncs.ask_barrier(core, &self.stream, object)
    }

    pub fn passage(&self, core: &Core, barrier: Barrier, object: TreeId) -> Passage {
        let entry = self.local.locate(core, object).ok().map(|(ty, stub)| self.local.entry(ty, object, stub));
        let is_present = entry.as_ref().is_some_and(|entry| entry.state == crate::State::Present);
        self.syncs.passage(core, &self.stream, barrier, object, entry.as_ref().map(|entry| &entry.period), is_present)
    }

    /// Has the node asked about a colleague's change whenever one is in reach. Says false, once, if it lacks that.
    pub fn ask_about_shared(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        object: TreeId,
        change: instep_model::ChangeId,
    ) -> bool {
        self.save_checks.want(core, ty.clone(), object, change)
    }

    pub fn awaits_save_checks(&self) -> bool {
        self.save_checks.are_waiting()
    }

    /// See [`Replica::ask_if_saved`](crate::Replica::ask_if_saved).
    pub fn ask_if_saved(
        &mut self,
        core: &mut Core,
        object: TreeId,
        change: instep_model::ChangeId,
        called_at: crate::Now,
    ) -> Result<bool> {
        let (ty, _) = self.local.locate(core, object)?;
        self.save_checks.called_at = called_at.max(self.save_checks.called_at);
        let may_be_answered = self.syncs.hopeless_to(core, &self.stream) < Some(called_at);
        Ok(may_be_answered && self.save_checks.want(core, ty, object, change))
    }

    pub fn retry_slice(&mut self, core: &mut Core, retry: &mut Retry) -> Result<Commit> {
        self.local.check_outbox(core, 0)?;
        let taken_up = self.local.retry_slice(core, retry).and_then(|()| self.commit(core));
        if taken_up.is_err() {
            self.reload(core);
        }
        // The device may have been granted again since it last asked.
        self.stream.ask_again();
        taken_up.map(|()| core.hurry())
    }

    pub fn forget_cursors(&mut self, core: &mut Core) -> Result<()> {
        self.stream.forget_cursors(core)
    }

    /// Forgets all back-off, since the network is back.
    pub fn wake(&mut self, core: &mut Core) {
        if self.stream.wake(core) {
            self.restart_offers();
        }
    }

    /// Stops all that a space is doing once it has been left.
    pub fn close(mut self, core: &mut Core) {
        self.stream.leave(core);
        self.local.close(core);
        core.stager.periods.follow(self.id(), None);
    }
}

/// # From the cluster
impl Space {
    /// Takes in a message of the stream, which came in a frame of `bytes`. Most are only queued.
    pub fn receive(&mut self, core: &mut Core, conn: ConnId, message: ToDevice, bytes: usize) -> Receipt {
        let mut receipt = Receipt::default();
        let is_heard = match &message {
            _ if !self.stream.is_at_site() => self.stream.conn() == Some(conn),
            ToDevice::Pulled { .. } | ToDevice::Later { .. } | ToDevice::Answer { .. } => {
                return self.hear_box(core, conn, Hearsay::new(message), bytes);
            }
            ToDevice::LookedUp { request, .. } => self.stream.attends_on(conn, Some(channel_of(*request))),
            ToDevice::Located { channel, .. } | ToDevice::Ended { channel, .. } => {
                self.stream.attends_on(conn, Some(*channel))
            }
            _ => false,
        };
        if !is_heard {
            return receipt;
        }
        self.monitor.count_received(bytes);
        if self.take_idle_beat(core, &message) {
            return receipt;
        }
        // A full disk applies nothing of the inbox, so whether the device is admitted is taken in at once.
        if matches!(message, ToDevice::WantCursors { .. } | ToDevice::WantSamples { .. } | ToDevice::Started { .. }) {
            self.stream.note_admitted();
            self.pass_news(core);
            receipt.needs_turn = true;
        }
        self.monitor.hear(&message, bytes);
        let is_first = self.stream.following().is_none() && self.stream.inbox().is_none_or(Inbox::is_empty);
        match message {
            ToDevice::Gated { waiting, .. } => self.stream.note_gated(waiting == 0, core.clock.now),
            ToDevice::Ended { why, .. }
                if is_first || self.stream.is_at_site() || why.is_denial() && core.room.level() == Level::Nothing =>
            {
                self.guarded(core, |space, core| space.stream.ended(core, &mut space.local, why));
                receipt.needs_turn = true;
            }
            ToDevice::Located { channel, places: Ok(places) } if self.save_checks.has_asked(channel) => {
                self.guarded(core, |space, core| space.save_checks.take_answer(core, &mut space.local, &places));
                receipt.needs_turn = true;
            }
            ToDevice::Located { places, .. } => {
                if places.is_err() {
                    self.save_checks.give_up();
                }
                self.guarded(core, |space, core| space.stream.take_places(core, &mut space.local, places));
                receipt.needs_turn = true;
            }
            ToDevice::LookedUp { request, finding } if self.deletions.has_asked(request) => {
                self.guarded(core, |Self { deletions, local, stream, .. }, core| {
                    deletions.take_answer(core, local, stream, request, finding)
                });
                receipt.needs_turn = true;
            }
            ToDevice::LookedUp { request, finding } => {
                self.syncs.take_finding(core, &mut self.local, request, finding);
                receipt.needs_turn = true;
            }
            ToDevice::Answer { request, answer, .. } if core.config.relays => {
                self.stream.relay.answer = Some((request, *answer));
                core.has_news_for_box = true;
            }
            ToDevice::PayloadLost { tree, .. } => self.syncs.note_loss(core, &self.local, &self.stream, tree),
            ToDevice::Withheld { .. } | ToDevice::Lacked { .. } => {}
            message => {
                if self.stream.receive(message, bytes, core.clock.now) {
                    self.monitor.count_content(bytes);
                }
                receipt.is_queued = true;
            }
        }
        receipt
    }

    /// Takes in what a site's box has sent, in a frame of `bytes`.
    pub fn hear_box(&mut self, core: &mut Core, conn: ConnId, hearsay: Hearsay, bytes: usize) -> Receipt {
        let Self { stream, local, monitor, .. } = self;
        monitor.count_received(bytes);
        if stream.hear_box(core, local, (conn, hearsay, bytes), |claim| monitor.hear(claim, bytes)) {
            monitor.count_content(bytes);
        }
        Receipt { needs_turn: true, is_queued: stream.queued_bytes().is_some() }
    }

    /// Takes in a beat that says only that a space which is in step still is, and says whether it was one. It needs no turn.
    fn take_idle_beat(&mut self, core: &mut Core, message: &ToDevice) -> bool {
        let is_idle = self.monitor.has_told_in_step()
            && self.local.outbox().changes.is_empty()
            && !self.local.has_unchecked_puts()
            && !self.syncs.are_waiting()
            && !self.syncs.hold_the_inbox();
        let Some(current_at) = is_idle.then(|| self.stream.take_idle_beat(core, message)).flatten() else {
            return false;
        };
        self.monitor.note_current(current_at);
        self.stream.relay.note_beat();
        self.stream.relay.look(core, self.local.id());
        true
    }

    /// Takes in finished jobs, and says whether [`Space::apply_inbox`] would find something to do.
    pub fn has_work(&mut self) -> bool {
        self.stream.has_work() && !self.syncs.hold_the_inbox()
    }

    pub fn apply_inbox(&mut self, core: &mut Core) {
        let mismatches = self.stream.mismatches();
        self.guarded(core, |space, core| space.stream.apply_inbox(core, &mut space.local, space.syncs.are_waiting()));
        // Memory may have parted from the store. The next subscription mends the index itself, since it checks every type.
        if self.stream.mismatches() > mismatches {
            self.start_over(core);
        }
        self.follow_grant(core);
        self.stream.relay.look(core, self.local.id());
    }

    pub fn remap(&mut self, core: &Core) {
        self.stream.remap(core);
    }

    pub fn payload_arrived(&mut self, core: &mut Core, key: &PayloadKey) {
        self.guarded(core, |space, core| {
            space.stream.payload_arrived(key);
            // An object that has been looked up may be pinned only once it is stored, and its payload must last until then.
            if space.syncs.note_payload(key) && !space.local.trees().wants(&key.ty, key.tree) {
                return Ok(());
            }
            space.local.take_payload(core, key)
        });
    }

    pub fn payload_missing(&mut self, core: &mut Core, key: &PayloadKey) {
        // At each new node the sweep starts again, and would never come to the last of very many.
        if !self.syncs.knows_loss_of(key.tree) || !self.local.trees().downloads().stash().is_crowded(&key.ty) {
            self.stream.payload_missing(core, key);
        }
        self.local.downloads_mut().note_miss(core, key);
        self.pass_news(core);
    }
}

/// # From the disk
impl Space {
    /// Stores that the index may lack trees.
    pub fn doubt_index(&mut self, core: &mut Core) {
        self.guarded(core, |space, core| {
            space.local.change_trees(core, |trees, core| trees.set_index_complete(core, false))
        });
    }

    /// See [`Local::note_stored_anew`].
    pub fn note_stored_anew(&mut self, core: &mut Core, trees: &[TreeId]) {
        self.local.note_stored_anew(trees);
        self.settle(core);
    }

    /// Acts on the damage that the store has told of.
    pub fn take_damage(&mut self, core: &mut Core, damages: &[Damage]) {
        self.local.note_damage(damages);
        self.guarded(core, Self::heed_damage);
    }

    fn heed_damage(&mut self, core: &mut Core) -> Result<()> {
        let damages = self.local.trees().unheeded().clone();
        if damages.is_empty() {
            return Ok(());
        }
        let mut types = BTreeSet::new();
        for damage in &damages {
            self.local.heed_damage(core, damage)?;
            match damage {
                Damage::Entries { ty, .. } => {
                    self.stream.distrust(ty);
                    types.insert(ty);
                }
                Damage::Content { ty, .. } => {
                    self.untold.add(ty);
                    types.insert(ty);
                }
                Damage::History { ty, .. } => _ = types.insert(ty),
                Damage::Metadata => {
                    self.stream.forget_cursors(core)?;
                    self.stream.load(core)?;
                    self.local.load_after_damage(core)?;
                }
                Damage::Commit | Damage::Index => {}
            }
        }
        for ty in types {
            self.local.note_content_lost(core, ty)?;
            self.syncs.owe_again(ty);
        }
        self.commit(core)?;
        self.local.note_heeded();
        Ok(())
    }

    /// See [`Local::payload_lost`].
    pub fn payload_lost(&mut self, core: &mut Core, key: &PayloadKey, is_asked: bool) {
        self.replace_payload(core, key, |local, core| local.payload_lost(core, key, is_asked));
    }

    /// See [`Local::payload_unreadable`].
    pub fn payload_unreadable(&mut self, core: &mut Core, key: &PayloadKey, is_lasting: bool) {
        self.replace_payload(core, key, |local, core| local.payload_unreadable(core, key, is_lasting));
    }

    fn replace_payload(
        &mut self,
        core: &mut Core,
        key: &PayloadKey,
        turns_pending: impl FnOnce(&mut Local, &mut Core) -> Result<bool>,
    ) {
        self.guarded(core, |space, core| {
            if turns_pending(&mut space.local, core)? {
                space.syncs.owe_again(&key.ty);
            }
            Ok(())
        });
    }
}
