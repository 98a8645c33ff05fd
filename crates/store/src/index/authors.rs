//! The authors that a device's skip records name by the first four bytes of their keys.
//!
//! Millions of records can depend on one author, so each is stored twice, in different tables.

use std::collections::BTreeMap;

use instep_model::DeviceId;

use super::{Index, Section, TableId};
use crate::{Result, locked};

/// The number under which the table of roots has the authors. No type gets it.
pub const AUTHORS_NUMBER: u64 = u64::MAX;
const MOST_CACHED: usize = 8192;

/// The start of an author's key.
pub type Tag = [u8; 4];

/// Authors of which both copies are known to be stored.
pub type Cache = BTreeMap<Tag, DeviceId>;

pub fn tag_of(author: DeviceId) -> Tag {
    let [a, b, c, d, ..] = author.0;
    [a, b, c, d]
}

fn places(tag: Tag) -> [(TableId, Vec<u8>); 2] {
    [
        (TableId::Meta, Section::Author.key(u32::from_be_bytes(tag).into()).into()),
        (TableId::Roots, [&AUTHORS_NUMBER.to_be_bytes()[..], &tag].concat()),
    ]
}

impl Index {
    /// The author with this tag, and whether both of its copies are there.
    fn find_author(&self, tag: Tag) -> Result<Option<(DeviceId, bool)>> {
        if let Some(author) = locked(&self.authors).get(&tag) {
            return Ok(Some((*author, true)));
        }
        let [first, second] =
            places(tag).map(|(table, key)| self.table(table).get(&key, |bytes| bytes.try_into().ok().map(DeviceId)));
        let (first, second) = (first?.flatten(), second?.flatten());
        let Some(author) = first.or(second) else { return Ok(None) };
        if first == second {
            let mut cache = locked(&self.authors);
            if cache.len() >= MOST_CACHED {
                cache.pop_first();
            }
            cache.insert(tag, author);
        }
        Ok(Some((author, first == second)))
    }

    pub fn author(&self, tag: Tag) -> Result<Option<DeviceId>> {
        Ok(self.find_author(tag)?.map(|(author, _)| author))
    }

    /// Stores an author if need be, and gives its tag, unless another author has that.
    pub fn tag_author(&mut self, author: DeviceId) -> Result<Option<Tag>> {
        let tag = tag_of(author);
        match self.find_author(tag)? {
            Some((other, _)) if other != author => return Ok(None),
            Some((_, true)) => {}
            _ => {
                for (table, key) in places(tag) {
                    self.put(table, &key, Some(&author.0));
                }
            }
        }
        Ok(Some(tag))
    }
}
