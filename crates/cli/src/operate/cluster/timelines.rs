//! Asking the cluster what [`Timelines`] needs to know, and putting its findings into words.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use instep_backup::{Clash, InCluster, Journal, Outlived, Timelines, Version};
use instep_model::{Deletion, SpaceId};
use instep_net::{Client, ClusterFolder};
use instep_node::{AdminReply, AdminRequest};

use super::restore::label;
use super::unfinished;
use crate::operate::journal::Membership;
use crate::operate::survey::{Survey, ask_each};
use crate::output::note;

fn describe(deletion: &Deletion) -> String {
    match deletion {
        Deletion::Cutoff { ty, .. } => format!("an expiry of type {ty:?}"),
        Deletion::Space | Deletion::Purge(_) => "the deletion of the space".into(),
    }
}

/// Those of the spaces that are `present`, as the cluster and the `sources` have them.
pub async fn read(
    folder: &ClusterFolder,
    client: &Client,
    survey: &Survey,
    journal: &Journal,
    sources: &BTreeMap<SpaceId, Vec<Version>>,
    present: &BTreeMap<SpaceId, Membership>,
) -> Result<Timelines> {
    let (alive_ms, map) = (unfinished::alive_ms(folder, survey)?, survey.require_newest()?);
    let (follows_restores, mut ends) = (unfinished::follows_restores(folder, survey)?, BTreeMap::new());
    for (node, reply) in ask_each(client, survey.answering(), &AdminRequest::LogHistory).await {
        if let Ok(AdminReply::LogHistory(history)) = reply {
            ends.insert(node.index, history.end_before_loss);
        }
    }
    let mut timelines = Timelines::default();
    for (&space, Membership { members, .. }) in present {
        let told: Option<Vec<_>> = map.owners(&space).iter().map(|owner| ends.get(owner).copied()).collect();
        let log_ends = told.map(|ends| Vec::from_iter(ends.into_iter().flatten()));
        let alive_ms = alive_ms(space, log_ends.as_ref().is_some_and(Vec::is_empty));
        let in_cluster = InCluster { members: members.clone(), alive_ms, log_ends };
        timelines.add(space, in_cluster, sources.get(&space).cloned().unwrap_or_default(), journal, &follows_restores);
    }
    Ok(timelines)
}

/// Tells the nodes how old the spaces are that have come from backups alone, for the cutoffs that devices bring back.
/// A node that does not hear it goes by the cutoffs' seals.
pub async fn tell_ages(timelines: &Timelines, client: &Client, survey: &Survey) {
    ask_each(client, survey.answering(), &AdminRequest::RestoredAsOf(timelines.ages_of_backups())).await;
}

/// Fails if the journal would delete a space that may have been used since.
pub fn ensure_no_deleted_space_is_alive(
    timelines: &Timelines,
    folder: &ClusterFolder,
    journal: &Journal,
) -> Result<()> {
    let Some(Outlived { space, file, newer }) = timelines.rescued_space(journal) else { return Ok(()) };
    bail!(
        "the journal has the deletion of the space {}, but {} may have had it open to devices since. Delete it again with \
         `instep space delete` or, to keep it, take that entry out of {}",
        label(space, &newer.members),
        newer.holder,
        Journal::path(&folder.0, file).display()
    )
}

pub async fn ensure_nothing_newer_is_deleted(timelines: &Timelines, client: &Client) -> Result<()> {
    for Clash { space, deletion, deleted, newer } in timelines.threats_to_the_cluster() {
        ensure!(
            !reaches_objects(client, space, &deletion).await?,
            "nothing was restored: {} in {} would delete objects that {} has, and that may be new. Restore into a cluster \
             from `instep cluster rebuild --separate`, export there, and import here",
            describe(&deletion),
            deleted.holder,
            label(space, &newer.members)
        );
    }
    let Some(Clash { space, deletion, deleted, newer }) = timelines.clash_of_sources() else { return Ok(()) };
    bail!(
        "nothing was restored: {} in {} would delete objects that {} has in {}, and that may be newer. Leave one of the two \
         out, and restore it into a cluster from `instep cluster rebuild --separate`",
        describe(&deletion),
        deleted.holder,
        newer.holder,
        label(space, &newer.members)
    )
}

/// A lost cutoff that reaches no object may do so a moment later, until its space is closed.
pub async fn close_and_look_again(timelines: &Timelines, client: &Client, survey: &Survey) -> Result<()> {
    let exposed = BTreeSet::from_iter(timelines.threats_to_the_cluster().map(|clash| clash.space));
    unfinished::close_on_owners(client, survey, &exposed).await?;
    let outcome = ensure_nothing_newer_is_deleted(timelines, client).await;
    outcome.context("spaces have been closed, so run `instep cluster open`")
}

/// Takes the cutoffs out of the `journal` in memory that a space has gone on without, and gives their files.
pub fn take_outlived_cutoffs(timelines: &Timelines, journal: &mut Journal) -> Vec<u64> {
    let (mut files, mut told) = (Vec::new(), BTreeSet::new());
    for Outlived { space, file, newer } in timelines.take_outlived_cutoffs(journal) {
        if told.insert((space, &newer.holder)) {
            note(format_args!(
                "warning: no expiry of {} is repeated that {} may have gone on without; run `instep cluster expire`",
                label(space, &newer.members),
                newer.holder
            ));
        }
        files.push(file);
    }
    files
}

/// What the sources cannot bring, since the cluster already has a deletion that they have gone on without. In words.
pub fn shut_out(timelines: &Timelines) -> impl Iterator<Item = String> {
    timelines.shut_out().map(|Clash { space, deletion, deleted, newer }| {
        format!(
            "{}: it may have newer objects than {} in {}, which keeps them out; restore it alone into a rebuilt cluster",
            newer.holder,
            describe(&deletion),
            label(space, &deleted.members)
        )
    })
}

async fn reaches_objects(client: &Client, space: SpaceId, deletion: &Deletion) -> Result<bool> {
    let Deletion::Cutoff { ty, end_ms } = deletion else { return Ok(true) };
    Ok(client.periods(space).await?.of(ty).range(..=end_ms).next().is_some())
}
