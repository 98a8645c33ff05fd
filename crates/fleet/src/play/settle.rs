//! The settle phase: watches digests until this part's replicas agree with the owners and have nothing left to do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use instep_device::Status;
use instep_model::{Digest, NodeIndex, SpaceId};
use instep_node::SpaceStatus;

use super::Stage;
use super::fleet::Fleet;
use super::light::Light;
use super::station::Cue;
use crate::check::SETTLE_LIMIT;
use crate::cluster::Aftermath;
use crate::record::{Broken, Entry, Replica};

const POLL: Duration = Duration::from_millis(50);
/// A part of a split run cannot see other parts' writes on their way, so it goes on until nothing has changed for this
/// long. A device's longest back-off fits twice.
const QUIET: Duration = Duration::from_secs(25);

/// A node on another machine that gives no answer for this long has vanished with that machine. One that was
/// started as play ended has to serve in the same time.
const VANISHED_AFTER: Duration = SETTLE_LIMIT;

/// How the settling ended.
pub enum Outcome {
    /// The replicas agree, or had all the time that they are promised.
    Settled {
        /// The devices that still said that they were not in step.
        behind: BTreeSet<usize>,
    },
    /// A node has vanished, so it was given up.
    Incomplete,
}

/// Stands for the digest of a space that its owner says it does not have.
const NOTHING: Digest = Digest([0; 32]);

/// What an owner's `answer` says of a space, as far as the promise of identical digests goes.
///
/// Content never counts against that promise, so an owner that `is_refilled` is taken at its word before it serves, also
/// if it has lost a digest again. Any other has to serve the space.
fn promised_digest(answer: &BTreeMap<SpaceId, SpaceStatus>, space: SpaceId, is_refilled: bool) -> Option<Digest> {
    match answer.get(&space) {
        Some(status) => (status.serving || is_refilled).then_some(status.digest),
        None => is_refilled.then_some(NOTHING),
    }
}

/// A device lets go of an object that it has on demand soon after that is saved.
fn holds_own_backlog(status: &Status) -> bool {
    status.by_type.iter().any(|(ty, counts)| status.on_demand.contains(ty) && counts.present + counts.pending > 0)
}

/// Waits for the end, or records what it waited for in vain. The owners are those of the last map.
pub fn wait(stage: &Stage, fleet: &Fleet, aftermath: Aftermath) -> Result<Outcome> {
    let Aftermath { map, mut transition, refilled, refills } = aftermath;
    let (plan, recorder) = (&stage.plan, &stage.recorder);
    let devices: Vec<_> = fleet.real.iter().filter_map(|real| Some((real.index, real.space()?))).collect();
    let (spaces, began) = (stage.spaces(), recorder.now());
    let drained_by = began + Duration::from_secs_f64(plan.workload.drain_s).max(SETTLE_LIMIT);
    let mut digests = BTreeMap::<(usize, Replica), Digest>::new();
    let (mut last_change, mut last_write, mut unsaved_before) = (began, began, 0);
    let is_hosted = |node: NodeIndex| stage.cluster.processes().any(|(hosted, _)| hosted == usize::from(node));
    let others = map.nodes.iter().map(|node| node.index).filter(|node| !is_hosted(*node));
    let mut last_answers: BTreeMap<_, _> = others.map(|node| (node, began)).collect();
    loop {
        let completed = transition.take_if(|transition| transition.is_finished()).is_some();
        let answers = stage.runtime.block_on(stage.cluster.all_spaces());
        for (node, at) in &mut last_answers {
            if answers.contains_key(node) {
                *at = recorder.now();
            }
        }
        let silent = last_answers.iter().filter(|(_, at)| recorder.now() > **at + VANISHED_AFTER);
        let vanished: Vec<_> = silent.map(|(node, _)| usize::from(*node)).collect();
        if !vanished.is_empty() {
            eprintln!("giving up, since these nodes have vanished: {vanished:?}");
            recorder.note(&Entry::Vanished { nodes: vanished });
            return Ok(Outcome::Incomplete);
        }
        let serves = |node: NodeIndex, space: usize| {
            answers.get(&node).and_then(|answer| answer.get(&plan.spaces[space].id)).is_some_and(|it| it.serving)
        };
        if completed {
            last_change = recorder.now();
            recorder.note(&Entry::MapComplete { at: last_change });
            // What an owner showed under an earlier map counts only if it still serves under the last.
            digests.retain(|&(space, replica), _| match replica {
                Replica::Node(node) => serves(node as NodeIndex, space),
                Replica::Device(_) => true,
            });
        }
        let mut see = |space, replica, digest| {
            if digests.insert((space, replica), digest) != Some(digest) {
                last_change = recorder.now();
                recorder.note(&Entry::Digest { replica, space, at: last_change, digest });
            }
        };
        let mut open = Vec::new();
        open.extend(transition.as_ref().map(|_| "the last change of map is not complete".to_owned()));
        let refilling = refills.iter().filter(|(_, timer)| !timer.is_finished());
        open.extend(refilling.map(|(node, _)| format!("node {node} is not refilled")));
        for &space in &spaces {
            for node in map.owners(&plan.spaces[space].id) {
                let digest = |answer| promised_digest(answer, plan.spaces[space].id, refilled.contains(&node.into()));
                if let Some(it) = answers.get(&node).and_then(digest) {
                    see(space, Replica::Node(node.into()), it);
                }
                if !serves(node, space) {
                    open.push(format!("node {node} does not serve {}", plan.spaces[space].name));
                }
            }
        }
        let mut behind: BTreeSet<_> =
            fleet.in_step().filter(|(_, is)| !*is.borrow()).map(|(device, _)| device).collect();
        open.extend((!behind.is_empty()).then(|| format!("{} devices are not in step", behind.len())));
        behind.extend(fleet.light.values().filter(|light| light.unsaved() > 0).map(|light| light.index));
        let mut unsaved = fleet.light.values().map(Light::unsaved).sum();
        open.extend((unsaved > 0).then(|| format!("light devices have {unsaved} unsaved")));
        let mut lagging = Vec::new();
        for (device, space) in &devices {
            let status = space.status()?;
            see(plan.devices[*device].space, Replica::Device(*device), status.digest);
            unsaved += status.unsaved;
            if !status.in_step {
                lagging.push(*device);
            }
            if holds_own_backlog(&status) {
                open.push(format!("{} still holds objects that it has on demand", plan.device_name(*device)));
                behind.insert(*device);
            }
            if status.unsaved + status.pending > 0 {
                open.push(format!(
                    "{} has {} unsaved and {} pending",
                    plan.device_name(*device),
                    status.unsaved,
                    status.pending
                ));
            }
        }
        let now = recorder.now();
        if std::mem::replace(&mut unsaved_before, unsaved) != unsaved {
            last_write = now;
        }
        let listed: Vec<_> = digests.iter().collect();
        let agree = listed.windows(2).all(|pair| pair[0].0.0 != pair[1].0.0 || pair[0].1 == pair[1].1);
        // A device that never left can fall behind too, on a link that is too thin.
        open.extend(
            (!agree && !lagging.is_empty()).then(|| format!("{} devices say that they are behind", lagging.len())),
        );
        let quiet = stage.alone || now > last_change + QUIET;
        // Digests that still differ are for the checker to report.
        let gave_up = now > last_write + SETTLE_LIMIT && quiet;
        if open.is_empty() && ((agree && quiet) || gave_up) {
            return Ok(Outcome::Settled { behind: BTreeSet::new() });
        }
        if now > drained_by.max(last_write + SETTLE_LIMIT) + if stage.alone { Duration::ZERO } else { QUIET } {
            for what in open {
                recorder.violation(Broken::TimedOut, what);
            }
            behind.extend(lagging);
            for &device in &behind {
                recorder.note(&Entry::Behind { device });
            }
            fleet.cue_all(Cue::Halt);
            return Ok(Outcome::Settled { behind });
        }
        std::thread::sleep(stage.poll_pause(POLL, 40));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refilled_owners_digest_counts_before_it_serves() {
        let (space, digest) = (SpaceId([1; 32]), Digest([2; 32]));
        let answer = |serving| {
            let status = SpaceStatus {
                can_save: false,
                deleted: false,
                bytes_by_type: Default::default(),
                sealed_types: Vec::new(),
                has_deletions: false,
                space,
                name: None,
                devices: 0,
                digest,
                objects: 1,
                serving,
                lack: None,
                lost_payloads: 0,
                passed_on: Default::default(),
                sites: Vec::new(),
                lost_mark: 0,
                closed: false,
            };
            BTreeMap::from([(space, status)])
        };
        let answers = [answer(true), answer(false), BTreeMap::new()];
        let counted = |is_refilled| answers.each_ref().map(|answer| promised_digest(answer, space, is_refilled));
        assert_eq!(counted(false), [Some(digest), None, None]);
        assert_eq!(counted(true), [Some(digest), Some(digest), Some(NOTHING)]);
    }
}
