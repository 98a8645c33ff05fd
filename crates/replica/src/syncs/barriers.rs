//! Read barriers for single objects, which tell a caller when the index is as recent as its call.
//!
//! Skipped heads come only on the beat, and a catch-up brings the oldest first. So an index that is complete can still
//! lack an object, or have an old version of it. Nothing is kept for a caller, so one that gives up has nothing to cancel.

use instep_model::{SpaceId, TreeId};
use instep_wire::Now;

use crate::{
    Event, Replica, Result,
    core::{Core, Level},
    space::Space,
};

/// The moment of one call of [`Replica::ask_barrier`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Barrier {
    token: u64,
    asked_at: Now,
}

/// How far an object is with a [`Barrier`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Passage {
    /// Its known heads cover all that was saved before the barrier. If the index lacks it, nothing was.
    Passed,
    /// A node has been heard since the call, and the answer is on its way.
    Awaited,
    /// No node has been heard since the call, so the device may be offline without knowing it yet.
    Unanswered,
    /// No answer can come for now: no node serves the space, or the device can take nothing in.
    OutOfReach,
}

/// All that a [`Passage`] other than [`Passage::Unanswered`] depends on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Outlook {
    /// The sum of the types' tokens.
    tokens: u64,
    is_out_of_reach: bool,
}

#[derive(Debug, Default)]
pub(super) struct Barriers {
    /// The highest token that a caller has been given.
    wanted: u64,
    /// The highest that all types have passed, in any session.
    passed: u64,
    told: Outlook,
}

impl Barriers {
    /// Whether a caller needs a later token than the last that was `sent`.
    pub fn need_more_than(&self, sent: u64) -> bool {
        self.wanted > sent
    }
}

impl Space {
    fn is_out_of_reach(&self, core: &Core) -> bool {
        let is_connected = self.session.as_ref().is_some_and(|session| session.subscribed);
        self.is_shut_out()
            || self.route.has_tried_all() && !is_connected
            || core.room.level() == Level::Nothing
            || self.syncs.aftermath.is_held() && self.syncs.aftermath.is_final
    }

    /// Tells those who wait for a barrier when it is worth looking again. Call it with nothing uncommitted.
    pub fn report_barriers(&mut self, core: &mut Core) {
        if self.syncs.barriers.passed >= self.syncs.barriers.wanted {
            return;
        }
        let session = self.session.as_ref().filter(|_| !core.store.needs_scrub());
        let tokens = session.iter().flat_map(|session| session.types.keys().map(|ty| session.passed_by(ty))).sum();
        let outlook = Outlook { tokens, is_out_of_reach: self.is_out_of_reach(core) };
        let passed = session.map_or(0, |session| session.passed_by_all());
        let barriers = &mut self.syncs.barriers;
        if passed > barriers.passed || outlook != barriers.told {
            barriers.passed = barriers.passed.max(passed);
            barriers.told = outlook;
            core.tell(Event::Barrier { space: self.id });
        }
    }

    fn passage(&self, core: &Core, barrier: Barrier, object: TreeId) -> Passage {
        let session = self.session.as_ref();
        let has_type_passed = || {
            let ty = self.locate(core, object).ok().map(|(ty, _)| ty);
            session.zip(ty).is_some_and(|(session, ty)| session.passed_by(&ty) >= barrier.token)
        };
        let link = session.and_then(|session| core.links.open.get(&session.conn));
        if self.syncs.barriers.passed >= barrier.token || !core.store.needs_scrub() && has_type_passed() {
            Passage::Passed
        } else if self.is_out_of_reach(core) {
            Passage::OutOfReach
        } else if link.is_some_and(|link| link.up && link.heard > barrier.asked_at) {
            Passage::Awaited
        } else {
            Passage::Unanswered
        }
    }
}

impl Replica {
    /// Asks a node for a read barrier. Calls that come together share one, and it outlasts reconnections.
    pub fn ask_barrier(&mut self, space: SpaceId, now: Now) -> Result<Barrier> {
        let (space, core) = self.enter(space, now)?;
        let token = space.syncs.token + 1;
        space.syncs.barriers.wanted = token;
        core.clock.again();
        Ok(Barrier { token, asked_at: core.clock.now })
    }

    /// Whether an object has passed a barrier. It does not wait for the other types. [`Event::Barrier`] tells when to look again.
    pub fn passage(&self, space: SpaceId, barrier: Barrier, object: TreeId) -> Result<Passage> {
        Ok(self.space(space)?.passage(&self.core, barrier, object))
    }
}
