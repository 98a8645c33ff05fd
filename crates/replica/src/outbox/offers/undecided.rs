//! Batches that the owners would refuse, if they could rule out that another owner has logged them.
//!
//! That mostly takes a moment, or another owner. But it can take as long as a node is dead. So a batch that every owner
//! could have had waits here, and one of those is offered after each pause. Once one is decided, the others follow.

use std::collections::{BTreeMap, btree_map};

use instep_model::{NodeIndex, OWNERS};
use instep_wire::Standing;
use rand::seq::IteratorRandom;

use super::{Outbox, Seq};
use crate::{core::Core, route::Backoff};

#[derive(Debug, Default)]
pub(super) struct Undecided {
    /// How often each batch has been called undecided.
    tries: BTreeMap<Seq, usize>,
    /// Each with the owner that it was last said to wait for.
    waiting: BTreeMap<Seq, Option<NodeIndex>>,
    pause: Backoff,
    /// This device's, when the first began to wait.
    standing: Option<Standing>,
}

impl Undecided {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has(&self, last: Seq) -> bool {
        self.waiting.contains_key(&last)
    }

    /// The owner that the oldest waits for.
    pub fn awaited(&self) -> Option<NodeIndex> {
        *self.waiting.values().next()?
    }

    /// Takes in that verdict, and says whether the batch waits here from now on.
    pub fn note_undecided(&mut self, last: Seq, owner: Option<NodeIndex>) -> bool {
        let tries = self.tries.entry(last).or_default();
        *tries += 1;
        self.waiting.extend((*tries >= OWNERS).then_some((last, owner)));
        self.has(last)
    }

    /// The one to offer again now. Offers go round the owners, so with fixed turns a batch might always meet the same.
    pub fn take_due(&mut self, core: &mut Core, outbox: &Outbox) -> Option<Seq> {
        if self.waiting.is_empty() || !core.clock.due(self.pause.until) {
            return None;
        }
        self.pause.pause(core);
        outbox.first_leading_to(*self.waiting.keys().choose(&mut core.rng)?)
    }

    /// Lets all go if this device's role has been edited. They may now be saved, which needs no absent owner.
    pub fn take_outdated(&mut self, standing: Standing) -> impl Iterator<Item = Seq> + use<> {
        let is_outdated = *self.standing.get_or_insert(standing) != standing;
        self.take_all_if(is_outdated)
    }

    /// Forgets a batch that is saved or gone. If it had waited here, returns the others, which may fare better now.
    pub fn note_decided(&mut self, last: Seq) -> impl Iterator<Item = Seq> + use<> {
        self.tries.remove(&last);
        let has_waited = self.waiting.remove(&last).is_some();
        self.take_all_if(has_waited)
    }

    fn take_all_if(&mut self, is_time: bool) -> btree_map::IntoKeys<Seq, Option<NodeIndex>> {
        let freed = if is_time { std::mem::take(self) } else { Self::default() };
        freed.waiting.into_keys()
    }
}
