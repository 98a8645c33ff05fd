//! Reading a backup's blocks, and saying which could not be read.

use std::fmt;

use instep_model::SpaceId;
use instep_node::backup_protocol::Block;

use super::{
    Archive,
    catalog::Pack,
    pack::{Listed, PackReader},
};
use crate::{Error, Result};

/// A part of a pack that could not be read.
pub(crate) struct Flaw {
    pub pack: Pack,
    /// That of the block. `None` if the list of blocks is affected, and so any space may be.
    pub space: Option<SpaceId>,
    pub error: Error,
}

impl Flaw {
    /// Whether the bytes are gone or wrong. Otherwise the disk has failed to answer, and may yet give them.
    pub fn is_damage(&self) -> bool {
        matches!(self.error, Error::Damaged(_))
    }

    pub fn may_affect(&self, space: SpaceId) -> bool {
        self.space.is_none_or(|it| it == space)
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.error {
            Error::Damaged(path) => write!(f, "{path} is missing or damaged"),
            error => error.fmt(f),
        }
    }
}

impl Archive {
    /// Gives `take` the wanted blocks of these `packs` in order, and returns what it has had to pass over.
    pub(crate) fn read<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a Pack>,
        mut is_wanted: impl FnMut(&Pack, &Listed) -> bool,
        mut take: impl FnMut(Block) -> Result<()>,
    ) -> Result<Vec<Flaw>> {
        let mut flaws = Vec::new();
        for pack in packs {
            let reader = match PackReader::open(&*self.disk, pack) {
                Ok(reader) => reader,
                Err(error) => {
                    flaws.push(Flaw { pack: *pack, space: None, error });
                    continue;
                }
            };
            for listed in reader.index.iter().filter(|listed| is_wanted(pack, listed)) {
                match reader.read(listed) {
                    Ok(block) => take(block)?,
                    Err(error) => flaws.push(Flaw { pack: *pack, space: Some(listed.space), error }),
                }
            }
        }
        Ok(flaws)
    }
}
