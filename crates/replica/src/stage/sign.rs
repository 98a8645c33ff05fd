//! Making signed changes of edits. For new objects that needs nothing of the replica, so it can be done ahead.
//! For others it needs their heads, which can be looked up first, and which seldom move before the write.

use std::{collections::HashMap, sync::PoisonError};

use instep_model::{Change, Heads, Mark, Root, SpaceId, TreeId, TypeName, Unsigned, limits::PARENTS};
use instep_payload::Lease;
use instep_wire::Record;
use rand::Rng;

use crate::{Content, Edit, Error, Result, Stager, Target, Written};

/// An edit of an existing object, signed on the heads that it had a moment ago.
#[derive(Debug)]
pub(crate) struct Guess {
    /// The type that the object was found in then, which spares the write a search.
    pub ty: Option<TypeName>,
    pub change: Change,
}

#[derive(Debug)]
pub(crate) struct Signed {
    pub space: SpaceId,
    pub record: Record,
}

impl Signed {
    /// Checks that an edit which was signed ahead still stands where it stood then, after the edits made `so_far`.
    pub(crate) fn check_place(
        &self,
        stager: &Stager,
        space: SpaceId,
        target: &Target,
        so_far: &[Written],
    ) -> Result<()> {
        let Record { ty, change, .. } = &self.record;
        let fits = match target {
            Target::Create(created) => created.as_str() == ty.plain_str() && change.is_first(),
            Target::After(index) => *change.parents == [Written::earlier(so_far, *index)?.change],
            Target::Append { .. } => false,
        };
        if fits && self.space == space && change.author == stager.key.id() {
            return Ok(());
        }
        Err(Error::Invalid("the edit was signed for another device, space or place in the write".into()))
    }
}

impl Stager {
    /// Signs the edits that go to new objects, and files their large payloads, so that [`crate::Replica::write`] has
    /// less to do. Calling it is optional. The edits must then be written to `space` in this order.
    pub fn sign(&self, space: SpaceId, edits: &mut [Edit], time_ms: u64) -> Result<()> {
        self.sign_part(space, edits, 0, time_ms)
    }

    /// [`Stager::sign`] for the `edits` of a write from its `first` on, so that threads can share a long one.
    pub fn sign_part(&self, space: SpaceId, edits: &mut [Edit], first: usize, time_ms: u64) -> Result<()> {
        for at in 0..edits.len() {
            let (earlier, later) = edits.split_at_mut(at);
            let Edit { target, content } = &mut later[0];
            let signed = match target {
                _ if content.signed.is_some() => continue,
                Target::Create(ty) => self.sign_first(space, ty.clone(), content, time_ms)?,
                Target::After(index) => {
                    let Some(before) = index
                        .checked_sub(first)
                        .and_then(|index| earlier.get(index))
                        .and_then(|edit| edit.content.signed.as_ref())
                    else {
                        continue;
                    };
                    let Record { ty, change, .. } = &before.record;
                    content.file_under_new(space, ty, change.tree())?;
                    self.sign_next(space, (ty, change.tree()), Heads::one(change.id()), content, time_ms)?
                }
                Target::Append { .. } => continue,
            };
            content.signed = Some(signed);
        }
        Ok(())
    }

    /// Signs the edits that go to existing objects, as if those still had the `held` heads at the write, which also give
    /// their types. Calling it is optional, and the write signs anew whatever has other parents by then.
    ///
    /// Each edit comes with its index in the write, so that threads can share a long one by object.
    pub fn sign_edits<'a>(
        &self,
        edits: impl IntoIterator<Item = (usize, &'a mut Edit)>,
        mut held: HashMap<TreeId, (TypeName, Heads)>,
        time_ms: u64,
    ) {
        let mut made = foldhash::HashMap::default();
        for (at, Edit { target, content }) in edits {
            let place = match target {
                Target::Create(_) => None,
                Target::Append { object, parents } => {
                    parents.as_ref().or(held.get(object).map(|(_, heads)| heads)).map(|it| (*object, it.clone()))
                }
                Target::After(index) => made.get(index).map(|&(tree, id)| (tree, Heads::one(id))),
            };
            let sign = |(tree, parents)| {
                let ty = held.get(&tree).map(|(ty, _)| ty);
                self.salted(ty, content.to_change(tree, parents, time_ms)).sign(&self.key)
            };
            let change = place.filter(|(_, parents)| parents.len() <= PARENTS).and_then(|place| sign(place).ok());
            made.extend(change.as_ref().map(|change| (at, (change.tree(), change.id()))));
            content.guess = change.map(|change| {
                let ty = held.get_mut(&change.tree()).map(|(ty, heads)| {
                    heads.advance(&change);
                    ty.clone()
                });
                Box::new(Guess { ty, change })
            });
        }
    }

    /// Files the large payloads that are still drafts, which takes an fsync, so that the write needs none. Call it after
    /// [`Stager::sign`], with a way to find the type of an existing object.
    pub fn file_drafts<E: From<Error>>(
        &self,
        space: SpaceId,
        edits: &mut [Edit],
        mut type_of: impl FnMut(TreeId) -> Result<TypeName, E>,
    ) -> Result<(), E> {
        for at in 0..edits.len() {
            if !edits[at].content.is_draft() {
                continue;
            }
            let mut first = at;
            while let Target::After(earlier) = edits[first].target
                && earlier < first
            {
                first = earlier;
            }
            if let Some(Signed { record, .. }) = &edits[first].content.signed {
                let (ty, tree) = (record.ty.clone(), record.change.tree());
                edits[at].content.file_under_new(space, &ty, tree)?;
            } else if let Target::Append { object, .. } = edits[first].target {
                edits[at].content.file_under(space, &type_of(object)?, object)?;
            }
        }
        Ok(())
    }

    /// Makes a new object's first change.
    pub(crate) fn sign_first(
        &self,
        space: SpaceId,
        ty: TypeName,
        content: &mut Content,
        time_ms: u64,
    ) -> Result<Signed> {
        let ty = self.periods.choose(space, ty, content.derived.as_ref(), time_ms)?;
        let nonce = match &content.derived {
            Some(derived) => derived.nonce,
            None => self.nonces.lock().unwrap_or_else(PoisonError::into_inner).random(),
        };
        let root = match content.derived.as_ref().map(|derived| &derived.mark) {
            Some(Mark::Name(name)) => Root::named(space, ty, name),
            _ => Root { space, ty, author: self.key.id(), nonce },
        };
        let tree = root.id();
        let mut signed = self.sign_next(space, (&root.ty, tree), Heads::one(tree.as_change()), content, time_ms)?;
        signed.record.nonce = Some(nonce);
        content.file_under_new(space, &root.ty, tree)?;
        Ok(signed)
    }

    /// Makes a change, and leaves its large payload a draft.
    pub(crate) fn sign_next(
        &self,
        space: SpaceId,
        (ty, tree): (&TypeName, TreeId),
        parents: Heads,
        content: &Content,
        time_ms: u64,
    ) -> Result<Signed> {
        let change = self.salted(Some(ty), content.to_change(tree, parents, time_ms)).sign(&self.key)?;
        Ok(Signed { space, record: Record { ty: ty.clone(), nonce: None, change } })
    }
}

impl Content {
    fn to_change(&self, tree: TreeId, parents: Heads, time_ms: u64) -> Unsigned {
        let mark = self.derived.as_ref().map(|derived| derived.mark.clone());
        Unsigned { tree, parents, time_ms, kind: self.kind, mark, payload: self.payload.clone() }
    }

    /// Files the large payload, if it is still a draft.
    pub(crate) fn file_under(&mut self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<()> {
        if let Some(draft) = self.draft.take() {
            self.lease = Some(draft.lease(space, ty, tree)?);
        }
        Ok(())
    }

    /// The same for a tree that this write makes.
    fn file_under_new(&mut self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<()> {
        self.file_under(space, ty, tree)?;
        // If this is a repeat, the tree has been made before, and the file is that write's too.
        if self.derived.is_none() {
            self.lease = self.lease.take().map(Lease::of_new_tree);
        }
        Ok(())
    }
}
