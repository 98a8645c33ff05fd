//! Spacing out the offers of large payloads.
//!
//! A node forgets such an offer with its connection, and offers go ahead of the payloads themselves. On a thin link that is
//! cut often, a queue of them would take all of each connection's time.

use std::time::Duration;

use instep_wire::Now;

use super::Links;

/// They take no more than this part of the link, besides one for each that is decided.
const SHARE: f64 = 16.0;
/// What an offer takes besides its records: its space, its standing, its framing and a mark.
const OFFER_BYTES: usize = 128;
/// So much of that allowance can be saved up.
const BURST: Duration = Duration::from_millis(250);

/// All spaces share one.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spacing {
    /// When the next may go.
    pub next_at: Now,
    bytes_per_s: f64,
}

impl Spacing {
    pub fn note_offer(&mut self, bytes: usize, now: Now) {
        let allowance = Duration::from_secs_f64(SHARE * (bytes + OFFER_BYTES) as f64 / self.bytes_per_s);
        self.next_at = self.next_at.max(now.saturating_sub(BURST)) + allowance;
    }
}

impl Links {
    /// Give it back to [`Links::keep_spacing`].
    pub fn spacing(&self) -> Spacing {
        let bytes_per_s = self.estimators.nodes.assumed_bytes_per_s_up();
        Spacing { next_at: self.next_upload_at, bytes_per_s }
    }

    /// Lets the next go at once, in place of one that is saved or refused.
    pub fn note_upload_decided(&mut self) {
        self.next_upload_at = Now::ZERO;
    }

    pub fn keep_spacing(&mut self, spacing: Spacing) {
        self.next_upload_at = spacing.next_at;
    }
}
