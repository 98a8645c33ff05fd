//! Why a space is not getting in step, as the application is told.

use std::{fmt, time::Duration};

use instep_model::TreeId;

/// Why a space is not getting in step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Problem {
    /// No node can be reached, for this reason. The driver may know a better one.
    NoLink(String),
    /// Nodes answer, but none serves the space.
    NotServed,
    /// The space admits no device until an operator opens it.
    Closed,
    /// The device's store fails, for this reason.
    Storage(String),
    /// The file of an unsaved payload of this object cannot be read, for this reason.
    PayloadUnreadable(TreeId, String),
    /// The device's disk is too full for what it lacks.
    DiskFull,
    /// The link is full.
    SlowLink {
        /// Whether that is the way to the cluster.
        is_upward: bool,
        /// Its measured rate.
        kbit_per_s: u64,
        /// Its measured round trip.
        round_trip: Duration,
        /// Whether less is left than before.
        is_gaining: bool,
    },
    /// Others fill the link, so large transfers take turns with theirs.
    SharedLink,
    /// An owner has the device's changes wait in line, because all owners get more than they can save at once.
    ClusterBusy,
    /// Changes have arrived faster than the device stores them.
    SlowDevice,
    /// The oldest unsaved change has not been saved for a while.
    NotSaved,
    /// Changes wait, and the owner at this address has said that its disk is full.
    OwnerFull(String),
    /// No owner has room for an unsaved payload, or the large payloads of a batch, of so many bytes.
    ClusterFull(u64),
    /// Something is missing, and none of it has come for a while.
    NotArriving,
    /// The space gets content faster than the link takes it, so some new changes are kept back until a `sync` has ended.
    HeldForSync,
    /// Damage has taken some of the device's own records in both their copies. It stays until a repair has reported it.
    RecordsLost,
    /// The site's box serves the space, but passes on no word from the cluster.
    SiteCutOff,
    /// The site's box is out of use, and the devices there take turns on its uplink.
    Gated,
    /// The application has paused the device.
    Paused,
    /// Large payloads wait, because the pace is thrifty.
    Thrifty,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLink(why) => f.write_str(why),
            Self::NotServed => {
                f.write_str("nodes answer, but none can serve the space: it needs two of its owners ready")
            }
            Self::Closed => f.write_str(
                "the space is closed since its nodes were restored or lost data: an operator has to check its members \
                 and run `instep cluster open`",
            ),
            Self::Storage(why) => write!(f, "the device's store fails: {why}"),
            Self::PayloadUnreadable(object, why) => write!(f, "the device cannot read its unsaved payload of {object}: {why}"),
            Self::DiskFull => f.write_str("the disk is full, so fetching has paused: select less, or free some room"),
            Self::SlowLink { is_upward, kbit_per_s, round_trip, is_gaining } => {
                let way = if *is_upward { "up" } else { "down" };
                let verdict = if *is_gaining { "slow" } else { "too slow to keep up" };
                write!(
                    f,
                    "the link is {verdict}: {kbit_per_s} kbit/s {way}, with a round trip of {} ms",
                    round_trip.as_millis()
                )
            }
            Self::SiteCutOff => f.write_str("the site's box has no link to the cluster, so this device gets only what the box has"),
            Self::Gated => f.write_str("the site's box is out of use, so this device waits for its turn on the site's uplink"),
            Self::Paused => f.write_str("the device is paused, until its pace is set to live or thrifty"),
            Self::Thrifty => f.write_str("the pace is thrifty, so large payloads wait for a sync or a fetch"),
            Self::SharedLink => f.write_str("the link is shared and full, so large transfers take turns with others'"),
            Self::ClusterBusy => f.write_str("the cluster is busy, so this device's changes wait for their turn"),
            Self::SlowDevice => f.write_str("changes come faster than this device can store them"),
            Self::NotSaved => f.write_str("the cluster is not saving this device's changes, which are offered again"),
            Self::OwnerFull(address) => {
                write!(f, "the cluster is not saving this device's changes: the node at {address} has a full disk")
            }
            Self::ClusterFull(bytes) => {
                write!(f, "the nodes' disks have no room for a payload or batch of {bytes} bytes, which is offered again")
            }
            Self::RecordsLost => f.write_str(
                "damage to this device's disk may have taken unsaved writes; `instep verify --repair` clears this notice",
            ),
            Self::HeldForSync => f.write_str(
                "the link is slower than the space, so some new changes are kept back until a waiting sync has ended",
            ),
            Self::NotArriving => {
                f.write_str("the node is not sending what this device lacks, which is asked for again")
            }
        }
    }
}
