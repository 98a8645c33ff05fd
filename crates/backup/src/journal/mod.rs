//! A cluster's revocations, deletions and rules of retention, as its folder has them. A backup or a disk may be too old to
//! have them, and they are then signed afresh.
//!
//! This file works out which deletions and rules count, and `limits` and `bans` do that for roles.

mod bans;
mod copies;
mod entry;
mod files;
mod limits;
mod pending;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use copies::{Handed, JournalCopy, JournalFetcher, Scope, Signer, hand_over};
use entry::ALL_SPACES;
pub use entry::{Entry, Intent};
use instep_model::{ChangeId, Members, Root, SpaceId, TreeId, TypeName};
pub use limits::Reach;
pub use pending::Pending;

/// All entries, as they were when it was read.
#[derive(Debug, Default)]
pub struct Journal {
    /// Those of each space, oldest first.
    entries: BTreeMap<SpaceId, Vec<Filed>>,
    last_file: u64,
}

#[derive(Debug)]
struct Filed {
    file: u64,
    entry: Entry,
}

/// Something that the journal has, and a space lacks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// What has to be signed afresh.
    pub intent: Intent,
    /// The number of the file that has it, or of the first of several.
    pub file: u64,
    /// When it was first done.
    pub time_ms: u64,
}

impl Filed {
    fn gap(&self, intent: Intent) -> Gap {
        Gap { intent, file: self.file, time_ms: self.entry.time_ms }
    }

    /// Where the cluster has the edits, it also has whatever has outranked them.
    fn is_lost(&self, edits: &BTreeSet<ChangeId>) -> bool {
        self.entry.space == ALL_SPACES || !self.entry.changes.iter().all(|change| edits.contains(change))
    }
}

impl Journal {
    fn add(&mut self, file: u64, entries: Vec<Entry>) {
        self.last_file = file;
        for entry in entries {
            self.entries.entry(entry.space).or_default().push(Filed { file, entry });
        }
    }

    /// Goes on as if these `entries` had been recorded.
    pub fn suppose(&mut self, entries: Vec<Entry>) {
        self.add(self.last_file + 1, entries);
    }

    /// Goes on as if these `files` had been removed.
    pub fn suppose_removed(&mut self, files: &[u64]) {
        for entries in self.entries.values_mut() {
            entries.retain(|filed| !files.contains(&filed.file));
        }
    }

    /// The files of the cutoffs that a space with these `members` lacks, and `has_outlived`. Devices may have saved in their
    /// periods since, so they must never be repeated.
    pub fn outlived_cutoffs(
        &self,
        space: SpaceId,
        members: &Members,
        has_outlived: impl Fn(&Entry) -> bool,
    ) -> Vec<u64> {
        let is_outlived = |Filed { entry, .. }: &&Filed| match &entry.intent {
            Intent::CutOff { ty, end_ms } => !members.has_expired(&ty.in_period(*end_ms)) && has_outlived(entry),
            _ => false,
        };
        self.of(space).iter().filter(is_outlived).map(|filed| filed.file).collect()
    }

    /// A space's own entries, even those that count no longer.
    pub fn entries_of(&self, space: SpaceId) -> impl Iterator<Item = &Entry> {
        self.of(space).iter().map(|filed| &filed.entry)
    }

    /// The time of the latest entry, or `None` if the folder has no journal.
    pub fn latest_ms(&self) -> Option<u64> {
        self.entries.values().flatten().map(|filed| filed.entry.time_ms).max()
    }

    /// The spaces that have entries of their own.
    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.entries.keys().copied().filter(|space| *space != ALL_SPACES)
    }

    /// The number of the last file that bears on a space.
    pub fn last_file_of(&self, space: SpaceId) -> Option<u64> {
        let revokes_any = |filed: &&Filed| matches!(&filed.entry.intent, Intent::Limit { devices, .. } | Intent::Ban { devices, .. } if !devices.is_empty());
        let for_all_spaces = self.of(ALL_SPACES).iter().rfind(revokes_any);
        self.of(space).last().into_iter().chain(for_all_spaces).map(|filed| filed.file).max()
    }

    /// What the entries call a space.
    pub fn names_of(&self, space: SpaceId) -> impl Iterator<Item = &str> {
        self.of(space).iter().map(|filed| filed.entry.name.as_str())
    }

    /// All entries, in the order of their files.
    fn in_order(&self) -> Vec<&Filed> {
        let mut all = Vec::from_iter(self.entries.values().flatten());
        all.sort_by_key(|filed| filed.file);
        all
    }

    /// The end of the last cutoff of each space and type.
    fn last_cutoffs(&self) -> BTreeMap<(SpaceId, &TypeName), u64> {
        let mut cutoffs = BTreeMap::new();
        for Filed { entry, .. } in self.spaces().flat_map(|space| self.retention(space)) {
            if let Intent::CutOff { ty, end_ms } = &entry.intent {
                cutoffs.insert((entry.space, ty), *end_ms);
            }
        }
        cutoffs
    }

    fn of(&self, space: SpaceId) -> &[Filed] {
        self.entries.get(&space).map_or(&[], Vec::as_slice)
    }

    /// A space's entries that no restore has undone, oldest first. A restore to a time also undoes the restores since then.
    fn standing(&self, space: SpaceId) -> Vec<&Filed> {
        let mut standing = Vec::new();
        let (mut horizon_ms, mut erasures_horizon_ms) = (u64::MAX, u64::MAX);
        for filed in self.of(space).iter().rev() {
            let Entry { time_ms, intent, .. } = &filed.entry;
            match *intent {
                Intent::Erase(_) if *time_ms <= erasures_horizon_ms => standing.push(filed),
                _ if *time_ms > horizon_ms => {}
                Intent::RestoredTo { until_ms, keeps_erasures } => {
                    horizon_ms = horizon_ms.min(until_ms);
                    if !keeps_erasures {
                        erasures_horizon_ms = erasures_horizon_ms.min(until_ms);
                    }
                }
                _ => standing.push(filed),
            }
        }
        standing.reverse();
        standing
    }

    /// A space's expiries, rules and deletion that a restore to this time would undo.
    pub fn made_after(&self, space: SpaceId, time_ms: u64) -> impl Iterator<Item = &Entry> {
        let entries = self.standing(space).into_iter().map(|filed| &filed.entry);
        let is_undone = |it: &Intent| !matches!(it, Intent::Limit { .. } | Intent::Erase(_) | Intent::KeepObjects(_));
        entries.filter(move |entry| entry.time_ms > time_ms && is_undone(&entry.intent))
    }

    /// Each erased object of a space, with the number of the file that has its erasure, and when that reached the journal.
    pub fn erasures_of(&self, space: SpaceId) -> impl Iterator<Item = (TreeId, u64, u64)> {
        self.erasures(space).into_iter().map(|(object, (_, filed))| (object, filed.file, filed.entry.time_ms))
    }

    /// A space's last rule and last cutoff for each type. Rules come first.
    fn retention(&self, space: SpaceId) -> impl Iterator<Item = &Filed> {
        let mut standing = Vec::<&Filed>::new();
        for filed in self.standing(space) {
            match filed.entry.intent {
                Intent::KeepPeriods { until_ms } => standing.retain(|earlier| earlier.entry.time_ms <= until_ms),
                _ => standing.push(filed),
            }
        }
        let (mut rules, mut cutoffs) = (BTreeMap::new(), BTreeMap::new());
        for filed in standing {
            match &filed.entry.intent {
                Intent::Retain { ty, .. } => _ = rules.insert(ty, filed),
                Intent::CutOff { ty, .. } => _ = cutoffs.insert(ty, filed),
                _ => {}
            }
        }
        rules.into_values().chain(cutoffs.into_values())
    }

    /// Whether this rule or cutoff is the last of its type.
    pub fn has_retention(&self, space: SpaceId, intent: &Intent) -> bool {
        self.retention(space).any(|filed| filed.entry.intent == *intent)
    }

    /// Whether the rule of a type among these `members` is the last that it has, and has come of no other edits than its own.
    pub fn has_rule(&self, space: SpaceId, members: &Members, ty: &TypeName, edits: &BTreeSet<ChangeId>) -> bool {
        let (retention, recorded) = (members.retention(ty), self.edits_of_rule(space, ty));
        self.has_retention(space, &Intent::Retain { ty: ty.clone(), rule: retention.rule() })
            && retention.standing_among(edits).all(|edit| recorded.contains(&edit))
    }

    /// The edits that have set a type's rule, newest first.
    pub fn edits_of_rule(&self, space: SpaceId, ty: &TypeName) -> Vec<ChangeId> {
        let is_rule = |filed: &&Filed| matches!(&filed.entry.intent, Intent::Retain { ty: of, .. } if of == ty);
        self.of(space).iter().rev().filter(is_rule).flat_map(|filed| filed.entry.changes.iter().copied()).collect()
    }

    fn deletion(&self, space: SpaceId) -> Option<&Filed> {
        let decides = |filed: &&Filed| matches!(filed.entry.intent, Intent::DeleteSpace | Intent::KeepSpace);
        self.standing(space).into_iter().rfind(decides).filter(|last| last.entry.intent == Intent::DeleteSpace)
    }

    /// Whether it has the space as deleted.
    pub fn deletes(&self, space: SpaceId) -> bool {
        self.deletion(space).is_some()
    }

    /// The entry that says so, with the number of its file.
    pub fn deletion_of(&self, space: SpaceId) -> Option<(&Entry, u64)> {
        self.deletion(space).map(|filed| (&filed.entry, filed.file))
    }

    fn erasures(&self, space: SpaceId) -> BTreeMap<TreeId, (&Root, &Filed)> {
        let mut erased = BTreeMap::new();
        for filed in self.standing(space) {
            match &filed.entry.intent {
                Intent::Erase(roots) => erased.extend(roots.iter().map(|root| (root.id(), (root, filed)))),
                Intent::KeepObjects(objects) => {
                    for object in objects {
                        erased.remove(object);
                    }
                }
                _ => {}
            }
        }
        erased
    }

    /// The objects of a space that are erased.
    pub fn erased(&self, space: SpaceId) -> BTreeSet<TreeId> {
        self.erasures(space).into_keys().collect()
    }

    /// The erasures that a space with these `members` lacks, if it has `purged` these objects.
    pub fn lacking_erasures(&self, space: SpaceId, members: &Members, purged: &BTreeSet<TreeId>) -> Vec<Gap> {
        let mut by_file = BTreeMap::new();
        for (object, (root, filed)) in self.erasures(space) {
            // A purge expires with its period, and the cutoff then keeps the object out.
            if !purged.contains(&object) && !members.has_expired(&root.ty) {
                by_file.entry(filed.file).or_insert((filed, Vec::new())).1.push(root.clone());
            }
        }
        by_file.into_values().map(|(filed, roots)| filed.gap(Intent::Erase(roots))).collect()
    }

    /// What else a space lacks that has these `members`, from these `edits`, in the order in which to sign it.
    pub fn lacking(&self, space: SpaceId, members: &Members, edits: &BTreeSet<ChangeId>, reach: Reach) -> Vec<Gap> {
        let is_lost = |filed: &&Filed| match &filed.entry.intent {
            Intent::CutOff { ty, end_ms } => !members.has_expired(&ty.in_period(*end_ms)),
            Intent::DeleteSpace => !members.is_deleted(),
            _ => filed.is_lost(edits),
        };
        let mut gaps = self.lacking_bans(members);
        gaps.extend(self.lacking_limits(space, members, edits, reach));
        let lost = self.retention(space).chain(self.deletion(space)).filter(is_lost);
        gaps.extend(lost.map(|filed| filed.gap(filed.entry.intent.clone())));
        gaps
    }
}
