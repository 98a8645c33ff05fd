//! One device following one space: its place in each type, its barriers, and what is due.
//!
//! A session is first `starting`, and then `following`. Each phase owns its fields, and only the second makes frames.
//!
//! Once a beat, a *round* takes every type to one cut, and closes with a `Beat`. The cut is fixed, so a round ends however
//! fast the space changes, and one that takes long simply delays the next. A catch-up is the first round. Between rounds, and
//! during those that are short or that nobody waits for, the selected types go on to the newest cut at each flush.

mod comparing;
mod doubt;
mod following;
mod frames;
mod grouping;
mod ordering;
mod overtaking;
mod passage;
mod pausing;
mod renewing;
mod riding;
mod sighting;
mod signing;
mod starting;
mod state;

pub(crate) use comparing::Instant;
pub(crate) use doubt::Doubts;
pub(crate) use following::Following;
pub(crate) use passage::Claim;
pub use sighting::Sighting;
pub(crate) use state::{Distance, Session, Subscription};
