//! Freeing what unpinned trees have left in a skipped type's content, where it lies among that of the pinned ones.
//!
//! Once it is half of the content, the pinned trees are copied to a new file, a few at a time, and the old files go. So
//! the copying adds up to no more than was unpinned.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{Selection, SpaceId, TreeId, TypeName};
use instep_store::{Offset, device::Store};
use instep_wire::Now;
use serde::{Deserialize, Serialize};

use super::Pins;
use crate::{
    Result,
    core::Core,
    meta::{self, Table},
};

/// Less is not worth a new file.
const LEAST_BYTES: u64 = 64 << 10;
/// One slice stops copying at this size.
const SLICE_BYTES: u64 = 64 << 10;
const SLICE_TREES: usize = 64;
/// The copy takes room before it frees any, and may have to wait for that.
const PAUSE: Duration = Duration::from_secs(10);

/// What is stored of one type.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct OfType {
    /// Those left since the last copy began.
    pub bytes: u64,
    /// Where the copy under way begins, and the least tree that it has yet to take.
    copy: Option<(Offset, TreeId)>,
}

#[derive(Debug, Default)]
pub(super) struct Remains {
    types: BTreeMap<TypeName, OfType>,
    /// The types that may call for a copy.
    due: Vec<TypeName>,
    paused_until: Now,
}

impl Remains {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut remains = Self::default();
        for entry in Table::Remains.scan(store, space) {
            if let Ok((ty, of_type)) = meta::decode(&entry?.1) {
                remains.set(&ty, Some(of_type));
            }
        }
        Ok(remains)
    }

    pub fn is_idle(&self) -> bool {
        self.due.is_empty()
    }

    pub(super) fn has(&self, ty: &TypeName) -> bool {
        self.types.contains_key(ty)
    }

    pub(super) fn of(&self, ty: &TypeName) -> OfType {
        self.types.get(ty).copied().unwrap_or_default()
    }

    /// Call [`Remains::set`] once this is committed.
    pub(super) fn store(store: &mut Store, space: SpaceId, ty: &TypeName, of_type: Option<OfType>) -> Result<()> {
        match of_type {
            Some(of_type) => Table::Remains.put(store, space, ty.as_str().as_bytes(), &(ty, of_type)),
            None => Table::Remains.remove(store, space, ty.as_str().as_bytes()),
        }
    }

    pub(super) fn set(&mut self, ty: &TypeName, of_type: Option<OfType>) {
        self.due.retain(|other| other != ty);
        self.types.remove(ty);
        self.due.extend(of_type.map(|_| ty.clone()));
        self.types.extend(of_type.map(|of_type| (ty.clone(), of_type)));
    }

    /// Does a slice of the copying that is due. Gives the type of that slice, and the trees whose content has moved.
    pub fn free(
        &mut self,
        core: &mut Core,
        space: SpaceId,
        (selection, pins): (&Selection, &Pins),
    ) -> Option<(TypeName, Vec<TreeId>)> {
        let ty = self.due.last().cloned()?;
        if core.is_backlogged() || !core.clock.due(self.paused_until) {
            return None;
        }
        core.clock.again();
        let OfType { bytes, copy } = self.of(&ty);
        let is_due = copy.is_some() || bytes >= LEAST_BYTES.max(core.store.content_bytes(space, &ty) / 2);
        if !is_due || selection.contains(&ty) {
            self.due.pop();
            return None;
        }
        match core.commit(|core| self.copy_slice(&mut core.store, space, &ty, pins)) {
            Ok((of_type, moved)) => {
                self.set(&ty, Some(of_type));
                if of_type.copy.is_none() {
                    core.hurry();
                }
                Some((ty, moved))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot free the content of unpinned objects yet");
                self.paused_until = core.clock.now + PAUSE;
                None
            }
        }
    }

    /// Gives what is left to do, and the trees that have moved.
    fn copy_slice(
        &self,
        store: &mut Store,
        space: SpaceId,
        ty: &TypeName,
        pins: &Pins,
    ) -> Result<(OfType, Vec<TreeId>)> {
        let (pinned, mut moved, mut of_type) = (pins.of_type(ty), Vec::new(), self.of(ty));
        let (start, next) = match of_type.copy {
            Some(copy) => copy,
            None => {
                of_type.bytes = 0;
                (store.begin_content_file(space, ty)?, TreeId::default())
            }
        };
        let (mut left, before) = (pinned.range(next..).copied().peekable(), store.content_bytes(space, ty));
        while let Some(tree) =
            left.next_if(|_| moved.len() < SLICE_TREES && store.content_bytes(space, ty) < before + SLICE_BYTES)
        {
            store.copy_content(space, ty, tree)?;
            moved.push(tree);
        }
        of_type.copy = left.next().map(|next| (start, next));
        if of_type.copy.is_none() {
            store.drop_content_before(space, ty, start)?;
            // Damage can take a pin and leave its content, which only narrowing then counts out.
            if store.summary(space, ty).present > pins.present(ty) {
                store.narrow(space, ty, &Vec::from_iter(pinned.iter().copied()))?;
                moved.extend(pinned);
            }
        }
        Remains::store(store, space, ty, Some(of_type))?;
        Ok((of_type, moved))
    }
}
