//! Taking out of a backup what was deleted long enough ago, and what a later full backup has too.
//!
//! A record goes only if a due deletion covers it, or its id has just been read back from a later pack.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_node::backup_protocol::Tier;

use super::{
    Archive,
    catalog::{Pack, Undoable},
    comparing::Starts,
    pack::{Listed, PackReader, PackWriter},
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
    /// The spaces whose full runs have turned out not to replace the earlier ones, and why. Nothing of them has been taken out.
    pub failed: BTreeMap<SpaceId, String>,
}

/// What takes a pack's place.
struct Rewritten {
    successor: Option<Pack>,
    changes_taken_out: u64,
    /// The spaces whose damaged blocks it has inherited.
    damaged: Vec<SpaceId>,
}

/// What has been copied of a pack.
#[derive(Default)]
pub(super) struct Copied {
    changes: u64,
    /// The spaces whose blocks were damaged, and still are.
    pub damaged: Vec<SpaceId>,
}

impl Archive {
    /// The deletions that can still be undone.
    pub(crate) fn undoable(&self) -> Dead {
        self.dead_under(|_| true)
    }

    pub(super) fn dead_under(&self, is_chosen: impl Fn(&Undoable) -> bool) -> Dead {
        self.catalog.undoable.iter().filter(|it| is_chosen(it)).map(|it| (it.space, it.deletion.clone())).collect()
    }

    /// Takes out what has been dead, or replaced by a full backup, for longer than `undo`, except in the `spared` spaces.
    /// It can be killed and repeated.
    pub fn prune(&mut self, now_ms: u64, undo: Duration, mut spared: BTreeSet<SpaceId>) -> Result<Pruned> {
        let mut pruned = Pruned::default();
        if now_ms.abs_diff(self.catalog.pruned_ms) < undo.min(PRUNE_EVERY).as_millis() as u64 {
            return Ok(pruned);
        }
        let is_due = |time_ms: u64| time_ms.saturating_add(undo.as_millis() as u64) <= now_ms;
        let mut starts = Starts::new();
        for (space, progress) in self.catalog.spaces.iter().filter(|(space, _)| !spared.contains(space)) {
            let due = progress.fresh_starts.iter().rfind(|it| it.completed_ms.is_some_and(is_due));
            starts.extend(due.map(|due| (*space, due.run)));
        }
        for (space, shortfall) in self.shortfalls(&starts, &self.dead_under(|it| is_due(it.time_ms)))? {
            starts.remove(&space);
            spared.insert(space);
            self.catalog.spaces.remove(&space);
            self.catalog.forget_cut(space);
            pruned.failed.insert(space, shortfall.to_string());
        }
        let is_applied = |it: &Undoable| is_due(it.time_ms) && !spared.contains(&it.space);
        // A deletion's block can be dated nearly a second after it.
        let deletions = self.catalog.undoable.iter().filter(|it| is_applied(it)).map(|it| it.time_ms + 999);
        let fresh_starts = starts.keys().flat_map(|space| &self.catalog.spaces[space].fresh_starts);
        let completions = fresh_starts.filter_map(|it| it.completed_ms).filter(|time_ms| is_due(*time_ms));
        let Some(latest_ms) = deletions.chain(completions).max() else {
            if !pruned.failed.is_empty() {
                self.commit()?;
            }
            return Ok(pruned);
        };

        self.catalog.give_up_times_before(latest_ms);
        match self.commit() {
            // Removing payloads needs no room, and makes some.
            Err(error) if error.is_disk_full() => {}
            outcome => outcome?,
        }
        let dead = self.dead_under(is_applied);
        pruned.payloads = self.remove_payloads(&dead)?;
        let known_deletions = self.catalog.undoable.len();
        pruned.changes = self.rewrite_packs(&dead, &starts)?;
        let merged_meanwhile = self.catalog.undoable.split_off(known_deletions);
        self.catalog.undoable.retain(|it| !is_applied(it));
        self.catalog.undoable.extend(merged_meanwhile);
        for (_, progress) in self.catalog.spaces.iter_mut().filter(|(space, _)| starts.contains_key(space)) {
            progress.fresh_starts.retain(|it| !it.completed_ms.is_some_and(is_due));
        }
        self.catalog.pruned_ms = now_ms;
        self.commit()?;
        Ok(pruned)
    }

    fn remove_payloads(&mut self, dead: &Dead) -> Result<u64> {
        let removed = self.payloads.remove_dead(&dead.spaces(), &|key| dead.has_payload(key))?;
        self.catalog.lacking.retain(|key| !dead.has_payload(key));
        self.catalog.lost_payloads.retain(|key| !dead.has_payload(key));
        Ok(removed)
    }

    /// Returns how many changes it has taken out. A pack that cannot be read, or has no room, does not hold up the others.
    fn rewrite_packs(&mut self, dead: &Dead, starts: &Starts) -> Result<u64> {
        let (mut changes, mut failure) = (0, None);
        // A merge would replace the segments that are yet to be written again.
        let may_merge = !self.catalog.packs.iter().any(Pack::is_segment);
        for pack in self.catalog.packs.clone() {
            if may_merge && failure.is_none() {
                self.merge_if_many_have_come()?;
            }
            match self.rewrite(&pack, dead, starts) {
                Ok(None) => continue,
                Ok(Some(rewritten)) => {
                    changes += rewritten.changes_taken_out;
                    self.replace(&pack, rewritten)?;
                }
                Err(error) => failure = failure.or(Some(error)),
            }
            self.remove_unlisted_packs()?;
        }
        failure.map_or(Ok(changes), Err)
    }

    /// Writes a pack again, if it has anything to take out. Damage stays until a full run of its era has replaced it.
    fn rewrite(&mut self, pack: &Pack, dead: &Dead, starts: &Starts) -> Result<Option<Rewritten>> {
        let reader = match PackReader::open(&*self.place, pack) {
            Err(Error::Damaged(_)) => {
                self.catalog.note_lost_pack(pack.number);
                return Ok(None);
            }
            reader => reader?,
        };
        let replacement = |it: &Listed| starts.get(&it.space).filter(|start| pack.run.number < start.number);
        let live_part = |it: &Listed| dead.take_out_of(reader.read(it)?);
        let has_dead =
            |it: &Listed| dead.has_any_in(it.space) && !live_part(it).is_ok_and(|live| live.changes == it.changes);
        let is_replaced = |it: &Listed| replacement(it).is_some_and(|start| start.era == pack.run.era);
        if !reader.index.iter().any(|it| is_replaced(it) || has_dead(it)) {
            return Ok(None);
        }
        let mut writer = self.new_pack(pack.run)?;
        let unreplaced = reader.index.iter().filter(|it| !is_replaced(it));
        let copied = self.copy_blocks(pack, &reader, unreplaced, dead, &mut writer)?;
        let successor = (writer.record_bytes > 0).then(|| writer.finish(&*self.place)).transpose()?;
        let changes: u64 = reader.index.iter().map(|it| u64::from(it.changes)).sum();
        let changes_taken_out = changes.saturating_sub(copied.changes);
        Ok(Some(Rewritten { successor, changes_taken_out, damaged: copied.damaged }))
    }

    /// Adds these `blocks` of a pack to another, with their times and without what is `dead`.
    pub(super) fn copy_blocks<'a>(
        &self,
        pack: &Pack,
        reader: &PackReader,
        blocks: impl IntoIterator<Item = &'a Listed>,
        dead: &Dead,
        writer: &mut PackWriter,
    ) -> Result<Copied> {
        let mut copied = Copied::default();
        for listed in blocks {
            let live_parts = self.read_or_take_spare(pack, reader, listed).and_then(|parts| {
                let live = parts.into_iter().map(|(time_ms, part)| Ok((time_ms, dead.take_out_of(part)?)));
                live.collect::<Result<Vec<_>>>()
            });
            match live_parts {
                Ok(parts) => {
                    for (time_ms, part) in parts.iter().filter(|(_, part)| part.changes > 0) {
                        copied.changes += u64::from(part.changes);
                        writer.add(part, *time_ms)?;
                    }
                }
                Err(Error::Damaged(_)) if listed.tier != Tier::Members && dead.has_space(listed.space) => {}
                Err(Error::Damaged(_)) => {
                    copied.damaged.push(listed.space);
                    copied.changes += u64::from(listed.changes);
                    writer.add_damaged(reader, listed)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(copied)
    }

    fn replace(&mut self, pack: &Pack, Rewritten { successor, damaged, .. }: Rewritten) -> Result<()> {
        let at = self.catalog.packs.iter().position(|it| it.number == pack.number).expect("the pack is listed");
        self.catalog.packs.splice(at..=at, successor);
        for space in damaged {
            self.catalog.take_again(space, pack);
        }
        self.commit()
    }
}
