//! A sync node, as a state machine with no sockets, clocks or threads of its own.
//!
//! A driver passes each frame through [`decode`] on any thread, gives the [`Node`] every input that is ready, and then
//! drains [`Node::poll`]. All that came in between two drains shares one fsync.
//!
//! A change's path: `incoming` checks its signature, `intake` its author's membership, `log` holds it, `peers` ships it
//! and collects the acknowledgement, and `turn` makes it visible to `sessions`. `docs/replication.md` has the protocol.

mod agreement;
mod audit;
mod copying;
mod driver;
mod foresight;
mod holes;
mod incoming;
mod intake;
mod layout;
mod ledger;
mod log;
mod message;
mod node;
mod payloads;
mod peers;
mod repairs;
mod report;
mod sessions;
mod share;
mod shared;
mod standing;
mod start;
mod status;
mod sweep;
mod transition;
mod turn;
mod unsaved;
mod upkeep;
mod verify;

pub use driver::{Config, DialId, Error, Output};
pub use incoming::{Incoming, decode};
pub use instep_feed::{Config as FeedConfig, Stats as FeedStats};
pub use node::Node;
pub use status::{AdminReply, AdminRequest, Counters, PeerStatus, SpaceStatus, Status, Transition, Wait, WaitCause};
pub use verify::{is_node_folder, stored_address, verify};
