//! Leaving offers with an owner that has them wait in its line.
//!
//! It says so only if its co-owners are as busy, so offering the same bytes to them would only add to the load.

use instep_wire::{ConnId, Now, limits::WAIT};

use super::{Io, Uploader};
use crate::clock::Clock;

/// The last word of that kind. It is kept once it has lapsed, since no earlier time counts against the owner.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Waiting {
    conn: Option<ConnId>,
    until: Now,
    window_bytes: usize,
}

impl Waiting {
    /// Until when the node on `conn` owes no verdict.
    pub fn excuses(&self, conn: ConnId) -> Now {
        if self.conn == Some(conn) { self.until } else { Now::ZERO }
    }

    /// How much may wait for verdicts there, if that node now sets a limit.
    pub fn window_bytes(&self, conn: ConnId, clock: &mut Clock) -> Option<usize> {
        (!clock.due(self.excuses(conn))).then_some(self.window_bytes)
    }
}

impl Uploader {
    /// Takes in a [`Wait`](instep_wire::ToDevice::Wait). One from an owner that has been left changes nothing.
    pub fn take_wait(&mut self, io: &mut impl Io, conn: ConnId, window_bytes: u32) {
        let now = io.now();
        if now < self.waiting.excuses(conn) || self.offers.oldest_sent(|sent| sent.conn == conn).is_some() {
            let until = now + WAIT + io.links().lag();
            self.waiting = Waiting { conn: Some(conn), until, window_bytes: window_bytes as usize };
            self.hedging.stay_with(conn, now);
        }
    }

    /// Whether an owner has this device's offers wait.
    pub fn is_told_to_wait(&self, now: Now) -> bool {
        now < self.waiting.until
    }
}
