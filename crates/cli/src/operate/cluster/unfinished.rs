//! What restores have left to do since the cluster was last opened. `cluster open` waits for it.
//!
//! The cluster's folder has the details. The nodes only keep a [`RestoreMark`], for the sake of other copies of that folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use instep_backup::{Entry, Version};
use instep_disk::durable;
use instep_model::{NodeInfo, OWNERS, SpaceId};
use instep_net::{Client, ClusterFolder, fresh_random};
use instep_node::{AdminRequest, LossId, RestoreMark};
use serde::{Deserialize, Serialize};

use super::notes;
use super::proposing::take_turn;
use crate::operate::survey::{Survey, tell};

/// An empty file in the cluster's folder, from a rebuild or the start of a restore until a restore has ended.
const MARK: &str = "restore-unfinished";
/// The file beside it that has the [`Progress`].
const PROGRESS: &str = "restores.json";
const SPACES_NAMED: usize = 10;

/// What one restore sets out to do.
pub struct Undertaking {
    /// Each space as each of its sources has it.
    pub sources: BTreeMap<SpaceId, Vec<Version>>,
    /// The spaces that it restores, each with its label.
    pub chosen: BTreeMap<SpaceId, String>,
    /// The other spaces in its sources that the cluster should have.
    pub left_out: BTreeMap<SpaceId, String>,
    /// What [`alive_ms`] is to say of the chosen ones.
    pub alive_ms: BTreeMap<SpaceId, u64>,
    /// For each of those, the times of the entries that all of it is known to be older than.
    pub judged: BTreeMap<SpaceId, BTreeSet<u64>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    spaces: BTreeMap<SpaceId, SpaceProgress>,
    /// The nodes' losses when the last restore ended. A further one may have taken what was restored.
    losses: BTreeSet<LossId>,
    /// The restores that this folder has marked on the nodes.
    #[serde(default)]
    marked: BTreeSet<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct SpaceProgress {
    label: String,
    /// The sources from which a restore has begun, and has not ended. Each is known by the last of its [`Version::stages`], since
    /// a folder can be moved, and another can take its place.
    begun_from: BTreeMap<u64, String>,
    is_restored: bool,
    /// The cluster's era, and what [`alive_ms`] says during that.
    #[serde(default)]
    alive_ms: Option<(u64, u64)>,
    /// See [`Undertaking::judged`].
    #[serde(default)]
    judged: Option<BTreeSet<u64>>,
}

impl Undertaking {
    fn sources_of(&self, space: &SpaceId) -> impl Iterator<Item = &Version> {
        self.sources.get(space).into_iter().flatten()
    }

    /// Call it before anything is sent.
    pub async fn begin(&self, folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
        await_a_restore(folder)?;
        let restore = fresh_random();
        let era = survey.require_newest()?.era();
        let begin = |progress: &mut Progress| {
            progress.marked.insert(restore);
            for (id, label) in self.chosen.iter().chain(&self.left_out) {
                let space = progress.spaces.entry(*id).or_default();
                space.label.clone_from(label);
                if self.chosen.contains_key(id) {
                    let begun = self.sources_of(id).filter_map(|it| Some((*it.stages.last()?, it.holder.clone())));
                    space.begun_from.extend(begun);
                    space.alive_ms = self.alive_ms.get(id).map(|alive_ms| (era, *alive_ms));
                    space.judged = self.judged.get(id).cloned();
                }
            }
        };
        update(folder, begin).await?;
        mark_on_nodes(client, survey, [RestoreMark { restore, is_end: false }]).await
    }

    /// Call it once all is saved, with a new `survey` of the spaces.
    pub async fn end(&self, folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
        let closure = survey.closure();
        let end = |progress: &mut Progress| {
            let losses = BTreeSet::from_iter(closure.losses_of_nodes());
            let has_lost_more = !losses.is_subset(&progress.losses);
            progress.losses = losses;
            for (id, space) in &mut progress.spaces {
                if self.chosen.contains_key(id) {
                    space.begun_from.retain(|stage, _| !self.sources_of(id).any(|it| it.stages.contains(stage)));
                    space.is_restored = true;
                } else if has_lost_more {
                    space.is_restored = false;
                }
            }
        };
        let progress = update(folder, end).await?;
        if progress.left(survey).is_empty() {
            let mut ended = closure.unfinished_restores();
            ended.retain(|restore| progress.marked.contains(restore));
            mark_on_nodes(client, survey, ended.into_iter().map(|restore| RestoreMark { restore, is_end: true }))
                .await?;
        }
        remove(&mark(folder))
    }
}

impl Progress {
    fn knows_all_restores(&self, survey: &Survey) -> bool {
        survey.closure().restores().all(|restore| self.marked.contains(&restore))
    }

    /// A space that was left out counts only if it has lost data. One that has been deleted needs no restore.
    fn left(&self, survey: &Survey) -> Vec<String> {
        let closure = survey.closure();
        let deleted = BTreeSet::from_iter(survey.spaces().iter().filter(|space| space.deleted).map(|space| space.id));
        let mut left = Vec::new();
        for (id, SpaceProgress { label, begun_from, is_restored, .. }) in &self.spaces {
            if deleted.contains(id) {
                continue;
            }
            if let Some(source) = begun_from.values().next() {
                left.push(format!("the restore of {label} from {source}, as that was then, has not ended"));
            } else if !is_restored && closure.closes(id) {
                left.push(format!("{label} is in the sources, and has not been restored"));
            }
        }
        left
    }
}

/// One node is enough, since it tells the others.
async fn mark_on_nodes(client: &Client, survey: &Survey, marks: impl IntoIterator<Item = RestoreMark>) -> Result<()> {
    let marks = marks.into_iter().map(RestoreMark::as_space).collect();
    let told = close_on(client, survey, survey.require_newest()?.nodes.iter(), marks).await;
    ensure!(told > 0, "no node answers; run this again");
    Ok(())
}

/// Closes each of these `spaces` on at least two of its owners.
pub async fn close_on_owners(client: &Client, survey: &Survey, spaces: &BTreeSet<SpaceId>) -> Result<()> {
    let map = survey.in_force().context("no node answers")?;
    for space in spaces {
        let owners = map.owners(space).into_iter().filter_map(|owner| map.node(owner));
        let closed = close_on(client, survey, owners, vec![*space]).await;
        ensure!(closed >= 2, "nothing was restored: fewer than two owners of space {space} answer");
    }
    Ok(())
}

/// Has up to three of the `nodes` close spaces, and says how many have.
async fn close_on(
    client: &Client,
    survey: &Survey,
    nodes: impl Iterator<Item = &NodeInfo>,
    close: Vec<SpaceId>,
) -> usize {
    let request = AdminRequest::Restore { close, lacking: Vec::new(), unconfirmed: Vec::new() };
    let nodes = nodes.filter(|node| survey.answer(node.index).is_some());
    join_all(nodes.take(OWNERS).map(|node| tell(client, node, &request))).await.into_iter().flatten().count()
}

/// Notes that the cluster needs a restore, of spaces that are not known yet.
pub fn await_a_restore(folder: &ClusterFolder) -> Result<()> {
    let path = mark(folder);
    let written = durable::draft_of(&path).and_then(|draft| durable::keep(draft, &path));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Gives the [`alive_ms`](instep_backup::Version::alive_ms) of a space that the cluster has, given whether all its owners began empty.
/// It has none if the operator has only made it again, to revoke a device.
pub fn alive_ms(folder: &ClusterFolder, survey: &Survey) -> Result<impl Fn(SpaceId, bool) -> Option<u64>> {
    let progress = notes::read::<Progress>(&folder.0.join(PROGRESS))?;
    let (closure, era) = (survey.closure(), survey.require_newest()?.era());
    // Folders that were put back may be of any time since the last opening. If no node has lost data, the space has all of it.
    let unnoted_ms = if closure.nodes().is_empty() { u64::MAX } else { era * 1000 };
    let knows_all = progress.knows_all_restores(survey);
    Ok(move |space, began_empty| match progress.spaces.get(&space).and_then(|space| space.alive_ms) {
        _ if !closure.closes(&space) => Some(u64::MAX),
        Some((noted_in, alive_ms)) if noted_in == era => Some(alive_ms),
        None if began_empty && knows_all => None,
        _ => Some(unnoted_ms),
    })
}

/// Gives whether an entry is known to be later than all that has been restored into its space.
pub fn follows_restores(folder: &ClusterFolder, survey: &Survey) -> Result<impl Fn(&Entry) -> bool> {
    let progress = notes::read::<Progress>(&folder.0.join(PROGRESS))?;
    let knows_all = progress.knows_all_restores(survey);
    Ok(move |entry: &Entry| {
        let judged = progress.spaces.get(&entry.space).and_then(|space| space.judged.as_ref());
        knows_all && judged.is_none_or(|judged| judged.contains(&entry.time_ms))
    })
}

/// What is left to restore, in words.
pub fn left_to_do(folder: &ClusterFolder, survey: &Survey) -> Result<Option<String>> {
    let mut left = notes::read::<Progress>(&folder.0.join(PROGRESS))?.left(survey);
    if left.len() > SPACES_NAMED {
        let more = left.split_off(SPACES_NAMED).len();
        left.push(format!("further spaces that are left: {more}"));
    }
    if left.is_empty() && mark(folder).try_exists()? {
        left.push("no restore has ended since the cluster was rebuilt, or since one was begun".into());
    }
    if left.is_empty() && !survey.closure().unfinished_restores().is_empty() {
        left.push("a restore from another copy of the cluster's folder has not ended or has left spaces out, and only that copy can finish it".into());
    }
    Ok((!left.is_empty()).then(|| left.join("; ")))
}

/// Call it once the cluster is open, or the folder has become a separate cluster's.
pub fn forget(folder: &ClusterFolder) -> Result<()> {
    remove(&mark(folder))?;
    remove(&folder.0.join(PROGRESS))
}

fn mark(folder: &ClusterFolder) -> PathBuf {
    folder.0.join(MARK)
}

/// Restores of several spaces may run side by side.
async fn update(folder: &ClusterFolder, change: impl FnOnce(&mut Progress)) -> Result<Progress> {
    let _turn = take_turn(&folder.admin_key()).await?;
    let path = folder.0.join(PROGRESS);
    let mut progress = notes::read(&path)?;
    change(&mut progress);
    notes::write(&path, &progress)?;
    Ok(progress)
}

pub fn remove(path: &Path) -> Result<()> {
    if path.try_exists()? {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
