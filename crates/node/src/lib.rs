//! A sync node, as a state machine with no sockets, clocks or threads of its own.
//!
//! A driver passes each frame through [`decode`] on any thread, gives the [`Saver`] every input that is ready, and then
//! drains [`Saver::poll`]. All that came in between two drains shares one fsync. Devices are served by a feed, which can have
//! a thread of its own: `serving` is the seam. [`Node`] is the two on one thread.
//!
//! A change's path: `protocol` checks its signature, `intake` its author's membership, `log` holds it, `links` ships it
//! and collects the acknowledgement, `replication` says when that counts, and `saver` makes it visible to `sessions`.
//! `docs/internals/replication.md` has the protocol.
//!
//! Each module is one part, and uses only those before it in this table, which a test reads.
//!
//! | Modules | Layer |
//! |---|---|
//! | `memory`, `figures`, `journal_protocol`, `backup_keys`, `map`, `ledger`, `backup_protocol`, `device_protocol`, `status`, `protocol` | Values: who owns what, what is kept across a crash, and what nodes say. |
//! | `driver`, `ready`, `share` | The way out: what to persist, what to send afterwards, and at what pace. |
//! | `log`, `durability` | The disk. |
//! | `links`, `groups`, `losses`, `replication` | The other nodes, and when a record counts as saved. |
//! | `payloads`, `intake`, `sessions`, `relay_links` | Work for devices. |
//! | `copying`, `salvage`, `audit`, `scrub`, `backup`, `devices`, `journal_copies`, `superseded`, `transition` | Work in the background. |
//! | `saver`, `node` | The owner of all the parts, which passes each what it needs. |
//! | `verify`, `sent_facts` | Checks from outside. |

mod audit;
mod backup;
mod backup_keys;
pub mod backup_protocol;
mod copying;
pub mod device_protocol;
mod devices;
mod driver;
mod durability;
mod figures;
mod groups;
mod intake;
mod journal_copies;
pub mod journal_protocol;
mod ledger;
mod links;
mod log;
mod losses;
mod map;
mod memory;
mod node;
mod payloads;
mod protocol;
mod ready;
mod relay_links;
mod replication;
mod salvage;
mod saver;
mod scrub;
mod sent_facts;
mod sessions;
mod share;
mod status;
mod superseded;
mod transition;
mod verify;

pub use backup::NodeFolder;
pub use backup_keys::BackupKeys;
pub use driver::{Config, DialId, Error, Output, WallClock};
pub use durability::payload_disk::{FOLDER as PAYLOAD_FOLDER, MARK as PAYLOAD_MARK};
pub use figures::{Figures, GroupFigures, SaveTimes, Timer, TimerRun};
pub use instep_feed::{Config as FeedConfig, Stats as FeedStats, StoredRuns};
pub use journal_copies::{Kept, OnDisk, Shelf, WholeFiles};
pub use ledger::{COPIES as LEDGER_FILES, Closure, LogHistory, LossId, RestoreMark};
pub use links::{LAZY_TICK, TICK};
pub use memory::Memory;
pub use node::Node;
pub use protocol::incoming::{Incoming, Sides, decode, decode_in, is_piece};
pub use saver::{Report, Saver};
pub use sent_facts::{LastLedger, unstored_fact};
pub use status::{
    AdminReply, AdminRequest, BoxLink, Counters, Lack, PeerStatus, SiteStatus, SpaceStatus, Status, Strain, Transition,
    Wait, WaitCause,
};
pub use transition::former::OwnersWord;
pub use verify::{has_ledger, is_node_folder, stored_address, verify};
