//! A sync node, as a state machine with no sockets, clocks or threads of its own.
//!
//! A driver passes each frame through [`decode`] on any thread, gives the [`Saver`] every input that is ready, and then
//! drains [`Saver::poll`]. All that came in between two drains shares one fsync. Devices are served by a feed, which can have
//! a thread of its own: `serving` is the seam. [`Node`] is the two on one thread.
//!
//! A change's path: `incoming` checks its signature, `intake` its author's membership, `log` holds it, `peers` ships it
//! and collects the acknowledgement, and `turn` makes it visible to `sessions`. `docs/replication.md` has the protocol.

mod agreement;
mod audit;
mod clearance;
mod copying;
mod crew;
mod damage;
mod disk_watch;
mod driver;
mod foresight;
mod imprint;
mod incoming;
mod intake;
mod layout;
mod ledger;
mod log;
mod message;
mod node;
mod payloads;
mod peers;
mod persister;
mod ready;
mod report;
mod restore;
mod salvage;
mod saver;
mod second_look;
mod sent_facts;
mod serving;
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
pub use incoming::{Incoming, Sides, decode, decode_in, is_piece};
pub use instep_feed::{Config as FeedConfig, Stats as FeedStats};
pub use node::Node;
pub use peers::TICK;
pub use report::Report;
pub use restore::{Closure, LossId};
pub use saver::Saver;
pub use sent_facts::fact_sent_too_soon;
pub use status::{
    AdminReply, AdminRequest, Counters, FormerNode, Lack, PeerStatus, SpaceStatus, Status, Transition, Wait, WaitCause,
};
pub use verify::{has_ledger, is_node_folder, stored_address, verify};
