//! Limits and timing on a connection. A peer that passes a limit is disconnected, unless the limit says otherwise.

use std::time::Duration;

/// The longest frame from a node.
pub const FRAME_BYTES: usize = 16 << 20;
/// The longest frame from a device. The hash list of the largest payload fits.
pub const DEVICE_FRAME_BYTES: usize = 4 << 20;
/// The most changes in one offer.
pub const OFFER_CHANGES: usize = 4096;
/// The most trees in one pull.
pub const PULL_TREES: usize = 4096;
/// The most subscriptions on a connection.
pub const CHANNELS: usize = 4096;
/// The most unanswered fetches and payload requests on a connection. Further ones are told to come back later.
pub const OPEN_REQUESTS: usize = 256;
/// The most positions in a cut.
pub const CUT_POSITIONS: usize = 16;

/// Each end sends some frame at least this often.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A device gives up on a node that has sent nothing for this long.
pub const NODE_SILENCE: Duration = Duration::from_secs(4);
/// A node gives up on a device that has sent nothing for this long.
pub const DEVICE_SILENCE: Duration = Duration::from_secs(15);
/// How often skipped types flow, unless the device asks otherwise.
pub const DEFAULT_BEAT: Duration = Duration::from_secs(1);
/// The fastest beat. A request for a faster one gets this.
pub const SHORTEST_BEAT: Duration = Duration::from_millis(50);
