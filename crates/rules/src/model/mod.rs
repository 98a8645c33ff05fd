//! A small world around [`Pact`](crate::Pact), which `cargo test` explores in full.
//!
//! It has one space and one change, since the rule treats every change alike. Any node may restart at any moment, any
//! number of times. It may come back with a rewound disk, unless another has done so and is not whole yet. A node that is
//! down, frozen or cut off is one that takes no step.
//!
//! The pacts are the node's own code. Logs, links and the stages of a change of owners are stand-ins: `world` is their
//! state, and `steps` what they do. `properties` says what must hold, and `flaws` takes one part of the rule out.
//! `payloads` is a world of its own, for when a node may go on without a payload. So is `refusals`, for when a refusal is final.
//! And so is `deletions`, for when a dead record may go, and `claims`, for rival puts of one name.
//! `agreement` is for choosing a map, and `moving` for changes of map that leave other groups alone. `cutoffs` is for late ones.
//! `deposits` is for the payload of a change that only one log has.

mod agreement;
mod claims;
mod cutoffs;
mod deletions;
mod deposits;
mod explore;
mod flaws;
mod moving;
mod owners;
mod payloads;
mod properties;
mod refusals;
mod steps;
mod world;

use flaws::Flaw;
use stateright::{Model, Property};
use steps::Step;
use world::{Id, World};

/// What is explored, beside restarts, rewinds and pledges.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// A and B may pledge to each other, and two nodes may be starting at once.
    Partners,
    /// A may pledge to either of the others, and they to A.
    Rivals,
    /// One message at a time may be late, and may outlive its sender.
    LateMessages,
    /// The change has a large payload, which travels apart from its record. A word that it is held may be late.
    Payload,
    /// The same, and a partner may be excused from reading the third.
    FullDisk,
    /// D takes the place of C, to which A may pledge. It ends with the seal.
    NewOwner,
    /// C is dead, and D takes its place.
    DeadOwnerReplaced,
}

/// The rule within a scope, as it is or with a flaw.
#[derive(Debug, Clone, Copy)]
struct Rule {
    scope: Scope,
    flaw: Option<Flaw>,
}

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Each further pair that may pledge multiplies the states.
    fn may_pledge(&self, one: Id, other: Id) -> bool {
        let is = |a, b| (one, other) == (a, b) || (one, other) == (b, a);
        is(Id::A, Id::B) && self.scope != Scope::NewOwner
            || is(Id::A, Id::C) && matches!(self.scope, Scope::Rivals | Scope::NewOwner)
    }

    /// Whether notes are kept on a node. One serves the start of that node alone.
    fn is_noted(&self, id: Id) -> bool {
        id == Id::A || matches!(self.scope, Scope::Partners | Scope::DeadOwnerReplaced)
    }

    fn has_payload(&self) -> bool {
        matches!(self.scope, Scope::Payload | Scope::FullDisk)
    }

    /// Whether a starter is whole without an acknowledgement. That only allows more, with far fewer states.
    fn skips_confirming(&self) -> bool {
        matches!(self.scope, Scope::Payload | Scope::NewOwner)
    }

    fn changes_owners(&self) -> bool {
        matches!(self.scope, Scope::NewOwner | Scope::DeadOwnerReplaced)
    }

    fn may_restart(&self, id: Id) -> bool {
        match self.scope {
            Scope::Payload | Scope::NewOwner => id == Id::A || id == Id::B,
            Scope::Rivals => id != Id::B,
            Scope::FullDisk => id == Id::A,
            _ => true,
        }
    }

    /// How many other nodes may be starting when one is killed.
    fn other_starters(&self) -> usize {
        usize::from(matches!(self.scope, Scope::Partners | Scope::Rivals))
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.list_steps(world, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(self)
    }
}
