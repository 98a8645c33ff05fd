//! Reading a backup's blocks, and saying which could not be read.

use std::{collections::BTreeMap, fmt};

use instep_model::SpaceId;
use instep_node::backup_protocol::{Block, Tier};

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
        is_wanted: impl FnMut(&Pack, &Listed) -> bool,
        take: impl FnMut(Block) -> Result<()>,
    ) -> Result<Vec<Flaw>> {
        self.read_until(packs, u64::MAX, is_wanted, take)
    }

    /// Gives `take` the wanted blocks as they were at a time, parents first. Returns what damage it has passed over, in words.
    pub(crate) fn read_as_of(
        &self,
        until_ms: u64,
        mut is_wanted: impl FnMut(SpaceId, Tier) -> bool,
        mut take: impl FnMut(Block) -> Result<()>,
    ) -> Result<Vec<String>> {
        let mut damage = Vec::new();
        for pack in self.packs_begun_by(until_ms) {
            let flaws = self.read_until([pack], until_ms, |_, it| is_wanted(it.space, it.tier), &mut take)?;
            damage.extend(flaws.iter().map(ToString::to_string));
            if flaws.is_empty() {
                continue;
            }
            for (time_ms, spare) in self.spare_blocks(pack).unwrap_or_default() {
                if time_ms <= until_ms && is_wanted(spare.space, spare.tier) {
                    take(spare)?;
                }
            }
        }
        if !damage.is_empty() && self.has_changed() {
            damage.push("a run has replaced some of its files meanwhile, so restore from it again".into());
        }
        if until_ms < self.catalog.undoable_from_ms {
            damage.push("some of what it had at that time has since been pruned or lost".into());
        }
        Ok(damage)
    }

    /// When each space last got a change, up to a time. A block that spans that time counts with its beginning.
    pub(crate) fn last_additions(&self, until_ms: u64) -> Result<BTreeMap<SpaceId, u64>> {
        let mut times = BTreeMap::<SpaceId, u64>::new();
        let note = |_: &Pack, listed: &Listed| {
            let time_ms = if listed.last_ms <= until_ms { listed.last_ms } else { listed.first_ms };
            let latest_ms = times.entry(listed.space).or_default();
            *latest_ms = time_ms.max(*latest_ms);
            false
        };
        self.read_until(self.packs_begun_by(until_ms), until_ms, note, |_| Ok(()))?;
        Ok(times)
    }

    fn packs_begun_by(&self, time_ms: u64) -> impl Iterator<Item = &Pack> {
        self.catalog.packs.iter().filter(move |pack| pack.run.time_ms <= time_ms)
    }

    fn read_until<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a Pack>,
        until_ms: u64,
        mut is_wanted: impl FnMut(&Pack, &Listed) -> bool,
        mut take: impl FnMut(Block) -> Result<()>,
    ) -> Result<Vec<Flaw>> {
        let mut flaws = Vec::new();
        for pack in packs {
            let reader = match PackReader::open(&*self.place, pack) {
                Ok(reader) => reader,
                Err(error @ Error::Bucket(_)) => return Err(error),
                Err(error) => {
                    flaws.push(Flaw { pack: *pack, space: None, error });
                    continue;
                }
            };
            for listed in reader.index.iter().filter(|listed| listed.first_ms <= until_ms && is_wanted(pack, listed)) {
                match reader.read_until(listed, until_ms) {
                    Ok(block) => take(block)?,
                    Err(error @ Error::Bucket(_)) => return Err(error),
                    Err(error) => flaws.push(Flaw { pack: *pack, space: Some(listed.space), error }),
                }
            }
        }
        Ok(flaws)
    }
}
