//! Bringing the spaces of former owners to the present ones, after backups of different maps have been restored.
//!
//! `handover` offers them, and `former` has the links for nodes that have left the map. `losses` keeps devices out meanwhile.

pub(crate) mod former;
pub(crate) mod handover;

pub(crate) use former::{Former, offered_loss};
pub(crate) use handover::Handover;
