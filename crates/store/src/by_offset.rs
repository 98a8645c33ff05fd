//! Reading single changes of a node's log by their offsets, on any thread.

use instep_model::{Change, codec::Reader};

use crate::{
    DurableLog, Entry, Error, Logged, Offset, Result,
    log::HEADER_BYTES,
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

impl DurableLog {
    /// The bounds of the change whose record has this `start`.
    pub fn bounds_at(&self, start: Offset) -> Result<Bounds> {
        let view = self.log.view();
        let bytes = view.record(start)?;
        let input = &mut Reader::new(&bytes[HEADER_BYTES..]);
        Address::read(input)?;
        let previous = Link::read(input, view.origin(start))?.previous;
        if previous.is_some_and(|previous| previous >= start) {
            return Err(Error::Damaged("a history leads forwards"));
        }
        Ok(Bounds { end: start + bytes.len() as u64, previous })
    }

    /// The change whose record has this `start`, checked against its checksum and its id.
    pub fn change_at(&self, start: Offset) -> Result<(Logged, Change)> {
        let view = self.log.view();
        let bytes = view.record(start)?;
        let end = start + bytes.len() as u64;
        let Entry::Change(logged, body) = Entry::decode(&bytes[HEADER_BYTES..], view.origin(start), start, end)? else {
            return Err(Error::Damaged("a record is no change"));
        };
        let change = Change::new(logged.tree, body).ok().filter(|change| change.id() == logged.id);
        Ok((logged, change.ok_or(Error::Damaged("a change does not hash to its id"))?))
    }
}
