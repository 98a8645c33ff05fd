//! A small world around [`Cutoff`], with real members: one type, its operator, and a cutoff that comes late.
//!
//! It is late since an absent owner holds it, and then counts unchecked. Or a restore has lost it, and a device offers it again.
//! Either way it must not reach an object that was made while no rule stood, after the cutoff was signed.

use instep_model::{
    Body, Change, ChangeId, DeviceId, Extension, Heads, Kind, Members, Retention, Signature, SpaceId, TypeName,
};

use crate::{Cutoff, PeriodState, Safeguard};

const KEEP_MS: u64 = 100;
const STEPS: usize = 10;

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A lift tells no time.
    SilentLift,
    /// With no rule, objects go in the oldest period that is left.
    OldestPeriod,
    /// A lost cutoff comes back if the rule allows it, although that rule has only just come back too.
    RuleIsEnough,
    /// A device gives up the edits that follow a refused cutoff, and nobody signs them afresh.
    NothingIsSignedAfresh,
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Wait,
    Retain,
    Lift,
    Create,
    /// An owner logs a cutoff, and goes away.
    ExpireUnseen,
    OwnerReturns,
    Expire,
    /// The cluster loses all edits and objects. A device keeps the edits.
    Restore,
    DeviceReturns,
}

#[derive(Clone)]
struct World {
    flaw: Option<Flaw>,
    ty: TypeName,
    clock_ms: u64,
    members: Members,
    saved: Vec<Change>,
    unseen: Option<Change>,
    lost: Vec<Change>,
    /// The periods of the objects that no late cutoff may reach.
    spared: Vec<TypeName>,
}

impl World {
    fn new(flaw: Option<Flaw>, clock_ms: u64) -> Self {
        let (ty, members) = ("photo".parse().unwrap(), Members::new(SpaceId::default(), DeviceId::default()));
        Self { flaw, ty, clock_ms, members, saved: Vec::new(), unseen: None, lost: Vec::new(), spared: Vec::new() }
    }

    fn retention(&self) -> &Retention {
        self.members.retention(&self.ty)
    }

    fn sign(&self, edit: &Extension) -> Change {
        let body = Body {
            parents: Heads::one(ChangeId::default()),
            author: DeviceId::default(),
            time_ms: self.clock_ms,
            kind: Kind::Extension,
            mark: None,
            payload: edit.payload(),
            signature: Signature([0; 64]),
        };
        Change::new(self.members.tree(), body).unwrap()
    }

    fn save(&mut self, edit: Change) {
        self.members.apply(&edit);
        self.saved.push(edit);
    }

    fn due_cutoff(&self) -> Option<Change> {
        let (now_ms, end_ms) = (self.clock_ms, self.retention().due_ms(self.clock_ms)?);
        Some(self.sign(&Extension::Expire { ty: self.ty.clone(), now_ms, cutoff_ms: Some(end_ms) }))
    }

    fn retain(&mut self, keep_ms: Option<u64>) {
        let rule = keep_ms.map(|keep_ms| self.retention().next_rule(keep_ms, true, self.clock_ms));
        let mut edits = self.retention().edits_to(&self.ty, rule, self.clock_ms);
        edits.retain(|edit| self.flaw != Some(Flaw::SilentLift) || matches!(edit, Extension::Retain { .. }));
        for edit in edits {
            self.save(self.sign(&edit));
        }
    }

    fn create(&mut self) {
        self.spared.push(match self.flaw {
            Some(Flaw::OldestPeriod) => self.ty.in_period(self.retention().cutoff_ms().map_or(0, |end_ms| end_ms + 1)),
            _ => self.retention().period_for(&self.ty, self.clock_ms),
        });
    }

    fn takes_back(&self, edit: &Change) -> bool {
        let Some(Ok(Extension::Expire { now_ms, cutoff_ms: Some(end_ms), .. })) = Extension::of(edit) else {
            return true;
        };
        let periods = self.spared.iter().filter(|_| self.flaw != Some(Flaw::RuleIsEnough));
        let periods = Vec::from_iter(periods.map(|period| (period.period_end_ms(), PeriodState::Other)));
        Cutoff { now_ms, end_ms }.may_come_back(self.retention(), &periods)
    }

    /// Returns whether a lift that the device holds is in force afterwards.
    fn bring_back(&mut self) -> bool {
        let (lost, mut device) = (std::mem::take(&mut self.lost), Self::new(None, 0));
        let mut stranded = Vec::new();
        for edit in lost {
            device.save(edit.clone());
            if stranded.is_empty() && self.takes_back(&edit) { self.save(edit) } else { stranded.push(edit) }
        }
        if self.flaw != Some(Flaw::NothingIsSignedAfresh) {
            for safeguard in Safeguard::lacking(&self.members, &Vec::from_iter(&stranded)) {
                let Safeguard::Keep { ty, rule } = safeguard else { panic!("no edit names a device") };
                self.save(self.sign(&self.retention().edit_to(&ty, rule, &[])));
            }
            assert_eq!(
                Safeguard::lacking(&self.members, &Vec::from_iter(&stranded)),
                [],
                "the space would be closed again"
            );
        }
        device.retention().rule().is_some() || self.retention().rule().is_none()
    }

    /// Returns whether all is well afterwards, or `None` if the step cannot be taken.
    fn take(&mut self, step: Step) -> Option<bool> {
        self.clock_ms += 2;
        let is_any_late = self.unseen.is_some() || !self.lost.is_empty();
        match (step, self.retention().rule()) {
            (Step::Wait, Some(_)) => self.clock_ms += KEEP_MS,
            (Step::Retain, None) => self.retain(Some(KEEP_MS)),
            (Step::Lift, Some(_)) => self.retain(None),
            (Step::Create, None) if is_any_late => self.create(),
            (Step::ExpireUnseen, _) if !is_any_late => self.unseen = Some(self.due_cutoff()?),
            (Step::Expire, _) if !is_any_late => self.save(self.due_cutoff()?),
            (Step::Restore, _) if !is_any_late && !self.saved.is_empty() => {
                *self = Self { lost: self.saved.clone(), ..Self::new(self.flaw, self.clock_ms) };
            }
            (Step::OwnerReturns, _) => {
                let cutoff = self.unseen.take()?;
                self.save(cutoff);
                return Some(self.has_spared_all());
            }
            (Step::DeviceReturns, _) if !self.lost.is_empty() => {
                return Some(self.bring_back() && self.has_spared_all());
            }
            _ => return None,
        }
        Some(true)
    }

    fn has_spared_all(&mut self) -> bool {
        self.spared.drain(..).all(|period| !self.members.has_expired(&period))
    }

    /// The first story of so many `steps` that ends badly.
    fn counterexample(&self, steps: usize) -> Option<Vec<Step>> {
        use Step::*;
        let left = steps.checked_sub(1)?;
        [Wait, Retain, Lift, Create, ExpireUnseen, OwnerReturns, Expire, Restore, DeviceReturns].into_iter().find_map(
            |step| {
                let mut next = self.clone();
                let rest = if next.take(step)? { next.counterexample(left)? } else { Vec::new() };
                Some([vec![step], rest].concat())
            },
        )
    }
}

#[test]
fn no_late_cutoff_reaches_what_was_made_with_no_rule_and_no_lift_is_lost_behind_one() {
    let story = World::new(None, 1000).counterexample(STEPS);
    assert!(story.is_none(), "{story:?}");
}

#[test]
fn neither_a_shorter_rule_nor_a_repeated_lift_tells_a_time_which_would_end_a_seal_or_move_a_period() {
    let mut world = World::new(None, 1000);
    for (keep_ms, told_ms) in [(Some(KEEP_MS), 0), (Some(KEEP_MS - 1), 0), (None, 3000), (None, 3000)] {
        world.retain(keep_ms);
        assert_eq!(world.retention().told_ms(), told_ms);
        world.clock_ms += 1000;
    }
}

#[test]
fn each_part_of_the_rule_for_late_cutoffs_is_needed() {
    for flaw in [Flaw::SilentLift, Flaw::OldestPeriod, Flaw::RuleIsEnough, Flaw::NothingIsSignedAfresh] {
        println!("{flaw:?}: {:?}", World::new(Some(flaw), 1000).counterexample(STEPS).expect("the flaw does no harm"));
    }
}
