//! The cluster's map as a node sees it: who owns a space, how far a change has come, and what a node's log proves.

mod agreement;
mod bridges;
mod layout;
mod outline;
mod pair;
mod presence;
mod standing;
mod topology;

pub(crate) use agreement::{Ending, Gossip, MapAgreement, Progress};
pub(crate) use layout::{Lane, LaneOf, Layout, Owners, Phase, Placement, Placements, StageNumber};
pub(crate) use outline::Outline;
pub(crate) use pair::{Pair, QUORUM};
pub(crate) use presence::{Presence, Presences};
pub(crate) use standing::{Finality, Scope, Standing};
pub(crate) use topology::{LazyTopology, Topology};
