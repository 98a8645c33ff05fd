//! A node's skip records in one range, for reading on another thread.

use instep_model::{DeviceId, Prefix, Root, SpaceId, TreeId, TypeName};

use super::TableId;
use crate::{
    Error, Result, Store,
    stub::{prefix_key, tree_key},
    table::{Cursor, Excerpt},
};

/// Reading on through this many entries costs about what a search of every run does.
const NEAR_ENTRIES: usize = 512;

/// One type's roots in a range of prefixes, as they were at [`Store::root_range`].
#[derive(Debug)]
pub struct RootRange {
    space: SpaceId,
    ty: TypeName,
    /// `None` for an unknown type.
    entries: Option<(Excerpt, u64)>,
}

/// Finds the roots of trees that are known to be in a [`RootRange`], in order of id.
pub struct RootSeeker<'a> {
    range: &'a RootRange,
    cursor: Option<Cursor<'a>>,
}

impl Store {
    /// The roots that go with [`Store::stub_range`]. Reads nothing from the disk.
    pub fn root_range(&self, space: SpaceId, ty: &TypeName, (first, last): (Prefix, Prefix)) -> RootRange {
        let entries = self.index.catalog.number(space, ty).map(|number| {
            (self.index.table(TableId::Roots).excerpt(&prefix_key(number, first), &prefix_key(number, last)), number)
        });
        RootRange { space, ty: ty.clone(), entries }
    }
}

impl RootRange {
    /// Starts at the first tree that it is asked for, and reads on from there.
    pub fn seeker(&self) -> RootSeeker<'_> {
        RootSeeker { range: self, cursor: None }
    }
}

impl RootSeeker<'_> {
    /// The root of a tree that has a stub, checked against its id. If it is lost, the store gets to know.
    pub fn root(&mut self, tree: TreeId) -> Result<Root> {
        let root = self.find(tree)?;
        for (excerpt, _) in self.range.entries.iter().filter(|_| root.is_none()) {
            excerpt.raise_alarm();
        }
        root.ok_or(Error::Damaged("a stub has no sound skip record"))
    }

    /// [`Store::root`].
    pub fn find(&mut self, tree: TreeId) -> Result<Option<Root>> {
        let RootRange { space, ty, entries: Some((excerpt, number)) } = self.range else { return Ok(None) };
        let key = tree_key(*number, tree);
        let mut near = self.cursor.take();
        if let Some(cursor) = &mut near
            && !walk_to(cursor, &key)?
        {
            near = None;
        }
        let cursor = match near {
            Some(cursor) => self.cursor.insert(cursor),
            None => {
                let cursor = self.cursor.insert(excerpt.scan(&number.to_be_bytes(), &key));
                cursor.advance()?;
                cursor
            }
        };
        let root = cursor.value().and_then(<[u8]>::split_first_chunk).and_then(|(author, nonce)| {
            Some(Root { space: *space, ty: ty.clone(), author: DeviceId(*author), nonce: nonce.try_into().ok()? })
        });
        Ok(root.filter(|root| root.id() == tree))
    }
}

/// Moves a cursor on to `key`, and says whether that was near. After a miss it is at a later tree already.
fn walk_to(cursor: &mut Cursor<'_>, key: &[u8]) -> Result<bool> {
    for _ in 0..NEAR_ENTRIES {
        if cursor.value().is_none() || cursor.key() >= key {
            return Ok(true);
        }
        cursor.advance()?;
    }
    Ok(false)
}
