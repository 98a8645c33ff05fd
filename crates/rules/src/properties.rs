//! What must hold in every state, and what must be possible.

use stateright::Property;

use crate::{
    Rule, Scope,
    world::{ALL, Content, Death, Id, Stage, World},
};

pub fn of(rule: &Rule) -> Vec<Property<Rule>> {
    let mut properties = vec![
        Property::always("a barrier finds a saved change", barrier_finds_saved),
        Property::always("a saved record has two copies", |_, world| has_copies(world, |content| content.record)),
        Property::always("a saved payload has two copies", |_, world| has_copies(world, |content| content.payload)),
        Property::sometimes("the change is saved", |_, world: &World| world.saved),
    ];
    if rule.scope == Scope::DeadOwner {
        properties.extend([
            Property::sometimes("a restart beside a dead owner goes on", |rule, world| {
                goes_on(rule, world, Id::B, |death| death.restarted && !death.both_starting)
            }),
            Property::sometimes("two restarts at once beside a dead owner go on", |rule, world| {
                goes_on(rule, world, Id::B, |death| death.both_starting)
            }),
            Property::sometimes("a rewind beside a dead owner goes on", |rule, world| {
                goes_on(rule, world, Id::B, |death| death.rewound && death.both_starting)
            }),
        ]);
    }
    if rule.changes_owners() {
        properties.push(Property::sometimes("the new owner takes over", |rule, world: &World| {
            let is_steady = world[Id::A].disk.stage == Stage::Steady && is_quorum(rule, world, Id::A, Id::D);
            is_steady && world.saved && world.rewound.is_none()
        }));
    }
    if rule.scope == Scope::DeadOwnerReplaced {
        properties.push(Property::sometimes("a dead owner is replaced through restarts", |rule, world: &World| {
            world[Id::A].disk.stage == Stage::Steady && goes_on(rule, world, Id::D, |death| death.both_starting)
        }));
    }
    properties
}

/// Whether the two could pass a barrier, or save a change, by themselves.
fn is_quorum(rule: &Rule, world: &World, one: Id, other: Id) -> bool {
    one != other && rule.deals_with(world, one, other) && rule.deals_with(world, other, one)
}

fn barrier_finds_saved(rule: &Rule, world: &World) -> bool {
    let lacking = || ALL.iter().filter(|id| !world[*id].disk.content.record);
    !world.saved || !lacking().any(|one| lacking().any(|other| is_quorum(rule, world, one, other)))
}

/// Whether the loss of one more machine would leave a copy, as soon as the guarantees allow one.
fn has_copies(world: &World, has: impl Fn(Content) -> bool) -> bool {
    let needed = if world.rewound.is_some() { 1 } else { 2 };
    !world.saved || ALL.iter().filter(|id| has(world[*id].disk.content)).count() >= needed
}

fn goes_on(rule: &Rule, world: &World, partner: Id, after: impl Fn(Death) -> bool) -> bool {
    world.death.is_some_and(after) && world.saved && is_quorum(rule, world, Id::A, partner)
}
