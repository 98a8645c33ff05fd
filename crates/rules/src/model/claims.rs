//! A small world around [`Contest`] and [`Claimer`]: three owners and one name, for which owners 0 and 1 each have a put.
//!
//! An owner that is down or cut off takes no step. Any may restart with what it has stored, or on an empty disk if the others have
//! recovered. Two-owner mode may leave out owner 0 or 2, and owner 0 may be replaced.

use stateright::{Checker, Model, Property};

use super::{explore::first_failure, steps::only_if};
use crate::{Claimer, Contest};

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    QuestionBringsNoClaim,
    AnswerBringsOwnClaimsOnly,
    LeastRankWinsAtOnce,
    OpenClaimIsForgotten,
    RestartClosesClaim,
    LeavingClosesClaim,
    ForgottenBeforeFsync,
    PartnersStoreLazily,
}

type Id = usize;
/// A bit for each owner, or for its put or claim.
type Set = u8;
const ALL: Set = 0b111;

fn bit(id: Id) -> Set {
    1 << id
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Claim {
    #[default]
    Unmade,
    Made,
    Checked,
    Closed,
    Orphaned,
    Left,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Owner {
    claims: Set,
    stored_claims: Set,
    log: Set,
    stored_log: Set,
    /// Those that it has not read since its start.
    unread: Set,
    is_starting: bool,
    is_wiped: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    owners: [Owner; 3],
    claims: [Claim; 2],
    /// In two-owner mode: the third.
    left_out: Option<Id>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Claim(Id),
    /// The first asks the second, and is answered.
    Check(Id, Id),
    Decide(Id),
    /// An owner asks these co-owners, and forgets a claim if it may.
    Forget {
        owner: Id,
        claim: Id,
        asked: Set,
    },
    Fsync(Id),
    Restart {
        owner: Id,
        is_wiped: bool,
    },
    LeaveOut(Id),
    Replace,
}

#[derive(Debug)]
struct Rule(Option<Flaw>);

impl World {
    fn is_quorum(&self, one: Id, other: Id) -> bool {
        [one, other].iter().all(|id| !self.owners[*id].is_starting && self.left_out != Some(*id))
    }

    fn logged(&self) -> Set {
        self.owners.iter().fold(0, |all, owner| all | owner.log)
    }
}

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn hear(&self, world: &mut World, id: Id, claims: Set) {
        let owner = &mut world.owners[id];
        owner.claims |= claims;
        if world.left_out.is_some_and(|third| third != id) && !self.has(Flaw::PartnersStoreLazily) {
            owner.stored_claims |= claims;
        }
    }

    fn read(&self, world: &mut World, reader: Id, source: Id) {
        let told = if self.has(Flaw::AnswerBringsOwnClaimsOnly) { bit(source) } else { ALL };
        self.hear(world, reader, world.owners[source].claims & told);
        world.owners[reader].log |= world.owners[source].log;
    }

    fn check(&self, world: &mut World, asker: Id, asked: Id) {
        if !self.has(Flaw::QuestionBringsNoClaim) {
            self.hear(world, asked, world.owners[asker].claims & bit(asker));
        }
        self.read(world, asker, asked);
        if world.claims.get(asker) == Some(&Claim::Made) && world.is_quorum(asker, asked) {
            world.claims[asker] = Claim::Checked;
        }
        let has_receipt = world.left_out == Some(3 - asker - asked) && !world.owners[asked].is_wiped;
        let owner = &mut world.owners[asker];
        owner.unread &= !bit(asked);
        if owner.is_starting && (owner.unread == 0 || has_receipt) {
            *owner = Owner { stored_log: owner.log, is_starting: false, is_wiped: false, ..*owner };
        }
    }

    fn decide(&self, world: &mut World, id: Id) -> Option<()> {
        only_if(world.claims[id] == Claim::Checked)?;
        let owner = &mut world.owners[id];
        let known = (0..2).filter(|claim| owner.claims & bit(*claim) != 0);
        match Contest::of((id, id), known.map(|claim| (claim, claim))) {
            _ if owner.log != 0 => {}
            Contest::Waits if !self.has(Flaw::LeastRankWinsAtOnce) => return None,
            Contest::Won | Contest::Waits => owner.log = bit(id),
            Contest::Yields => {}
        }
        world.claims[id] = Claim::Closed;
        Some(())
    }

    fn forget(&self, world: &mut World, id: Id, claim: Id, asked: Set) -> Option<()> {
        only_if(world.owners[id].claims & bit(claim) != 0 && !world.owners[id].is_starting)?;
        let mut answered = bit(id);
        for other in (0..3).filter(|other| asked & bit(*other) != 0) {
            only_if(other != id && !world.owners[other].is_starting)?;
            self.check(world, id, other);
            answered |= bit(other);
        }
        let claimer = match world.claims[claim] {
            Claim::Left if self.has(Flaw::LeavingClosesClaim) => Claimer::HasClosed,
            Claim::Left => Claimer::HasLeft,
            _ if answered & bit(claim) == 0 => Claimer::MayLog,
            Claim::Orphaned if !self.has(Flaw::RestartClosesClaim) => {
                Claimer::HasRestarted { has_read_all: world.owners[claim].unread == 0 }
            }
            Claim::Made | Claim::Checked if !self.has(Flaw::OpenClaimIsForgotten) => Claimer::MayLog,
            _ => Claimer::HasClosed,
        };
        only_if(claimer.settles_claim(answered == ALL))?;
        let owner = &mut world.owners[id];
        if !self.has(Flaw::ForgottenBeforeFsync) {
            owner.stored_log = owner.log;
        }
        owner.claims &= !bit(claim);
        owner.stored_claims = owner.claims;
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let have_all_recovered = world.owners.iter().all(|owner| !owner.is_starting);
        match step {
            Step::Claim(id) => {
                only_if(world.claims[id] == Claim::Unmade && !world.owners[id].is_starting)?;
                world.claims[id] = Claim::Made;
                self.hear(world, id, bit(id));
            }
            Step::Check(asker, asked) => self.check(world, asker, asked),
            Step::Decide(id) => self.decide(world, id)?,
            Step::Forget { owner, claim, asked } => self.forget(world, owner, claim, asked)?,
            Step::Fsync(id) => world.owners[id].stored_log = world.owners[id].log,
            Step::Restart { owner: id, is_wiped } => {
                only_if(!is_wiped || have_all_recovered)?;
                let disk = if is_wiped { Owner { is_wiped, ..Owner::default() } } else { world.owners[id] };
                let (claims, log) = (disk.stored_claims, disk.stored_log);
                world.owners[id] = Owner { claims, log, unread: ALL & !bit(id), is_starting: true, ..disk };
                if let Some(claim @ (Claim::Made | Claim::Checked | Claim::Closed)) = world.claims.get_mut(id) {
                    *claim = Claim::Orphaned;
                }
            }
            Step::LeaveOut(third) => {
                let (one, other) = ((third + 1) % 3, (third + 2) % 3);
                only_if(world.left_out.is_none() && world.is_quorum(one, other))?;
                world.left_out = Some(third);
                for (reader, source) in [(one, other), (other, one)] {
                    self.read(world, reader, source);
                    let owner = &mut world.owners[reader];
                    *owner = Owner { stored_claims: owner.claims, stored_log: owner.log, ..*owner };
                }
            }
            Step::Replace => {
                only_if(world.claims[0] != Claim::Left && world.is_quorum(1, 2))?;
                let old = std::mem::take(&mut world.owners[0]);
                world.claims[0] = Claim::Left;
                world.left_out = None;
                self.read(world, 0, 1);
                self.read(world, 0, 2);
                // The old owner can ship until the change ends, which all store.
                world.owners[2].log |= old.log;
                for owner in &mut world.owners {
                    *owner = Owner { stored_claims: owner.claims, stored_log: owner.log, ..*owner };
                }
            }
        }
        Some(())
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Claim(0), Step::Claim(1), Step::Decide(0), Step::Decide(1), Step::Replace]);
        steps.extend([Step::LeaveOut(0), Step::LeaveOut(2)]);
        for owner in 0..3 {
            steps.push(Step::Fsync(owner));
            steps.extend([1, 2].map(|further| Step::Check(owner, (owner + further) % 3)));
            steps.extend([false, true].map(|is_wiped| Step::Restart { owner, is_wiped }));
            for claim in 0..2 {
                steps.extend((0..ALL).map(|asked| Step::Forget { owner, claim, asked }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        // Nothing else asks whom a recovered owner has read, so this saves states.
        for (id, owner) in next.owners.iter_mut().enumerate() {
            if !owner.is_starting && next.claims.get(id) != Some(&Claim::Orphaned) {
                owner.unread = 0;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one put is logged", |_, world: &World| world.logged().count_ones() <= 1),
            // Writes wait for a deletion by this, a rule for a cutoff, and a revocation learns of a grant.
            Property::always("each quorum knows of a logged record, or of its claim", |_, world: &World| {
                let known = |id: Id| world.owners[id].claims | world.owners[id].log;
                let mut quorums =
                    [(0, 1), (0, 2), (1, 2)].into_iter().filter(|(one, other)| world.is_quorum(*one, *other));
                quorums.all(|(one, other)| world.logged() & !(known(one) | known(other)) == 0)
            }),
            Property::always("two rivals do not wait for each other", |rule: &Self, world: &World| {
                world.claims != [Claim::Checked; 2] || (0..2).any(|id| rule.decide(&mut { *world }, id).is_some())
            }),
            Property::sometimes("a name is free again after its claimer's restart", |_, world: &World| {
                world.claims[0] == Claim::Orphaned && world.logged() == bit(1)
            }),
        ]
    }
}

#[test]
fn at_most_one_first_put_of_a_name_is_logged() {
    let (explored, counterexample) = first_failure(Rule(None));
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

#[test]
fn each_part_of_the_rule_for_claims_is_needed() {
    use Flaw::*;
    for flaw in [
        QuestionBringsNoClaim,
        AnswerBringsOwnClaimsOnly,
        LeastRankWinsAtOnce,
        OpenClaimIsForgotten,
        RestartClosesClaim,
        LeavingClosesClaim,
        ForgottenBeforeFsync,
        PartnersStoreLazily,
    ] {
        println!("{flaw:?}: {}", first_failure(Rule(Some(flaw))).1.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}
