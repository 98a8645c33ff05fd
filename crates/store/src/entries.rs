//! Reading and writing trees' entries, and the summaries that follow from them.

use instep_model::{Digest, Heads, Prefix, Root, SetHash, SpaceId, TreeId, TypeName};

use crate::{
    Error, Result, Side, StoreOf, Stub, Summary,
    index::TableId,
    stub::{prefix_key, tree_of},
    table::Cursor,
};

/// The trees that share a prefix.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Found {
    /// There is none.
    None,
    /// There is exactly one.
    One(Stub),
    /// There are several: scan from the prefix to see them.
    Many,
}

impl<S: Side> StoreOf<S> {
    /// The spaces that have or had trees, in order.
    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.index.catalog.spaces()
    }

    /// A space's types that have or had trees, in order.
    pub fn types(&self, space: SpaceId) -> impl Iterator<Item = (&TypeName, Summary)> {
        self.index.catalog.types(space).map(|(_, state)| (&state.ty, state.summary))
    }

    /// A type's counts. All zero for an unknown type.
    pub fn summary(&self, space: SpaceId, ty: &TypeName) -> Summary {
        self.index.catalog.find(space, ty).map(|(_, state)| state.summary).unwrap_or_default()
    }

    /// Whether a type has had a named object.
    pub fn has_names(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.index.catalog.find(space, ty).is_some_and(|(_, state)| state.has_names)
    }

    /// The periods that a type has in the index, oldest first. Without retention that is the type itself.
    pub fn periods(&self, space: SpaceId, ty: &TypeName) -> impl Iterator<Item = &TypeName> {
        self.index.catalog.periods(space, ty.clone())
    }

    /// The digest of a type's known heads. Cached between updates.
    pub fn digest(&self, space: SpaceId, ty: &TypeName) -> Digest {
        self.index.catalog.find(space, ty).map_or_else(|| SetHash::default().digest(), |(_, state)| state.digest())
    }

    /// The digest of all of a space's types.
    pub fn space_digest(&self, space: SpaceId) -> Digest {
        instep_model::space_digest(self.index.catalog.types(space).map(|(_, state)| (state.ty.clone(), state.digest())))
    }

    /// The short form of that, which beats carry. After the first call for a space, it costs only what has changed since the last.
    pub fn digest_sum(&mut self, space: SpaceId) -> instep_model::DigestSum {
        self.index.catalog.digest_sum(space)
    }

    /// The full hash behind [`Self::digest`].
    pub fn set_hash(&self, space: SpaceId, ty: &TypeName) -> Result<SetHash> {
        self.index.catalog.number(space, ty).map_or_else(|| Ok(SetHash::default()), |number| self.index.hash(number))
    }

    /// A tree's stub.
    pub fn stub(&self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<Option<Stub>> {
        self.index.catalog.number(space, ty).map_or(Ok(None), |number| self.index.stub(number, id))
    }

    /// The stub with this prefix.
    pub fn find_prefix(&self, space: SpaceId, ty: &TypeName, prefix: Prefix) -> Result<Found> {
        let Some((number, state)) = self.index.catalog.find(space, ty) else { return Ok(Found::None) };
        if !state.has_twins {
            return Ok(self.index.sole_stub(number, state, prefix)?.map_or(Found::None, Found::One));
        }
        let entries = self.index.table(TableId::Stubs).scan(&prefix_key(number, prefix), &[]);
        let mut stubs = self.stubs(entries, number, state.content.start);
        let Some(stub) = stubs.next().transpose()? else { return Ok(Found::None) };
        if stubs.next().transpose()?.is_some() {
            return Ok(Found::Many);
        }

        Ok(Found::One(stub))
    }

    /// A tree's type and stub, from its id alone.
    pub fn find(&self, space: SpaceId, id: TreeId) -> Result<Option<(TypeName, Stub)>> {
        // Each type takes a lookup. Most callers want a tree whose content is here.
        let mut types: Vec<_> = self.index.catalog.types(space).collect();
        types.sort_by_key(|(_, state)| std::cmp::Reverse((state.summary.present, state.summary.trees)));
        for (number, state) in types {
            if let Some(stub) = self.index.stub(number, id)? {
                // Only the root says that the tree has this type.
                return Ok(self.root(space, &state.ty, id)?.map(|root| (root.ty, stub)));
            }
        }
        Ok(None)
    }

    /// A tree's skip record, checked against its id.
    pub fn root(&self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<Option<Root>> {
        let Some(number) = self.index.catalog.number(space, ty) else { return Ok(None) };
        match self.index.root(number, id)? {
            None => self.index.stub(number, id)?.map_or(Ok(None), |stub| self.lacks_root(number, &stub)),
            root => Ok(root),
        }
    }

    /// Deals with a stub that has no sound skip record. A node has the root in its log too.
    fn lacks_root(&self, number: u64, stub: &Stub) -> Result<Option<Root>> {
        self.suspect_type(number);
        match S::spare_root(self, number, stub) {
            Err(Error::Damaged(_)) => Ok(None),
            other => other,
        }
    }

    #[inline]
    fn stubs<'a>(&'a self, entries: Cursor<'a>, number: u64, content_start: u64) -> impl Iterator<Item = Result<Stub>> {
        entries.map(move |key, value| {
            let stub = self.index.crowded.decode(number, tree_of(key), value, content_start);
            if stub.is_none() {
                self.suspect_type(number);
            }
            stub
        })
    }

    /// A type's stubs in id order, from the first whose prefix is not less than `from`.
    pub fn scan<'a>(
        &'a self,
        space: SpaceId,
        ty: &TypeName,
        from: Prefix,
    ) -> impl Iterator<Item = Result<Stub>> + use<'a, S> {
        let Some((number, state)) = self.index.catalog.find(space, ty) else {
            return self.stubs(Cursor::new(&[], false), 0, 0);
        };
        let entries = self.index.table(TableId::Stubs).scan(&number.to_be_bytes(), &prefix_key(number, from));
        self.stubs(entries, number, state.content.start)
    }

    /// Stores a skip record and sets the tree's known heads, keeping the rest of its stub if it has one.
    pub fn insert(&mut self, root: &Root, known: Heads) -> Result<TreeId> {
        let id = root.id();
        self.insert_hashed(id, root, known).map(|()| id)
    }

    /// [`Self::insert`], for a caller that has hashed `root` to `id` itself.
    pub fn insert_hashed(&mut self, id: TreeId, root: &Root, known: Heads) -> Result<()> {
        debug_assert_eq!(id, root.id());
        self.index.check_room()?;
        let number = self.index.add_type(root.space, &root.ty);
        let old = self.index.stub(number, id)?;
        self.put_root(number, id, root, old.is_some())?;
        let new = Stub { id, known, ..old.clone().unwrap_or_default() };
        if old.as_ref() != Some(&new) {
            self.index.put_stub(number, id, old.as_ref(), Some(new))?;
        }
        Ok(())
    }

    /// Stores a skip record, unless it is `likely` to be there already and turns out to be.
    pub(crate) fn put_root(&mut self, number: u64, id: TreeId, root: &Root, likely: bool) -> Result<()> {
        self.index.put_root(number, id, root, likely)
    }

    /// Replaces the stub of a tree that has an entry. The summary and digest follow. Cheapest right after looking it up.
    pub fn update(&mut self, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<()> {
        const NO_ENTRY: Error = Error::Invalid("the tree has no entry to update");
        self.index.check_room()?;
        let (number, state) = self.index.catalog.find(space, ty).ok_or(NO_ENTRY)?;
        if stub.held.last.is_some() == stub.held.heads.is_empty() {
            return Err(Error::Invalid("held heads and a last change go together"));
        }
        if stub.held.last.is_some_and(|last| last < state.content.start) {
            return Err(Error::Invalid("the held changes have been narrowed away"));
        }
        let old = self.index.stub(number, stub.id)?.ok_or(NO_ENTRY)?;
        if old == *stub { Ok(()) } else { self.index.put_stub(number, stub.id, Some(&old), Some(stub.clone())) }
    }

    /// Removes both halves of a tree's entry, if it has one.
    pub fn remove(&mut self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<()> {
        self.index.check_room()?;
        self.index.catalog.number(space, ty).map_or(Ok(()), |number| self.remove_entry(number, id))
    }

    pub(crate) fn remove_entry(&mut self, number: u64, id: TreeId) -> Result<()> {
        let old = self.index.stub(number, id)?;
        self.index.put_stub(number, id, old.as_ref(), None)?;
        self.index.remove_root(number, id)
    }

    /// Removes all of a type's entries, and on a device its content. It takes no longer for many.
    pub fn remove_type(&mut self, space: SpaceId, ty: &TypeName) {
        if let Some(number) = self.index.catalog.number(space, ty) {
            self.index.remove_type(number);
        }
    }

    /// Removes all of a space's entries, and on a device its content. Metadata stays.
    pub fn remove_space(&mut self, space: SpaceId) -> Result<()> {
        let numbers: Vec<_> = self.index.catalog.types(space).map(|(number, _)| number).collect();
        for number in numbers {
            self.index.remove_type(number);
        }
        Ok(())
    }
}
