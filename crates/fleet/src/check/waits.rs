//! Each device's life, rebuilt from its turns: when it was away, what it waited for, and when it was in step.

use std::collections::BTreeMap;
use std::ops::Range;

use super::crowds::{Crowds, ROUNDING};
use super::ledger::Ledger;
use super::{Findings, Merged, seconds};
use crate::plan::workload::TypeSet;
use crate::record::{Broken, Happening, Phase, Time, Turn, Wrote};
use crate::report::{Measure, Save, Tally, milliseconds};

/// What a device was doing for a while.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Doing {
    InStep,
    /// Away, or back and not yet in step.
    CatchingUp,
    /// Joining or widening, whatever else happened meanwhile.
    Filling,
}

/// A time in which a device did one thing with one selection.
#[derive(Clone, Debug)]
pub(super) struct Stretch {
    pub doing: Doing,
    pub time: Range<Time>,
    pub types: TypeSet,
    pub bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    measure: Measure,
    began: Time,
    /// For a widening, the types that it added and that are still selected.
    added: TypeSet,
    ended: Option<Time>,
}

/// What one device went through.
#[derive(Debug, Default)]
pub(super) struct Life {
    pub stretches: Vec<Stretch>,
    pub crashes: Vec<Time>,
    pub joined: Option<Time>,
    away: Vec<Range<Time>>,
    waits: Vec<Wait>,
    /// The widenings that were wholly withdrawn before their end.
    withdrawn: Vec<Range<Time>>,
    /// Each claim that a backlog was saved, from the return before it.
    backlog_claims: Vec<Range<Time>>,
}

impl Life {
    pub fn of(run: &Merged, device: usize) -> Self {
        let mut life = Self::default();
        let types = run.plan.devices[device].types;
        let mut stretch =
            Stretch { doing: Doing::InStep, time: Time::ZERO..run.ended, types, bytes: 0, received_bytes: 0 };
        let mut left = None;
        for &Turn { at, bytes, received_bytes, what, .. } in &run.turns[device] {
            stretch.bytes += bytes;
            stretch.received_bytes += received_bytes;
            let (mut doing, mut types) = (stretch.doing, stretch.types);
            match what {
                Happening::Joined => {
                    life.joined = Some(at);
                    life.begin(Measure::Join, at, TypeSet::NONE);
                    doing = Doing::Filling;
                }
                Happening::Left | Happening::Crashed => {
                    life.crashes.extend((what == Happening::Crashed).then_some(at));
                    left.get_or_insert(at);
                    doing = if doing == Doing::InStep { Doing::CatchingUp } else { doing };
                }
                Happening::Back => {
                    life.away.extend(left.take().map(|left| left..at));
                    life.begin(Measure::Step, at, TypeSet::NONE);
                    life.begin(Measure::ContentStep, at, TypeSet::NONE);
                }
                Happening::Selected(selected) => {
                    life.withdraw_all_but(selected, at);
                    let added = selected.without(types);
                    if added.iter(run.plan.types.len()).next().is_some() {
                        life.begin(Measure::Widen, at, added);
                        doing = Doing::Filling;
                    }
                    types = selected;
                }
                Happening::ContentCurrent => life.end(at, |wait| wait.measure == Measure::ContentStep),
                Happening::InStep => {
                    life.end(at, |_| true);
                    doing = Doing::InStep;
                }
                Happening::PlayEnded => {}
                Happening::BacklogSaved => life.backlog_claims.extend(life.away.last().map(|away| away.end..at)),
            }
            if doing != stretch.doing
                || (doing == Doing::InStep && (types != stretch.types || what == Happening::PlayEnded))
            {
                life.stretches.push(Stretch { time: stretch.time.start..at, ..stretch });
                stretch = Stretch { doing, time: at..run.ended, types, bytes: 0, received_bytes: 0 };
            }
            stretch.types = types;
        }
        life.away.extend(left.map(|left| left..run.ended));
        // Nobody saw how the last waits of a lost part's devices went on.
        life.waits.retain(|wait| wait.ended.is_some() || run.has_whole_record_of(device));
        life.stretches.push(stretch);
        life
    }

    fn begin(&mut self, measure: Measure, began: Time, added: TypeSet) {
        self.waits.push(Wait { measure, began, added, ended: None });
    }

    fn end(&mut self, at: Time, which: impl Fn(&Wait) -> bool) {
        for wait in self.waits.iter_mut().filter(|wait| which(wait)) {
            wait.ended.get_or_insert(at);
        }
    }

    fn withdraw_all_but(&mut self, selected: TypeSet, at: Time) {
        self.waits.retain_mut(|wait| {
            wait.added = wait.added.and(selected);
            let is_withdrawn = wait.measure == Measure::Widen && wait.ended.is_none() && wait.added == TypeSet::NONE;
            self.withdrawn.extend(is_withdrawn.then_some(wait.began..at));
            !is_withdrawn
        });
    }

    /// The length of `time`, less what the device spent offline or dead.
    pub fn present_in(&self, time: Range<Time>) -> Time {
        let away = self.away.iter().map(|away| away.end.min(time.end).saturating_sub(away.start.max(time.start)));
        time.end.saturating_sub(time.start).saturating_sub(away.sum())
    }

    /// The stretch in step that includes `at`.
    pub fn in_step_at(&self, at: Time) -> Option<&Stretch> {
        let stretch = self.stretches.get(self.stretches.partition_point(|stretch| stretch.time.end <= at))?;
        (stretch.doing == Doing::InStep).then_some(stretch)
    }

    /// What it selected at a time.
    pub fn types_at(&self, at: Time) -> TypeSet {
        let stretch = self.stretches.iter().find(|stretch| stretch.time.end > at).or(self.stretches.last());
        stretch.map_or(TypeSet::NONE, |stretch| stretch.types)
    }

    /// When the absence began from which it came `back`.
    pub fn left_before(&self, back: Time) -> Time {
        self.away.iter().find(|away| away.end == back).map_or(back, |away| away.start)
    }

    /// Each stretch but the first, with the one before it.
    pub fn changes_of_stretch(&self) -> impl Iterator<Item = &[Stretch; 2]> {
        self.stretches.windows(2).filter_map(|pair| pair.try_into().ok())
    }

    /// Each wait for content: its kind, its time, and the types that it is for if those are not all that are selected.
    pub fn content_waits(&self, run: &Merged) -> impl Iterator<Item = (Measure, Range<Time>, TypeSet)> {
        self.waits.iter().filter(|wait| wait.measure != Measure::Step).map(|wait| {
            let types = if wait.measure == Measure::Widen { wait.added } else { TypeSet::ALL };
            (wait.measure, wait.began..wait.ended.unwrap_or(run.ended), types)
        })
    }

    /// How long a wait counts for. Time away is left out of a return, but not of a join or a widening.
    pub fn waited(&self, measure: Measure, time: Range<Time>) -> Time {
        match measure {
            Measure::Join | Measure::Widen => time.end.saturating_sub(time.start),
            _ => self.present_in(time),
        }
    }

    /// Each return, until the device was next in step.
    pub fn returns(&self, run: &Merged) -> impl Iterator<Item = Range<Time>> {
        self.times_of(Measure::Step, run.ended)
    }

    /// Each widening, likewise.
    pub fn widenings(&self, run: &Merged) -> impl Iterator<Item = Range<Time>> {
        self.times_of(Measure::Widen, run.ended)
    }

    fn times_of(&self, measure: Measure, last: Time) -> impl Iterator<Item = Range<Time>> {
        let waits = self.waits.iter().filter(move |wait| wait.measure == measure);
        waits.map(move |wait| wait.began..wait.ended.unwrap_or(last))
    }

    /// Whether the device was widening at any time in `wait`, or in the absence that ended as it began.
    pub fn was_widening_around(&self, wait: &Range<Time>) -> bool {
        let left = self.left_before(wait.start);
        let mut widenings = self.times_of(Measure::Widen, Time::MAX).chain(self.withdrawn.iter().cloned());
        widenings.any(|widening| widening.start < wait.end && left < widening.end)
    }

    /// When the device first claimed that all its writes from before `at` were saved: those of its backlog, or the others.
    fn current_after(&self, at: Time, is_backlog: bool) -> Option<Time> {
        if is_backlog {
            return self.backlog_claims.iter().find(|claim| claim.start > at).map(|claim| claim.end);
        }
        self.waits.iter().filter(|wait| wait.began > at).find_map(|wait| wait.ended)
    }

    /// When it first claimed that a write was saved, counted from its first crash after making that.
    pub fn saved_after_crash(&self, wrote: &Wrote) -> Option<Time> {
        self.current_after(*self.crashes.iter().find(|&&crash| crash >= wrote.made)?, wrote.is_backlog)
    }
}

/// Takes a sample from every wait, and counts the devices in step.
pub(super) fn tally(run: &Merged, lives: &[Life], tally: &mut Tally, findings: &Findings) {
    for (device, life) in run.plan.devices.iter().zip(lives) {
        for wait in &life.waits {
            let time = wait.began..wait.ended.unwrap_or(run.ended);
            let waited = life.waited(wait.measure, time.clone());
            tally.sample(device, wait.measure, wait.began, waited);
            if wait.measure == Measure::Step && !device.light {
                let is_inside = |lost: &Range<Time>| time.start <= lost.start && lost.end <= time.end;
                tally.keep_step(device, wait.began, waited, run.hang_ups[device.index].iter().any(is_inside));
            }
        }
        if let Some(wait) = life.waits.iter().find(|wait| wait.ended.is_none()) {
            let name = run.plan.device_name(device.index);
            findings.add(Broken::TimedOut, || format!("{name} was never in step after {}", seconds(wait.began)));
        }
        for during in &run.fetches[device.index] {
            // A crash ends the asking, and the device's claim then stands for the answer.
            let in_step = life.returns(run).map(|time| time.end).find(|end| *end >= during.start);
            let end = if during.end == Time::MAX { in_step.unwrap_or(run.ended) } else { during.end };
            tally.sample(device, Measure::Fetch, during.start, life.present_in(during.start..end));
        }
        if device.slot == 0 && run.has_whole_record_of(device.index) {
            let siblings = &lives[run.plan.siblings(device.index)];
            tally.count_in_step(device, |at| siblings.iter().all(|life| life.in_step_at(at).is_some()));
        }
    }
}

/// Times every save, and checks that no device claimed to be in step before its earlier writes were saved.
pub(super) fn tally_saves(
    run: &Merged,
    ledger: &Ledger,
    lives: &[Life],
    tally: &mut Tally,
    crowds: &mut Crowds,
    findings: &Findings,
) {
    // When the last of each backlog was saved, by its device and the return that brought it.
    let mut backlogs = BTreeMap::<(usize, Time), Time>::new();
    for change in ledger.spaces.iter().flat_map(|trees| trees.values()).flat_map(|tree| &tree.changes) {
        let (author, Some(planned)) = (change.wrote.device, change.wrote.planned) else { continue };
        let life = &lives[author];
        if change.acknowledged.is_none() && !run.has_whole_record_of(author) {
            continue;
        }
        tally.count_write(change.acknowledged);
        if !change.exists {
            continue;
        }
        let acknowledged = change.acknowledged.unwrap_or(run.ended);
        let lost_in_crash = change.acknowledged.is_none() && !run.durable.contains(&change.mark);
        if change.wrote.is_backlog
            && !lost_in_crash
            && let Some(back) = life.returns(run).map(|time| time.start).find(|back| *back + ROUNDING >= planned)
        {
            let last = backlogs.entry((author, back)).or_default();
            *last = acknowledged.max(*last);
            crowds.note_phase(author, back, Phase::BacklogSaved, acknowledged, change.wrote.bytes);
        }
        if change.wrote.online && !lost_in_crash {
            let (device, waited) = (&run.plan.devices[author], life.present_in(planned..acknowledged));
            tally.sample(device, Measure::Save, planned, waited);
            let measure =
                if life.in_step_at(planned).is_some() { Measure::SaveInStep } else { Measure::SaveCatchingUp };
            if run.plan.shape_at(author, planned).is_shaped() {
                tally.sample(device, measure, planned, waited);
            }
            if !device.light {
                crowds.note_request(&run.plan, device, measure, planned, waited);
            }
            let submitting = life.present_in(planned..change.wrote.made);
            tally.sample(&run.plan.devices[author], Measure::Submit, planned, submitting);
            let away = life.away.iter().filter(|away| away.start < acknowledged && away.end > planned);
            tally.charge_save(acknowledged, waited, || Save {
                device: author,
                bytes: change.wrote.bytes,
                due_s: planned.as_secs_f64(),
                saved_s: acknowledged.as_secs_f64(),
                submit_ms: milliseconds(submitting),
                away_s: away.map(|away| [away.start.as_secs_f64(), away.end.as_secs_f64()]).collect(),
            });
        }
        if change.acknowledged.is_none() && !lost_in_crash {
            findings.add(Broken::TimedOut, || format!("{} was fsynced and never saved", ledger.describe(change)));
        } else if let Some(claim) = life
            .current_after(change.wrote.made, change.wrote.is_backlog)
            .filter(|&at| at < acknowledged && !lost_in_crash)
        {
            findings.add(Broken::FalseStep, || {
                format!("its author claimed to be in step at {} before {}", seconds(claim), ledger.describe(change))
            });
        }
    }
    for ((device, back), saved) in backlogs {
        tally.sample(&run.plan.devices[device], Measure::Backlog, back, lives[device].present_in(back..saved));
    }
}
