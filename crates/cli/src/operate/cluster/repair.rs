//! `instep cluster repair`: keeps the cluster and its journal in step, and removes the nodes that have long been dead, so that
//! the others make new copies of their spaces.
//!
//! It runs unattended, so it does only what cannot make matters worse, and fails if it leaves anything to an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, OWNERS, SecretKey, Usage};
use instep_net::{Client, ClusterFolder, read_key};
use serde::{Deserialize, Serialize};

use super::open::survey_until;
use super::proposing::steady_map;
use super::request::Reshape;
use super::safeguards::{ensure_fit, ensure_no_loss, ensure_spare, once_sized};
use super::{Folder, Waiting, admin_client, copies, leavers, notes, reshape, rollbacks};
use crate::operate::journal::{
    audit::{self, Audit},
    deletions,
};
use crate::operate::survey::{Depth, Survey};
use crate::output::{note, print};

#[derive(Args)]
pub struct Repair {
    #[command(flatten)]
    folder: Folder,
    /// How long all its running peers must have missed a node
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    after: Duration,
    #[command(flatten)]
    waiting: Waiting,
}

/// What came of looking for dead nodes.
enum Removal {
    NoneDue,
    MapIsChanging,
    Begun,
}

pub async fn run(Repair { folder, after, waiting }: Repair) -> Result<()> {
    let folder = folder.files();
    let client = admin_client(&folder)?;
    // No job's failure stops another.
    let kept = keep_journal(&folder, &client).await;
    let removal = remove_dead_nodes(&folder, after, waiting).await;
    let verdict = match removal {
        Ok(removal) => judge_copies(&folder, removal).await,
        Err(error) => Err(error),
    };
    if let (Err(error), Err(_)) = (&kept, &verdict) {
        note(format_args!("error: {error:#}"));
    }
    let verdict = verdict?;
    kept?;
    verdict.map_or(Ok(()), print)
}

/// What is left to say, if all is as well as a repair can make it.
async fn judge_copies(folder: &ClusterFolder, removal: Removal) -> Result<Option<String>> {
    let absence = copies::ensure_none_ails(folder, &admin_client(folder)?).await?;
    Ok(match (removal, absence) {
        (Removal::Begun, _) => None,
        (Removal::MapIsChanging, _) => Some("nothing was repaired: the map is being changed".into()),
        (Removal::NoneDue, Some(absence)) => Some(format!("nothing was repaired yet: {absence}")),
        (Removal::NoneDue, None) => Some("nothing to repair".into()),
    })
}

async fn keep_journal(folder: &ClusterFolder, client: &Client) -> Result<()> {
    // A space stops saving for a moment when its map changes.
    let survey = survey_until(client, Depth::Spaces, |survey| audit::left_out(survey).is_empty()).await;
    let left_out = audit::left_out(&survey);
    let findings = Audit::new(folder, client, &survey)?.mend().await?;
    let doubts = deletions::settle(folder, client).await?;
    let rollback = rollbacks::find(folder, client, &survey).await?;
    let left = String::from_iter(
        rollback.iter().chain(findings.lines()).chain(&left_out).chain(&doubts).map(|line| format!("\n  {line}")),
    );
    ensure!(left.is_empty(), "the cluster and its journal may differ:{left}");
    Ok(())
}

async fn remove_dead_nodes(folder: &ClusterFolder, after: Duration, waiting: Waiting) -> Result<Removal> {
    let client = admin_client(folder)?;
    let survey = Survey::take(&client, Depth::Nodes).await;
    leavers::review(folder, &survey);
    let silent = survey.silent_in(survey.require_newest()?);
    ensure!(
        !survey.is_guess(),
        "nothing was repaired: only empty nodes answer, and they cannot tell which others are dead"
    );
    let (dead, recent): (Vec<_>, Vec<_>) = silent.iter().partition(|node| absence(&survey, **node) >= after);
    if !recent.is_empty() {
        note(format_args!("Nodes {recent:?} have been missed for less than {}.", humantime::format_duration(after)));
    }
    let Ok(map) = steady_map(&survey) else {
        ensure_change_repairs(&survey, &dead, after)?;
        return Ok(Removal::MapIsChanging);
    };
    if dead.is_empty() {
        return Ok(Removal::NoneDue);
    }
    ensure!(
        survey.closure().is_empty(),
        "nothing was repaired: spaces are closed, and nodes {dead:?} may have what they lack"
    );
    ensure!(
        !client.map().succeeds(map),
        "nothing was repaired: the cluster file has a change that was not proposed yet; finish that, or run `instep cluster abort`"
    );
    let sizes_file = folder.0.join(Sizes::FILE);
    let limits = Limits {
        map,
        admin: &read_key(&folder.admin_key())?,
        silent: &silent,
        usage: &once_sized(&client).await?.usage(),
        full_size: notes::read::<Sizes>(&sizes_file)?.full_size(map.nodes.len()),
    };
    let (leavers, left) = limits.choose(&dead, |node| ensure_no_loss(&survey, node));
    if !leavers.is_empty() {
        note(format_args!("Removing nodes {leavers:?}."));
        notes::write(&sizes_file, &Sizes { full: limits.full_size, repaired: map.nodes.len() - leavers.len() })?;
        reshape::run(folder, Reshape::Remove(leavers), false, !waiting.no_wait).await?;
    }
    let line = |(why, nodes)| format!("\n  nodes {nodes:?}: {why}");
    let left = String::from_iter(left.into_iter().map(line));
    ensure!(left.is_empty(), "some dead nodes are left; start them, or use `instep cluster replace-node`{left}");
    Ok(Removal::Begun)
}

/// Fails unless the change that is proposed or under way takes out all the `dead`, and nothing keeps it from doing so.
fn ensure_change_repairs(survey: &Survey, dead: &[NodeIndex], after: Duration) -> Result<()> {
    let proposals = survey.proposals();
    let stays = |node: &&NodeIndex| proposals.is_empty() || proposals.iter().any(|map| map.node(**node).is_some());
    let left = Vec::from_iter(dead.iter().filter(stays));
    ensure!(
        left.is_empty(),
        "nothing was repaired: nodes {left:?} are dead, and the change of the map that is under way may be waiting for them; \
         start them, or withdraw it with `instep cluster abort`"
    );
    let mut leaving = survey.in_force().map(|map| survey.silent_in(map)).unwrap_or_default();
    // Past the fence, a leaver is in no map.
    leaving.extend(survey.answers().flat_map(|answer| &answer.status.waits).map(|wait| wait.peer));
    leaving.retain(|node| survey.answer(*node).is_none() && absence(survey, *node) >= after);
    let changes = survey.answers().filter_map(|answer| answer.status.transition.as_ref());
    let is_ailing = |node: &&NodeIndex| {
        let status = survey.answer(**node).map(|answer| &answer.status);
        status.is_some_and(|it| {
            it.storage_full || it.lacks_room || it.peers.iter().all(|peer| peer.absent_s > after.as_secs())
        })
    };
    let ailing = BTreeSet::from_iter(changes.flat_map(|it| it.waiting_for.iter().chain(&it.unfit)).filter(is_ailing));
    for node in leaving {
        let state = format!("the removal of node {node}, which is dead, is held up");
        ensure!(ailing.is_empty(), "{state}: nodes {ailing:?} are cut off, or lack disk space");
        ensure_spare(survey, node).context(state)?;
    }
    Ok(())
}

/// For how long all its peers that answer have missed a node. That goes by their own timers, so no clock has to be right.
fn absence(survey: &Survey, node: NodeIndex) -> Duration {
    let members = survey.answers().filter(|answer| answer.status.confirmed && !answer.status.removed);
    let views = members.flat_map(|answer| &answer.status.peers).filter(|peer| peer.index == node);
    // A node that has no peer left is never removed, but the operator has to hear of it.
    views.map(|peer| Duration::from_secs(peer.absent_s)).min().unwrap_or(Duration::MAX)
}

struct Limits<'a> {
    map: &'a ClusterMap,
    admin: &'a SecretKey,
    silent: &'a BTreeSet<NodeIndex>,
    usage: &'a Usage,
    /// How many nodes there would be without earlier repairs.
    full_size: usize,
}

impl Limits<'_> {
    /// As many of the `dead` as may go, and the others by the reason why not.
    fn choose(
        &self,
        dead: &[NodeIndex],
        ensure_no_loss: impl Fn(NodeIndex) -> Result<()>,
    ) -> (Vec<NodeIndex>, BTreeMap<String, Vec<NodeIndex>>) {
        let (mut leavers, mut left) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for node in self.map.nodes.iter().filter(|node| dead.contains(&node.index)) {
            match self.allow(&leavers, node).and_then(|()| ensure_no_loss(node.index)) {
                Ok(()) => leavers.push(node.index),
                Err(why) => left.entry(why.to_string()).or_default().push(node.index),
            }
        }
        (leavers, left)
    }

    /// Fails unless one more `node` may go with the `leavers`.
    fn allow(&self, leavers: &[NodeIndex], node: &NodeInfo) -> Result<()> {
        let Self { map, silent, .. } = *self;
        ensure!(silent.len() * 2 < map.nodes.len(), "a new map takes a majority of the nodes");
        let is_heir = |other: &NodeInfo| other.zone == node.zone && !silent.contains(&other.index);
        ensure!(node.zone.is_empty() || map.nodes.iter().any(is_heir), "the whole zone {:?} is down", node.zone);
        let stays = |other: &&NodeInfo| *other != node && !leavers.contains(&other.index);
        let staying = Vec::from_iter(map.nodes.iter().filter(stays).cloned());
        let least = (self.full_size * 3).div_ceil(4).max(OWNERS);
        ensure!(staying.len() >= least, "repairs keep {least} of the cluster's {} nodes", self.full_size);
        let next = map.successor_beside(self.admin, staying, silent)?;
        ensure!(next.zones_of_a_space() == map.zones_of_a_space(), "spaces would be left in fewer zones");
        let idle = Vec::from_iter(self.usage.copied_bytes(map, &next).into_keys().filter(|it| silent.contains(it)));
        ensure!(idle.is_empty(), "nodes {idle:?} would have to take spaces over, and do not answer");
        ensure_fit(self.usage, map, &next)
    }
}

/// How far repairs have shrunk the cluster, so that many together keep to the limit of one.
#[derive(Default, Serialize, Deserialize)]
struct Sizes {
    full: usize,
    /// What the last repair has left.
    repaired: usize,
}

impl Sizes {
    const FILE: &str = "repaired.json";

    /// Nodes that were added since make up for the dead ones. Those that an operator has removed were not wanted.
    fn full_size(&self, now: usize) -> usize {
        self.full.min(instep_model::limits::NODES).saturating_sub(self.repaired.saturating_sub(now)).max(now)
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{DeviceId, DiskUse, SpaceId, SpaceUse};

    use super::*;

    /// Which of the `dead` nodes go, if there is one in the zone of each letter, and each disk can spare so much.
    fn repaired(zones: &str, dead: &[NodeIndex], full_size: usize, spare_bytes: u64) -> Vec<NodeIndex> {
        let admin = &SecretKey::from_seed([9; 32]);
        let node = |(index, zone): (NodeIndex, char)| NodeInfo {
            index,
            id: DeviceId([index as u8; 32]),
            address: format!("n:{index}"),
            zone: zone.to_string().trim().into(),
        };
        let map = &ClusterMap::grouped(admin, (0..).zip(zones.chars()).map(node).collect()).unwrap();
        let usage = &Usage {
            spaces: (0..=255).map(|byte| (SpaceId([byte; 32]), SpaceUse { bytes: 100, devices: 0 })).collect(),
            disks: map.nodes.iter().map(|it| (it.index, DiskUse { spare_bytes, total_bytes: u64::MAX })).collect(),
        };
        Limits { map, admin, silent: &dead.iter().copied().collect(), usage, full_size }.choose(dead, |_| Ok(())).0
    }

    #[test]
    fn three_quarters_of_the_nodes_stay_over_any_number_of_repairs() {
        assert_eq!(repaired("aaaaabbbbbccccc", &[0, 1, 2, 3], 15, u64::MAX), [0, 1, 2]);
        let sizes = Sizes { full: 15, repaired: 12 };
        assert!(repaired("aabbbbbccccc", &[0], sizes.full_size(12), u64::MAX).is_empty());
        assert_eq!(repaired("aaabbbbbccccc", &[0], sizes.full_size(13), u64::MAX), [0]);
        assert_eq!([10, 20].map(|now| sizes.full_size(now)), [13, 20]);
        assert_eq!(["   ", "    "].map(|zones| repaired(zones, &[1], zones.len(), u64::MAX).len()), [0, 1]);
    }

    #[test]
    fn no_zone_is_dropped_and_no_disk_is_filled() {
        for zones in ["aabbbbcccc", "aabbccddee"] {
            assert!(repaired(zones, &[0, 1], 10, u64::MAX).is_empty());
            assert_eq!(repaired(zones, &[0], 10, u64::MAX), [0]);
            assert!(repaired(zones, &[0], 10, 100).is_empty());
        }
        assert!(repaired(" bbbbcccc", &[0], 9, u64::MAX).is_empty());
    }
}
