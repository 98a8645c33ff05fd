//! Whatever waits for a read barrier: calls of `sync`, the `barriers` and `look_ups` of `fetch` and `pin`, the `echoes` of saved changes,
//! and questions about `deletions`.

mod aftermath;
mod barriers;
mod deletions;
mod echoes;
mod last_step;
mod look_ups;
mod losses;
mod owed;
mod reviews;
mod save_checks;
mod sent_look_up;
mod waiter;

use std::{collections::BTreeMap, time::Duration};

use instep_model::{TreeId, TypeName};
use instep_wire::{Finding, Now, PayloadKey, RequestId, Withheld};

pub use self::barriers::{Barrier, Passage};
use self::{
    aftermath::Aftermath,
    barriers::Barriers,
    echoes::Echoes,
    last_step::{LastStep, Look},
    look_ups::{LookUps, Reach},
    losses::Losses,
    reviews::Reviews,
    waiter::{Stage, Waiter},
};
pub(crate) use self::{deletions::Deletions, save_checks::SaveChecks};
use crate::{
    Error, Event, Pace, Result, SyncToken,
    core::{Core, Level},
    outbox::Local,
    stream::Stream,
    trees::Trees,
};

const WAITERS: usize = 4096;

/// How a space's downloads are going.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Supply<'a> {
    /// All the content that has come so far.
    pub fetched_bytes: u64,
    /// What the node has said that it keeps back, because of a pause.
    pub withheld: Option<&'a Withheld>,
}

#[derive(Debug, Default)]
pub(crate) struct Syncs {
    waiters: BTreeMap<SyncToken, Waiter>,
    /// Those whose end is told if the open commit succeeds.
    ending: BTreeMap<SyncToken, Waiter>,
    last: u64,
    last_step: LastStep,
    /// The token of the last subscription. A barrier stands for all earlier ones, on any node.
    opening_token: u64,
    /// Whether the feed should be moved on, to writes that have been saved since its barrier.
    is_hurried: bool,
    aftermath: Aftermath,
    barriers: Barriers,
    look_ups: LookUps,
    echoes: Echoes,
    losses: Losses,
    pub reviews: Reviews,
}

/// # For the application
impl Syncs {
    pub fn begin(&mut self, core: &mut Core, local: &Local) -> Result<SyncToken> {
        if self.waiters.len() >= WAITERS {
            return Err(Error::TooLarge(format!("at most {WAITERS} syncs of a space can wait at once")));
        }
        self.last += 1;
        self.waiters.insert(SyncToken(self.last), Waiter::new(local, core.clock.now));
        core.clock.again();
        Ok(SyncToken(self.last))
    }

    pub fn cancel(&mut self, token: SyncToken) {
        self.waiters.remove(&token);
    }

    /// While a sync `is_watched`, nothing is applied past its end.
    pub fn watch(&mut self, token: SyncToken, is_watched: bool) {
        if is_watched {
            self.aftermath.watched.insert(token);
        } else {
            self.aftermath.watched.remove(&token);
        }
    }

    /// While the device `is_closing`, only a further sync moves it past the end of one.
    pub fn end_on_sync(&mut self, is_closing: bool) {
        self.aftermath.is_final = is_closing;
    }

    /// A barrier for single objects, which the next turn asks for.
    pub fn ask_barrier(&mut self, core: &mut Core, stream: &Stream, object: Option<TreeId>) -> Barrier {
        core.clock.again();
        let (token, now) = (stream.next_token(), core.clock.now);
        self.barriers.ask(token, self.look_ups.note_fetch(object, token, now), now)
    }

    /// Has an object that has just been pinned looked up, if the stream is behind.
    pub fn note_pin(&mut self, core: &mut Core, object: TreeId) {
        core.clock.again();
        self.look_ups.note_pin(object);
    }

    /// How far an object is with such a barrier. Its type is known if the device has it.
    pub fn passage(
        &self,
        core: &Core,
        stream: &Stream,
        barrier: Barrier,
        object: TreeId,
        ty: Option<&TypeName>,
        is_present: bool,
    ) -> Passage {
        if self.look_ups.has_passed(object, barrier.call) && !core.store.needs_scrub() {
            return Passage::Passed;
        }
        // Giving up on a slow dial is of use only to a caller that has something to fall back on.
        let is_patient = !is_present && barrier.is_recent(core.clock.now);
        let awaits_dial = is_patient && stream.may_have_far_owner() && !self.takes_nothing(core, stream);
        self.barriers.passage(core, stream, (barrier, ty), self.hopeless_to(core, stream).filter(|_| !awaits_dial))
    }

    /// Tells those who wait for one when it is worth looking again. Call it with nothing uncommitted.
    pub fn report_barriers(&mut self, core: &mut Core, local: &Local, stream: &Stream) {
        if self.barriers.have_moved(core, stream, self.look_ups.passes, self.hopeless_to(core, stream)) {
            core.tell(Event::Barrier { space: local.id() });
        }
    }

    /// The time up to which the calls that wait for one can get no answer for now.
    pub fn hopeless_to(&self, core: &Core, stream: &Stream) -> Option<Now> {
        if self.takes_nothing(core, stream) { Some(Now::MAX) } else { stream.out_of_reach_since() }
    }

    fn takes_nothing(&self, core: &Core, stream: &Stream) -> bool {
        stream.is_shut_out()
            || core.pace == Pace::Paused
            || core.room.level() == Level::Nothing
            || self.aftermath.is_held() && self.aftermath.is_final
    }
}

/// # For the space
impl Syncs {
    pub fn are_waiting(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// The token of the barrier that the longest waiting sync has asked for, or else 0.
    pub fn oldest_barrier(&self) -> u64 {
        self.waiters.values().next().and_then(|waiter| waiter.barrier).unwrap_or(0)
    }

    /// Whether the feed's pause has outlasted a short try.
    pub fn hold_the_feed(&self) -> bool {
        self.last_step.is_long()
    }

    /// Whether nothing may be applied, because a sync has just ended.
    pub fn hold_the_inbox(&self) -> bool {
        self.aftermath.is_held()
    }

    /// Takes in a subscription, whose own barrier serves all that waits. Saved changes are offered again, and so come back here.
    pub fn note_subscribed(&mut self, token: u64, now: Now) {
        assert!(token > self.opening_token, "each subscription has a barrier of its own");
        self.opening_token = token;
        self.look_ups.note_subscribed(now);
        for waiter in self.waiters.values_mut() {
            waiter.barrier.get_or_insert(token);
            waiter.denied = false;
        }
        self.echoes = Echoes::default();
        self.is_hurried = false;
    }

    /// Takes in that the subscription was refused. That answer may be older than a call which came after it was sent, so
    /// such a call has the device ask again.
    pub fn deny(&mut self) {
        for waiter in self.waiters.values_mut() {
            waiter.barrier = waiter.barrier.filter(|barrier| *barrier <= self.opening_token);
            waiter.denied = waiter.barrier.is_some();
        }
    }

    pub fn commit(&mut self) {
        self.ending.clear();
    }

    /// Follows a commit that has failed. The syncs wait again for its `untold` events, and for the content that it had.
    pub fn roll_back(&mut self, untold: &[Event]) {
        self.look_ups.roll_back();
        self.waiters.append(&mut self.ending);
        for event in untold {
            if let Event::ContentSynced { token, .. } = event {
                self.waiters.entry(*token).and_modify(|waiter| waiter.content_told = false);
            }
        }
        for waiter in self.waiters.values_mut() {
            waiter.owed.clear();
            waiter.is_closing = false;
        }
    }

    /// Has waiting syncs wait for a type's content again, because more of it is wanted or some was lost.
    pub fn owe_again(&mut self, ty: &TypeName) {
        for waiter in self.waiters.values_mut() {
            waiter.owed.remove(ty);
            waiter.is_closing = false;
        }
    }

    /// Takes over the changes that have just been saved, until the index covers them.
    pub fn expect_echoes(&mut self, local: &mut Local, stream: &Stream, now: Now) {
        let saved = local.take_newly_saved();
        if stream.conn().is_some() {
            self.echoes.expect(saved, now);
        }
    }

    /// Takes in the node's answer to a look-up.
    pub fn take_finding(&mut self, core: &mut Core, local: &mut Local, request: RequestId, finding: Finding) {
        self.look_ups.take_answer(core, local, request, finding);
    }

    /// Takes in that a large payload is here, and says whether a look-up waits for it.
    pub fn note_payload(&mut self, key: &PayloadKey) -> bool {
        self.look_ups.note_payload(key)
    }

    /// Takes in that the cluster has lost a large payload of `object`, and tells the syncs that wait only for such.
    pub fn note_loss(&mut self, core: &mut Core, local: &Local, stream: &Stream, object: TreeId) {
        let Some(following) = stream.following().filter(|_| self.losses.note(core, local, object)) else { return };
        for (&token, waiter) in &self.waiters {
            if waiter.has_saved && waiter.barrier.is_some_and(|barrier| following.covers(barrier)) {
                core.tell(Event::SyncStuck { space: local.id(), token, object });
            }
        }
    }

    /// Whether an owner has said that the cluster has lost a large payload of `object`.
    pub fn knows_loss_of(&self, object: TreeId) -> bool {
        self.losses.has(object)
    }

    /// Asks for the barriers that are needed, and ends the syncs that can end with the open commit.
    pub fn advance(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        stream: &mut Stream,
        supply: Supply<'_>,
    ) -> Result<()> {
        self.release_inbox(core, local);
        if let Some(covered) =
            stream.following().and_then(|it| self.echoes.take_covered(it, local.outbox(), &mut core.clock))
        {
            local.note_barrier_passed(covered);
            local.refresh_overlays(core, true)?;
        }
        self.look_up(core, local, stream)?;
        stream.heed_demands(local);
        self.expect_echoes(local, stream, core.clock.now);
        self.steer_last_step(core, local, stream, supply);
        self.ask_for_barrier(core, local, stream);
        for token in Vec::from_iter(self.waiters.keys().copied()) {
            let Some(mut waiter) = self.waiters.remove(&token) else { continue };
            let done = self.advance_waiter(core, local, stream, (token, &mut waiter));
            let place = if matches!(done, Ok(true)) { &mut self.ending } else { &mut self.waiters };
            place.insert(token, waiter);
            done?;
        }
        Ok(())
    }

    /// What is fetched may be a part of a batch, so a sync waits until the feed has brought it. In a pause the feed does not, so
    /// nothing is taken then that goes beyond the index.
    fn look_up(&mut self, core: &mut Core, local: &mut Local, stream: &mut Stream) -> Result<()> {
        if self.look_ups.is_idle() {
            return Ok(());
        }
        self.look_ups.forget_passed(core, local, self.barriers.passed());
        let is_behind = stream.is_behind(core);
        if !is_behind {
            self.look_ups.forget_pins(core, local);
        }
        if !self.aftermath.is_held() && (is_behind || self.look_ups.is_any_fetch_late(core)) {
            let reach = if self.last_step.pause.is_some() { Reach::Index } else { Reach::Node };
            self.look_ups.advance(core, local, stream, reach)?;
        }
        Ok(())
    }

    /// Lets the inbox go on after a sync's end, once that is durable and its callers have seen it.
    fn release_inbox(&mut self, core: &mut Core, local: &Local) {
        if self.aftermath.is_held()
            && self.aftermath.watched.iter().all(|token| self.waiters.contains_key(token))
            && !core.is_telling(|event| matches!(event, Event::Synced { space, .. } if *space == local.id()))
        {
            self.aftermath.release(!self.waiters.is_empty(), &mut core.clock);
        }
    }

    /// Decides whether the feed is paused, for the syncs that have had what they were owed.
    fn steer_last_step(&mut self, core: &mut Core, local: &Local, stream: &Stream, supply: Supply<'_>) {
        let trees = local.trees();
        let Self { waiters, last_step, look_ups, .. } = self;
        if !waiters.values().any(|waiter| waiter.is_closing) {
            *last_step = LastStep::default();
            return;
        }
        let now = Look { at: core.clock.now, fetched_bytes: supply.fetched_bytes };
        let backlog = || trees.downloads().stash().payload_bytes();
        let Some(pause) = &mut last_step.pause else { return last_step.watch_backlog(now, backlog, &mut core.clock) };
        let Some(following) = stream.following().filter(|it| pause.barrier.is_some_and(|token| it.covers(token)))
        else {
            return;
        };
        let is_in_the_way =
            look_ups.is_any_fetch_held_up() || supply.withheld.is_some_and(|withheld| is_in_the_way(withheld, trees));
        if following.needs_round(core, local) {
            // A comparison, or a change of node or of a relay's owner, has moved a type on. Or the digest could not be checked.
            pause.barrier = None;
        } else if last_step.judge_pause(now, (is_in_the_way, core.links.lag()), backlog, &mut core.clock) {
            // What is pending now is owed, and the next try comes once that is here.
            for waiter in waiters.values_mut().filter(|waiter| waiter.is_closing) {
                waiter.owed.clear();
            }
        }
    }

    fn ask_for_barrier(&mut self, core: &mut Core, local: &Local, stream: &mut Stream) {
        let is_called = self.waiters.values().any(|waiter| waiter.barrier.is_none());
        if let Some(called_at) = self.barriers.last_call() {
            stream.recheck(core, called_at);
        }
        if !stream.is_subscribed() {
            if is_called && stream.conn().is_none() && stream.is_denied() && core.pace != Pace::Paused {
                stream.ask_again();
                core.clock.wake(stream.route().outage.until);
            }
            return;
        }
        let is_paused = self.last_step.pause.is_some();
        stream.set_paused(core, is_paused);
        // Every barrier moves the cut, and with it adds content. So during a pause all others wait their turn.
        if self.last_step.pause.as_ref().is_some_and(|pause| pause.barrier.is_some()) {
            return;
        }
        let has_beat = stream.following().is_some_and(|following| following.beat().is_some());
        // A barrier brings all skipped heads, for which a thrifty device waits.
        let longer = if core.pace == Pace::Thrifty && !self.are_waiting() { core.beat() } else { Duration::ZERO };
        let is_covering = has_beat
            && !stream.shares_uplink_behind(core)
            && self.echoes.are_overdue(local.outbox(), longer, &mut core.clock);
        let is_wanted = is_called || self.barriers.need(stream.next_token());
        if !std::mem::take(&mut self.is_hurried) && !is_wanted && !is_covering && !is_paused {
            return;
        }
        let token = stream.ask_barrier(core);
        for waiter in self.waiters.values_mut() {
            waiter.barrier.get_or_insert(token);
        }
        if let Some(pause) = &mut self.last_step.pause {
            pause.barrier = Some(token);
        }
        if is_covering {
            self.echoes.await_barrier(token);
        }
    }

    /// Does what the stage of one sync calls for, and says whether it is over.
    fn advance_waiter(
        &mut self,
        core: &mut Core,
        local: &Local,
        stream: &Stream,
        (token, waiter): (SyncToken, &mut Waiter),
    ) -> Result<bool> {
        let space = local.id();
        if waiter.denied && waiter.are_writes_decided(local) {
            core.txn.tell_durably(Event::SyncDenied { space, token, reason: local.trees().why_denied() });
            return Ok(true);
        }
        if waiter.note_saved(local) {
            self.is_hurried |= stream.conn().is_some() && !echoes_writes(stream, local);
            core.clock.again();
        }
        match waiter.advance(core, local, stream, token, &mut self.reviews)? {
            Stage::Barrier | Stage::OwnWrites | Stage::Content | Stage::Review => {}
            Stage::EndlessContent => {
                waiter.is_closing = true;
                self.last_step.hold();
                core.clock.again();
            }
            Stage::LastStep => {
                waiter.is_closing = true;
                if self.last_step.pause.is_none() {
                    self.last_step.begin();
                    core.clock.again();
                }
            }
            Stage::Done => {
                core.clock.again();
                self.aftermath.begin();
                core.txn.tell_durably(Event::Synced { space, token });
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The feed does not echo a write during its first round, or one of a type that it has yet to name.
fn echoes_writes(stream: &Stream, local: &Local) -> bool {
    stream.following().is_some_and(|following| {
        following.beat().is_some() && local.outbox().types.keys().all(|ty| following.types().contains_key(ty))
    })
}

/// Whether a pause keeps back more than large payloads that would wait behind others of their types anyway.
fn is_in_the_way(withheld: &Withheld, trees: &Trees) -> bool {
    let is_idle = |ty| trees.downloads().stash().downloading(ty) == 0;
    withheld.has_skipped && trees.pins().len() > 0
        || withheld.bulk_types.as_ref().is_none_or(|types| types.iter().any(is_idle))
}
