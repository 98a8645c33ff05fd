//! A type's hash, whose terms a job may work out. They are the dearest arithmetic in indexing a change.
//!
//! The hash is a sum, so its terms can be added in any order. Nothing waits for a job: whoever needs the hash first
//! works out what is missing, so its value never depends on which jobs have run.

use std::sync::{Arc, OnceLock};

use instep_model::{Heads, SetHash, TreeId};

use crate::Stub;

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

/// The sum of its three parts.
#[derive(Debug, Clone, Default)]
pub struct LazyHash {
    known: SetHash,
    lots: Vec<Arc<Lot>>,
    loose: Vec<Term>,
}

impl From<SetHash> for LazyHash {
    fn from(known: SetHash) -> Self {
        Self { known, lots: Vec::new(), loose: Vec::new() }
    }
}

impl LazyHash {
    /// Notes the replacement of a stub.
    pub fn replace_later(&mut self, old: Option<&Stub>, new: Option<&Stub>) {
        for (stub, enters) in [(old, false), (new, true)] {
            self.loose.extend(stub.map(|stub| Term { tree: stub.id, heads: stub.known.clone(), enters }));
        }
    }

    /// How many terms are in no lot.
    pub fn loose_terms(&self) -> usize {
        self.loose.len()
    }

    /// Makes a lot of the loose terms, for a job, and takes in the lots that have been worked out.
    pub fn hand_out(&mut self) -> Option<Arc<Lot>> {
        self.lots.retain(|lot| lot.sum.get().inspect(|sum| self.known.add(sum)).is_none());
        if self.loose.is_empty() {
            return None;
        }
        self.lots.push(Arc::new(Lot { terms: std::mem::take(&mut self.loose), sum: OnceLock::new() }));
        self.lots.last().cloned()
    }

    /// Works out the loose terms here.
    pub fn add_loose(&mut self) {
        add_terms(&mut self.known, &std::mem::take(&mut self.loose));
    }

    /// Works out all that is missing.
    pub fn finish(&mut self) -> &mut SetHash {
        self.add_loose();
        self.lots.drain(..).for_each(|lot| self.known.add(lot.sum()));
        &mut self.known
    }

    pub fn value(&self) -> SetHash {
        let mut sum = self.known.clone();
        self.lots.iter().for_each(|lot| sum.add(lot.sum()));
        add_terms(&mut sum, &self.loose);
        sum
    }
}
