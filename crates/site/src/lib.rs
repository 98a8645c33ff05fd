//! A site's box: it follows spaces as a device does, and serves them to the site's devices as a node does.
//!
//! Upstream is an ordinary [`Replica`](instep_replica::Replica), and downstream an ordinary [`Feed`](instep_feed::Feed). This crate
//! is what lies between. Whenever the replica is at a cut that an owner has signed, it copies what has changed into a store of the
//! kind that a feed reads. It has no sockets, clock or randomness.
//!
//! A driver runs the replica as for any device, and the feed as for any node. It also calls [`Site::follow`] whenever the replica
//! [has news](instep_replica::Replica::take_news_for_box), a job has ended, or [`Site::next_wake`] says so.
//!
//! | module | job |
//! |---|---|
//! | `config`, `status` | the terms of the interface |
//! | `budget` | which type to give up when the disk is short |
//! | `marks` | where a device's cursor lies in the box's own log |
//! | `carriage` | which types have their content served |
//! | `packing` | taking erased and expired content off the disk, and finding damage |
//! | `served` | one space's store, and the cut that it is at |
//! | `lacking`, `copying` | taking that store to one of the replica's cuts |
//! | `copy` | keeping it at the latest, and closing it to devices when it has to be |
//! | `inquiries` | asking an owner how fresh the box is, for many devices at once |
//! | `space` | one space, from its first device to its last |
//! | `spaces` | all of them, as the feed's source |
//! | `site` | the driver's calls |

mod budget;
mod carriage;
mod config;
mod copy;
mod copying;
mod inquiries;
mod lacking;
mod mailbox;
mod marks;
mod packing;
mod served;
mod site;
mod space;
mod spaces;
mod status;

pub use config::Config;
pub use site::Site;
pub use status::{Condition, SpaceStatus, Status};
