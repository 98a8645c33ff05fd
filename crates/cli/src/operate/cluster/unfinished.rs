//! What restores have left to do since the cluster was last opened. `cluster open` waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use instep_disk::durable;
use instep_model::SpaceId;
use instep_net::ClusterFolder;
use instep_node::{Closure, LossId};
use serde::{Deserialize, Serialize};

use super::notes;
use super::proposing::take_turn;

/// An empty file in the cluster's folder, from a rebuild or the start of a restore until a restore has ended.
const MARK: &str = "restore-unfinished";
/// The file beside it that has the [`Progress`].
const PROGRESS: &str = "restores.json";
const SPACES_NAMED: usize = 10;

/// What one restore sets out to do.
pub struct Undertaking {
    /// Its sources, by their canonical paths.
    pub sources: BTreeSet<String>,
    /// The spaces that it restores, each with its label.
    pub chosen: BTreeMap<SpaceId, String>,
    /// The other spaces in its sources that the cluster should have.
    pub left_out: BTreeMap<SpaceId, String>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    spaces: BTreeMap<SpaceId, SpaceProgress>,
    /// The nodes' losses when the last restore ended. A further one may have taken what was restored.
    losses: BTreeSet<LossId>,
}

#[derive(Default, Serialize, Deserialize)]
struct SpaceProgress {
    label: String,
    /// The sources from which a restore has begun, and has not ended.
    begun_from: BTreeSet<String>,
    is_restored: bool,
}

impl Undertaking {
    /// Call it before anything is sent.
    pub async fn begin(&self, folder: &ClusterFolder) -> Result<()> {
        await_a_restore(folder)?;
        let begin = |progress: &mut Progress| {
            for (id, label) in self.chosen.iter().chain(&self.left_out) {
                let space = progress.spaces.entry(*id).or_default();
                space.label.clone_from(label);
                if self.chosen.contains_key(id) {
                    space.begun_from.extend(self.sources.iter().cloned());
                }
            }
        };
        update(folder, begin).await
    }

    /// Call it once all is saved, with what closes spaces then.
    pub async fn end(&self, folder: &ClusterFolder, closure: &Closure) -> Result<()> {
        let end = |progress: &mut Progress| {
            let losses = BTreeSet::from_iter(closure.losses_of_nodes());
            let has_lost_more = !losses.is_subset(&progress.losses);
            progress.losses = losses;
            for (id, space) in &mut progress.spaces {
                if self.chosen.contains_key(id) {
                    space.begun_from.retain(|source| !self.sources.contains(source));
                    space.is_restored = true;
                } else if has_lost_more {
                    space.is_restored = false;
                }
            }
        };
        update(folder, end).await?;
        remove(&mark(folder))
    }
}

/// Notes that the cluster needs a restore, of spaces that are not known yet.
pub fn await_a_restore(folder: &ClusterFolder) -> Result<()> {
    let path = mark(folder);
    let written = durable::draft_of(&path).and_then(|draft| durable::keep(draft, &path));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// What is left to restore, in words. A space that was left out counts only if the `closure` shows that it has lost data.
pub fn left_to_do(folder: &ClusterFolder, closure: &Closure) -> Result<Option<String>> {
    let progress: Progress = notes::read(&folder.0.join(PROGRESS))?;
    let mut left = Vec::new();
    for (id, SpaceProgress { label, begun_from, is_restored }) in &progress.spaces {
        if let Some(source) = begun_from.first() {
            left.push(format!("the restore of {label} from {source} has not ended"));
        } else if !is_restored && closure.closes(id) {
            left.push(format!("{label} is in the sources, and has not been restored"));
        }
    }
    if left.len() > SPACES_NAMED {
        let more = left.split_off(SPACES_NAMED).len();
        left.push(format!("further spaces that are left: {more}"));
    }
    if left.is_empty() && mark(folder).try_exists()? {
        left.push("no restore has ended since the cluster was rebuilt, or since one was begun".into());
    }
    Ok((!left.is_empty()).then(|| left.join("; ")))
}

/// Call it once the cluster is open.
pub fn forget(folder: &ClusterFolder) -> Result<()> {
    remove(&mark(folder))?;
    remove(&folder.0.join(PROGRESS))
}

fn mark(folder: &ClusterFolder) -> PathBuf {
    folder.0.join(MARK)
}

/// Restores of several spaces may run side by side.
async fn update(folder: &ClusterFolder, change: impl FnOnce(&mut Progress)) -> Result<()> {
    let _turn = take_turn(&folder.admin_key()).await?;
    let path = folder.0.join(PROGRESS);
    let mut progress = notes::read(&path)?;
    change(&mut progress);
    notes::write(&path, &progress)
}

fn remove(path: &Path) -> Result<()> {
    if path.try_exists()? {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
