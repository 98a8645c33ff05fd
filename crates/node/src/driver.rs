//! What a driver gives a node at the start, and what it is asked to do.

use std::{io, time::Duration};

use instep_disk::Job;
use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo};
use instep_wire::{ConnId, Frame, Now};

use crate::{
    map::{Lane, LaneOf},
    memory::Memory,
};

/// The time of day. A node needs it only to check what admins and devices say of the time under retention.
#[derive(Debug, Clone, Copy)]
pub enum WallClock {
    /// It showed so many milliseconds since 1970 when the driver's clock was at zero, and keeps pace with that.
    Since(u64),
    /// This reads it.
    Read(fn() -> u64),
}

impl Default for WallClock {
    fn default() -> Self {
        Self::Since(0)
    }
}

impl WallClock {
    pub(crate) fn time_ms(self, now: Now) -> u64 {
        match self {
            Self::Since(start_ms) => start_ms + now.as_millis() as u64,
            Self::Read(read) => read(),
        }
    }
}

/// How to run a node.
#[derive(Debug, Clone)]
pub struct Config {
    /// The node's public key.
    pub id: DeviceId,
    /// A second disk for its large payloads. It has the file [`PAYLOAD_MARK`](crate::PAYLOAD_MARK), and the caller holds its lock.
    pub payload_disk: Option<std::sync::Arc<dyn instep_disk::Disk>>,
    /// Its secret key. Without it, verdicts come with no [proofs](instep_wire::SaveProof).
    pub key: Option<instep_model::SecretKey>,
    /// A map that lists the node. It may be out of date: the node keeps the current one on its disk.
    pub map: ClusterMap,
    /// The disk was restored from a backup, so trust nothing that it says of the peers' logs or of its own payloads.
    pub recover: bool,
    /// How long a third owner is missed before the other two pledge to each other.
    pub pledge_after: Duration,
    /// What the node may use. Set it with [`Config::fit_into`].
    pub memory: Memory,
    /// The most device connections. Further ones are closed.
    pub max_devices: usize,
    /// Whether the driver's sockets cannot have the congestion control BBR. It is only reported.
    pub lacks_bbr: bool,
    /// How fast each copy goes to a new owner when the map changes. One that refills an owner is not held back.
    pub copy_bytes_per_s: u64,
    /// How much of its co-owners' logs a node may have left to read before it takes the heads ahead of the records.
    pub far_behind_bytes: u64,
    /// What large payloads leave to small writes under a quota.
    pub reserve_bytes: u64,
    /// How many trees the background scrub checks, and how many files of payloads are looked for. 0 turns it off.
    pub scrub_trees_per_s: usize,
    /// How long the scrub may take to read all of the log.
    pub scrub_cycle: Duration,
    /// How long the end of the log may go without parity. Tests of what parity cannot mend have none.
    pub parity_after: Option<Duration>,
    /// So much of the end of the log stays as it was appended, where it is quickest to read. The rest is packed, unless this is `None`.
    pub unpacked_bytes: Option<u64>,
    /// The length at which a segment of the log closes, if not the usual 64 MiB.
    pub segment_bytes: Option<u64>,
    /// Replaces the size of the store's overlay. Make it tiny in tests.
    pub overlay_bytes: Option<usize>,
    /// How many bytes of the newest records are kept ready to ship.
    pub shipment_bytes: usize,
    /// How many bytes at the end of the log the store reads from memory, if not the usual 4 MiB.
    pub recent_bytes: Option<usize>,
    /// With this much unsaved, it takes in nothing that no peer is acknowledging.
    pub unsaved_bytes: u64,
    /// How long offers have to keep overlapping before the node saves with one co-owner at a time. With zero it always does.
    pub stream_after: Duration,
    /// The time of day.
    pub wall_clock: WallClock,
    /// The sizes and budgets for serving devices.
    pub feed: instep_feed::Config,
}

impl Config {
    /// The usual settings.
    pub fn new(id: DeviceId, map: ClusterMap) -> Self {
        Self {
            id,
            payload_disk: None,
            key: None,
            map,
            recover: false,
            pledge_after: Duration::from_secs(60),
            memory: Memory::default(),
            max_devices: 50_000,
            lacks_bbr: false,
            copy_bytes_per_s: 1 << 30,
            far_behind_bytes: 64 << 20,
            reserve_bytes: 12 << 20,
            scrub_trees_per_s: 1000,
            scrub_cycle: Duration::from_secs(24 * 3600),
            parity_after: Some(Duration::from_secs(2)),
            unpacked_bytes: Some(1 << 30),
            segment_bytes: None,
            overlay_bytes: None,
            shipment_bytes: 32 << 20,
            recent_bytes: None,
            unsaved_bytes: 256 << 20,
            stream_after: Duration::from_secs(1),
            wall_clock: WallClock::default(),
            feed: instep_feed::Config::default(),
        }
    }

    /// Scales the usual settings down to a node's `memory`.
    pub fn fit_into(&mut self, memory: Memory) {
        let instep_feed::Config {
            all_links_bytes, request_bytes, run_cache_bytes, directory_bytes, history_bytes, ..
        } = &mut self.feed;
        for budget in
            [all_links_bytes, request_bytes, run_cache_bytes, directory_bytes, history_bytes, &mut self.max_devices]
        {
            *budget = memory.part(*budget);
        }
        // The streams' windows need these two, and the index works in no less than a device's does.
        self.unsaved_bytes = (memory.part(self.unsaved_bytes as usize) as u64).max(16 << 20);
        self.shipment_bytes = memory.part(self.shipment_bytes).max(8 << 20);
        let [least, most] = [instep_store::Config::device, instep_store::Config::node].map(|of| of(0).overlay_bytes);
        self.overlay_bytes = Some(memory.part(most).max(least));
        self.memory = memory;
    }
}

/// A connection that the other end has opened, and the key that it has proved.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Remote {
    pub conn: ConnId,
    pub id: DeviceId,
}

/// A connection with a node of the map.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PeerConn {
    pub conn: ConnId,
    pub peer: NodeIndex,
}

/// The node's name for one attempt to connect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DialId(pub u64);

impl DialId {
    /// The same for all attempts at one link, of which the node needs only one to succeed.
    pub fn purpose(self) -> Self {
        Dial::of(self).map_or(self, |dial| dial.id(0))
    }

    /// Whether it goes to a node of this cluster. Any other is expected to be gone.
    pub fn is_to_peer(self) -> bool {
        !matches!(Dial::of(self), Some(Dial::Superseded(_)))
    }
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Send a frame. [`crate::Node`] is to be told its length once the socket has taken it.
    Send {
        /// Where.
        conn: ConnId,
        /// One message; empty for a heartbeat.
        frame: Frame,
    },
    /// Close a connection, after a short try at sending what is queued. The node has already forgotten it.
    Close {
        /// Which.
        conn: ConnId,
    },
    /// Connect to a node and check its key, then call [`crate::Saver::connected`] or [`crate::Saver::dial_failed`].
    Dial {
        /// To be given back.
        dial: DialId,
        /// Whom.
        node: NodeInfo,
    },
    /// Run this on another thread, then call [`crate::Saver::tick`].
    Job(Job),
    /// The node cannot go on. Drop it; opening it again is safe.
    Fatal(Error),
}

/// Why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The map does not list the node's key.
    #[error("this node's key is not in the cluster file")]
    NotInMap,
    /// This release cannot use the map.
    #[error(transparent)]
    Map(Box<instep_model::MapError>),
    /// The data folder was written under another key or cluster.
    #[error("the data folder belongs to another node or cluster; give each node a folder of its own")]
    ForeignDisk,
    /// The node's record of itself cannot be read or written.
    #[error("cannot use the node's ledger: {0}")]
    Ledger(io::Error),
    /// The log was damaged beyond its parity, and has been set apart. Open the node again, and it copies its spaces afresh.
    #[error("the node's log is damaged, and has been set apart; start it again, and it recovers from its peers")]
    Damaged,
    /// The data folder, or a part of it, was taken away from the running node.
    #[error("{0}; start the node again, and it recovers from its peers")]
    Gone(io::Error),
    /// A peer has found another process with this key at the node's address.
    #[error("a second process has run with this node's key; run only one, at the address that the cluster file gives")]
    Twin,
    /// Another process with this key may have vouched for changes that this one lacks. Open the node again, and it reads them.
    #[error("a second process has run with this node's key; start this one again, and it catches up from its peers")]
    Superseded,
    /// This process lacks changes that it has vouched for. Open the node again, and it reads them.
    #[error(
        "this node has been resumed from a snapshot of its memory; start it again, and it catches up from its peers"
    )]
    WentBack,
    /// The store failed.
    #[error(transparent)]
    Store(#[from] instep_store::Error),
}

const LANES: [Lane; 3] = [Lane::Kept, Lane::Copy, Lane::Moving];

/// What a dial is for. Its number says so, so a slow one still counts and nothing has to be remembered.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Dial {
    Stream(LaneOf),
    /// With the copy's number.
    Copy(u64),
    /// For the feed's notes to this node.
    Relay(NodeIndex),
    /// To tell this node of a lost cluster about the rebuilt one.
    Superseded(NodeIndex),
}

impl Dial {
    const RELAY: usize = u8::MAX as usize;
    const SUPERSEDED: usize = Self::RELAY - 1;

    pub fn id(self, serial: u64) -> DialId {
        DialId(match self {
            Self::Stream((peer, lane)) => serial << 24 | u64::from(peer) << 8 | lane as u64,
            Self::Copy(number) => number << 8 | LANES.len() as u64,
            Self::Relay(node) => serial << 24 | u64::from(node) << 8 | Self::RELAY as u64,
            Self::Superseded(node) => serial << 24 | u64::from(node) << 8 | Self::SUPERSEDED as u64,
        })
    }

    pub fn of(DialId(id): DialId) -> Option<Self> {
        match usize::from(id as u8) {
            Self::RELAY => Some(Self::Relay((id >> 8) as NodeIndex)),
            Self::SUPERSEDED => Some(Self::Superseded((id >> 8) as NodeIndex)),
            kind if kind == LANES.len() => Some(Self::Copy(id >> 8)),
            kind => Some(Self::Stream(((id >> 8) as NodeIndex, *LANES.get(kind)?))),
        }
    }
}
