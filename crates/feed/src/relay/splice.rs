//! Joining a new owner's entries to a copy that another owner has filled.
//!
//! The two have the latest changes in different orders, so the new owner sends some again, and gives others the heads
//! that they had in its own order. That does no harm to heads, since only a tree's last entry counts. But a device works
//! its heads out from the changes of a selected type, and would pass over one that does not fit. All of the relay's
//! devices would then compare at once. So those entries are put into the copy's order.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, Heads, TreeId};

use crate::history::{Entry, FEW_HEADS, Tips};

/// What the copy has of a tree lately.
#[derive(Default)]
struct Lately {
    changes: BTreeSet<ChangeId>,
    heads: Option<Heads>,
}

/// Gives the `new` entries as they follow the copy's `recent` ones. A tree that does not come to the heads which the new
/// owner has for it is left as it is.
pub(super) fn reorder<'a>(recent: impl Iterator<Item = &'a Entry>, new: Vec<Entry>) -> Vec<Entry> {
    let mut trees: BTreeMap<TreeId, Lately> = new.iter().map(|entry| (entry.tree, Lately::default())).collect();
    for entry in recent {
        if let Some(lately) = trees.get_mut(&entry.tree) {
            lately.changes.extend(entry.change.as_ref().map(|change| change.id()));
            lately.heads = entry.tips.whole();
        }
    }
    let fitted: Vec<_> = new.iter().map(|entry| fit(entry, trees.get_mut(&entry.tree)?)).collect();
    let ends: BTreeMap<_, _> = new.iter().map(|entry| (entry.tree, entry.tips.whole())).collect();
    trees.retain(|tree, lately| lately.heads.is_some() && lately.heads == ends[tree]);
    let chosen = |(entry, fitted): (Entry, _)| if trees.contains_key(&entry.tree) { fitted } else { Some(entry) };
    new.into_iter().zip(fitted).filter_map(chosen).collect()
}

/// The entry as it follows what the copy has, unless that has its change.
fn fit(entry: &Entry, lately: &mut Lately) -> Option<Entry> {
    let before = lately.heads.take().filter(|heads| heads.len() < FEW_HEADS)?;
    let (change, mut heads) = (entry.change.as_ref()?, before.clone());
    let is_new = !lately.changes.contains(&change.id());
    if is_new {
        heads.replace(&change.parents, change.id());
    }
    let (tips, replaced) = (Tips::all(&heads), (before.len() + 1).saturating_sub(heads.len()) as u8);
    lately.heads = Some(heads);
    is_new.then(|| Entry { tips, replaced, ..entry.clone() })
}
