//! Joins the parts of a [pool of relays](crate::relay) to the feed's sessions.

mod notes;
mod owning;
mod relaying;
mod spreading;
mod stored;

pub(super) use spreading::Welcome;
