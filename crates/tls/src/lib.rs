//! How the two ends of a link prove their keys, and agree on a protocol. It has no sockets and no clock.
//!
//! `instep-net` runs this on tokio's streams. A browser has none of those, and feeds a [`Tunnel`] by hand.

mod keys;
mod tunnel;
pub mod versions;

pub use keys::{NoClock, for_answering, for_calling, peer_of};
pub use rustls::ClientConfig;
pub use tunnel::{Arrival, Broken, Tunnel};
