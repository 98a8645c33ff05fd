//! A world around [`Agreement`]: three voters, two rival proposals, and gossip in any order.
//!
//! One of them may lose its disk, once. Each [`Scope`] adds something to that.

use std::collections::BTreeMap;

use stateright::{Checker, Model, Property};

use super::{explore::first_failure, steps::only_if};
use crate::{Agreement, Tally, Witness};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const VOTERS: usize = 3;

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A starting node votes once it has read one witness.
    OneWitnessIsEnough,
    /// Only a node's own vote is stored before it is told.
    HearsayIsNotStored,
    /// A node tells its votes to one that is no witness.
    TellsAnybody,
    /// It takes votes from such a node.
    HearsAnybody,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// At first only B has the greater proposal. The votes may split, and the nodes try a second time. In the other scopes
    /// each favours any proposal, and they stop after the first try.
    Splits,
    /// B restarts at any time, and forgets what it has not stored.
    Restarts,
    /// A may pledge to B, and then starts without reading C.
    Pledges,
    /// A and C are not peers, although they can reach each other.
    Sparse,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Node {
    memory: Agreement<bool>,
    disk: Agreement<bool>,
    unread: [bool; VOTERS],
}

impl Node {
    fn tallies(&self) -> Vec<Tally<bool>> {
        self.memory.clone().tell(0, Witness::Read).tallies
    }

    fn store(&mut self) {
        // That makes it forget that it has anything to store.
        self.memory.tell(0, Witness::Read);
        self.disk.clone_from(&self.memory);
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Pledge {
    #[default]
    None,
    Given,
    /// B has read A since, and holds its note.
    Noted,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; VOTERS],
    pledge: Pledge,
    has_lost_a_disk: bool,
    /// For each proposal, whether any node has ever seen it chosen. It may have acted on that at once.
    chosen: [bool; 2],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Vote { node: usize, favourite: bool },
    Tell { from: usize, to: usize },
    Restart(usize),
    Wipe(usize),
    Pledge(Pledge),
}

#[derive(Debug, Clone, Copy)]
struct Rule {
    scope: Scope,
    /// In how many the nodes vote.
    steps: crate::Step,
    flaw: Option<Flaw>,
}

impl Rule {
    fn new(scope: Scope, flaw: Option<Flaw>) -> Self {
        Self { scope, steps: if scope == Scope::Splits { 4 } else { 2 }, flaw }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn are_peers(&self, one: usize, other: usize) -> bool {
        one != other && (self.scope != Scope::Sparse || one == B || other == B)
    }

    fn witness(&self, world: &World, node: usize, other: usize) -> Witness {
        if world.nodes[node].unread[other] {
            Witness::Unread
        } else if !self.are_peers(node, other) || [node, other] == [A, C] && world.pledge != Pledge::None {
            Witness::No
        } else {
            Witness::Read
        }
    }

    fn tell(&self, world: &mut World, from: usize, to: usize) {
        let receiver = if self.has(Flaw::TellsAnybody) { Witness::Read } else { self.witness(world, from, to) };
        let sender = if self.has(Flaw::HearsAnybody) { Witness::Read } else { self.witness(world, to, from) };
        let told = world.nodes[from].memory.tell(from as u16, receiver);
        if told.must_store_first && !self.has(Flaw::HearsayIsNotStored) {
            world.nodes[from].store();
        }
        world.nodes[to].memory.hear(sender, &told.tallies);
        if self.scope != Scope::Restarts || to != B {
            world.nodes[to].store();
        }
        world.nodes[to].unread[from] = false;
        if self.has(Flaw::OneWitnessIsEnough) {
            world.nodes[to].unread = [false; VOTERS];
        }
    }

    fn restart(&self, world: &mut World, node: usize) {
        let is_spared = |other| [node, other] == [A, C] && world.pledge == Pledge::Noted;
        world.nodes[node].unread = std::array::from_fn(|other| self.are_peers(node, other) && !is_spared(other));
        world.nodes[node].memory = world.nodes[node].disk.clone();
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Vote { node, favourite } => {
                only_if(Witness::allow_voting((0..VOTERS).map(|other| self.witness(world, node, other))))?;
                let knows_greater =
                    || node == B || world.nodes[node].tallies().iter().any(|it| it.proposal == Some(true));
                only_if(self.scope != Scope::Splits || favourite == knows_greater())?;
                let (voter, me) = (&mut world.nodes[node], node as u16);
                only_if(voter.memory.vote(me, VOTERS, favourite) && !voter.memory.has_vote(self.steps, me))?;
                voter.store();
            }
            Step::Tell { from, to } => self.tell(world, from, to),
            Step::Restart(node) => {
                only_if(self.scope == Scope::Restarts && node == B)?;
                self.restart(world, node);
            }
            Step::Wipe(node) => {
                only_if(node == A || matches!(self.scope, Scope::Pledges | Scope::Sparse))?;
                only_if(!std::mem::replace(&mut world.has_lost_a_disk, true))?;
                world.nodes[node].disk = Agreement::default();
                self.restart(world, node);
            }
            Step::Pledge(next) => {
                only_if(self.scope == Scope::Pledges && world.nodes[A].unread == [false; VOTERS])?;
                world.pledge = next;
                if next == Pledge::Noted {
                    self.tell(world, A, B);
                    world.nodes[B].store();
                }
            }
        }
        for proposal in world.nodes.iter().filter_map(|node| node.memory.chosen(VOTERS)) {
            world.chosen[usize::from(proposal)] = true;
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
        for node in 0..VOTERS {
            steps.extend([false, true].map(|favourite| Step::Vote { node, favourite }));
            steps.extend((0..VOTERS).filter(|to| *to != node).map(|to| Step::Tell { from: node, to }));
            steps.extend([Step::Restart(node), Step::Wipe(node)]);
        }
        steps.extend([Pledge::None, Pledge::Given, Pledge::Noted].map(Step::Pledge));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one proposal is ever chosen", |_, world: &World| world.chosen != [true; 2]),
            Property::always("no node is known to have voted twice in a step", |_, world: &World| {
                let tallies = world.nodes.iter().flat_map(Node::tallies);
                let mut seen = BTreeMap::new();
                tallies.into_iter().all(|Tally { step, proposal, voters }| {
                    voters.iter().all(|voter| *seen.entry((step, *voter)).or_insert(proposal) == proposal)
                })
            }),
            Property::sometimes("two choose without the third", |_, world: &World| {
                world.chosen != [false; 2] && world.has_lost_a_disk && world.nodes[C] == Node::default()
            }),
        ]
    }
}

fn holds(scope: Scope) {
    let (explored, counterexample) = first_failure(Rule::new(scope, None));
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

#[test]
fn one_proposal_is_chosen_although_the_votes_split() {
    holds(Scope::Splits);
}

#[test]
fn one_proposal_is_chosen_however_nodes_restart() {
    holds(Scope::Restarts);
}

#[test]
fn one_proposal_is_chosen_although_a_pledged_node_starts_without_the_third() {
    holds(Scope::Pledges);
}

#[test]
fn one_proposal_is_chosen_although_not_all_voters_are_peers() {
    holds(Scope::Sparse);
}

#[test]
fn each_part_of_the_rule_for_votes_is_needed() {
    for (scope, flaw) in [
        (Scope::Restarts, Flaw::OneWitnessIsEnough),
        (Scope::Restarts, Flaw::HearsayIsNotStored),
        (Scope::Pledges, Flaw::TellsAnybody),
    ] {
        let counterexample = first_failure(Rule::new(scope, Some(flaw))).1;
        println!("{flaw:?}: {}", counterexample.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}

/// This takes a pledge and a second try, which no scope can afford. So its steps are written out.
#[test]
fn a_pledged_node_takes_no_votes_from_the_third() {
    let (vote, tell) = (|node, favourite| Step::Vote { node, favourite }, |from, to| Step::Tell { from, to });
    let with_c = [vote(A, false), tell(A, B), tell(B, C), vote(C, false), vote(C, false), tell(C, A), vote(A, false)];
    let split = [Step::Wipe(A), vote(B, true), vote(B, true), tell(B, A), vote(A, true)];
    let with_b = [vote(A, true), tell(A, B), vote(B, true), vote(B, true), tell(B, A), vote(A, true)];
    for flaw in [None, Some(Flaw::HearsAnybody)] {
        let rule = Rule { steps: 4, ..Rule::new(Scope::Pledges, flaw) };
        let mut world = World { pledge: Pledge::Noted, ..World::default() };
        for step in with_c.into_iter().chain(split).chain(with_b) {
            world = rule.next_state(&world, step).unwrap_or(world);
        }
        assert_eq!(world.chosen, [flaw.is_some(), true]);
    }
}
