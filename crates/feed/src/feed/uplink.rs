//! On a site's box: handing out turns to upload. [`Line`](instep_wire::Line) has the rule.

use std::time::Duration;

use instep_wire::{ConnId, ToDevice};

use super::state::Feed;

/// How often it looks for places whose devices have gone.
const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Feed {
    pub(super) fn take_turn_request(&mut self, conn: ConnId, sent_bytes: u64, wants_more: bool) {
        self.uplink.note(conn, sent_bytes, wants_more, self.now);
        self.tend_uplink();
    }

    pub(super) fn tend_uplink(&mut self) {
        while let Some(conn) = self.uplink.give(self.now) {
            self.send(conn, &ToDevice::Turn);
        }
        if self.uplink.is_any_waiting() {
            self.flush_by(self.now + LOOK_EVERY);
        }
    }
}
