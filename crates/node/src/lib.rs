//! A sync node, as a state machine with no sockets, clocks or threads of its own.
//!
//! A driver passes each frame through [`decode`] on any thread, gives the [`Saver`] every input that is ready, and then
//! drains [`Saver::poll`]. All that came in between two drains shares one fsync. Devices are served by a feed, which can have
//! a thread of its own: `serving` is the seam. [`Node`] is the two on one thread.
//!
//! A change's path: `incoming` checks its signature, `intake` its author's membership, `log` holds it, `peers` ships it
//! and collects the acknowledgement, and `turn` makes it visible to `sessions`. `docs/replication.md` has the protocol.

mod audit;
mod copying;
mod driver;
mod durability;
mod groups;
mod intake;
mod ledger;
mod links;
mod log;
mod losses;
mod map;
mod node;
mod payloads;
mod protocol;
mod ready;
mod replication;
mod restore;
mod salvage;
mod saver;
mod scrub;
mod sent_facts;
mod sessions;
mod share;
mod shared;
mod status;
mod transition;
mod verify;

pub use driver::{Config, DialId, Error, Output};
pub use instep_feed::{Config as FeedConfig, Stats as FeedStats};
pub use ledger::{Closure, LossId};
pub use links::TICK;
pub use node::Node;
pub use protocol::incoming::{Incoming, Sides, decode, decode_in, is_piece};
pub use saver::{Report, Saver};
pub use sent_facts::fact_sent_too_soon;
pub use status::{
    AdminReply, AdminRequest, Counters, FormerNode, Lack, PeerStatus, SpaceStatus, Status, Transition, Wait, WaitCause,
};
pub use verify::{has_ledger, is_node_folder, stored_address, verify};
