//! Keeping a restore, or an opening, from joining a lost deletion to what was saved without it.
//!
//! The deletion can be in a source, in the journal or in the cluster, and the newer objects in the cluster or in a source.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Deletion, Members, SpaceId};
use instep_wire::Position;

use super::Version;
use crate::{Entry, Journal};

/// What is known of a space in the running cluster.
pub struct InCluster {
    /// Its members, which have no name if the cluster lacks the space.
    pub members: Members,
    /// Its [`Version::alive_ms`]. `None` if it has only been made again, and has never had an object.
    pub alive_ms: Option<u64>,
    /// Where its owners' logs ended before their losses, less those that were empty. `None` unless all have told.
    pub log_ends: Option<Vec<Position>>,
}

/// The spaces that are restored or opened.
#[derive(Default)]
pub struct Timelines(BTreeMap<SpaceId, Versions>);

/// A deletion that one holder of a space has, and that another has gone on without.
pub struct Clash<'a> {
    /// The space.
    pub space: SpaceId,
    /// A cutoff, or the deletion of the space.
    pub deletion: Deletion,
    /// Who has the deletion.
    pub deleted: &'a Version,
    /// Who may have newer objects.
    pub newer: &'a Version,
}

/// A deletion in the journal that a holder of its space has gone on without.
pub struct Outlived<'a> {
    /// The space.
    pub space: SpaceId,
    /// The number of the journal's file.
    pub file: u64,
    /// Who may have newer objects.
    pub newer: &'a Version,
}

struct Versions {
    cluster: Version,
    /// The cluster has never had an object of the space.
    is_blank: bool,
    /// The journal's entries that all of the cluster's changes are known to be older than, by their times.
    later_entries: BTreeSet<u64>,
    sources: Vec<Version>,
}

impl Versions {
    fn all(&self) -> impl Iterator<Item = &Version> {
        [&self.cluster].into_iter().chain(&self.sources)
    }

    /// Those that may have taken writes after an entry's deletion, if they lack it.
    fn outliving(&self, entry: &Entry) -> impl Iterator<Item = &Version> {
        let is_older = self.later_entries.contains(&entry.time_ms);
        let cluster = (!is_older || self.cluster.has_outlived(entry)).then_some(&self.cluster);
        cluster.into_iter().chain(self.sources.iter().filter(|source| source.has_outlived(entry)))
    }
}

fn clashes<'a>(space: SpaceId, deleted: &'a Version, newer: &'a Version) -> impl Iterator<Item = Clash<'a>> {
    newer.outlived(deleted).into_iter().map(move |deletion| Clash { space, deletion, deleted, newer })
}

impl Timelines {
    /// Adds a space, as the cluster and the `sources` have it. `follows_restores` says whether an entry is known to be later
    /// than all that earlier restores have added.
    pub fn add(
        &mut self,
        space: SpaceId,
        InCluster { members, alive_ms, log_ends }: InCluster,
        mut sources: Vec<Version>,
        journal: &Journal,
        follows_restores: impl Fn(&Entry) -> bool,
    ) {
        let is_there = members.name().is_some();
        let alive_ms = alive_ms.filter(|_| is_there);
        // Nothing tells when its changes were made. They have come from the owners' logs, and from restores.
        let follows_logs =
            |entry: &Entry| log_ends.as_ref().is_some_and(|ends| ends.iter().all(|it| entry.follows(it)));
        let later =
            journal.entries_of(space).filter(|entry| !is_there || follows_logs(entry) && follows_restores(entry));
        let later_entries = later.map(|entry| entry.time_ms).collect();
        for entry in journal.entries_of(space) {
            for source in &mut sources {
                source.heed(entry);
            }
        }
        let blank = Version::new("the cluster", space, members.cluster_admin());
        let cluster = Version { members, alive_ms: alive_ms.unwrap_or(0), ..blank };
        self.0.insert(space, Versions { cluster, is_blank: alive_ms.is_none(), later_entries, sources });
    }

    /// Each space's [`Version::alive_ms`] after the restore.
    pub fn alive_ms(&self) -> BTreeMap<SpaceId, u64> {
        self.0.iter().map(|(space, it)| (*space, it.all().map(|it| it.alive_ms).max().unwrap_or(0))).collect()
    }

    /// The same for the spaces that come from backups alone. Nothing in those was saved later.
    pub fn ages_of_backups(&self) -> BTreeMap<SpaceId, u64> {
        let mut ages = self.alive_ms();
        ages.retain(|space, _| {
            let Versions { is_blank, sources, .. } = &self.0[space];
            *is_blank && sources.iter().all(|source| source.is_backup)
        });
        ages
    }

    /// For each space, the times of the journal's entries that neither the cluster nor a source may have outlived.
    pub fn judged(&self, journal: &Journal) -> BTreeMap<SpaceId, BTreeSet<u64>> {
        let judged = |(&space, versions): (&SpaceId, &Versions)| {
            let deletions = journal.entries_of(space).filter(|entry| !entry.intent.is_limit());
            let later = deletions.filter(|entry| versions.outliving(entry).next().is_none());
            (space, later.map(|entry| entry.time_ms).collect())
        };
        self.0.iter().map(judged).collect()
    }

    /// A space that the journal would delete, and that may have been used since. Nothing may be restored or opened then.
    pub fn rescued_space(&self, journal: &Journal) -> Option<Outlived<'_>> {
        self.0.iter().find_map(|(&space, versions)| {
            let (entry, file) = journal.deletion_of(space)?;
            Some(Outlived { space, file, newer: versions.outliving(entry).find(|it| !it.members.is_deleted())? })
        })
    }

    /// Takes the cutoffs out of the `journal` in memory that a space has gone on without. They must never be repeated.
    pub fn take_outlived_cutoffs(&self, journal: &mut Journal) -> Vec<Outlived<'_>> {
        let mut outlived = Vec::new();
        for (&space, versions) in &self.0 {
            for newer in versions.all() {
                let has_outlived = |entry: &Entry| versions.outliving(entry).any(|it| std::ptr::eq(it, newer));
                let files = journal.outlived_cutoffs(space, &newer.members, has_outlived);
                outlived.extend(files.into_iter().map(|file| Outlived { space, file, newer }));
            }
        }
        journal.suppose_removed(&Vec::from_iter(outlived.iter().map(|it| it.file)));
        outlived
    }

    fn sources(&self) -> impl Iterator<Item = (SpaceId, &Versions, &Version)> {
        self.0.iter().flat_map(|(space, versions)| versions.sources.iter().map(move |it| (*space, versions, it)))
    }

    /// The sources' deletions that the cluster has gone on without. None may be restored that reaches an object.
    pub fn threats_to_the_cluster(&self) -> impl Iterator<Item = Clash<'_>> {
        self.sources().flat_map(|(space, versions, source)| clashes(space, source, &versions.cluster))
    }

    /// A deletion in one source that another has gone on without. The two may not be restored together.
    pub fn clash_of_sources(&self) -> Option<Clash<'_>> {
        self.sources().find_map(|(space, versions, source)| {
            versions.sources.iter().find_map(|newer| clashes(space, source, newer).last())
        })
    }

    /// The cluster's deletions that a source has gone on without, and that keep its objects out.
    pub fn shut_out(&self) -> impl Iterator<Item = Clash<'_>> {
        self.sources().flat_map(|(space, versions, source)| clashes(space, &versions.cluster, source))
    }
}
