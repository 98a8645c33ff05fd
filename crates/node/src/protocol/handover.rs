//! What a former owner and a present one say, after a restore. See `restore`.

use std::collections::BTreeSet;

use instep_model::{ClusterMap, TreeId};
use instep_store::Offset;
use instep_wire::PayloadKey;
use serde::{Deserialize, Serialize};

use super::{Batch, View};
use crate::ledger::losses::{Closure, Losses, Offer};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From the former node: a map that had it, its offer, what it knows to be closed, and whether it has handed
    /// over all that this asks for.
    Ask {
        map: ClusterMap,
        offer: Offer,
        closure: Closure,
        is_done: bool,
    },
    Answer {
        view: Box<View>,
        losses: Losses,
    },
}

/// Some changes of one space, parents first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// Where the first ends in the sender's log, which names the parcel.
    pub name: Offset,
    pub batch: Batch,
    /// Those of their large payloads that the sender has.
    pub payloads: Vec<PayloadKey>,
    /// Whether they are from a damaged log, so that some may lack their parents for good.
    pub is_salvaged: bool,
}

/// An owner's word on a parcel.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub name: Offset,
    pub is_saved: bool,
    /// Whether this offer has added to the owner's log.
    pub has_added: bool,
    /// The trees in which the owner has passed over a change of a salvaged parcel, since it lacks a parent.
    pub stranded: BTreeSet<TreeId>,
}
