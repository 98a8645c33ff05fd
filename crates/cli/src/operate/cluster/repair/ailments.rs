//! The nodes that answer the operator, and have long been of no use: cut off, with a full or hung disk, or hopelessly slow.
//!
//! A node's own timers would start again with each crash, and its peers' with each brief link. So the runs of the repair note in the
//! cluster's folder what they have seen.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use instep_model::NodeIndex;
use instep_net::ClusterFolder;
use instep_node::{Lack, Status};
use serde::{Deserialize, Serialize};

use crate::operate::cluster::notes;
use crate::operate::survey::{SpaceSummary, Survey};

const FILE: &str = "ailing.json";
/// Runs that are further apart say nothing of the time between them, unless `--after` is longer still.
const LONGEST_GAP: Duration = Duration::from_secs(15 * 60);
/// A folder that has grown by less has not been refilled.
const REFILLED_BYTES: u64 = 1 << 20;

pub fn has_bad_disk(status: &Status) -> bool {
    status.storage_full || status.storage_stalled || status.lacks_room || status.payload_error.is_some()
}

/// What one run sees of a node that is of no use.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Symptoms {
    /// Its spaces without a working copy, the bytes that it is behind, and the payloads that it lacks.
    arrears: [u64; 3],
    /// The size of its folder, while it is recovering.
    refilled_bytes: Option<u64>,
    has_bad_disk: bool,
}

impl Symptoms {
    /// `None` if its disk is sound, and at least half of its copies work. A copy that only lacks payloads, which the node is fetching or
    /// looking for, counts as working.
    fn of(status: &Status, spaces: &[SpaceSummary]) -> Option<Self> {
        let node = status.index;
        let owned = || spaces.iter().filter(|space| space.owners.contains(&node) && !space.deleted);
        let is_failing = |space: &&SpaceSummary| {
            space.missing_on.contains(&node)
                && !matches!(space.lacks.get(&node), Some(Lack::Payloads | Lack::LostPayloads))
        };
        let failing = owned().filter(is_failing).count();
        let has_bad_disk = has_bad_disk(status);
        let behind_bytes = status.peers.iter().map(|peer| peer.behind_bytes).fold(0, u64::saturating_add);
        (failing > 0 && (has_bad_disk || 2 * failing > owned().count())).then_some(Self {
            arrears: [failing as u64, behind_bytes, status.missing_payloads],
            refilled_bytes: status.recovering.then_some(status.disk_bytes),
            has_bad_disk,
        })
    }

    fn are_better_than(&self, earlier: &Self) -> bool {
        let has_caught_up = self.arrears.iter().zip(earlier.arrears).any(|(now, then)| *now < then);
        let has_refilled =
            self.refilled_bytes.zip(earlier.refilled_bytes).is_some_and(|(now, then)| now >= then + REFILLED_BYTES);
        !self.has_bad_disk && (has_caught_up || has_refilled)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Sighting {
    /// Every run from this time to the last has found it of no use, and no better.
    since_ms: u64,
    last_ms: u64,
    /// As it last answered.
    symptoms: Option<Symptoms>,
}

impl Sighting {
    /// Follows an `earlier` one. A node that does not answer has no `symptoms`.
    fn after(earlier: Option<Self>, symptoms: Option<Symptoms>, now_ms: u64, longest_gap: Duration) -> Self {
        let is_recent = |it: &Self| {
            now_ms.checked_sub(it.last_ms).is_some_and(|gap_ms| Duration::from_millis(gap_ms) <= longest_gap)
        };
        // One that has only just begun to answer again gets its full time to catch up.
        let is_better =
            |it: &Self| symptoms.is_some_and(|now| it.symptoms.is_none_or(|then| now.are_better_than(&then)));
        match earlier.filter(|it| is_recent(it) && !is_better(it)) {
            Some(earlier) => Self { last_ms: now_ms, symptoms: symptoms.or(earlier.symptoms), ..earlier },
            None => Self { since_ms: now_ms, last_ms: now_ms, symptoms },
        }
    }
}

/// Notes which nodes of the map in force are of no use now, and returns for how long each has been seen so. The first sighting gives `None`,
/// and so does a node that does not answer, since the fault may be this machine's. Only its peers' timers can tell.
pub fn review(
    folder: &ClusterFolder,
    survey: &Survey,
    spaces: &[SpaceSummary],
    after: Duration,
    now_ms: u64,
) -> Result<BTreeMap<NodeIndex, Option<Duration>>> {
    let path = folder.0.join(FILE);
    let earlier: BTreeMap<NodeIndex, Sighting> = notes::read(&path).unwrap_or_default();
    let mut sightings = BTreeMap::new();
    for node in survey.in_force().iter().flat_map(|map| &map.nodes).map(|node| node.index) {
        let symptoms = survey.answer(node).map(|answer| Symptoms::of(&answer.status, spaces));
        let earlier = earlier.get(&node).copied();
        // Its peers' timers tell of one that only ever is silent. One in a crash loop is silent and of no use by turns.
        if symptoms.map_or(earlier.is_some() && !has_a_link(survey, node), |symptoms| symptoms.is_some()) {
            sightings.insert(node, Sighting::after(earlier, symptoms.flatten(), now_ms, LONGEST_GAP.max(after)));
        }
    }
    if sightings != earlier {
        notes::write(&path, &sightings)?;
    }
    let length = |it: &Sighting| (it.last_ms > it.since_ms).then(|| Duration::from_millis(it.last_ms - it.since_ms));
    Ok(sightings.iter().map(|(node, sighting)| (*node, survey.answer(*node).and(length(sighting)))).collect())
}

fn has_a_link(survey: &Survey, node: NodeIndex) -> bool {
    survey.answers().flat_map(|answer| &answer.status.peers).any(|peer| peer.index == node && peer.connected)
}

/// Whether both co-owners have a working copy of each of a node's spaces. Otherwise the fault may not be this node's, and its copy may
/// be the best.
pub fn has_working_co_owners(spaces: &[SpaceSummary], node: NodeIndex) -> bool {
    let mut owned = spaces.iter().filter(|space| space.owners.contains(&node) && !space.deleted);
    owned.all(|space| space.missing_on.iter().all(|it| *it == node || space.lacks.get(it) == Some(&Lack::LostPayloads)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many minutes a node has been of no use after these runs, which are a minute apart.
    fn minutes(runs: &[Option<Symptoms>]) -> u64 {
        let follow = |earlier, (minute, symptoms): (u64, &Option<Symptoms>)| {
            Some(Sighting::after(earlier, *symptoms, minute * 60_000, LONGEST_GAP))
        };
        let last = (0..).zip(runs).fold(None, follow).unwrap();
        (last.last_ms - last.since_ms) / 60_000
    }

    fn behind(bytes: u64) -> Option<Symptoms> {
        Some(Symptoms { arrears: [9, bytes, 0], ..Symptoms::default() })
    }

    #[test]
    fn a_node_that_gains_ground_is_left_alone_and_one_that_loses_it_is_not() {
        assert_eq!(minutes(&[behind(900), behind(950), behind(800)]), 0);
        assert_eq!(minutes(&[behind(900), behind(900), behind(950)]), 2);
        assert_eq!(minutes(&[behind(900), None, behind(900), None]), 3);
        let refilled = |mib: u64| Some(Symptoms { refilled_bytes: Some(mib << 20), ..Symptoms::default() });
        assert_eq!(minutes(&[refilled(1), refilled(5), refilled(9)]), 0);
        assert_eq!(minutes(&[refilled(1), refilled(5), refilled(5)]), 1);
        let full = |bytes| behind(bytes).map(|it| Symptoms { has_bad_disk: true, ..it });
        assert_eq!(minutes(&[full(900), full(800)]), 1);
    }

    #[test]
    fn a_long_pause_between_runs_or_a_clock_that_is_set_back_begins_the_count_anew() {
        let first = Sighting::after(None, behind(9), 5_000_000, LONGEST_GAP);
        for now_ms in [4_000_000, 9_000_000] {
            assert_eq!(Sighting::after(Some(first), behind(9), now_ms, LONGEST_GAP).since_ms, now_ms);
        }
    }
}
