//! A small model of the start rule, which `cargo test` explores in full. It shares no code with the node.
//!
//! The model has one space and one change, since the rule treats every change alike. Any node may restart at any moment,
//! any number of times. It may come back with a rewound disk, unless another has done so and is not whole yet. A node that
//! is down, frozen or cut off is one that takes no step.
//!
//! `world` is the state, `steps` the rule, and `properties` what must hold. A [`Flaw`] takes one part of the rule out.

mod properties;
mod steps;
mod world;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::world::{Death, Id, OLD, Set};
pub use crate::{steps::Step, world::World};

/// What is explored, beside restarts, rewinds and pledges.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Every owner may pledge, to either of the others.
    Pledges,
    /// One message at a time may be late, and may outlive its sender.
    LateMessages,
    /// The change has a large payload, which travels apart from its record. A word that it is held may be late.
    Payload,
    /// D takes the place of C.
    NewOwner,
    /// C is dead.
    DeadOwner,
    /// C is dead, and D takes its place.
    DeadOwnerReplaced,
}

/// A way to get the rule wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// The rule up to 0.5.0: a starter goes on with one peer after a wait.
    OnePeerIsEnough,
    /// An owner sends what it has, and pledges when that has arrived.
    PledgeAfterExchange,
    /// A starter may pledge and send what it has.
    PledgeBeforeWhole,
    /// A pledged owner still confirms changes with the third.
    PledgeDoesNotBind,
    /// A starter relies on a note without adopting the pledge.
    PledgeNotAdopted,
    /// A holder offers its note to a starter that is pledged to somebody else.
    RivalNoteKept,
    /// A starter trusts the notes on its own disk.
    OwnNotesKept,
    /// A release erases the pledge before the note.
    PledgeErasedFirst,
    /// A late message about a pledge still counts after a newer one.
    OldMessagesCount,
    /// A starter is whole before it has the payloads of its records.
    WholeWithoutPayloads,
    /// An owner keeps a note without being pledged in return.
    NoteWithoutPledge,
    /// A pledge is released before the third's payloads are fetched.
    ReleaseWithoutPayloads,
    /// A pledged owner calls a change saved before it has the payload.
    RecordBeforePayload,
    /// A pledged owner acknowledges a record before it has the payload.
    AcknowledgesWithoutPayload,
    /// A starter that has lost its own pledge pays no heed to its partner's.
    PartnersPledgeIgnored,
    /// A pledge is released before the partner has withdrawn its own.
    HolderReleasedFirst,
    /// A starter acknowledges before it knows whether it is pledged.
    AcknowledgesWhileAsking,
    /// Pledges play no part in making a seal firm.
    SealsAlone,
    /// A note from the old owners also serves among the new ones.
    NoteOutlivesOwners,
    /// A new owner votes before it has read two sealed old owners.
    NewOwnerVotesAtOnce,
    /// A seal is firm by the word of an owner that is pledged to the third.
    PledgedOwnerFirmsSeal,
    /// A seal is firm although no other owner has sealed yet.
    FirstSealCounts,
}

/// The start rule within a scope, as it is or with a flaw.
#[derive(Debug, Clone, Copy)]
pub struct Rule {
    /// What is explored.
    pub scope: Scope,
    /// What is got wrong, if anything.
    pub flaw: Option<Flaw>,
}

impl Rule {
    /// Visits every state, breadth first, or stops at the shortest way to break a property.
    pub fn explore(self) -> impl Checker<Self> {
        self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// On whom notes are kept. Each further one multiplies the states, and a note serves the start of that node alone.
    fn noted(&self) -> Set {
        match self.scope {
            Scope::Pledges => OLD,
            Scope::LateMessages | Scope::Payload | Scope::NewOwner => Set::of(&[Id::A]),
            Scope::DeadOwner | Scope::DeadOwnerReplaced => Set::of(&[Id::A, Id::B]),
        }
    }

    /// Whether a note needs a pledge in return. Leaving that out only allows more, and only payloads depend on it.
    fn is_mutual(&self) -> bool {
        self.scope == Scope::Payload && !self.has(Flaw::NoteWithoutPledge)
    }

    /// To whom a node may pledge.
    fn partners(&self, id: Id) -> Set {
        match self.noted().has(id) {
            true => OLD.without(id),
            false if OLD.has(id) && self.is_mutual() => self.noted(),
            false => Set::default(),
        }
    }

    /// Whether a starter may learn of its pledge, and so acknowledge, before it has read anybody.
    fn has_early_acknowledgements(&self) -> bool {
        matches!(self.scope, Scope::LateMessages | Scope::Payload)
    }

    fn changes_owners(&self) -> bool {
        matches!(self.scope, Scope::NewOwner | Scope::DeadOwnerReplaced)
    }

    /// How many other nodes may be starting when one is killed.
    fn other_starters(&self) -> usize {
        match self.scope {
            Scope::Payload | Scope::NewOwner => 0,
            Scope::LateMessages | Scope::DeadOwnerReplaced => 1,
            Scope::Pledges | Scope::DeadOwner => 2,
        }
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.death = matches!(self.scope, Scope::DeadOwner | Scope::DeadOwnerReplaced).then(Death::default);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.list_steps(world, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        self.end_starts(&mut next);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(self)
    }
}
