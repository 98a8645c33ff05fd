//! Reading single changes of a node's log by their offsets, on any thread.

use instep_model::{Change, codec::Reader};

use crate::{
    DurableLog, Entry, Error, Logged, Offset, Result,
    log::{HEADER_BYTES, Holder, Outline, View},
    record::{Address, Link},
};

/// Where a change's record ends, and where that of its tree's previous change starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bounds {
    /// Where the record ends.
    pub end: Offset,
    /// Always before the record itself.
    pub previous: Option<Offset>,
}

/// Reads the bounds of changes. In a pack it neither inflates their payloads nor hashes them.
#[derive(Debug, Default)]
pub struct BoundsReader {
    /// That of the last packed change.
    outline: Option<Outline>,
}

impl BoundsReader {
    /// The bounds of the change whose record has this `start`. Every call must be for the same `log`.
    pub fn read(&mut self, log: &DurableLog, start: Offset) -> Result<Bounds> {
        let view = log.log.view();
        let bounds = self.packed(view, start).map_or_else(|| bounds_of_record(view, start), Ok)?;
        if bounds.previous.is_some_and(|previous| previous >= start) {
            return Err(Error::Damaged("a history leads forwards"));
        }
        Ok(bounds)
    }

    /// Any failure is left to a read of the whole record, which tells its cause.
    fn packed(&mut self, view: View<'_>, start: Offset) -> Option<Bounds> {
        if let Some(bounds) = self.outline.as_ref().and_then(|outline| outline.bounds(start)) {
            return Some(bounds);
        }
        let Holder::Pack(pack) = view.segments.place(start).holder else { return None };
        self.outline.insert(pack.outline(start)?).bounds(start)
    }
}

fn bounds_of_record(view: View<'_>, start: Offset) -> Result<Bounds> {
    let bytes = view.record(start)?;
    let input = &mut Reader::new(&bytes[HEADER_BYTES..]);
    Address::read(input)?;
    Ok(Bounds { end: start + bytes.len() as u64, previous: Link::read(input, view.origin(start))?.previous })
}

impl DurableLog {
    /// The change whose record has this `start`, checked against its checksum and its id. A dead one is [`Error::Invalid`].
    pub fn change_at(&self, start: Offset) -> Result<(Logged, Change)> {
        let view = self.log.view();
        let bytes = view.record(start)?;
        let end = start + bytes.len() as u64;
        let Entry::Change(logged, body) = Entry::decode(&bytes[HEADER_BYTES..], view.origin(start), start, end)? else {
            return Err(Error::Damaged("a record is no change"));
        };
        if self.is_record_dead(&logged) {
            return Err(Error::Invalid("the record has been deleted"));
        }
        let change = Change::new(logged.tree, body).ok().filter(|change| change.id() == logged.id);
        Ok((logged, change.ok_or(Error::Damaged("a change does not hash to its id"))?))
    }
}
