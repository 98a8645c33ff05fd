//! Limits and timing on a connection. A peer that passes a limit is disconnected, unless the limit says otherwise.

use std::time::Duration;

/// The longest frame from a node to a device.
pub const FRAME_BYTES: usize = 16 << 20;
/// The longest message from a node, which a device gets in fragments. Nothing bounds a tree's heads, and they are the one thing
/// that is never spread over several messages. So this is as much as a store can hold in one record.
pub const MESSAGE_BYTES: usize = 1 << 30;
/// The longest frame from a device. The hash list of the largest payload fits.
pub const DEVICE_FRAME_BYTES: usize = 4 << 20;
/// The longest [`Hello`](crate::Hello).
pub const HELLO_BYTES: usize = 4 << 10;
/// The most changes in one offer.
pub const OFFER_CHANGES: usize = 4096;
/// The most changes that are saved whole. A device splits a longer write into batches of this size.
pub const BATCH_CHANGES: usize = 32_768;
/// The same for the size of their records, which large payloads are no part of.
pub const BATCH_BYTES: usize = 64 << 20;
/// How many large payloads a node asks for at a time: of one batch.
pub const BATCH_PAYLOADS: usize = 64;
/// The same for all the batches of a connection. Further ones are turned away.
pub const OFFERED_PAYLOADS: usize = 1024;
/// The most trees in one pull.
pub const PULL_TREES: usize = 4096;
/// The most devices in one question about members.
pub const ASKED_MEMBERS: usize = 4096;
/// The most changes in one question about their places.
pub const LOCATED_CHANGES: usize = 256;
/// The most subscriptions on a connection.
pub const CHANNELS: usize = 4096;
/// The most unanswered fetches and payload requests on a connection. Further ones are told to come back later.
pub const OPEN_REQUESTS: usize = 256;
/// The most positions in a cut.
pub const CUT_POSITIONS: usize = 16;

/// Each end sends some frame at least this often.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// While a connection is [hushed](crate::ToNode::Hush), a node sends something this often, and a device this often.
pub const HUSHED_BEAT: Duration = Duration::from_secs(3);
/// See [`HUSHED_BEAT`].
pub const HUSHED_HEARTBEAT: Duration = Duration::from_secs(5);
/// A longer frame than this, either way, is more than a beat or an echo, and ends a hush.
pub const HUSHED_FRAME_BYTES: usize = 24;
/// The longest round trip that has to work.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(5);
/// A node gives up on a device from which no byte has come for this long: three of the longest round trips.
pub const DEVICE_SILENCE: Duration = LONGEST_ROUND_TRIP.saturating_mul(3);
/// For how long a [`Wait`](crate::ToDevice::Wait) holds, besides the link's lag. A node repeats it four times as often.
pub const WAIT: Duration = Duration::from_secs(1);
/// A dial may take this long: six of the longest round trips, for a name, a proxy, TCP, TLS and some loss.
pub const LONGEST_DIAL: Duration = LONGEST_ROUND_TRIP.saturating_mul(6);
/// While a frame is not whole, the transport tells of its bytes at most this often.
pub const ARRIVING_EVERY: Duration = Duration::from_millis(100);
/// The most heads in a look-up, or in its answer.
pub const LOOKED_UP_HEADS: usize = 128;
/// The length of a sounding. The shortest fits TCP's first window.
pub const SOUNDING_BYTES: std::ops::RangeInclusive<u32> = 12_000..=512 << 10;
/// The thinnest link that has to work: 20 kbit/s.
pub const LEAST_BYTES_PER_S: f64 = 2500.0;
/// About the most that a link delivers at once.
pub const PACKET_BYTES: usize = 1460;
/// What its length and TLS add to a frame that travels alone.
pub const FRAMING_BYTES: usize = 26;
/// How often skipped types flow, unless the device asks otherwise.
pub const DEFAULT_BEAT: Duration = Duration::from_secs(1);
/// The fastest beat. A request for a faster one gets this.
pub const SHORTEST_BEAT: Duration = Duration::from_millis(50);

/// A device gives up on a node from which no byte has come for this long, on a link that takes `lag` there and back.
/// That leaves a long link the time to send a lost packet again.
pub fn node_silence(lag: Duration) -> Duration {
    (4 * HEARTBEAT).max(2 * HEARTBEAT + 3 * lag)
}
/// The most relays that a subscription names as having failed it. A device that names so many stays with its owner.
pub const FAILED_RELAYS: usize = 3;
/// With longer round trips than this, a move to another node would take a large part of the time in which heads are due.
pub const FAR_ROUND_TRIP: Duration = Duration::from_secs(1);
