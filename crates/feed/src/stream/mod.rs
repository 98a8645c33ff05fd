//! Taking types from their cursors to a cut, frame by frame. Sessions and rings both do that.

mod content;
mod heads;
mod lead;
mod round;
mod track;
mod turn;

pub(crate) use lead::digest_and_leads;
pub(crate) use round::{Round, STUB_BYTES, Walk};
pub(crate) use track::{Aim, Halt, Track};
pub(crate) use turn::Turn;
