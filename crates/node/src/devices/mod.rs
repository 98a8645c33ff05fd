//! The node's part in the operator's list of devices.

mod last_seen;
mod roster;
mod table;

pub(crate) use last_seen::{Question, Sightings};
pub(crate) use roster::roster;
