//! The feed itself, which holds all the other parts and passes on what each says has happened.

mod asking;
mod erasure;
mod expiry;
mod figures;
mod gate;
mod mail;
mod neighbours;
mod outcomes;
mod pooling;
mod questions;
mod reading;
mod returns;
mod riding;
mod sightings;
mod state;
mod streams;
mod subscribing;
mod timers;
mod turns;
mod uplink;
mod visit;
mod waiting;

pub use gate::SiteStreams;
pub use state::{Feed, Output};
