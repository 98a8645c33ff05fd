//! Copying spaces from one node's store to another's, in jobs, at a cost that is linear in their bytes.
//!
//! An [`Export`] turns spaces into *pieces*: their index, then their records, and beside those the entries that have
//! changed meanwhile. An [`Import`] writes the records to a file of their own, and the entries to sorted runs. The store
//! sees nothing of either until [`crate::Store::install`] makes the file an extent of its log, and the runs part of its index.
//!
//! The exporter passes over whatever it cannot read. The importer accepts the copy only if the records are exactly the
//! histories that the entries name, and if the entries add up to the exporter's sums: see [`Tally`].
//! Only the types and trees that are deleted meanwhile may leave records over. The deletion comes with the copy, and covers those.

mod draft;
mod export;
mod histories;
mod import;
mod install;
mod long;
mod packs;
mod reading;
mod tally;

pub use export::{Export, Pace};
pub use import::{Import, Records, Taken};
pub use install::{Build, Built, Installed, Installing};
use instep_model::{
    DeviceId, Heads, Nonce, SetHash, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};
pub use reading::has_large_payload;
pub use tally::{Baseline, Shown, Tally};

use crate::{Error, Offset, Result, index::counted, plausible, record::read_type};

/// What each piece begins with, so that its frame can be told from others.
pub type Mark = [u8; 2];

/// The folder of the copies that are not yet installed. Opening a store deletes it.
pub(crate) const DRAFTS: &str = "store/copying";

/// What the items of a piece start with. Records fill the rest of it: their bytes, their [`Label`]s, and the length of
/// those in four bytes.
const RECORDS: u8 = 0;
/// A type, and some of its entries in order of id. They follow those of the last such item.
const ENTRIES: u8 = 1;
/// A type, and entries that replace any sent so far.
const CHANGED: u8 = 2;
/// A type, its number of trees, and its hash.
const SUMMARY: u8 = 3;
/// A space, whose summaries now describe its entries.
const SHOWN: u8 = 4;
/// A type, and the ids of some trees whose histories are long. They come before any record.
const LONG: u8 = 5;
/// A type that has been deleted meanwhile. Its entries no longer count, and its records are left over.
const DELETED: u8 = 6;

/// One item of a piece.
enum Part<'a> {
    Entries { space: SpaceId, ty: TypeName, items: &'a [u8] },
    Changed { space: SpaceId, ty: TypeName, items: &'a [u8] },
    Summary { space: SpaceId, ty: TypeName, trees: u64, hash: SetHash },
    Long { space: SpaceId, ty: TypeName, ids: &'a [u8] },
    Deleted { space: SpaceId, ty: TypeName },
    Shown(SpaceId),
    Records(&'a [u8]),
}

impl<'a> Part<'a> {
    /// Stop at the first error.
    fn all_in(piece: &'a [u8]) -> impl Iterator<Item = Result<Self>> {
        let mut input = Reader::new(piece);
        std::iter::from_fn(move || (!input.is_empty()).then(|| Self::read(&mut input)))
    }

    fn read(input: &mut Reader<'a>) -> Result<Self> {
        let kind = input.byte()?;
        match kind {
            RECORDS => return Ok(Self::Records(input.slice(input.rest().len())?)),
            SHOWN => return Ok(Self::Shown(SpaceId(input.array()?))),
            _ => {}
        }
        let (space, ty) = read_type(input)?;
        match kind {
            ENTRIES => Ok(Self::Entries { space, ty, items: counted(input)? }),
            CHANGED => Ok(Self::Changed { space, ty, items: counted(input)? }),
            LONG => Ok(Self::Long { space, ty, ids: counted(input)? }),
            DELETED => Ok(Self::Deleted { space, ty }),
            SUMMARY => {
                let trees = plausible(input.varint()?)?;
                Ok(Self::Summary { space, ty, trees, hash: SetHash::from_bytes(&input.array()?) })
            }
            _ => Err(Error::Invalid("a copy has an item of an unknown kind")),
        }
    }
}

/// How many bytes a varint takes.
fn varint_bytes(number: u64) -> usize {
    (u64::BITS - (number | 1).leading_zeros()).div_ceil(7) as usize
}

/// All that the importer needs of a record to give it its place. Labels lie together, so that this reads little memory.
#[derive(Debug, Clone, Copy)]
struct Label {
    /// Where it starts in the exporter's log, and the one before it in its history.
    from: Offset,
    previous: Option<Offset>,
    /// Its bytes before that pointer, and after it.
    address_bytes: usize,
    change_bytes: usize,
    starts_batch: bool,
    is_extension: bool,
    has_large_payload: bool,
}

impl Label {
    fn encode(&self, out: &mut Vec<u8>) {
        let previous = self.previous.map_or(0, |previous| previous.saturating_add(1));
        let address =
            (self.address_bytes as u64) << 2 | u64::from(self.is_extension) << 1 | u64::from(self.starts_batch);
        let change = (self.change_bytes as u64) << 1 | u64::from(self.has_large_payload);
        for number in [self.from, previous, address, change] {
            put_varint(out, number);
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (from, previous) = (input.varint()?, input.varint()?.checked_sub(1));
        let (address, change) = (input.varint()?, input.varint()?);
        Ok(Self {
            from,
            previous,
            address_bytes: (address >> 2) as usize,
            change_bytes: (change >> 1) as usize,
            starts_batch: address & 1 != 0,
            is_extension: address & 2 != 0,
            has_large_payload: change & 1 != 0,
        })
    }
}

/// A tree's entry, on its way.
#[derive(Debug, Clone)]
struct Item {
    id: TreeId,
    heads: Heads,
    /// Where its last record is in the exporter's log.
    last: Offset,
    /// `None` if an earlier item has it.
    root: Option<(DeviceId, Nonce)>,
}

impl Item {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id.0);
        self.heads.encode(out);
        put_varint(out, self.last << 1 | u64::from(self.root.is_some()));
        if let Some((author, nonce)) = &self.root {
            out.extend_from_slice(&author.0);
            out.extend_from_slice(nonce);
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (id, heads, last) = (TreeId(input.array()?), Heads::decode(input)?, input.varint()?);
        let root = if last & 1 == 1 { Some((DeviceId(input.array()?), input.array()?)) } else { None };
        Ok(Self { id, heads, last: last >> 1, root })
    }

    fn all_in(bytes: &[u8]) -> Result<Vec<Self>, Malformed> {
        let mut input = Reader::new(bytes);
        std::iter::from_fn(|| (!input.is_empty()).then(|| Self::decode(&mut input))).collect()
    }

    /// This item, after an `earlier` one of its tree.
    fn after(self, earlier: Option<Self>) -> Self {
        Self { root: self.root.or(earlier.and_then(|earlier| earlier.root)), ..self }
    }
}
