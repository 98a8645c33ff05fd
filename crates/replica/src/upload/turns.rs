//! Sharing the link among types, so that one type's backlog does not hold up the others.
//!
//! Within a type, batches keep the order of writing. Among types, the one that has had the fewest bytes goes next.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::TypeName;

use crate::outbox::Seq;

#[derive(Debug, Default)]
pub(super) struct Turns {
    /// Numbers that no longer wait are dropped when they are next met, and so are empty queues.
    queues: BTreeMap<TypeName, BTreeSet<Seq>>,
    /// Each queue's type, by when it is due on a clock that counts a type's bytes.
    order: BTreeSet<(u64, TypeName)>,
    now: u64,
}

impl Turns {
    /// Has a batch wait among those of `ty`. It may wait among other types' too, and then takes the first turn that comes.
    pub fn add(&mut self, ty: &TypeName, last: Seq) {
        if let Some(queue) = self.queues.get_mut(ty) {
            queue.insert(last);
        } else {
            // Lost membership goes ahead of all that it permits.
            self.order.insert((if ty.is_members() { 0 } else { self.now }, ty.clone()));
            self.queues.insert(ty.clone(), [last].into());
        }
    }

    /// The batches that have been added among those of `ty`, in order.
    pub fn waiting(&self, ty: &TypeName) -> impl Iterator<Item = Seq> + use<'_> {
        self.queues.get(ty).into_iter().flatten().copied()
    }

    /// The batch whose turn it is and the type that it goes for, which is charged its `bytes`.
    pub fn next(&mut self, is_waiting: impl Fn(Seq) -> bool, bytes: impl Fn(Seq) -> usize) -> Option<(Seq, TypeName)> {
        while let Some((due, ty)) = self.order.pop_first() {
            let queue = self.queues.get_mut(&ty)?;
            let Some(last) = std::iter::from_fn(|| queue.pop_first()).find(|last| is_waiting(*last)) else {
                self.queues.remove(&ty);
                continue;
            };
            self.now = self.now.max(due);
            self.order.insert((if ty.is_members() { 0 } else { due + bytes(last) as u64 }, ty.clone()));
            return Some((last, ty));
        }
        None
    }
}
