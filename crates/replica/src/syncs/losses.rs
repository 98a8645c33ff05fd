//! The pending objects whose large payloads the cluster has lost. No `sync` can end while one is kept.

use std::{collections::BTreeMap, time::Duration};

use instep_model::TreeId;
use instep_wire::Now;

use crate::{core::Core, outbox::Local};

/// The owners ask their devices for such a payload, and its author may still have it. They get this long.
const APPEAL: Duration = Duration::from_secs(10);
/// A node repeats its word whenever it is asked, so one that is as old as this no longer holds.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Losses {
    /// When a node has said so of each, first and last.
    told: BTreeMap<TreeId, (Now, Now)>,
    looked_at: Now,
}

impl Losses {
    /// Takes a node's word for a tree. Says whether nothing else is pending than such trees, which have had their time.
    pub fn note(&mut self, core: &Core, local: &Local, tree: TreeId) -> bool {
        let (now, trees) = (core.clock.now, local.trees());
        if !trees.downloads().stash().is_downloading(tree) {
            return false;
        }
        self.told.entry(tree).or_insert((now, now)).1 = now;
        if now < self.looked_at + LOOK_EVERY {
            return false;
        }
        self.looked_at = now;
        self.told.retain(|tree, (_, last)| {
            let is_pending = |(ty, stub): (_, Option<instep_store::Stub>)| {
                trees.wants(&ty, *tree) && stub.is_some_and(|stub| !stub.is_present())
            };
            now < *last + FORGOTTEN_AFTER && local.locate(core, *tree).is_ok_and(is_pending)
        });
        let pending: u64 = core.store.types(local.id()).map(|(ty, _)| trees.pending(core, ty)).sum();
        (1..=self.told.values().filter(|(first, _)| now >= *first + APPEAL).count() as u64).contains(&pending)
    }
}
