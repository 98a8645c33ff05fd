//! The pending objects whose large payloads the cluster has lost. No `sync` can end while one is kept.

use std::{collections::BTreeMap, time::Duration};

use instep_model::TreeId;
use instep_wire::Now;

use crate::{core::Core, outbox::Local};

/// The owners ask their devices for such a payload, and its author may still have it. They get this long.
const APPEAL: Duration = Duration::from_secs(10);
/// A node repeats its word whenever it is asked, so one that is as old as this no longer holds,
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// once the others have had so many turns each.
const TURNS: u64 = 16;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// When a node has said so of a tree, first and last, and which of all its words that was.
#[derive(Debug)]
struct Word {
    first_at: Now,
    last_at: Now,
    number: u64,
}

#[derive(Debug, Default)]
pub(super) struct Losses {
    told: BTreeMap<TreeId, Word>,
    /// How often a node has said so of any.
    words: u64,
    looked_at: Now,
}

impl Losses {
    /// Takes a node's word for a tree. Says whether nothing else is pending than such trees, which have had their time.
    pub fn note(&mut self, core: &Core, local: &Local, tree: TreeId) -> bool {
        let (now, trees, stash) = (core.clock.now, local.trees(), local.trees().downloads().stash());
        if !stash.is_downloading(tree) {
            return false;
        }
        self.words += 1;
        let first_at = self.told.get(&tree).map_or(now, |word| word.first_at);
        self.told.insert(tree, Word { first_at, last_at: now, number: self.words });
        if now < self.looked_at + LOOK_EVERY {
            return false;
        }
        self.looked_at = now;
        let pending: u64 = core.store.types(local.id()).map(|(ty, _)| trees.pending(core, ty)).sum();
        self.told.retain(|_, word| now < word.last_at + FORGOTTEN_AFTER || self.words < word.number + TURNS * pending);
        if (self.told.len() as u64) < pending {
            return false;
        }
        self.told.retain(|tree, _| {
            let is_pending = |(ty, stub): (_, Option<instep_store::Stub>)| {
                trees.wants(&ty, *tree) && stub.is_some_and(|stub| !stub.is_present())
            };
            local.locate(core, *tree).is_ok_and(is_pending)
        });
        (1..=self.told.values().filter(|word| now >= word.first_at + APPEAL).count() as u64).contains(&pending)
    }

    /// Whether a node has said so of `tree`.
    pub fn has(&self, tree: TreeId) -> bool {
        self.told.contains_key(&tree)
    }
}
