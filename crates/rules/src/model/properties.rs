//! What must hold in every state: that nothing is wrong, and that the nodes can go on from there.

use stateright::Property;

use super::{
    Rule, Scope,
    steps::{Act, Step},
    world::{ALL, Content, Id, Set, Stage, Trio, World},
};
use crate::{Side, Vote};

pub fn of(rule: &Rule) -> Vec<Property<Rule>> {
    let mut properties = vec![
        Property::always("a barrier finds a saved change", barrier_finds_saved),
        Property::always("a saved record has two copies", |_, world| has_copies(world, |content| content.record)),
        Property::always("a saved payload has two copies", |_, world| has_copies(world, |content| content.payload)),
        Property::sometimes("the change is saved", |_, world: &World| world.saved),
    ];
    // A flaw that is meant to do harm would mostly be caught holding something up first.
    if rule.flaw.is_some_and(|flaw| !super::explore::STALLS.contains(&flaw)) {
        return properties;
    }
    match rule.scope {
        Scope::Rivals | Scope::Partners => properties.extend([
            Property::always("three owners that meet end all waits and pledges", all_go_on),
            Property::always("two owners go on beside a dead one, and get their notes", two_go_on_beside_the_dead),
        ]),
        Scope::FullDisk => properties.extend([
            Property::always("two go on beside a full disk", two_go_on_beside_a_full_disk),
            Property::always("the third goes on with the one partner that it reaches", third_goes_on_with_one_partner),
        ]),
        Scope::NewOwner => properties
            .push(Property::sometimes("the new owner votes", |rule, world| is_quorum(rule, world, Id::A, Id::D))),
        Scope::DeadOwnerReplaced => {
            properties.push(Property::always("a dead owner is replaced", |rule, world: &World| {
                let is_sealed = Trio::New.nodes().iter().any(|id| world[id].stage != Stage::Old);
                is_sealed || !can_do_without_third(world, Id::A, Id::B) || new_owner_takes_over(rule, world)
            }))
        }
        Scope::LateMessages | Scope::Payload => {}
    }
    properties
}

/// Whether the two could pass a barrier, or save a change, by themselves.
fn is_quorum(rule: &Rule, world: &World, one: Id, other: Id) -> bool {
    one != other && rule.deals_with(world, one, other) && rule.deals_with(world, other, one)
}

pub fn barrier_finds_saved(rule: &Rule, world: &World) -> bool {
    let lacking = || ALL.iter().filter(|id| !world[*id].content.record);
    !world.saved || !lacking().any(|one| lacking().any(|other| is_quorum(rule, world, one, other)))
}

/// Whether the loss of one more machine would leave a copy, as soon as the guarantees allow one.
fn has_copies(world: &World, has: impl Fn(Content) -> bool) -> bool {
    let needed = if world.rewound.is_some() { 1 } else { 2 };
    !world.saved || ALL.iter().filter(|id| has(world[*id].content)).count() >= needed
}

fn pairs(nodes: Set) -> impl Iterator<Item = (Id, Id)> {
    nodes.iter().flat_map(move |one| nodes.without(one).iter().map(move |other| (one, other)))
}

/// What keeps live nodes from doing all for each other.
#[derive(Clone, Copy, Default)]
struct Trouble {
    /// This one logs nothing.
    full: Option<Id>,
    /// This one has no link with C.
    cut: Option<Id>,
}

/// Whether the `goal` is reached if the `live` nodes do all that they can for each other, and nothing else fails. Two
/// that are alone pledge.
fn comes_to(
    rule: &Rule,
    world: &World,
    live: Set,
    Trouble { full, cut }: Trouble,
    goal: impl Fn(&World) -> bool,
) -> bool {
    // A payload that no live node has is waited for, or given up as `payloads` explores.
    let has = |part: fn(Content) -> bool| live.iter().any(|id| part(world[id].content));
    if has(|content| content.record) && !has(|content| content.payload) {
        return true;
    }
    let mut world = *world;
    world.late = None;
    loop {
        let before = world;
        for act in [Act::Overtakes, Act::Answers, Act::IsReadBy, Act::Ships, Act::Acknowledges, Act::PledgesTo] {
            if goal(&world) {
                return true;
            }
            for (from, to) in pairs(live).filter(|link| cut.is_none_or(|it| ![(it, Id::C), (Id::C, it)].contains(link)))
            {
                let is_possible = match act {
                    Act::IsReadBy | Act::Ships => full != Some(to),
                    Act::Acknowledges => full != Some(from),
                    Act::PledgesTo => live.count() == 2 && rule.may_pledge(from, to),
                    _ => true,
                };
                is_possible.then(|| rule.take(&mut world, Step::Now(from, act, to)));
            }
        }
        if world == before && live.iter().all(|id| rule.take(&mut world, Step::Advance(id)).is_none()) {
            return goal(&world);
        }
    }
}

fn are_quorums(rule: &Rule, world: &World, nodes: Set) -> bool {
    pairs(nodes).all(|(one, other)| rule.deals_with(world, one, other))
}

fn all_go_on(rule: &Rule, world: &World) -> bool {
    comes_to(rule, world, rule.nodes(), Trouble::default(), |world| are_quorums(rule, world, rule.nodes()))
}

fn two_go_on_beside_a_full_disk(rule: &Rule, world: &World) -> bool {
    let all = rule.nodes();
    all.iter().all(|full| {
        let trouble = Trouble { full: Some(full), cut: None };
        comes_to(rule, world, all, trouble, |world| are_quorums(rule, world, all.without(full)))
    })
}

/// The other partner's disk may be full as well. A start that needs the missing link has to wait, and so may a payload
/// that only the other partner has.
fn third_goes_on_with_one_partner(rule: &Rule, world: &World) -> bool {
    let (all, has_read) = (rule.nodes(), |id: Id| world[id][Trio::Old].vote().has_read());
    [Id::A, Id::B].into_iter().filter(|apart| has_read(*apart)).all(|apart| {
        let (two, has_record) = (all.without(apart), all.iter().any(|id| world[id].content.record));
        let goes_on = |full| {
            comes_to(rule, world, all, Trouble { full, cut: Some(apart) }, |world| are_quorums(rule, world, two))
        };
        has_record && !two.iter().any(|id| world[id].content.payload) || goes_on(None) && goes_on(Some(apart))
    })
}

/// These are all the cases in which two owners need the third: one is bound to it, or is starting and has no note with the other.
fn can_do_without_third(world: &World, one: Id, other: Id) -> bool {
    let can = |me: Id, peer: Id| {
        let [side, back]: [Side; 2] = [(me, peer), (peer, me)].map(|(a, b)| Trio::Old.side(a, b).expect("old owners"));
        let pact = &world[me][Trio::Old];
        match pact.vote() {
            Vote::Asking => {
                world[peer][Trio::Old].kept().notes[back] && (world[peer].is_whole() || !pact.is_bound_to(side.other()))
            }
            _ => !pact.is_bound_to(side.other()) && !pact.needs_log_of(side.other()),
        }
    };
    can(one, other) && can(other, one)
}

fn two_go_on_beside_the_dead(rule: &Rule, world: &World) -> bool {
    let goes_on = |(one, other): (Id, Id)| {
        let live = Set::default().with(one).with(other);
        let has_notes = |world: &World| {
            let mut due = pairs(live).filter(|(holder, of)| rule.may_pledge(*holder, *of) && rule.is_noted(*of));
            due.all(|(holder, _)| world[holder][Trio::Old].kept().notes.0.contains(&true))
        };
        !can_do_without_third(world, one, other)
            || comes_to(rule, world, live, Trouble::default(), |world| {
                are_quorums(rule, world, live) && has_notes(world)
            })
    };
    [(Id::A, Id::B), (Id::A, Id::C), (Id::B, Id::C)].into_iter().all(goes_on)
}

fn new_owner_takes_over(rule: &Rule, world: &World) -> bool {
    let is_steady = |world: &World| world[Id::A].stage == Stage::Steady && are_quorums(rule, world, Trio::New.nodes());
    comes_to(rule, world, rule.nodes(), Trouble::default(), is_steady)
}
