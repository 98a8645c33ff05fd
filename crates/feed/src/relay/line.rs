//! The devices that wait at an owner which has more than its share, while no relay can take them.
//!
//! Thousands arrive at once after a restart of the cluster. An owner that began to serve them all would have no time left
//! to fill the relays that could relieve it. So it starts a few at a time, and the rest cost it nothing while they wait.

use std::collections::VecDeque;

use instep_store::Offset;
use instep_wire::{Channel, ConnId};

/// With each report, one part in this many of the burst may start again: on an owner with time to spare, and on a swamped one.
const RENEWAL: u32 = 8;
const SWAMPED_RENEWAL: u32 = 64;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Waiter {
    pub conn: ConnId,
    pub channel: Channel,
    /// After which follows all that the device lacks, if its cursors tell.
    pub reached: Option<Offset>,
}

#[derive(Debug, Default)]
pub(crate) struct Line {
    /// Oldest first.
    pub waiters: VecDeque<Waiter>,
    /// How much of the burst is used up.
    started: u32,
}

impl Line {
    pub fn reached(&self) -> impl Iterator<Item = Offset> {
        self.waiters.iter().filter_map(|waiter| waiter.reached)
    }

    /// It is time for the next report.
    pub fn renew(&mut self, burst: u32, is_swamped: bool) {
        self.started = self.started.saturating_sub(burst.div_ceil(if is_swamped { SWAMPED_RENEWAL } else { RENEWAL }));
    }

    /// Whether one more may start now, which is then counted.
    pub fn starts_one(&mut self, burst: u32) -> bool {
        let may_start = self.started < burst;
        self.started += u32::from(may_start);
        may_start
    }
}
