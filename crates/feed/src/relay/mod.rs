//! Serving a busy space from more nodes than own it.
//!
//! Its owners invite idler nodes into a [pool](pool) of relays, and hand them most of the devices. A relay keeps a
//! [copy](copy) of the space's recent history in memory, from one owner's [stream](supply), and serves it as an owner
//! would. If that owner fails, the [relay](mirror) turns to the next and keeps its devices. It never votes.
//! Barriers, pulls and payloads go on to the owner, stored runs are cached, and a device that must compare is sent there.
//!
//! Those parts own their state. The feed's `pooling` joins them to its sessions.

mod copy;
mod inquiries;
mod line;
mod load;
mod mirror;
mod note;
mod pool;
mod read_cache;
mod relays;
mod stints;
mod supply;

pub(crate) use inquiries::Inquiry;
pub(crate) use line::Waiter;
pub(crate) use load::{Duty, Load, Meter, nodes_needed};
pub(crate) use mirror::{Event, Forwarded, Mirror};
pub(crate) use note::{Asked, Down, Note, Outbox, RunKind, RunName, StreamId, Up, widen};
pub(crate) use pool::{Guest, Pool, has_time};
pub(crate) use relays::Relays;
pub(crate) use supply::Supply;
