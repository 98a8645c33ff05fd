//! Comparing a full run with the runs before it, id by id.
//!
//! A cluster can lose data without any sign, as when its disks are rolled back. So nothing but this comparison shows that a full
//! run has replaced the earlier ones.

use std::{collections::BTreeMap, fmt};

use instep_model::{ChangeId, Deletion, SpaceId};
use instep_node::backup_protocol::Block;
use instep_wire::Record;

use super::{
    Archive,
    catalog::{Pack, Run},
    decode,
    pack::Listed,
};
use crate::{Result, dead::Dead};

/// About so many ids are in memory at a time, which take 512 MiB.
const IDS_AT_ONCE: u64 = 16 << 20;

/// For each space, the run with which its full backup began.
pub(crate) type Starts = BTreeMap<SpaceId, Run>;

/// Why a space's earlier runs have to stay.
#[derive(Debug, Default)]
pub(crate) struct Shortfall {
    /// How many of their live changes the later runs lack, repeats included.
    changes: u64,
    has_deletion: bool,
    /// What could not be read of the later runs.
    flaw: Option<String>,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(flaw) = &self.flaw {
            write!(f, "{flaw}, so the next run takes the space again")
        } else if self.has_deletion {
            f.write_str(
                "this backup has a deletion in it that the cluster lacks. If that was undone on purpose, back up to a new \
                 folder; if not, the cluster has lost data, so restore from this one",
            )
        } else {
            write!(
                f,
                "the cluster has lost changes that this backup has ({}). Restore from it, or keep it and back up to a new folder",
                self.changes
            )
        }
    }
}

/// One of several equal parts of all ids.
#[derive(Clone, Copy)]
struct Share {
    number: u64,
    of: u64,
}

impl Share {
    fn has(self, id: ChangeId) -> bool {
        u64::from(u16::from_le_bytes([id.0[0], id.0[1]])) % self.of == self.number
    }
}

fn is_later(starts: &Starts, pack: &Pack, listed: &Listed) -> Option<bool> {
    starts.get(&listed.space).map(|start| pack.run.number >= start.number)
}

impl Archive {
    /// Completes the full backups of the spaces whose ends this run has `reached`. Returns those that fall short, which the next
    /// run compares again.
    pub(crate) fn complete_fresh_starts(&mut self, reached: &[SpaceId]) -> Result<BTreeMap<SpaceId, Shortfall>> {
        let start_of = |space: &SpaceId| Some((*space, self.catalog.spaces.get(space)?.open_start()?));
        let starts = Starts::from_iter(reached.iter().filter_map(start_of));
        let shortfalls = self.shortfalls(&starts, &self.undoable())?;
        for space in starts.keys() {
            match shortfalls.get(space) {
                None => self.catalog.complete_fresh_start(*space, self.latest_ms()),
                Some(Shortfall { flaw: Some(_), .. }) => self.catalog.forget_cut(*space),
                Some(_) => {}
            }
        }
        if shortfalls.len() < starts.len() {
            let whole = reached.iter().copied().filter(|space| !shortfalls.contains_key(space));
            self.adopt_packs_of_other_eras(&whole.collect());
        }
        Ok(shortfalls)
    }

    /// The spaces whose runs from their start on are not sound, or lack a change of the earlier ones that is not `dead`.
    pub(super) fn shortfalls(&self, starts: &Starts, dead: &Dead) -> Result<BTreeMap<SpaceId, Shortfall>> {
        let mut shortfalls = BTreeMap::new();
        if starts.is_empty() {
            return Ok(shortfalls);
        }
        for (group, changes) in self.groups(starts)? {
            let shares = changes.div_ceil(IDS_AT_ONCE).max(1);
            for number in 0..shares {
                self.compare(&group, Share { number, of: shares }, dead, &mut shortfalls)?;
            }
        }
        Ok(shortfalls)
    }

    /// The spaces that are compared together, with the number of their later changes. Only a single space exceeds the limit.
    fn groups(&self, starts: &Starts) -> Result<Vec<(Starts, u64)>> {
        let mut counts = BTreeMap::<SpaceId, u64>::new();
        let count = |pack: &Pack, listed: &Listed| {
            if is_later(starts, pack, listed) == Some(true) {
                *counts.entry(listed.space).or_default() += u64::from(listed.changes);
            }
            false
        };
        self.read(&self.catalog.packs, count, |_| Ok(()))?;
        let mut groups = Vec::<(Starts, u64)>::new();
        for (space, start) in starts {
            let changes = counts.get(space).copied().unwrap_or(0);
            match groups.last_mut() {
                Some((group, total)) if *total + changes <= IDS_AT_ONCE => {
                    group.insert(*space, *start);
                    *total += changes;
                }
                _ => groups.push((Starts::from([(*space, *start)]), changes)),
            }
        }
        Ok(groups)
    }

    fn compare(
        &self,
        starts: &Starts,
        share: Share,
        dead: &Dead,
        shortfalls: &mut BTreeMap<SpaceId, Shortfall>,
    ) -> Result<()> {
        let (mut ids, mut deleted) = (Vec::new(), Vec::new());
        let note = |block: Block| {
            for Record { ty, change, .. } in decode(&block)?.records {
                if share.has(change.id()) {
                    ids.push(change.id());
                }
                if Deletion::of(block.space, &ty, change.tree(), &change) == Some(Deletion::Space) {
                    deleted.push(block.space);
                }
            }
            Ok(())
        };
        for flaw in self.read(&self.catalog.packs, |pack, it| is_later(starts, pack, it) == Some(true), note)? {
            for (space, start) in starts {
                if flaw.may_affect(*space) && flaw.pack.run.number >= start.number {
                    shortfalls.entry(*space).or_default().flaw = Some(flaw.to_string());
                }
            }
        }
        ids.sort_unstable();

        let look_up = |block: Block| {
            let space = block.space;
            // The journal may have signed the deletion afresh, and no restore can add to the members after that.
            let needs_members = !deleted.contains(&space);
            for record in decode(&block)?.records {
                let Record { ty, change, .. } = &record;
                let is_needed = if ty.is_members() { needs_members } else { !dead.has_record(space, &record) };
                if is_needed && share.has(change.id()) && ids.binary_search(&change.id()).is_err() {
                    let shortfall = shortfalls.entry(space).or_default();
                    shortfall.changes += 1;
                    shortfall.has_deletion |= Deletion::of(space, ty, change.tree(), change).is_some();
                }
            }
            Ok(())
        };
        let flaws = self.read(&self.catalog.packs, |pack, it| is_later(starts, pack, it) == Some(false), look_up)?;
        // Damaged bytes are no copy of anything. Those that the disk has not given may be the only one.
        match flaws.into_iter().find(|flaw| !flaw.is_damage()) {
            Some(flaw) => Err(flaw.error),
            None => Ok(()),
        }
    }
}
