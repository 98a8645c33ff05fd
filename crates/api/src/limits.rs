//! The API's own limits. Those on payloads are in [`instep_model::limits`].

use std::time::Duration;

/// The items in a page, unless `limit` says otherwise.
pub const DEFAULT_PAGE_ITEMS: usize = 1000;
/// The most items in a page. A larger `limit` is lowered to this.
pub const PAGE_ITEMS: usize = 10_000;
/// A page of contents ends early once it carries this much.
pub const CONTENT_PAGE_BYTES: usize = 4 << 20;
/// A page of contents includes the bytes of payloads up to this size.
pub const INLINE_BYTES: u64 = 64 << 10;
/// The largest body of a batch.
pub const JSON_BODY_BYTES: u64 = 16 << 20;
/// The largest body of a selection. The most types, with the longest names, take a quarter of it.
pub const SELECTION_BYTES: u64 = 1 << 20;
/// The most writes in a batch.
pub const BATCH_WRITES: usize = 10_000;
/// How long a request waits, unless `timeout_ms` says otherwise.
pub const DEFAULT_WAIT: Duration = Duration::from_secs(10);
/// The longest wait. A larger `timeout_ms` is lowered to this.
pub const WAIT: Duration = Duration::from_secs(3600);
/// How many requests can wait for the cluster at once. Further ones queue, within their time-outs.
pub const WAITERS: usize = 512;
/// How many event streams can be open at once.
pub const EVENT_STREAMS: usize = 128;
/// A request body that pauses for this long is given up.
pub const BODY_PAUSE: Duration = Duration::from_secs(60);
