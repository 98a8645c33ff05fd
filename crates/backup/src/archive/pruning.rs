//! Taking out of a backup what was deleted long enough ago, and what a later full backup has too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{ChangeId, SpaceId};
use instep_node::backup_protocol::Tier;

use super::{
    Archive,
    catalog::{Pack, Run, Undoable},
    decode,
    pack::{Listed, PackReader},
};
use crate::{Error, Result, dead::Dead};

/// A deletion has all of its space read. So those of one day are applied together.
const PRUNE_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

/// What has been taken out.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    /// How many changes, repeats included.
    pub changes: u64,
    /// How many large payloads.
    pub payloads: u64,
}

fn dead_under<'a>(deletions: impl Iterator<Item = &'a Undoable>) -> Dead {
    deletions.map(|it| (it.space, it.deletion.clone())).collect()
}

impl Archive {
    /// The deletions that can still be undone.
    pub(crate) fn undoable(&self) -> Dead {
        dead_under(self.catalog.undoable.iter())
    }

    /// Takes out what has been dead, or replaced by a full backup, for longer than `undo`. It can be killed and repeated.
    pub fn prune(&mut self, now_ms: u64, undo: Duration) -> Result<Pruned> {
        let mut pruned = Pruned::default();
        if now_ms.abs_diff(self.catalog.pruned_ms) < undo.min(PRUNE_EVERY).as_millis() as u64 {
            return Ok(pruned);
        }
        let is_due = |time_ms: u64| time_ms.saturating_add(undo.as_millis() as u64) <= now_ms;
        let dead = dead_under(self.catalog.undoable.iter().filter(|it| is_due(it.time_ms)));
        let mut fresh_starts = BTreeMap::new();
        for (space, progress) in &self.catalog.spaces {
            let due = progress.fresh_starts.iter().rfind(|it| it.completed_ms.is_some_and(is_due));
            fresh_starts.extend(due.map(|due| (*space, due.run)));
        }
        if !self.catalog.undoable.iter().any(|it| is_due(it.time_ms)) && fresh_starts.is_empty() {
            return Ok(pruned);
        }
        self.keep_those_that_are_sound(&mut fresh_starts)?;
        self.keep_those_with_all_edits(&mut fresh_starts)?;
        self.catalog.undoable_from_ms = now_ms.saturating_sub(undo.as_millis() as u64);
        for pack in self.catalog.packs.clone() {
            pruned.changes += self.rewrite(&pack, &dead, &fresh_starts)?;
        }
        let mut payloads = self.files.whole_keys();
        payloads.retain(|key| dead.has_payload(key));
        self.files.remove_all(&payloads)?;
        // A run that was killed may have removed others.
        self.files.sync_folders();
        pruned.payloads = payloads.len() as u64;
        self.catalog.lacking.retain(|key| !dead.has_payload(key));
        self.catalog.undoable.retain(|it| !is_due(it.time_ms));
        for progress in self.catalog.spaces.values_mut() {
            progress.fresh_starts.retain(|it| !it.completed_ms.is_some_and(is_due));
        }
        self.catalog.pruned_ms = now_ms;
        self.commit()?;
        Ok(pruned)
    }

    /// Earlier runs may have the only sound copy of what is damaged in later ones. They then wait for another full run.
    fn keep_those_that_are_sound(&mut self, fresh_starts: &mut BTreeMap<SpaceId, Run>) -> Result<()> {
        let before = fresh_starts.len();
        for pack in &self.catalog.packs {
            let is_needed_by = |start: &Run| pack.run.number >= start.number;
            if !fresh_starts.values().any(is_needed_by) {
                continue;
            }
            match PackReader::open(&*self.disk, pack) {
                Ok(reader) => {
                    for listed in &reader.index {
                        if fresh_starts.get(&listed.space).is_some_and(is_needed_by) && reader.read(listed).is_err() {
                            fresh_starts.remove(&listed.space);
                        }
                    }
                }
                Err(Error::Damaged(_)) => fresh_starts.retain(|_, start| !is_needed_by(start)),
                Err(error) => return Err(error),
            }
        }
        if fresh_starts.len() < before {
            self.catalog.forget_cuts();
        }
        Ok(())
    }

    /// A cluster that has lost all its disks under its first map looks new, and stays in its era. Its spaces then lack their first edits.
    fn keep_those_with_all_edits(&self, fresh_starts: &mut BTreeMap<SpaceId, Run>) -> Result<()> {
        let edits = |is_chosen: fn(&Run, &Run) -> bool| -> Result<BTreeSet<(SpaceId, ChangeId)>> {
            let mut edits = BTreeSet::new();
            let is_wanted = |run: &Run, it: &Listed| {
                it.tier == Tier::Members && fresh_starts.get(&it.space).is_some_and(|start| is_chosen(run, start))
            };
            self.read(is_wanted, |block| {
                edits.extend(decode(&block)?.records.iter().map(|record| (block.space, record.change.id())));
                Ok(())
            })?;
            Ok(edits)
        };
        let lost = &edits(gives_way)? - &edits(|run, start| run.number >= start.number)?;
        for (space, _) in lost {
            fresh_starts.remove(&space);
        }
        Ok(())
    }

    /// Replaces a pack if it has anything to take out, and returns how many changes that was. Damage stays until a full run has replaced it.
    fn rewrite(&mut self, pack: &Pack, dead: &Dead, fresh_starts: &BTreeMap<SpaceId, Run>) -> Result<u64> {
        let reader = match PackReader::open(&*self.disk, pack) {
            Err(Error::Damaged(_)) => {
                self.catalog.note_lost_pack(pack.number);
                return Ok(0);
            }
            reader => reader?,
        };
        let is_replaced = |it: &Listed| fresh_starts.get(&it.space).is_some_and(|start| gives_way(&pack.run, start));
        let live_part = |it: &Listed| dead.take_out_of(reader.read(it)?);
        let has_dead =
            |it: &Listed| dead.has_any_in(it.space) && !live_part(it).is_ok_and(|live| live.changes == it.changes);
        if !reader.index.iter().any(|it| is_replaced(it) || has_dead(it)) {
            return Ok(0);
        }
        let mut writer = self.new_pack(pack.run)?;
        let mut taken_out = reader.index.iter().map(|it| u64::from(it.changes)).sum();
        let mut is_damaged = false;
        for listed in reader.index.iter().filter(|it| !is_replaced(it)) {
            match live_part(listed) {
                Ok(block) if block.changes == 0 => {}
                Ok(block) => {
                    taken_out -= u64::from(block.changes);
                    writer.add(&block)?;
                }
                Err(_)
                    if listed.tier != Tier::Members
                        && self.has_deleted(listed.space)
                        && dead.has_any_in(listed.space) => {}
                Err(_) => {
                    is_damaged = true;
                    taken_out -= u64::from(listed.changes);
                    writer.add_damaged(&reader, listed)?;
                }
            }
        }
        let successor = (writer.record_bytes > 0).then(|| writer.finish(&*self.disk)).transpose()?;
        self.replace(pack, successor, is_damaged)?;
        Ok(taken_out)
    }

    /// If the pack `was_damaged`, the next run is a full one.
    fn replace(&mut self, pack: &Pack, successor: Option<Pack>, was_damaged: bool) -> Result<()> {
        let at = self.catalog.packs.iter().position(|it| it.number == pack.number).expect("the pack is listed");
        self.catalog.packs.splice(at..=at, successor);
        if was_damaged {
            self.catalog.forget_cuts();
        }
        self.commit()?;
        self.remove_unlisted_packs()
    }
}

/// Whether a run's changes are all in a full backup that began with `start`. A later era may have lost some.
fn gives_way(run: &Run, start: &Run) -> bool {
    run.number < start.number && run.era == start.era
}
