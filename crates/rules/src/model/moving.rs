//! A world around [`Change`] and [`Party`]: one space, one write, and a change of map that moves that space and one other.
//!
//! Nodes hear of stages at any time, from anybody, and a link stands for as long as the rule lets it. A leaver may restart. Any node may start on
//! an old disk, without the write and at any earlier stage, unless another has done so and has yet to recover. The other
//! space's owners are done as soon as it would do harm. A node that leaves is switched off when the change has ended.
//!
//! The pacts are stand-ins, which read both co-owners. So is the choice of the outcome, which `agreement` explores.

use std::fmt;

use instep_model::NodeIndex;
use stateright::{Checker, Model, Property};

use super::{explore::first_failure, steps::only_if};
use crate::{Change, Move, Outcome, Party, Proof, Stage};

const OLD: [NodeIndex; 3] = [0, 1, 2];
const OTHER: Move = Move { old: [10, 11, 12], new: [10, 11, 13] };
const STAGES: [Stage; 5] = [Stage::Before, Stage::Copying, Stage::Sealed, Stage::Ended, Stage::Withdrawn];

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A node withdraws a change that it has not seen sealed, without a vote.
    WithdrawalIsNotChosen,
    /// A sealed change is withdrawn if no node but two new owners, which may be dead, knows of a write since.
    WithdrawalFollowsTheSeal,
    /// The seal ends only the links among the new owners.
    LeaversStayLinked,
    /// Only the seal ends links.
    LinksOutlastTheEnd,
    /// The change ends once most of its new owners are done, whichever spaces they own.
    DoneAreCountedTogether,
    /// A sealed log is final at once.
    FirstSealCounts,
    /// So is that of a node which has started since, and has not read its old co-owners.
    StartersLogCounts,
    /// The log of such a node counts as unproven even if it stays, and so may yet recover.
    StayersLogIsUnproven,
    /// A newcomer that has not seen the seal takes it that it has never vouched for anything.
    NewcomerTrustsItsStage,
    /// A node that has missed the old logs votes once the change has ended.
    LatecomerGoesOn,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    party: Party,
    has_write: bool,
    /// The co-owners that it has yet to read, among the old owners and among the new, one bit each.
    unread_old: u8,
    unread_new: u8,
}

impl Node {
    fn is_whole_among_old(&self) -> bool {
        self.unread_old == 0
    }

    /// A starting node first asks both co-owners, and so hears of a seal that it has forgotten.
    fn acknowledges(&self) -> bool {
        if self.party.stage().is_past_seal() { self.unread_new == 0 } else { self.is_whole_among_old() }
    }

    fn votes(&self) -> bool {
        self.party.may_vote(self.is_whole_among_old(), self.unread_new == 0)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    /// For each stage, whether any node has ever reached it. Some other node of the cluster may remember that.
    reached: [bool; STAGES.len()],
    chosen: Option<Outcome>,
    /// The nodes that have ever said that they are done, one bit each.
    done: u8,
    is_saved: bool,
    rewound: Option<NodeIndex>,
    rewinds: u8,
}

impl World {
    fn node(&self, id: NodeIndex) -> &Node {
        &self.nodes[usize::from(id)]
    }

    fn node_mut(&mut self, id: NodeIndex) -> &mut Node {
        &mut self.nodes[usize::from(id)]
    }

    fn has_reached(&self, stage: Stage) -> bool {
        self.reached[stage as usize]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Choose(Outcome),
    Advance(NodeIndex),
    Hear(NodeIndex, Stage),
    Read { reader: NodeIndex, peer: NodeIndex },
    Save { taker: NodeIndex, second: NodeIndex },
    Rewind(NodeIndex, Stage),
    RestartLeavers,
}

/// Unproven logs multiply the states, so with several newcomers they are explored apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scope {
    All,
    /// No leaver restarts, and no unproven log counts.
    FinalLogs,
    /// Only the old owners save, and only one newcomer takes any step.
    OneReader,
}

struct Rule {
    scope: Scope,
    watched: Move,
    change: Change,
    /// How often a node may start on an old disk, if there is a limit.
    most_rewinds: Option<u8>,
    flaw: Option<Flaw>,
}

impl fmt::Debug for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} in {:?} with {:?}", self.watched, self.scope, self.flaw)
    }
}

impl Rule {
    fn new(newcomers: NodeIndex, most_rewinds: Option<u8>, flaw: Option<Flaw>) -> Self {
        let watched = Move { old: OLD, new: OLD.map(|id| id + newcomers) };
        Self { scope: Scope::All, watched, change: Change::of([watched, OTHER]), most_rewinds, flaw }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn ids(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        0..=if self.scope == Scope::OneReader { OLD.len() as NodeIndex } else { self.watched.new[2] }
    }

    fn leavers(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        0..self.watched.new[0]
    }

    fn start(&self, id: NodeIndex, stage: Stage) -> Node {
        let co_owners = |owners: [NodeIndex; 3]| {
            self.ids()
                .filter(|other| owners.contains(&id) && owners.contains(other) && *other != id)
                .map(|other| 1 << other)
                .sum()
        };
        let party = Party::start(id, self.watched, stage);
        Node { party, has_write: false, unread_old: co_owners(OLD), unread_new: co_owners(self.watched.new) }
    }

    fn owns(&self, world: &World, id: NodeIndex) -> bool {
        self.watched.owners(world.node(id).party.stage()).contains(&id)
    }

    fn are_linked(&self, world: &World, ends: [NodeIndex; 2]) -> bool {
        let [from, to] = ends.map(|id| world.node(id).party.stage());
        let is_spared = self.has(Flaw::LeaversStayLinked) && ends.iter().any(|id| !self.watched.new.contains(id))
            || self.has(Flaw::LinksOutlastTheEnd) && from.is_past_seal() && to.is_past_seal();
        ends[0] != ends[1] && (from == to || is_spared || !self.change.ends_link(ends[0], ends[1]))
    }

    /// Whether a node takes the other's word in the space. It goes by its own stage alone.
    fn counts_on(&self, world: &World, id: NodeIndex, other: NodeIndex) -> bool {
        let is_co_owner = self.watched.owners(world.node(id).party.stage()).contains(&other);
        world.node(id).votes() && is_co_owner && self.are_linked(world, [id, other])
    }

    fn enter(&self, world: &mut World, id: NodeIndex, stage: Stage) {
        world.reached[stage as usize] = true;
        let node = world.node_mut(id);
        let has_old_logs = node.party.has_old_logs(node.is_whole_among_old());
        if node.party.enter(stage, has_old_logs) && !self.has(Flaw::LatecomerGoesOn) {
            node.unread_new = self.start(id, stage).unread_new;
        }
        if stage == Stage::Ended {
            node.unread_old = 0;
            node.has_write &= self.watched.new.contains(&id);
        }
    }

    fn next_stage(&self, world: &World, stage: Stage) -> Option<Stage> {
        let is_done = |id| OTHER.has(id) || world.done & 1 << id != 0;
        match stage {
            Stage::Copying if self.has(Flaw::WithdrawalIsNotChosen) && world.chosen.is_none() => Some(Stage::Withdrawn),
            Stage::Sealed if self.has(Flaw::WithdrawalFollowsTheSeal) => {
                let mut living = self.ids().filter(|id| !self.watched.new[1..].contains(id));
                living.all(|id| !world.node(id).has_write).then_some(Stage::Withdrawn)
            }
            Stage::Sealed if self.has(Flaw::DoneAreCountedTogether) && world.done != 0 => Some(Stage::Ended),
            _ => self.change.next(stage, world.chosen, is_done),
        }
    }

    fn read(&self, world: &mut World, id: NodeIndex, peer: NodeIndex) {
        let (sender, is_owner) = (*world.node(peer), self.owns(world, id));
        let mut party = sender.party;
        if self.has(Flaw::FirstSealCounts) {
            party.note_co_owner_at_stage();
        }
        let mut proof = party.proof(sender.is_whole_among_old() || self.has(Flaw::StartersLogCounts));
        if self.has(Flaw::StayersLogIsUnproven) && proof == Proof::Nothing && party.proof(true) == Proof::Final {
            proof = Proof::Unproven;
        } else if self.scope == Scope::FinalLogs && proof == Proof::Unproven {
            proof = Proof::Nothing;
        }
        let node = world.node_mut(id);
        if OLD.contains(&peer) {
            node.party.note_co_owner_at_stage();
        }
        node.party.note_read(peer, proof);
        // What a newcomer copies only spares time, so it is left out.
        if is_owner {
            node.has_write |= sender.has_write;
            node.unread_old &= !(1 << peer);
            node.unread_new &= !(1 << peer);
        }
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Choose(outcome) => only_if(world.chosen.replace(outcome).is_none())?,
            Step::Advance(id) => self.enter(world, id, self.next_stage(world, world.node(id).party.stage())?),
            Step::Hear(id, stage) => {
                only_if(world.has_reached(stage) && stage > world.node(id).party.stage())?;
                self.enter(world, id, stage);
            }
            Step::Read { reader, peer } => {
                only_if(self.are_linked(world, [reader, peer]))?;
                self.read(world, reader, peer);
            }
            Step::Save { taker, second } => {
                only_if(self.scope != Scope::OneReader || !world.node(taker).party.stage().is_past_seal())?;
                only_if(!world.is_saved && self.counts_on(world, taker, second) && world.node(second).acknowledges())?;
                world.node_mut(taker).has_write = true;
                world.node_mut(second).has_write = true;
                world.is_saved = true;
            }
            Step::Rewind(id, stage) => {
                only_if(world.has_reached(stage) && stage <= world.node(id).party.stage())?;
                only_if(world.rewound.replace(id).is_none_or(|other| other == id))?;
                world.rewinds += u8::from(self.most_rewinds.is_some());
                only_if(self.most_rewinds.is_none_or(|most| world.rewinds <= most))?;
                *world.node_mut(id) = self.start(id, stage);
            }
            Step::RestartLeavers => {
                only_if(self.scope != Scope::FinalLogs)?;
                for id in self.leavers() {
                    let node = world.node_mut(id);
                    only_if(node.party.stage() == Stage::Sealed)?;
                    *node = Node { has_write: node.has_write, ..self.start(id, Stage::Sealed) };
                }
            }
        }
        self.review(world);
        Some(())
    }

    /// Draws the conclusions that need no message.
    fn review(&self, world: &mut World) {
        for id in self.ids() {
            let node = world.node_mut(id);
            let trusts_its_stage = self.has(Flaw::NewcomerTrustsItsStage) && !OLD.contains(&id);
            if node.party.has_never_vouched(node.is_whole_among_old())
                || trusts_its_stage && !node.party.stage().is_past_seal()
            {
                node.unread_new = 0;
            }
            let is_done = node.party.has_old_logs(node.is_whole_among_old());
            if is_done || world.has_reached(Stage::Ended) {
                world.done |= 1 << id;
            }
        }
        world.rewound = world.rewound.filter(|id| !self.has_recovered(world, *id));
    }

    /// Whether another node may lose its disk now. A leaver that has forgotten the end could bear out a second old disk.
    fn has_recovered(&self, world: &World, id: NodeIndex) -> bool {
        let node = world.node(id);
        let is_spare = if OLD.contains(&id) {
            node.party.stage() == Stage::Ended && !self.owns(world, id)
        } else {
            !world.has_reached(Stage::Sealed)
        };
        is_spare || node.votes() && (node.is_whole_among_old() || node.party.stage() == Stage::Ended)
    }

    fn barriers_find_the_write(&self, world: &World) -> bool {
        let misses_it = |id: &NodeIndex| world.is_saved && world.node(*id).votes() && !world.node(*id).has_write;
        let lacking = || self.ids().filter(misses_it);
        !lacking().any(|one| lacking().any(|other| self.counts_on(world, one, other)))
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    /// The rule treats the first two stages alike, so all begin at the second.
    fn init_states(&self) -> Vec<World> {
        let nodes = self.ids().map(|id| self.start(id, Stage::Copying)).collect();
        let reached = STAGES.map(|stage| stage == Stage::Copying);
        let mut world = World { nodes, reached, chosen: None, done: 0, is_saved: false, rewound: None, rewinds: 0 };
        for id in self.ids() {
            for peer in OLD {
                self.read(&mut world, id, peer);
            }
        }
        self.review(&mut world);
        vec![world]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Outcome::Seal, Outcome::Withdrawal].map(Step::Choose));
        steps.push(Step::RestartLeavers);
        for id in self.ids() {
            steps.push(Step::Advance(id));
            steps.extend(STAGES.into_iter().flat_map(|stage| [Step::Hear(id, stage), Step::Rewind(id, stage)]));
            for other in self.ids() {
                steps.extend([Step::Read { reader: id, peer: other }, Step::Save { taker: id, second: other }]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.scope == Scope::OneReader {
            return vec![Property::always("the old logs have a saved write", |_, world: &World| {
                let lacks_it = |node: &Node| node.party.has_old_logs(node.is_whole_among_old()) && !node.has_write;
                !world.is_saved || !world.nodes.iter().any(lacks_it)
            })];
        }
        vec![
            Property::always("a barrier finds a saved write", Self::barriers_find_the_write),
            Property::always("some node has a saved write", |_, world: &World| {
                !world.is_saved || world.nodes.iter().any(|node| node.has_write)
            }),
            Property::sometimes("it ends beside a dead old owner", |rule: &Self, world: &World| {
                let is_at_end =
                    |id: &NodeIndex| world.node(*id).party.stage() == Stage::Ended && world.node(*id).votes();
                world.node(OLD[0]).party.stage() == Stage::Copying && rule.watched.new.iter().all(is_at_end)
            }),
            Property::sometimes("the old owners go on after a withdrawal", |_, world: &World| {
                OLD.iter().all(|id| world.node(*id).party.stage() == Stage::Withdrawn && world.node(*id).votes())
            }),
        ]
    }
}

fn holds(scope: Scope, newcomers: NodeIndex, most_rewinds: Option<u8>) {
    let (explored, counterexample) = first_failure(Rule { scope, ..Rule::new(newcomers, most_rewinds, None) });
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

#[test]
fn one_owner_changes_safely_however_often_disks_go_back() {
    holds(Scope::All, 1, None);
}

#[test]
fn two_owners_change_safely() {
    holds(Scope::FinalLogs, 2, Some(1));
    holds(Scope::OneReader, 2, None);
}

#[test]
fn all_three_owners_change_safely() {
    holds(Scope::FinalLogs, 3, Some(1));
    holds(Scope::OneReader, 3, None);
}

#[test]
fn each_part_of_the_rule_for_moves_is_needed() {
    use Flaw::*;
    let around_the_seal = [WithdrawalIsNotChosen, LeaversStayLinked, FirstSealCounts, StartersLogCounts];
    for flaw in around_the_seal.into_iter().chain([DoneAreCountedTogether, NewcomerTrustsItsStage, LatecomerGoesOn]) {
        let rule = |newcomers| Rule { scope: Scope::FinalLogs, ..Rule::new(newcomers, None, Some(flaw)) };
        let counterexample = (1..=2).find_map(|newcomers| first_failure(rule(newcomers)).1);
        println!("{flaw:?}: {}", counterexample.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
    let rule = Rule { scope: Scope::FinalLogs, ..Rule::new(2, Some(0), Some(WithdrawalFollowsTheSeal)) };
    println!("WithdrawalFollowsTheSeal: {}", first_failure(rule).1.expect("it does harm"));
    let rule = Rule { scope: Scope::OneReader, ..Rule::new(2, None, Some(StayersLogIsUnproven)) };
    assert!(first_failure(rule).1.is_some());
}

/// Without [`Proof::Unproven`], a power cut at the seal would stop the space for good.
#[test]
fn a_change_ends_although_all_leavers_have_restarted_at_the_seal() {
    for newcomers in 1..=3 {
        let rule = Rule::new(newcomers, None, None);
        let mut steps = vec![Step::Save { taker: 0, second: 1 }, Step::Choose(Outcome::Seal)];
        steps.extend(rule.ids().map(Step::Advance).chain([Step::RestartLeavers]));
        for reader in rule.ids().chain(rule.ids()) {
            steps.extend(OLD.map(|peer| Step::Read { reader, peer }));
        }
        let mut world = rule.init_states().remove(0);
        for step in steps.into_iter().chain(rule.ids().map(Step::Advance)) {
            world = rule.next_state(&world, step).unwrap_or(world);
        }
        for node in rule.watched.new.map(|id| world.node(id)) {
            assert!(node.party.stage() == Stage::Ended && node.votes() && node.has_write, "{newcomers} newcomers");
        }
    }
}

/// This takes two newcomers and twenty steps, so they are written out.
#[test]
fn an_owner_that_has_dropped_the_space_is_not_read_as_an_old_owner() {
    use Step::*;
    let read = |reader, peer| Read { reader, peer };
    let seal = [
        Choose(Outcome::Seal),
        Save { taker: 1, second: 2 },
        Advance(0),
        Advance(1),
        Advance(2),
        Advance(3),
        Advance(4),
    ];
    let done_and_lost =
        [read(0, 1), read(1, 0), read(2, 0), Rewind(2, Stage::Sealed), read(2, 0), read(2, 3), read(2, 4)];
    let end = [read(4, 0), read(3, 0), read(3, 1), Advance(1), read(2, 1), read(4, 2)];
    for flaw in [None, Some(Flaw::LinksOutlastTheEnd)] {
        let rule = Rule::new(2, None, flaw);
        let mut world = rule.init_states().remove(0);
        for step in seal.into_iter().chain(done_and_lost).chain(end) {
            world = rule.next_state(&world, step).unwrap_or(world);
        }
        assert_eq!(rule.barriers_find_the_write(&world), flaw.is_none());
    }
}
