//! The taker's own digest of the heads that a copy brings.
//!
//! A digest that is passed on unchecked says nothing about the node that reports it. So the taker adds up every entry that
//! comes, and takes out the heads that it replaces. The giver's sums only check the result.
//!
//! The own index may have changes that the giver has yet to index. The giver sends their trees once it has, so until
//! the sums have first agreed, a difference only means that there is no digest yet.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use instep_model::{Digest, Heads, Prefix, SetHash, SpaceId, TreeId, TypeName};

use super::{Item, Part};
use crate::{Error, Result, Store, StubRange};

const DISAGREES: Error = Error::Damaged("a copy's heads do not add up to its giver's sums");

/// A space whose heads have all arrived, as they were at one instant on the exporter.
#[derive(Debug, Clone, Copy)]
pub struct Shown {
    /// The space.
    pub space: SpaceId,
    /// The digest of those heads, as computed here.
    pub digest: Digest,
    /// Its trees, without that of its members.
    pub objects: u64,
}

/// The heads that have come of some spaces, and their sums. It needs no room on the disk, and can be moved to any thread.
#[derive(Debug, Default)]
pub struct Tally {
    spaces: BTreeMap<SpaceId, BTreeMap<TypeName, Sum>>,
    /// The spaces that began from the own index and have not been shown, with the types that the giver has yet to confirm.
    unconfirmed: BTreeMap<SpaceId, BTreeSet<TypeName>>,
    /// Those of them whose heads have all come.
    differing: BTreeSet<SpaceId>,
}

/// What the own index had of a space at one instant, for a giver that sends only what has changed.
#[derive(Debug)]
pub struct Baseline {
    space: SpaceId,
    types: BTreeMap<TypeName, Sum>,
}

/// One type's heads: those in `listed` and `later`, and for all other trees those in `own`.
#[derive(Debug, Default)]
pub(super) struct Sum {
    pub trees: u64,
    pub hash: SetHash,
    own: Option<StubRange>,
    /// The trees of the giver's listing, in order of id.
    listed: Vec<(TreeId, Heads)>,
    /// The others that have changed since.
    later: HashMap<TreeId, Heads>,
}

impl Store {
    /// Notes what the index has of a space. That takes time for its types and its overlay, and reads no run.
    pub fn baseline(&self, space: SpaceId) -> Result<Baseline> {
        let mut types = BTreeMap::new();
        for (ty, summary) in self.types(space) {
            let own = Some(self.stub_range(space, ty, (Prefix::MIN, Prefix(u64::MAX))));
            let hash = self.set_hash(space, ty)?;
            types.insert(ty.clone(), Sum { trees: summary.trees, hash, own, ..Sum::default() });
        }
        Ok(Baseline { space, types })
    }
}

impl Tally {
    /// Starts a space from the own index. None of its pieces may have been taken.
    pub fn start_from(&mut self, baseline: Baseline) {
        let types = baseline.types.iter().filter(|(_, sum)| sum.trees > 0).map(|(ty, _)| ty.clone());
        self.unconfirmed.insert(baseline.space, types.collect());
        self.spaces.insert(baseline.space, baseline.types);
    }

    /// The spaces that have no digest because the giver's heads and the own have not added up so far. They may never.
    pub fn differing(&self) -> &BTreeSet<SpaceId> {
        &self.differing
    }

    /// Takes the next piece of an export of heads, without its mark. After an error the tally is of no use.
    pub fn take(&mut self, piece: &[u8]) -> Result<Vec<Shown>> {
        let mut shown = Vec::new();
        for part in Part::all_in(piece) {
            match part? {
                Part::Records(_) => return Err(Error::Invalid("records have come with heads alone")),
                part => shown.extend(self.add(&part)?),
            }
        }
        Ok(shown)
    }

    /// Counts one part, and gives the space that it completes.
    pub(super) fn add(&mut self, part: &Part<'_>) -> Result<Option<Shown>> {
        match part {
            Part::Entries { space, ty, items } => self.sum_mut(*space, ty).list(Item::all_in(items)?)?,
            Part::Changed { space, ty, items } => self.sum_mut(*space, ty).change(Item::all_in(items)?)?,
            Part::Summary { space, ty, trees, hash } => self.check(*space, ty, *trees, hash)?,
            Part::Deleted { space, ty } => {
                self.spaces.entry(*space).or_default().remove(ty);
                if let Some(types) = self.unconfirmed.get_mut(space) {
                    types.remove(ty);
                }
            }
            Part::Shown(space) => return Ok(self.end_round(*space)),
            Part::Long { .. } | Part::Records(_) => {}
        }
        Ok(None)
    }

    /// Compares a type with the giver's sums.
    fn check(&mut self, space: SpaceId, ty: &TypeName, trees: u64, hash: &SetHash) -> Result<()> {
        let sum = self.sum_mut(space, ty);
        let agrees = sum.trees == trees && sum.hash == *hash;
        match self.unconfirmed.get_mut(&space) {
            Some(types) if agrees => _ = types.remove(ty),
            Some(types) => _ = types.insert(ty.clone()),
            None if agrees => {}
            None => return Err(DISAGREES),
        }
        Ok(())
    }

    fn end_round(&mut self, space: SpaceId) -> Option<Shown> {
        if self.unconfirmed.get(&space).is_some_and(|types| !types.is_empty()) {
            self.differing.insert(space);
            return None;
        }
        self.unconfirmed.remove(&space);
        self.differing.remove(&space);
        Some(self.shown(space))
    }

    pub(super) fn sum(&self, space: SpaceId, ty: &TypeName) -> Option<&Sum> {
        self.spaces.get(&space)?.get(ty)
    }

    fn sum_mut(&mut self, space: SpaceId, ty: &TypeName) -> &mut Sum {
        self.spaces.entry(space).or_default().entry(ty.clone()).or_default()
    }

    fn shown(&self, space: SpaceId) -> Shown {
        let types = || self.spaces.get(&space).into_iter().flatten();
        let digest = instep_model::space_digest(types().map(|(ty, sum)| (ty.clone(), sum.hash.digest())));
        let objects = types().filter(|(ty, _)| !ty.is_members()).map(|(_, sum)| sum.trees).sum();
        Shown { space, digest, objects }
    }
}

impl Sum {
    /// Takes the next entries of the listing.
    fn list(&mut self, items: Vec<Item>) -> Result<()> {
        let ids = self.listed.last().map(|(id, _)| id).into_iter().chain(items.iter().map(|item| &item.id));
        if !self.later.is_empty() || !ids.is_sorted_by(|before, after| before < after) {
            return Err(Error::Invalid("a copy's entries are out of order"));
        }
        let own = self.own_heads(&items)?;
        for Item { id, heads, .. } in items {
            self.count(&id, own.get(&id), &heads);
            self.listed.push((id, heads));
        }
        Ok(())
    }

    /// Takes entries that replace any so far.
    fn change(&mut self, mut items: Vec<Item>) -> Result<()> {
        items.sort_by_key(|item| item.id);
        let own = self.own_heads(&items)?;
        for Item { id, heads, .. } in items {
            let old = match self.listed.binary_search_by_key(&id, |(id, _)| *id) {
                Ok(place) => Some(std::mem::replace(&mut self.listed[place].1, heads.clone())),
                Err(_) => self.later.insert(id, heads.clone()),
            };
            self.count(&id, old.as_ref().or(own.get(&id)), &heads);
        }
        Ok(())
    }

    fn count(&mut self, tree: &TreeId, old: Option<&Heads>, new: &Heads) {
        match old {
            Some(old) if old == new => {}
            Some(old) => self.hash.replace(tree, old, new),
            None => {
                self.hash.insert(tree, new);
                self.trees += 1;
            }
        }
    }

    /// What the own index had of these trees, which are in order of id.
    fn own_heads(&self, items: &[Item]) -> Result<HashMap<TreeId, Heads>> {
        let mut found = HashMap::default();
        if let Some(own) = &self.own {
            let wanted = items.iter().map(|item| item.id.prefix()..=item.id.prefix());
            own.visit(wanted, |stub| drop(found.insert(stub.id, stub.known)))?;
        }
        Ok(found)
    }
}
