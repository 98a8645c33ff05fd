//! Calls of `fetch`: an object that has passed its barrier has all that was saved before the call.

use instep_model::TreeId;
use instep_replica::{Barrier, Passage};

use crate::{Tablet, World};

/// A call whose object has yet to pass its barrier.
#[derive(Debug)]
pub(crate) struct FetchCall {
    object: TreeId,
    barrier: Barrier,
    /// How many changes were saved at the call.
    saved: usize,
}

impl World {
    /// Begins a `fetch`, but pins nothing. What it promises is checked once the object has passed the barrier.
    pub fn start_fetch(&mut self, tablet: Tablet, object: TreeId) -> Option<Barrier> {
        let barrier = self.call(tablet, |replica, now| {
            // A skipped or unknown object cannot be hurried.
            replica.want(tablet.space, object, now).ok();
            replica.ask_barrier(tablet.space, Some(object), now)
        });
        self.trace(tablet.host, format_args!("FETCH {object:?}: {barrier:?}"));
        let call = FetchCall { object, barrier: barrier.ok()?, saved: self.record.saved.len() };
        let barrier = call.barrier;
        self.apps.get_mut(&tablet)?.fetches.push(call);
        self.check_fetches(tablet);
        Some(barrier)
    }

    /// Whether the tablet has been told that all its calls have passed their barriers.
    pub fn has_fetched(&self, tablet: Tablet) -> bool {
        self.apps[&tablet].fetches.is_empty()
    }

    /// Ends the calls that have passed their barriers.
    pub(crate) fn check_fetches(&mut self, tablet: Tablet) {
        let Some(app) = self.apps.get_mut(&tablet) else { return };
        let mut calls = std::mem::take(&mut app.fetches);
        calls.retain(|call| {
            let passage = self.try_replica(tablet.host).map(|it| it.passage(tablet.space, call.barrier, call.object));
            let has_passed = matches!(passage, Some(Ok(Passage::Passed)));
            if has_passed {
                self.check_object_has_saved(tablet, call.object, call.saved, false, "a fetch that has ended");
            }
            !has_passed
        });
        self.apps.entry(tablet).and_modify(|app| app.fetches = calls);
    }
}
