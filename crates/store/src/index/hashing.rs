//! A type's hash, whose terms a job may work out. They are the dearest arithmetic in indexing a change.
//!
//! The hash is a sum, so its terms can be added in any order. Nothing waits for a job: whoever needs the hash first
//! works out what is missing, so its value never depends on which jobs have run.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use instep_model::{Heads, SetHash, TreeId};

use crate::{Stub, folder::FEW_HEADS};

/// Hashing this many heads takes about as long as the rest of a term.
const HEADS_PER_TERM: usize = 64;

/// A tree with these heads enters the set, or leaves it.
#[derive(Debug, Clone)]
struct Term {
    tree: TreeId,
    heads: Heads,
    enters: bool,
}

fn add_terms(sum: &mut SetHash, terms: &[Term]) {
    for Term { tree, heads, enters } in terms {
        if *enters { sum.insert(tree, heads) } else { sum.remove(tree, heads) }
    }
}

/// One commit's terms for one type.
#[derive(Debug)]
pub struct Lot {
    terms: Vec<Term>,
    sum: OnceLock<SetHash>,
}

impl Lot {
    /// Works it out, unless that has been done. It does not wait for another thread that has begun to.
    pub fn sum(&self) -> &SetHash {
        self.sum.get().unwrap_or_else(|| {
            let mut sum = SetHash::default();
            add_terms(&mut sum, &self.terms);
            self.sum.get_or_init(|| sum)
        })
    }
}

/// The sum of its parts.
#[derive(Debug, Clone, Default)]
pub struct LazyHash {
    /// Shared with the copy that a rollback would bring back.
    known: Arc<SetHash>,
    lots: Vec<Arc<Lot>>,
    loose: Vec<Term>,
    /// The loose terms of trees that enter with many heads. Such a tree is hashed once, however often it changes.
    crowded: BTreeMap<TreeId, Heads>,
}

impl From<SetHash> for LazyHash {
    fn from(known: SetHash) -> Self {
        Self { known: known.into(), lots: Vec::new(), loose: Vec::new(), crowded: BTreeMap::new() }
    }
}

impl LazyHash {
    /// Notes the replacement of a stub.
    pub fn replace_later(&mut self, old: Option<&Stub>, new: Option<&Stub>) {
        if self.loose.capacity() == 0 {
            self.loose.reserve(self.lots.last().map_or(0, |last| 2 * last.terms.len()));
        }
        self.note(old, new, |hash, stub, enters| {
            // A history comes change by change, and each takes out the heads that the last has brought.
            let undoes = |last: &mut Term| last.enters != enters && last.tree == stub.id && last.heads == stub.known;
            if hash.loose.pop_if(undoes).is_none() {
                hash.loose.push(Term { tree: stub.id, heads: stub.known.clone(), enters });
            }
        });
    }

    /// Follows the replacement of a stub at once, unless it has many heads.
    pub fn replace(&mut self, old: Option<&Stub>, new: Option<&Stub>) {
        if let Some((old, new)) =
            old.zip(new).filter(|(_, new)| new.known.len() <= FEW_HEADS && self.crowded.is_empty())
        {
            return Arc::make_mut(&mut self.known).replace(&new.id, &old.known, &new.known);
        }
        self.note(old, new, |hash, Stub { id, known, .. }, enters| {
            let sum = Arc::make_mut(&mut hash.known);
            if enters { sum.insert(id, known) } else { sum.remove(id, known) }
        });
    }

    fn note(&mut self, old: Option<&Stub>, new: Option<&Stub>, add: impl Fn(&mut Self, &Stub, bool)) {
        if let Some(old) = old.filter(|old| self.crowded.remove(&old.id).is_none()) {
            add(self, old, false);
        }
        match new {
            Some(new) if new.known.len() > FEW_HEADS => _ = self.crowded.insert(new.id, new.known.clone()),
            Some(new) => add(self, new, true),
            None => {}
        }
    }

    /// About how much work is in no lot, in ordinary terms.
    pub fn loose_terms(&self) -> usize {
        self.loose.len() + self.crowded.values().map(|heads| 1 + heads.len() / HEADS_PER_TERM).sum::<usize>()
    }

    fn take_loose(&mut self) -> Vec<Term> {
        let crowded = std::mem::take(&mut self.crowded);
        self.loose.extend(crowded.into_iter().map(|(tree, heads)| Term { tree, heads, enters: true }));
        std::mem::take(&mut self.loose)
    }

    /// Makes a lot of the loose terms, for a job, and takes in the lots that have been worked out.
    pub fn hand_out(&mut self) -> Option<Arc<Lot>> {
        self.lots.retain(|lot| lot.sum.get().inspect(|sum| Arc::make_mut(&mut self.known).add(sum)).is_none());
        let terms = Some(self.take_loose()).filter(|terms| !terms.is_empty())?;
        self.lots.push(Arc::new(Lot { terms, sum: OnceLock::new() }));
        self.lots.last().cloned()
    }

    /// Works out the loose terms here.
    pub fn add_loose(&mut self) {
        let terms = self.take_loose();
        add_terms(Arc::make_mut(&mut self.known), &terms);
    }

    /// Works out all that is missing.
    pub fn finish(&mut self) -> &mut SetHash {
        self.add_loose();
        let known = Arc::make_mut(&mut self.known);
        for lot in self.lots.drain(..) {
            known.add(lot.sum());
        }
        known
    }

    pub fn value(&self) -> SetHash {
        let mut sum = SetHash::clone(&self.known);
        for lot in &self.lots {
            sum.add(lot.sum());
        }
        add_terms(&mut sum, &self.loose);
        for (tree, heads) in &self.crowded {
            sum.insert(tree, heads);
        }
        sum
    }
}
