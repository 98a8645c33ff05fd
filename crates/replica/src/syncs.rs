//! Whatever waits for a read barrier: calls of `sync`, `fetch` and `pin`, and saved changes that the index has not been seen to cover.

mod aftermath;
mod barriers;
mod last_step;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use instep_model::{Heads, TreeId, TypeName};
use instep_wire::{Goal, Now, Opening, ToNode, TreeRef};

pub use self::barriers::{Barrier, Passage};
use self::{
    aftermath::Aftermath,
    barriers::Barriers,
    last_step::{LastStep, Look},
};
use crate::{
    Error, Event, Result, SyncToken,
    core::Core,
    meta::undamaged,
    outbox::{Lane, Seq},
    space::Space,
};

const WAITERS: usize = 4096;
/// The feed mostly brings a saved change back within this time, and then no barrier is needed.
const ECHO_PATIENCE: Duration = Duration::from_millis(300);
/// In one turn, a barrier retires at most this many changes, and looks at this many that the feed may have retired.
const COVER_CHANGES: usize = 32;
const COVER_LOOKS: usize = 1024;
/// Under load some tree may always be pending. Once this few are, a sync notes which, and waits for those alone.
const OWED_TREES: usize = 4096;
const OWED_PAUSE: Duration = Duration::from_millis(100);

/// The content of one type that a sync still waits for.
#[derive(Debug, Default)]
enum Owed {
    #[default]
    Unlisted,
    /// These trees, up to these heads.
    Trees(Vec<(TreeId, Heads)>),
    Nothing,
}

#[derive(Debug)]
struct Waiter {
    /// The token of the barrier that it needs, once that is asked for.
    barrier: Option<u64>,
    /// Its own earlier writes are numbered below this.
    writes: Seq,
    owed: BTreeMap<TypeName, Owed>,
    looked_at: Now,
    content_told: bool,
    /// Whether its own writes have been seen to be saved.
    has_saved: bool,
    /// Whether it has had all that it was owed, and lacks only the rest of what has come since.
    is_closing: bool,
    denied: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Syncs {
    waiters: BTreeMap<SyncToken, Waiter>,
    /// Those whose end is told if the open commit succeeds.
    ending: BTreeMap<SyncToken, Waiter>,
    last: u64,
    last_step: LastStep,
    /// The last token used. A barrier stands for all earlier ones, on any node.
    token: u64,
    /// That of the last subscription.
    opening_token: u64,
    /// Whether the feed should be moved on, to writes that have been saved since its barrier.
    is_hurried: bool,
    pub aftermath: Aftermath,
    barriers: Barriers,
    /// Saved changes that are still queued, and when the first of them was saved.
    saved: VecDeque<Seq>,
    saved_at: Now,
    /// A barrier, and the changes that were saved before it.
    covering: Option<(u64, VecDeque<Seq>)>,
}

impl Syncs {
    /// How to open a subscription. Its own barrier serves all that waits. Saved changes are offered again, and so come
    /// back here.
    pub fn open(&mut self, goal: Option<Goal>, has_samples: bool) -> Opening {
        self.token += 1;
        let token = self.token;
        self.opening_token = token;
        self.waiters.values_mut().for_each(|it| (it.barrier, it.denied) = (it.barrier.or(Some(token)), false));
        self.saved.clear();
        (self.covering, self.is_hurried) = (None, false);
        Opening { token, is_awaited: self.are_waiting(), goal, has_samples, ..Opening::default() }
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Whether the feed's pause has outlasted a short try.
    pub fn hold_the_feed(&self) -> bool {
        self.last_step.is_long()
    }

    /// Takes in that the subscription was refused. That answer may be older than a call which came after it was sent, so
    /// such a call has the device ask again.
    pub fn deny(&mut self) {
        for waiter in self.waiters.values_mut() {
            waiter.barrier = waiter.barrier.filter(|barrier| *barrier <= self.opening_token);
            waiter.denied = waiter.barrier.is_some();
        }
    }

    pub fn cancel(&mut self, token: SyncToken) {
        self.waiters.remove(&token);
    }

    pub fn commit(&mut self) {
        self.ending.clear();
    }

    /// Follows a commit that has failed. The syncs wait again for its `untold` events, and for the content that it had.
    pub fn roll_back(&mut self, untold: &[Event]) {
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
}

impl Space {
    pub fn sync(&mut self, core: &mut Core) -> Result<SyncToken> {
        if self.syncs.waiters.len() >= WAITERS {
            return Err(Error::TooLarge(format!("at most {WAITERS} syncs of a space can wait at once")));
        }
        self.syncs.last += 1;
        let waiter = Waiter {
            barrier: None,
            writes: self.outbox.next_seq(Lane::Local),
            owed: BTreeMap::new(),
            looked_at: core.clock.now,
            content_told: false,
            is_closing: false,
            has_saved: self.outbox.changes.is_empty(),
            denied: false,
        };
        self.syncs.waiters.insert(SyncToken(self.syncs.last), waiter);
        core.clock.again();
        Ok(SyncToken(self.syncs.last))
    }

    /// Has a saved change leave the outbox after the next barrier, unless the feed shows it first.
    pub fn await_cover(&mut self, seq: Seq, now: Now) {
        if self.session.is_some() {
            if self.syncs.saved.is_empty() {
                self.syncs.saved_at = now;
            }
            self.syncs.saved.push_back(seq);
        }
    }

    /// Lets the inbox go on after a sync's end, once that is durable and its callers have seen it.
    fn release_inbox(&mut self, core: &mut Core) {
        let Syncs { aftermath, waiters, .. } = &mut self.syncs;
        if aftermath.is_held()
            && aftermath.watched.iter().all(|token| waiters.contains_key(token))
            && !core.is_telling(|event| matches!(event, Event::Synced { space, .. } if *space == self.id))
        {
            aftermath.release(!waiters.is_empty(), &mut core.clock);
            self.session.iter_mut().for_each(|session| session.inbox.is_held = aftermath.is_held());
        }
    }

    pub fn advance_syncs(&mut self, core: &mut Core) -> Result<()> {
        self.release_inbox(core);
        if let Some(session) = &self.session
            && let Some((barrier, mut seqs)) = self.syncs.covering.take_if(|(barrier, _)| session.covers(*barrier))
        {
            let queued = std::iter::from_fn(|| seqs.pop_front()).take(COVER_LOOKS);
            let queued: Vec<_> =
                queued.filter(|seq| self.outbox.changes.contains_key(seq)).take(COVER_CHANGES).collect();
            if !seqs.is_empty() {
                self.syncs.covering = Some((barrier, seqs));
                core.clock.again();
            }
            self.cover(queued);
            self.refresh_overlays(core, true)?;
        }
        self.steer_last_step(core);
        self.ask_for_barrier(core);
        for token in self.syncs.waiters.keys().copied().collect::<Vec<_>>() {
            let Some(mut waiter) = self.syncs.waiters.remove(&token) else { continue };
            let done = self.advance_waiter(core, token, &mut waiter);
            let Syncs { waiters, ending, .. } = &mut self.syncs;
            if matches!(done, Ok(true)) { ending } else { waiters }.insert(token, waiter);
            done?;
        }
        Ok(())
    }

    /// Decides whether the feed is paused, for the syncs that have had what they were owed.
    fn steer_last_step(&mut self, core: &mut Core) {
        let is_in_the_way = self.is_pause_in_the_way();
        let Syncs { waiters, last_step, .. } = &mut self.syncs;
        if !waiters.values().any(|waiter| waiter.is_closing) {
            *last_step = LastStep::default();
            return;
        }
        let now = Look { at: core.clock.now, fetched_bytes: self.meter.content_bytes };
        let backlog = || self.stash.payload_bytes();
        let Some(pause) = &mut last_step.pause else { return last_step.watch_backlog(now, backlog, &mut core.clock) };
        let Some(session) = self.session.as_ref().filter(|it| pause.barrier.is_some_and(|token| it.covers(token)))
        else {
            return;
        };
        if !session.is_level {
            // A comparison, or a change of node or of a relay's owner, has moved a type on.
            pause.barrier = None;
        } else if last_step.judge_pause(now, (is_in_the_way, core.links.lag()), backlog, &mut core.clock) {
            // What is pending now is owed, and the next try comes once that is here.
            waiters.values_mut().filter(|waiter| waiter.is_closing).for_each(|waiter| waiter.owed.clear());
        }
    }

    /// Whether the pause keeps back more than large payloads that would wait behind others of their types anyway.
    fn is_pause_in_the_way(&self) -> bool {
        self.meter.lag.withheld.as_ref().is_some_and(|withheld| {
            withheld.has_skipped && self.pins.len() > 0
                || withheld
                    .bulk_types
                    .as_ref()
                    .is_none_or(|types| types.iter().any(|ty| self.stash.downloading(ty) == 0))
        })
    }

    fn ask_for_barrier(&mut self, core: &mut Core) {
        let syncs = &mut self.syncs;
        let is_called = syncs.waiters.values().any(|waiter| waiter.barrier.is_none());
        let Some(session) = self.session.as_mut().filter(|session| session.subscribed) else {
            if is_called && self.session.is_none() && self.is_denied() {
                self.ask_again();
                core.clock.wake(self.route.backoff.until);
            }
            return;
        };
        let is_paused = syncs.last_step.pause.is_some();
        if std::mem::replace(&mut session.is_paused, is_paused) != is_paused {
            self.meter.sent += core.send(session.conn, &ToNode::Pause { channel: session.channel, is_paused });
        }
        // Every barrier moves the cut, and with it adds content. So during a pause all others wait their turn.
        if syncs.last_step.pause.as_ref().is_some_and(|pause| pause.barrier.is_some()) {
            return;
        }
        let mut is_covering = false;
        if syncs.covering.is_none()
            && session.beat.is_some()
            && !syncs.saved.is_empty()
            && core.clock.due(syncs.saved_at + ECHO_PATIENCE)
        {
            // Only the oldest has had its time. Asking for the others at every turn would make the beat race.
            let overdue = syncs.saved.front().is_some_and(|seq| self.outbox.changes.contains_key(seq));
            while syncs.saved.pop_front_if(|seq| !self.outbox.changes.contains_key(seq)).is_some() {}
            (syncs.saved_at, is_covering) = (core.clock.now, overdue);
            core.clock.wake(syncs.saved_at + ECHO_PATIENCE);
        }
        let is_wanted = is_called || syncs.barriers.need_more_than(syncs.token);
        if !std::mem::take(&mut syncs.is_hurried) && !is_wanted && !is_covering && !is_paused {
            return;
        }
        syncs.token += 1;
        session.token = syncs.token;
        self.meter.sent += core.send(session.conn, &ToNode::Sync { channel: session.channel, token: session.token });
        syncs.waiters.values_mut().for_each(|waiter| waiter.barrier = waiter.barrier.or(Some(session.token)));
        syncs.last_step.pause.iter_mut().for_each(|pause| pause.barrier = Some(session.token));
        if is_covering {
            syncs.covering = Some((session.token, std::mem::take(&mut syncs.saved)));
        }
    }

    /// Tells what has become true for one sync, and says whether it is over.
    fn advance_waiter(&mut self, core: &mut Core, token: SyncToken, waiter: &mut Waiter) -> Result<bool> {
        let space = self.id;
        let writes_saved = self.outbox.unsaved.first().is_none_or(|seq| *seq >= waiter.writes);
        if waiter.denied && writes_saved {
            self.uncommitted.events.push(Event::SyncDenied { space, token, reason: self.why_denied() });
            return Ok(true);
        }
        if writes_saved && !std::mem::replace(&mut waiter.has_saved, true) {
            // The feed does not echo a write during its first round, or one of a type that it has yet to name.
            self.syncs.is_hurried |= self.session.as_ref().is_some_and(|session| {
                session.beat.is_none() || self.outbox.types.keys().any(|ty| !session.types.contains_key(ty))
            });
            core.clock.again();
        }
        let (Some(session), Some(barrier)) = (self.session.as_ref().filter(|s| s.started), waiter.barrier) else {
            return Ok(false);
        };
        // A stream begins by naming all types that its own barrier could cover. A later one is known in full at its beat.
        let has_beat = session.beat.is_some_and(|(covered, _)| covered >= barrier);
        if core.store.needs_scrub() || !has_beat && barrier > session.first_token {
            return Ok(false);
        }
        let may_look = core.clock.now >= waiter.looked_at + OWED_PAUSE;
        if may_look {
            waiter.looked_at = core.clock.now;
        }
        let (mut content, mut all) = (writes_saved, session.covers(barrier));
        for (ty, followed) in &session.types {
            let owed = waiter.owed.entry(ty.clone()).or_default();
            let is_current = followed.matched && (has_beat || followed.token >= barrier || ty.is_members());
            if is_current && self.pending(core, ty) == 0 {
                *owed = Owed::Nothing;
            } else if is_current && !matches!(owed, Owed::Nothing) {
                core.clock.wake(waiter.looked_at + OWED_PAUSE);
                if may_look {
                    self.strike_off(core, ty, followed.filler.trees(), owed)?;
                }
            }
            all &= matches!(owed, Owed::Nothing);
            content &= matches!(owed, Owed::Nothing) || !self.joined.selection.contains(ty);
        }
        if content && !std::mem::replace(&mut waiter.content_told, true) {
            self.uncommitted.events.push(Event::ContentSynced { space, token });
        }
        if !content || !all || self.outbox.changes.range(..waiter.writes).next().is_some() {
            return Ok(false);
        }
        // It ends only with all types at one cut, and all the content for that, and so never on a part of a batch.
        let is_whole = session.is_level && session.types.keys().all(|ty| self.pending(core, ty) == 0);
        let Some(session) = self.session.as_mut().filter(|_| is_whole) else {
            waiter.is_closing = true;
            if self.syncs.last_step.pause.is_none() {
                self.syncs.last_step.begin();
                core.clock.again();
            }
            return Ok(false);
        };
        core.clock.again();
        session.inbox.is_held = true;
        self.syncs.aftermath.begin();
        self.uncommitted.events.push(Event::Synced { space, token });
        Ok(true)
    }

    /// Lists what a sync is owed of a type, if the trees `on_their_way` are all of it, or strikes off what has come.
    fn strike_off(
        &self,
        core: &Core,
        ty: &TypeName,
        on_their_way: impl Iterator<Item = TreeId>,
        owed: &mut Owed,
    ) -> Result<()> {
        let pending = self.pending(core, ty) as usize;
        match owed {
            Owed::Unlisted if pending <= OWED_TREES => {
                let candidates: BTreeSet<_> =
                    on_their_way.chain(self.stash.trees_of(ty)).take(2 * OWED_TREES).collect();
                let mut trees = Vec::new();
                for tree in candidates.iter().filter(|tree| candidates.len() >= pending && self.wants(ty, **tree)) {
                    let stub = self.look_up(core, ty, TreeRef::Id(*tree))?;
                    trees.extend(stub.filter(|stub| !stub.is_present()).map(|stub| (stub.id, stub.known)));
                }
                if trees.len() == pending {
                    *owed = Owed::Trees(trees);
                }
            }
            Owed::Trees(trees) => {
                while let Some((tree, heads)) = trees.last_mut() {
                    let stub = self.look_up(core, ty, TreeRef::Id(*tree))?;
                    if let Some(stub) = stub.filter(|stub| !stub.is_present() && self.wants(ty, *tree)) {
                        // One at a time, so that each turn does not ask about all of many heads.
                        while let Some(&head) = heads.first() {
                            let missing = undamaged(core.store.missing(self.id, ty, *tree, &stub.held, &[head]))?;
                            if missing.is_none_or(|missing| !missing.is_empty()) {
                                return Ok(());
                            }
                            heads.remove(&head);
                        }
                    }
                    trees.pop();
                }
                *owed = Owed::Nothing;
            }
            _ => {}
        }
        Ok(())
    }

    /// Has waiting syncs wait for a type's content again, because more of it is wanted or some was lost.
    pub fn owe_again(&mut self, ty: &TypeName) {
        for waiter in self.syncs.waiters.values_mut() {
            waiter.owed.remove(ty);
            waiter.is_closing = false;
        }
    }
}
