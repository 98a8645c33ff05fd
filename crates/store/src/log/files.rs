//! What a log asks of its files. [`Segments`] is one plain run of bytes, and [`NodeFiles`](super::NodeFiles) a node's mix of kinds.

use std::{fmt::Debug, io, ops::Range, sync::Arc};

use super::{Segments, node_files::Raw, pack::Pack};
use crate::Offset;

/// What holds the records at an offset.
#[derive(Debug, Clone)]
pub enum Holder {
    /// They are as they were appended, and have no parity. Bytes that no file has count as such, and read as zeros.
    Plain,
    /// They are as they were appended, and have parity.
    Raw(Arc<Raw>),
    Pack(Arc<Pack>),
}

impl Holder {
    /// Where its file starts.
    pub fn start(&self) -> Option<Offset> {
        match self {
            Self::Plain => None,
            Self::Raw(raw) => Some(raw.start),
            Self::Pack(pack) => Some(pack.name.range.start),
        }
    }
}

/// Where the records at an offset are.
#[derive(Debug, Clone)]
pub struct Place {
    pub holder: Holder,
    /// What the offsets in them count from: the start of their extent, if they are in one.
    pub origin: Offset,
    /// Where the holder or the origin changes.
    pub until: Offset,
}

impl Place {
    /// Whether a pack has taken the place of the file that was there at an `earlier` look.
    pub fn has_replaced(&self, earlier: &Self) -> bool {
        match (&self.holder, &earlier.holder) {
            (Holder::Pack(pack), Holder::Pack(earlier)) => !Arc::ptr_eq(pack, earlier),
            (Holder::Pack(_), _) => true,
            _ => false,
        }
    }
}

/// The files of a log. Any thread may use them. [`Segments`] says what each call does.
pub trait Files: Debug + Send + Sync + 'static {
    fn read(&self, offset: Offset, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: Offset, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self, range: Range<Offset>) -> io::Result<()>;
    fn truncate(&self, end: Offset) -> io::Result<()>;
    fn stored_end(&self) -> io::Result<Offset>;

    fn place(&self, _offset: Offset) -> Place {
        Place { holder: Holder::Plain, origin: 0, until: Offset::MAX }
    }

    /// Where the last file ends that came whole and durable, so that nothing before it is a torn write.
    fn sealed_end(&self) -> Offset {
        0
    }

    /// Where the last pack ends.
    fn packed_end(&self) -> Offset {
        0
    }

    /// These files, if they are of the kind that can have a spare.
    fn as_plain(&self) -> Option<&Segments> {
        None
    }
}

impl Files for Segments {
    fn read(&self, offset: Offset, buffer: &mut [u8]) -> io::Result<()> {
        self.read(offset, buffer)
    }

    fn write(&self, offset: Offset, bytes: &[u8]) -> io::Result<()> {
        self.write(offset, bytes)
    }

    fn sync(&self, range: Range<Offset>) -> io::Result<()> {
        self.sync(range)
    }

    fn truncate(&self, end: Offset) -> io::Result<()> {
        self.truncate(end)
    }

    fn stored_end(&self) -> io::Result<Offset> {
        self.stored_end()
    }

    fn as_plain(&self) -> Option<&Segments> {
        Some(self)
    }
}
