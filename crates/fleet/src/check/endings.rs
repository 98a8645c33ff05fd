//! What replicas showed at the end: every tree against the ledger, and how long the digests took to agree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashSet;
use instep_model::OWNERS;
use rayon::prelude::*;

use super::ledger::{Change, Ledger, Tree};
use super::sightings::passing_preload;
use super::{Findings, Merged, seconds};
use crate::plan::workload::Start;
use crate::record::{Broken, Difference, Fingerprint, Replica, View};

/// How long digests may take to agree once writes have stopped.
pub const SETTLE_LIMIT: Duration = Duration::from_secs(60);

/// A change that was saved this shortly before a run gave up waiting need not have reached a device that is in step.
const STILL_ON_ITS_WAY: Duration = Duration::from_secs(10);

/// Replicas that have shown the same of one type.
struct Viewers {
    /// That of the first.
    view: View,
    /// How evidence names them.
    who: String,
    /// The device, if this is one that said that it was still behind.
    behind: Option<usize>,
}

impl Viewers {
    /// Whether they have to show a change that exists. A device that is behind has timed out, and owes only its own.
    /// Nobody else owes a change that it had yet to get saved.
    fn owe(&self, run: &Merged, change: &Change) -> bool {
        let author = change.wrote.device;
        match self.behind {
            Some(device) => author == device,
            None if run.behind.contains(&author) => {
                change.acknowledged.is_some_and(|at| at + STILL_ON_ITS_WAY < run.first_ended)
            }
            None => true,
        }
    }
}

/// Checks every view, and that there is one of each type for each real device and each owner.
pub(super) fn check_views(run: &Merged, ledger: &Ledger, findings: &Findings) {
    let mut alike = BTreeMap::<_, Vec<Replica>>::new();
    let mut viewers = BTreeMap::<_, BTreeSet<Replica>>::new();
    for view in &run.views {
        let behind = device_behind(run, view.replica);
        alike.entry((view.space, view.kind, view.with_content, view.listing, behind)).or_default().push(view.replica);
        viewers.entry((view.space, view.kind)).or_default().insert(view.replica);
    }
    alike.into_par_iter().for_each(|((space, kind, with_content, listing, behind), replicas)| {
        let mut who = run.replica_name(replicas[0]);
        if replicas.len() > 1 {
            who += &format!(" and {} more", replicas.len() - 1);
        }
        match run.listings.get(&listing) {
            Some(differences) => {
                let view = View { replica: replicas[0], space, kind, with_content, listing };
                check_listing(run, ledger, &Viewers { view, who, behind }, differences, findings);
            }
            None => findings.add(Broken::Unchecked, || format!("a listing of {who} is not on record")),
        }
    });
    for (index, space) in run.plan.spaces.iter().enumerate() {
        for (kind, ty) in run.plan.types.iter().enumerate() {
            let viewers = viewers.remove(&(index, kind)).unwrap_or_default();
            let nodes = viewers.iter().filter(|replica| matches!(replica, Replica::Node(_))).count();
            if nodes < OWNERS {
                findings.add(Broken::Unchecked, || format!("only {nodes} nodes were read for {ty} in {}", space.name));
            }
            for &device in space.devices.iter().filter(|&&device| !run.plan.devices[device].light) {
                if !viewers.contains(&Replica::Device(device)) {
                    findings
                        .add(Broken::Unchecked, || format!("{} was not read for {ty}", run.plan.device_name(device)));
                }
            }
        }
    }
}

fn device_behind(run: &Merged, replica: Replica) -> Option<usize> {
    match replica {
        Replica::Device(device) => run.behind.contains(&device).then_some(device),
        Replica::Node(_) => None,
    }
}

fn check_listing(run: &Merged, ledger: &Ledger, viewers: &Viewers, differences: &[Difference], findings: &Findings) {
    let Viewers { view, who, .. } = viewers;
    let mut listed = HashSet::default();
    for shown in differences {
        listed.insert(shown.tree);
        match ledger.tree(view.space, view.kind, shown.tree) {
            Some(tree) => check_tree(run, ledger, &tree, shown, viewers, findings),
            None => findings.add(Broken::NeverWritten, || format!("{who} lists the tree {:016x}", shown.tree.0)),
        }
    }
    // What a listing leaves out is as it was preloaded, or absent if it never was.
    let written = ledger.spaces[view.space].iter().filter(|(_, tree)| tree.kind == view.kind);
    for (&prefix, tree) in written.filter(|(prefix, _)| !listed.contains(prefix)) {
        let stub = Fingerprint::of_stub(tree.id);
        let content = Some(tree.preloaded.filter(|_| view.with_content).map_or(stub, |(_, content)| content));
        let shown = Difference { tree: prefix, heads: tree.preloaded.iter().map(|(head, _)| *head).collect(), content };
        check_tree(run, ledger, tree, &shown, viewers, findings);
    }
}

fn check_tree<'a>(
    run: &Merged,
    ledger: &Ledger<'a>,
    tree: &Tree<'a>,
    shown: &Difference,
    viewers: &Viewers,
    findings: &Findings,
) {
    let (heads, who) = (tree.heads(), &viewers.who);
    if shown.heads == heads {
        let content = if viewers.view.with_content { tree.content() } else { Fingerprint::of_stub(tree.id) };
        if shown.content.is_some_and(|shown| shown != content) && !heads.is_empty() {
            findings.add(Broken::WrongContent, || {
                format!("{who} has the right heads for {}, with another history or payload", ledger.name(tree))
            });
        }
        return;
    }
    // A device that has not finished joining may lack a preloaded tree, or be in the middle of its history.
    if let Some(device) = viewers.behind.filter(|&device| run.plan.group_of(device).start == Start::Empty) {
        let mut others = shown.heads.clone();
        if ledger.stranger(tree, &others).is_some() {
            let preload = passing_preload(run, device, tree.kind, shown.tree);
            others.retain(|head| !preload.contains(head));
        }
        if ledger.stranger(tree, &others).is_none() {
            return;
        }
    }
    let gap = ledger.gap(tree, &shown.heads, |change| change.exists && viewers.owe(run, change));
    let stranger = ledger.stranger(tree, &shown.heads);
    let may_differ = tree.changes.iter().any(|change| change.exists && !viewers.owe(run, change));
    if may_differ && gap.is_none() && stranger.is_none() {
        return;
    }
    let promise = match (shown.heads.is_empty(), stranger, &gap) {
        (true, ..) => Broken::MissingTree,
        (_, Some(_), _) => Broken::NeverWritten,
        (_, _, Some(_)) => Broken::LostChange,
        _ => Broken::WrongHeads,
    };
    findings.add(promise, || {
        let [shown, due] = [&shown.heads, &heads].map(|heads| ledger.show(tree, heads));
        let gap = gap.map_or(String::new(), |gap| format!(", so it lacks {gap}"));
        format!("{who} ends with {shown} for {} in place of {due}{gap}", ledger.name(tree))
    });
}

/// The time from the end of play until all digests were identical. The last owners are not all there before their map
/// is in force, so a change of map has the same limit.
pub(super) fn check_digests(run: &Merged, findings: &Findings) -> Duration {
    let play_ended = run.plan.duration();
    // A write that is still being uploaded has not stopped.
    let writes_stopped = run.saved.values().copied().fold(play_ended, Ord::max);
    let too_late = |at: Duration| (at > writes_stopped + SETTLE_LIMIT).then(|| seconds(at - writes_stopped));
    let mut settled = play_ended.max(run.map_complete.unwrap_or_default());
    if let Some(late) = too_late(settled) {
        findings.add(Broken::DigestsDiffer, || format!("the map was in force only {late} after the last write"));
    }
    for (&space, digests) in &run.digests {
        // While a device is behind, it differs, and what it uploads keeps the others moving. That has timed out.
        if run.plan.spaces[space].devices.iter().any(|device| run.behind.contains(device)) {
            settled = run.ended;
            continue;
        }
        let space = &run.plan.spaces[space].name;
        let Some((&replica, &(at, digest))) = digests.iter().max_by_key(|(_, (at, _))| *at) else { continue };
        let last = run.replica_name(replica);
        if let Some((&other, (_, differs))) = digests.iter().find(|(_, seen)| seen.1 != digest) {
            settled = run.ended;
            let other = run.replica_name(other);
            findings.add(Broken::DigestsDiffer, || {
                format!("in {space}, {last} ends with {digest} and {other} with {differs}")
            });
        } else if let Some(late) = too_late(at) {
            // A device that got there in the end was only behind.
            let promise = if matches!(replica, Replica::Device(_)) { Broken::TimedOut } else { Broken::DigestsDiffer };
            findings.add(promise, || format!("in {space}, {last} agreed only {late} after the last write"));
        }
        settled = settled.max(at);
    }
    settled - play_ended
}
