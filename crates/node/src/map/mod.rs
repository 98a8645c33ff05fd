//! The cluster's map as a node sees it: who owns a space, how far a change has come, and what a node's log proves.

mod agreement;
mod layout;
mod standing;

pub(crate) use agreement::{Gossip, MapAgreement};
pub(crate) use layout::{Lane, LaneOf, Layout, Owners, Phase, Placement, Placements};
pub(crate) use standing::{Firmness, Pair, Past, QUORUM, Standing};
