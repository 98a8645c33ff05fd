//! How much of the downloads is written and not yet fsynced.
//!
//! A network can be faster than the disk, and all that waits to be written holds up the fsyncs of small writes. So downloads
//! are fsynced as they go, and wait when the disk falls behind. That also bounds what a power cut undoes.

use std::collections::BTreeMap;

use instep_wire::Now;

use super::{Attempt, pacing::Pacing};

/// With this much waiting, the downloads are fsynced. With twice as much, nothing is asked for until some fsync ends.
const SYNC_BYTES: u64 = 16 << 20;
/// A download with less is left alone. A crowd on slow links has thousands, which the system writes out in good time.
const LEAST_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Unsynced {
    /// What has come of each download since its last fsync began: less than [`LEAST_BYTES`], or more.
    light: BTreeMap<Attempt, u64>,
    heavy: BTreeMap<Attempt, u64>,
    /// What each fsync that has begun has to write, and the sum.
    syncing: BTreeMap<Attempt, u64>,
    syncing_bytes: u64,
    pub pacing: Option<Pacing>,
}

impl Unsynced {
    /// So many `bytes`, or less on a node whose disk is slow.
    fn at_most(&self, bytes: u64) -> u64 {
        self.pacing.as_ref().map_or(bytes, |pacing| bytes.min(pacing.gauge.window_bytes() / 2))
    }

    pub fn of(&self, attempt: Attempt) -> u64 {
        self.light.get(&attempt).or(self.heavy.get(&attempt)).copied().unwrap_or(0)
    }

    fn take(&mut self, attempt: Attempt) -> u64 {
        self.light.remove(&attempt).or_else(|| self.heavy.remove(&attempt)).unwrap_or(0)
    }

    pub fn note_stored(&mut self, attempt: Attempt, bytes: u64) {
        let bytes = bytes + self.take(attempt);
        if bytes < self.at_most(LEAST_BYTES) { &mut self.light } else { &mut self.heavy }.insert(attempt, bytes);
    }

    /// The downloads to fsync now, among those that `may_sync`.
    pub fn due(&self, may_sync: impl Fn(Attempt) -> bool) -> Vec<Attempt> {
        let ready = || self.heavy.iter().filter(|(attempt, _)| may_sync(**attempt));
        let is_due = ready().map(|(_, bytes)| bytes).sum::<u64>() >= self.at_most(SYNC_BYTES);
        if is_due { ready().map(|(attempt, _)| *attempt).collect() } else { Vec::new() }
    }

    pub fn begin_sync(&mut self, attempt: Attempt, now: Now) {
        let bytes = self.take(attempt);
        if let Some(pacing) = &mut self.pacing {
            pacing.begin_sync(attempt, bytes, now);
        }
        *self.syncing.entry(attempt).or_default() += bytes;
        self.syncing_bytes += bytes;
    }

    /// See [`Pacing::end_sync`].
    pub fn end_sync(&mut self, attempt: Attempt, at: Option<Now>) {
        if let Some(pacing) = &mut self.pacing {
            pacing.end_sync(attempt, at);
        }
        self.syncing_bytes -= self.syncing.remove(&attempt).unwrap_or(0);
    }

    pub fn forget(&mut self, attempt: Attempt) {
        self.take(attempt);
        self.end_sync(attempt, None);
    }

    /// Whether more may be asked for. If not, an fsync is under way.
    pub fn has_room(&self) -> bool {
        self.syncing.is_empty() || self.syncing_bytes + self.heavy.values().sum::<u64>() < 2 * SYNC_BYTES
    }
}
