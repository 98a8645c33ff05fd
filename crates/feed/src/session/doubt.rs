//! What subscriptions may take while nothing shows their devices to be members.
//!
//! Any key may subscribe, and only a barrier tells for sure that it is no member's: its grant may be on its way. So until
//! then all such subscriptions share a budget, wait for nothing but their barriers, and can ask for nothing.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use instep_model::{Selection, TypeName};
use instep_wire::{Cursor, Cut, Position};

use super::{
    starting::Starting,
    state::{Session, Subscription},
};

const BUDGET_BYTES: usize = 64 << 20;
/// About the most that a selected type takes, or the name of one with a cursor.
const NAME_BYTES: usize = 128;

/// The budget.
#[derive(Debug, Default)]
pub(crate) struct Doubts(Arc<AtomicUsize>);

/// One subscription's part of it, until this is dropped.
#[derive(Debug)]
pub(crate) struct Doubt(Arc<AtomicUsize>, usize);

impl Doubts {
    /// Makes room for a subscription, if there is some.
    pub fn admit(&self, Subscription { selection, cursors, opening, .. }: &mut Subscription) -> Option<Doubt> {
        // The device is asked for its samples if they turn out to be needed.
        opening.has_samples = false;
        let selected = if let Selection::Only(types) = selection { types.len() } else { 0 };
        let cut_bytes = |cut: &Cut| cut.0.capacity() * size_of::<Position>();
        let cursor_bytes = |(_, Cursor { heads, partial, content }): &(TypeName, Cursor)| {
            let cuts = [Some(heads), partial.as_ref().map(|(_, cut)| cut), content.as_ref()];
            NAME_BYTES + size_of::<Cursor>() + cuts.into_iter().flatten().map(cut_bytes).sum::<usize>()
        };
        let bytes = size_of::<Session>()
            + size_of::<Starting>()
            + selected * NAME_BYTES
            + cursors.iter().map(cursor_bytes).sum::<usize>()
            + opening.goal.as_ref().map_or(0, |goal| cut_bytes(&goal.cut))
            + opening.groups.bytes();
        let (before, doubt) = (self.0.fetch_add(bytes, Relaxed), Doubt(self.0.clone(), bytes));
        (before + bytes <= BUDGET_BYTES).then_some(doubt)
    }
}

impl Drop for Doubt {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
