//! What devices showed during play: probes test each claim to be in step, and watched trees give lag and order.

use std::borrow::Cow;
use std::time::Duration;

use foldhash::HashMap;
use instep_model::Prefix;
use rayon::prelude::*;

use super::arrivals::Arrivals;
use super::crowds::Crowds;
use super::ledger::{Change, Cover, Ledger, Tree};
use super::live::{self, LIVE_WITHIN, Late};
use super::outages::Outages;
use super::waits::Life;
use super::{Findings, Merged, seconds};
use crate::plan::DevicePlan;
use crate::plan::workload::Start;
use crate::record::{Broken, Mark, Marks, Sighting, Time};
use crate::report::{Measure, Tally};

/// Checks that each probed tree covered all that was saved before the device came back.
pub(super) fn check_probes(run: &Merged, ledger: &Ledger, skew: Duration, findings: &Findings) {
    run.probes.par_iter().with_max_len(16).for_each(|probe| {
        let due = |change: &Change| change.saved.is_some_and(|saved| saved + skew < probe.as_of);
        for sighting in &probe.sightings {
            let Some(tree) = identify(run, ledger, probe.device, sighting, findings) else { continue };
            let held = (probe.content.has(tree.kind) && sighting.held != sighting.known).then_some(("held", &sighting.held));
            for (which, heads) in [("known", &sighting.known)].into_iter().chain(held) {
                if let Some(gap) = ledger.gap(&tree, heads, due) {
                    findings.add(Broken::FalseStep, || {
                        let (device, heads) = (run.plan.device_name(probe.device), ledger.show(&tree, heads));
                        let (as_of, tree) = (seconds(probe.as_of), ledger.name(&tree));
                        format!("{device} claimed all saved before {as_of}, but its {which} heads {heads} of {tree} lack {gap}")
                    });
                }
            }
        }
    });
}

/// A device that joins gets a selected tree change by change, and may write on what it has so far. This is the history that
/// the tree was preloaded with, or nothing for a device that has begun with all of it.
pub(super) fn passing_preload(run: &Merged, device: usize, kind: usize, tree: Prefix) -> Vec<Mark> {
    let (plan, space) = (&run.plan, run.plan.devices[device].space);
    if plan.group_of(device).start != Start::Empty {
        return Vec::new();
    }
    let Some(preloaded) = plan.find_preloaded(space, kind, tree) else { return Vec::new() };
    plan.object(space, kind, preloaded.index, false).changes.iter().map(|(change, _)| change.id().into()).collect()
}

/// The last place in a `preload` that `heads` cover.
fn reach<'a>(ledger: &Ledger<'a>, tree: &Tree<'a>, preload: &[Mark], heads: &[Mark]) -> Option<usize> {
    let mut covered = heads.to_vec();
    ledger.extend(tree, &mut tree.empty_cover(), heads, |change| covered.extend(&change.wrote.parents));
    preload.iter().rposition(|change| covered.contains(change))
}

/// Whether `head` is in the `preload`, and is alone or beside one write of the `device` that does not follow it.
fn is_passing_head<'a>(
    ledger: &Ledger<'a>,
    tree: &Tree<'a>,
    device: usize,
    preload: &[Mark],
    head: Mark,
    heads: &[Mark],
) -> bool {
    let mut others = heads.to_vec();
    others.swap_remove(heads.iter().position(|other| *other == head).expect("it is one of the heads"));
    let is_own = |mark: &Mark| tree.changes.iter().any(|change| change.mark == *mark && change.wrote.device == device);
    let place = preload.iter().position(|change| *change == head);
    others.len() <= 1 && others.iter().all(is_own) && reach(ledger, tree, preload, &others) < place
}

/// The tree that was seen, unless it or one of its known heads was never written.
fn identify<'l, 'a>(
    run: &Merged,
    ledger: &'l Ledger<'a>,
    device: usize,
    sighting: &Sighting,
    findings: &Findings,
) -> Option<Cow<'l, Tree<'a>>> {
    let kind = usize::from(sighting.kind);
    let tree = ledger.tree(run.plan.devices[device].space, kind, sighting.tree);
    let stranger = tree.as_ref().map_or(sighting.known.first().copied(), |tree| ledger.stranger(tree, &sighting.known));
    let is_passing = |head| {
        let preload = passing_preload(run, device, kind, sighting.tree);
        tree.as_ref().is_some_and(|tree| is_passing_head(ledger, tree, device, &preload, head, &sighting.known))
    };
    if let Some(head) = stranger.filter(|head| !is_passing(*head)) {
        findings.add(Broken::NeverWritten, || {
            let (device, ty) = (run.plan.device_name(device), &run.plan.types[kind]);
            format!("{device} showed the head {head:?} for {ty} {:016x}, among {:?}", sighting.tree.0, sighting.known)
        });
        return None;
    }
    tree
}

/// Follows the watched trees on every real device: heads may only advance, and each change gives a sample of lag.
pub(super) fn follow(
    run: &Merged,
    ledger: &Ledger,
    lives: &[Life],
    tally: &mut Tally,
    crowds: &mut Crowds,
    outages: &mut Outages,
    findings: &Findings,
) {
    // The devices of a busy space stand together, and must not all fall to one thread.
    let real = run
        .plan
        .devices
        .par_iter()
        .with_max_len(1)
        .filter(|device| !device.light && run.has_whole_record_of(device.index));
    let followers = real.map(|device| {
        let life = &lives[device.index];
        let arrivals = Arrivals::new(run, life);
        let mut follower = Follower {
            run,
            ledger,
            device,
            life,
            seen: HashMap::default(),
            lags: Vec::new(),
            late: Vec::new(),
            arrivals,
            stranded: run.strandings[device.index]
                .iter()
                .map(|&(at, cut_at)| Stranded { at, cut_at, done: at })
                .collect(),
        };
        for (at, sighting) in &run.sightings[device.index] {
            follower.see(*at, sighting, findings);
        }
        (device, follower.finish())
    });
    for (device, (lags, arrivals)) in followers.collect::<Vec<_>>() {
        for (measure, saved, lag) in lags {
            tally.sample(device, measure, saved, lag);
            if measure == Measure::ContentLag {
                crowds.note_request(&run.plan, device, measure, saved, lag);
                outages.note_lag(&run.plan, device, saved, lag);
            }
        }
        arrivals.tally(run, device, &lives[device.index], tally, crowds);
    }
}

/// What a device has shown of one tree so far.
struct Seen {
    at: Time,
    heads: Marks,
    known: Cover,
    held: Cover,
}

struct Follower<'l, 'a> {
    run: &'l Merged,
    ledger: &'l Ledger<'a>,
    device: &'l DevicePlan,
    life: &'l Life,
    seen: HashMap<Prefix, Seen>,
    lags: Vec<(Measure, Time, Duration)>,
    late: Vec<Late>,
    arrivals: Arrivals,
    stranded: Vec<Stranded>,
}

/// A device's wait for what a box has, which it came to while the uplink was cut.
struct Stranded {
    at: Time,
    cut_at: Time,
    /// When it showed the last of that.
    done: Time,
}

impl Follower<'_, '_> {
    fn see(&mut self, at: Time, sighting: &Sighting, findings: &Findings) {
        let ledger = self.ledger;
        let Some(tree) = identify(self.run, ledger, self.device.index, sighting, findings) else { return };
        let mut seen = self.seen.remove(&sighting.tree).unwrap_or_else(|| unseen(&tree));
        // Only heads that are gone need a second look, and most are parents of what is new.
        let mut gone: Marks = seen.heads.iter().copied().filter(|head| !sighting.known.contains(head)).collect();
        ledger.extend(&tree, &mut seen.known, &sighting.known, |change| {
            gone.retain(|head| !change.wrote.parents.contains(head));
            self.time(Measure::StubLag, change, at);
            self.arrive(Measure::StubLag, change, at);
        });
        let preload = if gone.is_empty() {
            Vec::new()
        } else {
            passing_preload(self.run, self.device.index, tree.kind, sighting.tree)
        };
        if !preload.is_empty()
            && let Some(last) = reach(ledger, &tree, &preload, &sighting.known)
        {
            gone.retain(|head| !preload[..=last].contains(head));
        }
        let had_preload = seen.held.preload;
        ledger.extend(&tree, &mut seen.held, &sighting.held, |change| {
            self.time(Measure::ContentLag, change, at);
            self.arrive(Measure::ContentLag, change, at);
        });
        if seen.held.preload && !had_preload {
            self.arrivals.note(tree.kind, None, at);
        }
        // A crash may undo what was readable and not yet fsynced; the probe after the restart holds it to its claims.
        let crashed = || self.life.crashes.iter().any(|crash| (seen.at..=at).contains(crash));
        if !gone.is_empty()
            && !crashed()
            && let Some(gap) = ledger.gap(&tree, &sighting.known, |change| gone.contains(&change.mark))
        {
            findings.add(Broken::MovedBackwards, || {
                let (device, name) = (self.run.plan.device_name(self.device.index), ledger.name(&tree));
                let [before, after] = [&seen.heads, &sighting.known].map(|heads| ledger.show(&tree, heads));
                format!(
                    "{device} showed {before} for {name} at {}, and {after} at {}, which lack {gap}",
                    seconds(seen.at),
                    seconds(at)
                )
            });
        }
        seen.at = at;
        seen.heads = sighting.known.clone();
        self.seen.insert(sighting.tree, seen);
    }

    /// Tells the device's waits that it has shown the head or the content of another's change.
    fn arrive(&mut self, measure: Measure, change: &Change, shown: Time) {
        let Some(saved) = change.saved.filter(|_| change.wrote.device != self.device.index) else { return };
        if measure == Measure::ContentLag {
            self.arrivals.note(change.wrote.kind, Some(saved), shown);
        } else {
            self.arrivals.note_head(saved, shown);
        }
        for wait in self.stranded.iter_mut().filter(|wait| saved + LIVE_WITHIN < wait.cut_at) {
            // Content that a later widening brings was not owed.
            if measure == Measure::StubLag || self.life.types_at(wait.at).has(change.wrote.kind) {
                wait.done = wait.done.max(shown);
            }
        }
    }

    /// Takes a sample if the device was in step when another's change was saved, counting until it no longer was.
    fn time(&mut self, measure: Measure, change: &Change, seen: Time) {
        let Some(saved) = change.lags_from().filter(|_| change.wrote.device != self.device.index) else { return };
        if seen > saved + LIVE_WITHIN {
            let (kind, content) = (change.wrote.kind, measure == Measure::ContentLag);
            self.late.push(Late { saved, shown: seen, kind, content });
        }
        let Some(stretch) = self.life.in_step_at(saved) else { return };
        if stretch.types.has(change.wrote.kind) == (measure == Measure::ContentLag) {
            let sequel = self.life.in_step_at(stretch.time.end).filter(|next| next.types == stretch.types);
            let until = sequel.unwrap_or(stretch).time.end;
            self.lags.push((measure, saved, seen.min(until).saturating_sub(saved)));
        }
    }

    /// Counts the changes that the device never showed, with the time waited, and adds its waits until it was live.
    fn finish(mut self) -> (Vec<(Measure, Time, Duration)>, Arrivals) {
        let space = &self.run.plan.spaces[self.device.space];
        let (is_unfinished, types) = (self.arrivals.is_unfinished(self.run.ended), self.life.types_at(self.run.ended));
        for (prefix, tree) in self.ledger.spaces[self.device.space].iter().filter(|(tree, _)| space.watches(**tree)) {
            let seen = self.seen.remove(prefix).unwrap_or_else(|| unseen(tree));
            for (measure, cover) in [(Measure::StubLag, seen.known), (Measure::ContentLag, seen.held)] {
                for (change, _) in tree.changes.iter().zip(cover.changes).filter(|(_, covered)| !covered) {
                    self.time(measure, change, self.run.ended);
                    if is_unfinished && (measure == Measure::StubLag || types.has(tree.kind)) {
                        self.arrive(measure, change, self.run.ended);
                    }
                }
            }
        }
        let lives = live::waits(self.run, self.device, self.life, self.late);
        self.lags.extend(lives.into_iter().map(|(back, waited)| (Measure::Live, back, waited)));
        self.lags.extend(self.stranded.iter().map(|wait| (Measure::SiteStep, wait.at, wait.done - wait.at)));
        (self.lags, self.arrivals)
    }
}

fn unseen(tree: &Tree) -> Seen {
    Seen { at: Time::ZERO, heads: Marks::new(), known: tree.empty_cover(), held: tree.empty_cover() }
}
