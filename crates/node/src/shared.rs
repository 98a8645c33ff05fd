//! The state that all parts of a node work on.

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{BootId, Now, Position};

use crate::{
    Config, Counters, Error,
    clearance::Replies,
    foresight::Scouts,
    layout::{Placement, Placements},
    ledger::Ledger,
    log::Log,
    message::View,
    ready::Ready,
    restore::Birthmark,
    salvage::Salvaged,
    second_look::SecondLook,
};

pub(crate) struct Shared {
    pub config: Config,
    pub now: Now,
    pub log: Log,
    pub ledger: Ledger,

    pub birthmark: Birthmark,
    pub places: Placements,
    pub scouts: Scouts,
    pub counters: Counters,
    pub disk_bytes: u64,
    pub ready: Ready,
    pub replies: Replies,
    /// Some part stopped short so as not to hold up the others, and wants another turn at once.
    pub busy: bool,
    pub second_look: SecondLook,
    /// Set once the log is known to be damaged: when to set it apart at the latest.
    pub set_apart_by: Option<Now>,
    pub salvaged: Salvaged,
    /// Any of the log's payloads may be missing, whatever the ledger says.
    pub doubts_payloads: bool,
    /// How many changes this turn may take from devices, and from the peers together.
    pub allowance: usize,
    /// Why the node has to stop. Nothing is sent once this is set.
    pub fatal: Option<Error>,
}

impl Shared {
    pub fn me(&self) -> NodeIndex {
        self.ledger.index
    }

    pub fn boot(&self) -> BootId {
        self.ledger.boots.current()
    }

    pub fn position(&self, offset: Offset) -> Position {
        Position { node: self.me(), boot: self.boot(), offset }
    }

    /// The offset in the log as it is now that a position of any boot stands for.
    pub fn resolve(&self, position: &Position) -> Option<Offset> {
        self.ledger.boots.resolve(position, self.log.end()).filter(|_| position.node == self.me())
    }

    pub fn place(&mut self, space: SpaceId) -> Placement {
        self.places.of(&self.ledger.layout, space)
    }

    pub fn peek_place(&self, space: SpaceId) -> Placement {
        self.places.peek(&self.ledger.layout, space)
    }

    pub fn view(&self) -> View {
        View {
            lineage: self.ledger.lineage.as_ref().or(self.ledger.losses.ancestry(self.me())).cloned(),
            layout: self.ledger.layout.clone(),
            confirmed: self.ledger.confirmed,
        }
    }

    pub fn has_too_much_unsaved(&self) -> bool {
        self.log.unsaved_bytes() > self.config.unsaved_bytes
    }
}
