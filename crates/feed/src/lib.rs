//! The node's side of its connections to devices: feeds, beats, comparisons, pages and pulls, and their pacing.
//!
//! Nothing is queued for a device but its cursors, its own requests and the few frames that its link is about to take. Each
//! batch is encoded once for all who are at the same place. The crate has no sockets, clock or randomness.
//!
//! A [`Feed`] can run on a thread of its own. It hears of saved changes through [`Notice`]s, and makes most frames from its own
//! memory. For the rest it pays the node a short [visit](Feed::visit), and sees it as a [`Source`]. Each connection has a
//! [`Port`], which runs on the thread that owns the socket, and is all that a device in step needs.
//!
//! Each folder is one part, and uses only those before it: `history`, `seam`, `port`, `space`, `relay`, `requests`, `runs`,
//! `stream`, `ring`, `session`, `connection`, `feed`. `docs/internals/catch-up.md` follows a change through them.

mod config;
mod connection;
mod failure;
mod feed;
mod history;
mod jobs;
mod origin;
mod permit;
mod port;
mod relay;
mod requests;
mod ring;
mod runs;
mod seam;
mod session;
mod space;
mod stats;
mod stream;
mod switchboard;
mod writers;

pub use config::Config;
pub use feed::{Feed, Output, SiteStreams};
pub use port::{KnownKeys, Load, Port, Ports};
pub use seam::{Cuts, Notice, Recorder, Shown, Source, Standing, last_changes};
pub use session::Sighting;
pub use stats::{Stats, StoredRuns, Totals};
pub use switchboard::{Action, Switchboard};
