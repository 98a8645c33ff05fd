//! The node's side of its connections to devices: feeds, beats, comparisons, pages and pulls, and their pacing.
//!
//! Nothing is queued for a device but its cursors and its own requests. A frame is sent when the link has room for it,
//! and its batch is shared by all who are at the same place. The crate has no sockets, clock or randomness.
//!
//! A feed can run on a thread of its own. It hears of saved changes through [`Notice`]s, and makes most frames from its own
//! memory. For the rest it pays the node a short [visit](Feed::visit), and sees it as a [`Source`].

mod answering;
mod connection;
mod content;
mod cuts;
mod depth;
mod extending;
mod feed;
mod history;
mod jobs;
mod notice;
mod origin;
mod paging;
mod parts;
mod placing;
mod port;
mod relay;
mod request;
mod riding;
mod ring;
mod round;
mod runs;
mod scheduler;
mod session;
mod source;
mod space;
mod switchboard;
mod track;
mod turn;
mod visit;
mod waiting;
mod writers;

use std::{sync::Arc, time::Duration};

pub use feed::Feed;
use instep_disk::Job;
use instep_wire::ConnId;
pub use notice::{Notice, Recorder, Shown};
pub use port::{Load, Port, Ports};
pub use source::{Source, Standing, last_changes};
pub use switchboard::{Action, Switchboard};

/// Sizes and budgets. The defaults suit a node with 2 GB of memory.
#[derive(Debug, Clone)]
pub struct Config {
    /// A feed frame ends at the first chance after this size.
    pub frame_bytes: usize,
    /// So does a page, or the answer to a pull.
    pub page_bytes: usize,
    /// How much may be on its way to one connection's socket.
    pub link_bytes: usize,
    /// How much may be on its way to all sockets before only live frames are made. Bulk stops at half of it.
    pub all_links_bytes: usize,
    /// The size of all waiting requests, past which devices are told to come back.
    pub request_bytes: usize,
    /// The memory for cached pages.
    pub page_cache_bytes: usize,
    /// The memory for encoded runs of the feed.
    pub run_cache_bytes: usize,
    /// The memory for recent history. A device whose cursor is older than fits has to compare.
    pub history_bytes: usize,
    /// A type with fewer trees than this is compared, and not sampled, if a device has no cursor for it.
    pub sampled_trees: u64,
    /// A round with this many changes moves its goal to one that a crowd shares.
    pub long_round_changes: u64,
    /// A type gets a codebook once a device is this many changes behind in it, or it has as many in about four minutes.
    pub codebook_changes: u64,
    /// How long a round may take before the heads of selected types run ahead of their content.
    pub content_patience: Duration,
    /// What a node sends for one space before it shares the devices, if they are many, with nodes that send far less.
    pub spread_bytes_per_s: u64,
    /// What it sends for one space before it has other nodes relay the space, however few the devices.
    pub serve_bytes_per_s: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            frame_bytes: 112 << 10,
            page_bytes: 160 << 10,
            link_bytes: 128 << 10,
            all_links_bytes: 256 << 20,
            request_bytes: 64 << 20,
            page_cache_bytes: 256 << 20,
            run_cache_bytes: 256 << 20,
            history_bytes: 512 << 20,
            sampled_trees: 64,
            long_round_changes: 16_384,
            codebook_changes: 2048,
            content_patience: Duration::from_secs(20),
            spread_bytes_per_s: 1_250_000,
            serve_bytes_per_s: 250_000_000,
        }
    }
}

/// What the driver is to do.
#[derive(Debug)]
pub enum Output {
    /// Look at this connection's [`Port`], which has frames of its own.
    Ready(ConnId),
    /// Look at these connections' ports, since their ring has published. Other threads should go through the list.
    Published(Arc<[ConnId]>),
    /// Close this connection, for this reason. The feed has forgotten it.
    Close(ConnId, &'static str),
    /// Run this on another thread, then call [`Feed::tick`].
    Job(Job),
}

/// Figures for operators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    /// Connected devices.
    pub connections: usize,
    /// Open subscriptions.
    pub subscriptions: usize,
    /// Subscriptions that have a seat in a ring.
    pub in_rings: usize,
    /// Subscriptions that are catching up.
    pub catching_up: usize,
    /// Spaces that this node relays for an owner.
    pub relayed_spaces: usize,
    /// Connections that fetched a page in the last few seconds.
    pub widening: usize,
    /// The memory in history, cached runs and pages, waiting requests and frames on their way.
    pub memory_bytes: usize,
    /// Totals since the start.
    pub totals: Totals,
}

/// Counts that only grow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Totals {
    /// Bytes in frames to devices.
    pub sent_bytes: u64,
    /// Steps of comparisons answered.
    pub comparison_steps: u64,
    /// Pages sent.
    pub pages: u64,
    /// Pages that had to be built, not being cached.
    pub pages_built: u64,
    /// Scans of a type, to build the older part of its history again.
    pub histories_rebuilt: u64,
    /// Runs of the feed that were encoded in jobs.
    pub runs_encoded: u64,
    /// Trees in pages and pulls.
    pub trees_served: u64,
    /// Turns in which the serving thread has made frames for one connection.
    pub turns: u64,
    /// Those that needed a visit.
    pub visiting_turns: u64,
    /// Requests told to come back later.
    pub deferred: u64,
}
