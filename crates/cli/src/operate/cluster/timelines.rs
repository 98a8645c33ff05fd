//! Keeping a restore, or an opening, from joining a lost deletion to what was saved without it.
//!
//! The deletion can be in a source, in the journal or in the cluster, and the newer objects in the cluster or in a source.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use instep_backup::{Entry, Journal, Version};
use instep_model::{Deletion, SpaceId};
use instep_net::{Client, ClusterFolder};
use instep_node::{AdminReply, AdminRequest};

use super::restore::label;
use super::unfinished;
use crate::operate::journal::Membership;
use crate::operate::survey::{Survey, ask_each};
use crate::output::note;

/// The spaces that are restored or opened.
pub struct Timelines(BTreeMap<SpaceId, Versions>);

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

fn describe(deletion: &Deletion) -> String {
    match deletion {
        Deletion::Cutoff { ty, .. } => format!("an expiry of type {ty:?}"),
        Deletion::Space | Deletion::Purge(_) => "the deletion of the space".into(),
    }
}

impl Timelines {
    /// Those of the spaces that are `present`, as the cluster and the `sources` have them.
    pub async fn read(
        folder: &ClusterFolder,
        client: &Client,
        survey: &Survey,
        journal: &Journal,
        sources: &BTreeMap<SpaceId, Vec<Version>>,
        present: &BTreeMap<SpaceId, Membership>,
    ) -> Result<Self> {
        let (alive_ms, map) = (unfinished::alive_ms(folder, survey)?, survey.require_newest()?);
        let (follows_restores, mut ends) = (unfinished::follows_restores(folder, survey)?, BTreeMap::new());
        for (node, reply) in ask_each(client, survey.answering(), &AdminRequest::LogHistory).await {
            if let Ok(AdminReply::LogHistory(history)) = reply {
                ends.insert(node.index, history.end_before_loss);
            }
        }
        let mut all = BTreeMap::new();
        for (&space, Membership { members, .. }) in present {
            let mut cluster = Version { members: members.clone(), ..Version::new("the cluster", space, map.admin) };
            let mut later = Vec::from_iter(journal.entries_of(space));
            let mut is_blank = true;
            if members.name().is_some() {
                let told: Option<Vec<_>> = map.owners(&space).iter().map(|owner| ends.get(owner).copied()).collect();
                let alive_ms = alive_ms(space, told.as_ref().is_some_and(|it| it.iter().all(Option::is_none)));
                (cluster.alive_ms, is_blank) = (alive_ms.unwrap_or(0), alive_ms.is_none());
                // Nothing tells when its changes were made. They have come from the owners' logs, and from restores.
                let follows_logs =
                    |entry: &Entry| told.as_ref().is_some_and(|it| it.iter().flatten().all(|end| entry.follows(end)));
                later.retain(|entry| follows_logs(entry) && follows_restores(entry));
            }
            let later_entries = later.iter().map(|entry| entry.time_ms).collect();
            let mut sources = sources.get(&space).cloned().unwrap_or_default();
            for entry in journal.entries_of(space) {
                for source in &mut sources {
                    source.heed(entry);
                }
            }
            all.insert(space, Versions { cluster, is_blank, later_entries, sources });
        }
        Ok(Self(all))
    }

    /// Each space's [`Version::alive_ms`] after the restore.
    pub fn alive_ms(&self) -> BTreeMap<SpaceId, u64> {
        self.0.iter().map(|(space, it)| (*space, it.all().map(|it| it.alive_ms).max().unwrap_or(0))).collect()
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

    /// Tells the nodes how old the spaces are that have come from backups alone, for the cutoffs that devices bring back.
    /// A node that does not hear it goes by the cutoffs' seals.
    pub async fn tell_ages(&self, client: &Client, survey: &Survey) {
        let mut ages = self.alive_ms();
        ages.retain(|space, _| {
            let Versions { is_blank, sources, .. } = &self.0[space];
            *is_blank && sources.iter().all(|source| source.is_backup)
        });
        ask_each(client, survey.answering(), &AdminRequest::RestoredAsOf(ages)).await;
    }

    /// Fails if the journal would delete a space that may have been used since.
    pub fn ensure_no_deleted_space_is_alive(&self, folder: &ClusterFolder, journal: &Journal) -> Result<()> {
        for (&space, versions) in &self.0 {
            let Some((entry, file)) = journal.deletion_of(space) else { continue };
            if let Some(version) = versions.outliving(entry).find(|it| !it.members.is_deleted()) {
                bail!(
                    "the journal has the deletion of the space {}, but {} may have had it open to devices since. Delete it \
                     again with `instep space delete` or, to keep it, take that entry out of {}",
                    label(space, &version.members),
                    version.holder,
                    Journal::path(&folder.0, file).display()
                );
            }
        }
        Ok(())
    }

    pub async fn ensure_nothing_newer_is_deleted(&self, client: &Client) -> Result<()> {
        for (&space, Versions { cluster, sources, .. }) in &self.0 {
            for source in sources {
                for deletion in cluster.outlived(source) {
                    ensure!(
                        !reaches_objects(client, space, &deletion).await?,
                        "nothing was restored: {} in {} would delete objects that {} has, and that may be new. Restore into \
                         a cluster from `instep cluster rebuild --separate`, export there, and import here",
                        describe(&deletion),
                        source.holder,
                        label(space, &cluster.members)
                    );
                }
                if let Some((newer, deletion)) = sources.iter().find_map(|it| Some((it, it.outlived(source).pop()?))) {
                    bail!(
                        "nothing was restored: {} in {} would delete objects that {} has in {}, and that may be newer. \
                         Leave one of the two out, and restore it into a cluster from `instep cluster rebuild --separate`",
                        describe(&deletion),
                        source.holder,
                        newer.holder,
                        label(space, &newer.members)
                    );
                }
            }
        }
        Ok(())
    }

    /// A lost cutoff that reaches no object may do so a moment later, until its space is closed.
    pub async fn close_and_look_again(&self, client: &Client, survey: &Survey) -> Result<()> {
        let is_exposed = |it: &Versions| it.sources.iter().any(|source| !it.cluster.outlived(source).is_empty());
        let map = survey.in_force().context("no node answers")?;
        for (space, _) in self.0.iter().filter(|(_, versions)| is_exposed(versions)) {
            let owners = map.owners(space).into_iter().filter_map(|owner| map.node(owner));
            let closed = unfinished::close_on(client, survey, owners, vec![*space]).await;
            ensure!(closed >= 2, "nothing was restored: fewer than two owners of space {space} answer");
        }
        let outcome = self.ensure_nothing_newer_is_deleted(client).await;
        outcome.context("spaces have been closed, so run `instep cluster open`")
    }

    /// Takes the cutoffs out of the `journal` in memory that a space has gone on without, and gives their files.
    pub fn take_outlived_cutoffs(&self, journal: &mut Journal) -> Vec<u64> {
        let mut files = Vec::new();
        for (&space, versions) in &self.0 {
            for version in versions.all() {
                let has_outlived = |entry: &Entry| versions.outliving(entry).any(|it| std::ptr::eq(it, version));
                let outlived = journal.outlived_cutoffs(space, &version.members, has_outlived);
                if !outlived.is_empty() {
                    note(format_args!(
                        "warning: no expiry of {} is repeated that {} may have gone on without; run `instep cluster expire`",
                        label(space, &version.members),
                        version.holder
                    ));
                }
                files.extend(outlived);
            }
        }
        journal.suppose_removed(&files);
        files
    }

    /// What the sources cannot bring, since the cluster already has a deletion that they have gone on without. In words.
    pub fn shut_out(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (&space, Versions { cluster, sources, .. }) in &self.0 {
            for source in sources {
                lines.extend(source.outlived(cluster).iter().map(|deletion| {
                    format!(
                        "{}: it may have newer objects than {} in {}, which keeps them out; restore it alone into a rebuilt cluster",
                        source.holder,
                        describe(deletion),
                        label(space, &cluster.members)
                    )
                }));
            }
        }
        lines
    }
}

async fn reaches_objects(client: &Client, space: SpaceId, deletion: &Deletion) -> Result<bool> {
    let Deletion::Cutoff { ty, end_ms } = deletion else { return Ok(true) };
    Ok(client.periods(space).await?.of(ty).range(..=end_ms).next().is_some())
}
