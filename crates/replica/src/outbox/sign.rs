//! Making signed changes of edits. For new objects that needs nothing of the replica, so it can be done ahead.
//! For others it needs their heads, which can be looked up first, and which seldom move before the write.

use std::{collections::HashMap, sync::PoisonError};

use instep_model::{Change, Heads, Root, SpaceId, TreeId, TypeName, limits::PARENTS};
use instep_payload::Files;
use instep_wire::{PayloadKey, Record};
use rand::Rng;

use crate::{Content, Edit, Error, Result, Stager, Target, Written};

/// The payload file of an object that does not exist yet. It is removed unless the write goes through.
#[derive(Debug)]
pub(crate) struct Placed(Option<(Files, PayloadKey)>);

impl Placed {
    pub fn keep(mut self) {
        self.0 = None;
    }
}

impl Drop for Placed {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.0.as_ref().map(|(files, key)| files.remove(key)) {
            tracing::warn!(%error, "cannot remove the payload of a write that failed");
        }
    }
}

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
    pub placed: Option<Placed>,
}

impl Signed {
    /// Checks that an edit which was signed ahead still stands where it stood then, after the edits made `so_far`.
    pub(super) fn check_place(
        &self,
        stager: &Stager,
        space: SpaceId,
        target: &Target,
        so_far: &[Written],
    ) -> Result<()> {
        let Record { ty, change, .. } = &self.record;
        let fits = match target {
            Target::Create(created) => created == ty && change.is_first(),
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
                    let signed =
                        self.sign_next(space, (ty, change.tree()), Heads::one(change.id()), content, time_ms)?;
                    self.place(signed, content)?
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
                Change::sign(&self.key, tree, parents, time_ms, content.kind, content.payload.clone())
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

    /// Makes a new object's first change.
    pub(super) fn sign_first(
        &self,
        space: SpaceId,
        ty: TypeName,
        content: &mut Content,
        time_ms: u64,
    ) -> Result<Signed> {
        let nonce = self.nonces.lock().unwrap_or_else(PoisonError::into_inner).random();
        let root = Root { space, ty, author: self.key.id(), nonce };
        let tree = root.id();
        let mut signed = self.sign_next(space, (&root.ty, tree), Heads::one(tree.as_change()), content, time_ms)?;
        signed.record.nonce = Some(nonce);
        self.place(signed, content)
    }

    /// Makes a change, and leaves its large payload a draft.
    pub(super) fn sign_next(
        &self,
        space: SpaceId,
        (ty, tree): (&TypeName, TreeId),
        parents: Heads,
        content: &Content,
        time_ms: u64,
    ) -> Result<Signed> {
        let change = Change::sign(&self.key, tree, parents, time_ms, content.kind, content.payload.clone())?;
        Ok(Signed { space, record: Record { ty: ty.clone(), nonce: None, change }, placed: None })
    }

    fn place(&self, mut signed: Signed, content: &mut Content) -> Result<Signed> {
        if let Some(draft) = content.draft.take() {
            let key = draft.keep(signed.space, &signed.record.ty, signed.record.change.tree())?;
            signed.placed = Some(Placed(Some((self.files.clone(), key))));
        }
        Ok(signed)
    }
}
