//! One call of `sync`, and the stages that lead to its end.

use std::{collections::BTreeMap, time::Duration};

use instep_model::TypeName;
use instep_wire::Now;

use super::{
    owed::{Backlog, Owed, Trend},
    reviews::{ReviewNumber, Reviews},
};
use crate::{
    Event, Result, SyncToken,
    core::Core,
    outbox::{Lane, Local, Seq},
    stream::{Following, Stream},
};

/// The pause between two looks at what a sync is owed.
const OWED_PAUSE: Duration = Duration::from_millis(100);

/// The first thing that a sync still waits for. It is worked out afresh in each turn, since a new subscription, damage or a failed
/// commit can take a sync back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// A stream that follows its barrier, on a sound store.
    Barrier,
    /// A verdict for each of its earlier writes, and heads that cover those.
    OwnWrites,
    /// Matching digests, and the content that was pending at its barrier.
    Content,
    /// The same, but that content comes no nearer to its end while the feed goes on.
    EndlessContent,
    /// The review of the puts that have arrived.
    Review,
    /// A moment with all types at one cut and nothing pending, which takes a pause of the feed.
    LastStep,
    Done,
}

#[derive(Debug)]
enum Review {
    NotAsked,
    Asked(ReviewNumber),
    Ended,
}

#[derive(Debug)]
pub(super) struct Waiter {
    /// The token of the barrier that it needs, once that is asked for.
    pub barrier: Option<u64>,
    /// Its own earlier writes are numbered below this.
    writes: Seq,
    pub owed: BTreeMap<TypeName, Owed>,
    review: Review,
    looked_at: Now,
    trend: Trend,
    pub content_told: bool,
    /// Whether its own writes have been seen to be saved.
    pub has_saved: bool,
    /// Whether only a pause can end it: it has had all that it was owed, or never will while the feed goes on.
    pub is_closing: bool,
    pub denied: bool,
}

/// What a sync is still owed, over all types.
#[derive(Default)]
struct Debts {
    of_any_type: bool,
    of_a_selected_type: bool,
    backlog: Backlog,
}

impl Waiter {
    pub fn new(local: &Local, now: Now) -> Self {
        Self {
            barrier: None,
            writes: local.outbox().next_seq(Lane::Local),
            owed: BTreeMap::new(),
            review: Review::NotAsked,
            looked_at: now,
            trend: Trend::default(),
            content_told: false,
            is_closing: false,
            has_saved: local.outbox().changes.is_empty(),
            denied: false,
        }
    }

    /// Whether each of its earlier writes is saved or refused.
    pub fn are_writes_decided(&self, local: &Local) -> bool {
        local.outbox().unsaved.first().is_none_or(|seq| *seq >= self.writes)
    }

    /// Whether those have all left the outbox, too.
    fn are_writes_covered(&self, local: &Local) -> bool {
        self.are_writes_decided(local) && local.outbox().changes.range(..self.writes).next().is_none()
    }

    /// Says whether its writes have been decided since the last call.
    pub fn note_saved(&mut self, local: &Local) -> bool {
        self.are_writes_decided(local) && !std::mem::replace(&mut self.has_saved, true)
    }

    /// Goes as far as it can, and tells the app on the way when its selected types are current.
    pub fn advance(
        &mut self,
        core: &mut Core,
        local: &Local,
        stream: &Stream,
        token: SyncToken,
        reviews: &mut Reviews,
    ) -> Result<Stage> {
        let (Some(following), Some(barrier)) = (stream.following(), self.barrier) else { return Ok(Stage::Barrier) };
        // A stream begins by naming all types that its own barrier could cover. A later one is known in full at its beat.
        if core.store.needs_scrub() || !has_beat(following, barrier) && barrier > following.listed_token() {
            return Ok(Stage::Barrier);
        }
        let debts = self.count_debts(core, local, following, barrier)?;
        let has_content = self.are_writes_decided(local) && !debts.of_a_selected_type;
        if has_content && !std::mem::replace(&mut self.content_told, true) {
            core.txn.tell_durably(Event::ContentSynced { space: local.id(), token });
        }
        if !self.are_writes_covered(local) {
            return Ok(Stage::OwnWrites);
        }
        if debts.of_any_type || !following.covers(barrier) {
            let is_endless = following.covers(barrier) && self.trend.is_endless(debts.backlog, &mut core.clock);
            return Ok(if is_endless { Stage::EndlessContent } else { Stage::Content });
        }
        if let Some(stage) = self.await_review(core, local, reviews) {
            return Ok(stage);
        }
        if !is_whole(core, local, following) {
            return Ok(Stage::LastStep);
        }
        debug_assert!(self.are_writes_covered(local), "a sync ends only after what its review has written");
        debug_assert!(self.content_told, "a sync tells of its content before its end");
        Ok(Stage::Done)
    }

    /// Strikes off what has come.
    fn count_debts(&mut self, core: &mut Core, local: &Local, following: &Following, barrier: u64) -> Result<Debts> {
        let (trees, has_beat, mut debts) = (local.trees(), has_beat(following, barrier), Debts::default());
        let may_look = core.clock.now >= self.looked_at + OWED_PAUSE;
        if may_look {
            self.looked_at = core.clock.now;
        }
        for (ty, followed) in following.types() {
            let owed = self.owed.entry(ty.clone()).or_default();
            let is_current = followed.has_matched() && (has_beat || followed.token() >= barrier || ty.is_members());
            if is_current && trees.pending(core, ty) == 0 {
                *owed = Owed::Nothing;
            } else if is_current && !matches!(owed, Owed::Nothing) {
                core.clock.wake(self.looked_at + OWED_PAUSE);
                // Payloads come one by one, and each pause after the last lets more of them get heads.
                if may_look || matches!(owed, Owed::Trees(_)) && trees.downloads().awaits_payloads() {
                    owed.strike_off(core, trees, ty, followed.coming())?;
                }
            }
            if matches!(owed, Owed::Nothing) {
                continue;
            }
            debts.of_any_type = true;
            debts.of_a_selected_type |= trees.selects(ty);
            if matches!(owed, Owed::Unlisted) || followed.is_flowing() {
                debts.backlog.trees += trees.pending(core, ty);
                debts.backlog.is_flowing |= followed.is_flowing();
            }
        }
        Ok(debts)
    }

    /// Waits for the review of unchecked puts, and then for what that has written.
    fn await_review(&mut self, core: &mut Core, local: &Local, reviews: &mut Reviews) -> Option<Stage> {
        if matches!(self.review, Review::Ended) {
            return None;
        }
        if local.has_unchecked_puts() {
            let number = if let Review::Asked(number) = self.review { number } else { reviews.ask() };
            self.review = Review::Asked(number);
            if !reviews.has_ended(number) {
                return Some(Stage::Review);
            }
        }
        self.review = Review::Ended;
        // A paused feed would not echo those changes.
        if self.is_closing || reviews.written_below <= self.writes {
            return None;
        }
        self.writes = reviews.written_below;
        self.has_saved = false;
        core.clock.again();
        Some(Stage::OwnWrites)
    }
}

fn has_beat(following: &Following, barrier: u64) -> bool {
    following.beat().is_some_and(|beat| beat.covered >= barrier)
}

/// Whether all types are at one cut, with all the content for that. So a sync never ends on a part of a batch.
fn is_whole(core: &Core, local: &Local, following: &Following) -> bool {
    following.is_level()
        && !local.outbox().has_fetched()
        && following.types().keys().all(|ty| local.trees().pending(core, ty) == 0)
}
