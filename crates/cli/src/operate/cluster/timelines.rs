//! Keeping a restore from joining a lost deletion to what was saved without it.
//!
//! The deletion can be in a source, in the journal or in the cluster, and the newer objects in the cluster or in a source.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use instep_backup::{Journal, Plan, Version};
use instep_model::{Deletion, SpaceId};
use instep_net::{Client, ClusterFolder};

use super::restore::label;
use super::unfinished;
use crate::operate::journal::Membership;
use crate::operate::survey::Survey;

/// The spaces of a restore.
pub struct Timelines(BTreeMap<SpaceId, Versions>);

struct Versions {
    cluster: Version,
    sources: Vec<Version>,
}

impl Versions {
    fn all(&self) -> impl Iterator<Item = &Version> {
        [&self.cluster].into_iter().chain(&self.sources)
    }
}

fn describe(deletion: &Deletion) -> String {
    match deletion {
        Deletion::Cutoff { ty, .. } => format!("an expiry of type {ty:?}"),
        Deletion::Space | Deletion::Purge(_) => "the deletion of the space".into(),
    }
}

impl Timelines {
    pub fn read(
        folder: &ClusterFolder,
        survey: &Survey,
        plan: &Plan,
        present: &BTreeMap<SpaceId, Membership>,
    ) -> Result<Self> {
        let alive_ms = unfinished::alive_ms(folder, survey)?;
        let admin = survey.require_newest()?.admin;
        let versions = |(&space, Membership { members, .. }): (&SpaceId, &Membership)| {
            let alive_ms = if members.name().is_some() { alive_ms(space) } else { 0 };
            let cluster = Version { members: members.clone(), alive_ms, ..Version::new("the cluster", space, admin) };
            (space, Versions { cluster, sources: plan.versions.get(&space).cloned().unwrap_or_default() })
        };
        Ok(Self(present.iter().map(versions).collect()))
    }

    /// Each space's [`Version::alive_ms`] after the restore.
    pub fn alive_ms(&self) -> BTreeMap<SpaceId, u64> {
        self.0.iter().map(|(space, it)| (*space, it.all().map(|it| it.alive_ms).max().unwrap_or(0))).collect()
    }

    pub async fn ensure_nothing_newer_is_deleted(&self, client: &Client, journal: &Journal) -> Result<()> {
        for (&space, versions @ Versions { cluster, sources }) in &self.0 {
            for version @ Version { holder, members, .. } in versions.all().filter(|it| !it.members.is_deleted()) {
                ensure!(
                    journal.deleted_ms(space).is_none_or(|deleted_ms| !version.has_outlived_deletion(deleted_ms)),
                    "nothing was restored: the journal has the deletion of the space {}, but {holder} has it as open to \
                     devices since. Delete it again or, to keep it, take that entry out of the journal",
                    label(space, members)
                );
            }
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
    pub async fn close_and_look_again(&self, client: &Client, survey: &Survey, journal: &Journal) -> Result<()> {
        let is_exposed = |it: &Versions| it.sources.iter().any(|source| !it.cluster.outlived(source).is_empty());
        let map = survey.in_force().context("no node answers")?;
        for (space, _) in self.0.iter().filter(|(_, versions)| is_exposed(versions)) {
            let owners = map.owners(space).into_iter().filter_map(|owner| map.node(owner));
            let closed = unfinished::close_on(client, survey, owners, vec![*space]).await;
            ensure!(closed >= 2, "nothing was restored: fewer than two owners of space {space} answer");
        }
        let outcome = self.ensure_nothing_newer_is_deleted(client, journal).await;
        outcome.context("spaces have been closed, so run `instep cluster open`")
    }

    /// Takes the cutoffs out of the `journal` in memory that a space has gone on without, and gives their files.
    pub fn take_outlived_cutoffs(&self, journal: &mut Journal) -> Vec<u64> {
        let mut files = Vec::new();
        for (&space, versions) in &self.0 {
            files.extend(
                versions.all().flat_map(|it| {
                    journal.outlived_cutoffs(space, &it.members, |ty, end_ms| it.last_sign_ms(ty, end_ms))
                }),
            );
        }
        journal.suppose_removed(&files);
        files
    }

    /// What the sources cannot bring, since the cluster already has a deletion that they have gone on without. In words.
    pub fn shut_out(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (&space, Versions { cluster, sources }) in &self.0 {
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
