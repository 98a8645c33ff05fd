//! Sets of change ids: a tree's heads, or a change's parents.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Change, ChangeId,
    codec::{Malformed, Reader, put_varint},
};

type Ids = SmallVec<[ChangeId; 1]>;

/// Change ids, sorted and distinct. One fits without allocating. Held heads are empty where nothing is held.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Ids")]
pub struct Heads(Ids);

impl Heads {
    /// The set of `id` alone.
    pub fn one(id: ChangeId) -> Self {
        Self(SmallVec::from_buf([id]))
    }

    /// Whether `id` is in the set.
    pub fn has(&self, id: &ChangeId) -> bool {
        self.0.binary_search(id).is_ok()
    }

    /// Takes in a change that the tree did not have, and whose parents it has.
    pub fn advance(&mut self, change: &Change) {
        self.replace(&change.parents, change.id());
    }

    /// [`Heads::advance`], for a change known by its parents and id.
    pub fn replace(&mut self, parents: &Heads, id: ChangeId) {
        self.0.retain(|head| !parents.has(head));
        if let Err(at) = self.0.binary_search(&id) {
            self.0.insert(at, id);
        }
    }

    /// Appends the count and the ids.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        self.0.iter().for_each(|id| out.extend_from_slice(&id.0));
    }

    /// Reads what [`Heads::encode`] wrote.
    pub fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut ids = Ids::new();
        for _ in 0..input.count(32)? {
            ids.push(ChangeId(input.array()?));
        }
        if !ids.is_sorted_by(|a, b| a < b) {
            return Err(Malformed("ids out of order"));
        }
        Ok(Self(ids))
    }
}

impl Clone for Heads {
    /// The derived one goes through an iterator, which takes several times as long for the usual one head.
    #[inline]
    fn clone(&self) -> Self {
        if let [head] = self[..] { Self::one(head) } else { Self(SmallVec::from_slice(self)) }
    }
}

impl Deref for Heads {
    type Target = [ChangeId];

    fn deref(&self) -> &[ChangeId] {
        &self.0
    }
}

impl From<Ids> for Heads {
    fn from(mut ids: Ids) -> Self {
        ids.sort_unstable();
        ids.dedup();
        Self(ids)
    }
}

impl FromIterator<ChangeId> for Heads {
    fn from_iter<I: IntoIterator<Item = ChangeId>>(ids: I) -> Self {
        Ids::from_iter(ids).into()
    }
}
