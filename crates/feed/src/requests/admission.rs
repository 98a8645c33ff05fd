//! Admission control for long widenings.
//!
//! If all who widen shared an overloaded node equally, each newcomer would slow the others, and few would end. So once a backlog
//! has lasted, newcomers take numbered tickets, which are called as the node finds room.

use std::time::Duration;

use instep_model::Prefix;
use instep_wire::Now;

/// A type with fewer pages is soon fetched, and needs no ticket.
const LONG_PAGES: u64 = 64;
/// Only the pages in the first of so many parts need one, so that a device which changes node later does not queue again.
const PARTS: u64 = 8;
/// A backlog has to last this long. A crowd that comes at once ends soonest if all of it is served together.
const PATIENCE: Duration = Duration::from_secs(5);
/// The time between two calls during a backlog, which may be somebody else's and never end.
const SLOW_CALLS: Duration = Duration::from_secs(4);
/// The same just after it. That shrinks to nothing while the node keeps up.
const QUICK_CALLS: Duration = Duration::from_millis(200);

/// A place in the queue.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Ticket(u64);

#[derive(Debug, Default)]
pub(crate) struct Admission {
    issued: u64,
    called: u64,
    called_at: Now,
    has_backlog: bool,
    /// The time with a backlog less that without, within [`PATIENCE`].
    pressure: Duration,
    noted_at: Now,
}

impl Admission {
    /// Takes in whether those who widen are now waiting for the node, and calls the next ticket if that is due.
    pub fn note(&mut self, has_backlog: bool, now: Now) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.noted_at, now));
        let has_lasted = std::mem::replace(&mut self.has_backlog, has_backlog) && has_backlog;
        self.pressure =
            if has_lasted { PATIENCE.min(self.pressure + elapsed) } else { self.pressure.saturating_sub(elapsed) };
        if self.called < self.issued && now >= self.called_at + self.pause() {
            self.called += 1;
            self.called_at = now;
        }
    }

    fn pause(&self) -> Duration {
        if self.has_backlog { SLOW_CALLS } else { QUICK_CALLS.mul_f64(self.pressure.div_duration_f64(PATIENCE)) }
    }

    /// Whether the holder of `ticket` may have the page from `first` through `last`. Gives it one if need be.
    pub fn admits(&mut self, ticket: &mut Option<Ticket>, first: Prefix, last: Prefix) -> bool {
        if last.0.saturating_sub(first.0) > u64::MAX / LONG_PAGES {
            return true;
        }
        if last == Prefix::MAX {
            *ticket = None;
        }
        first.0 > u64::MAX / PARTS || ticket.get_or_insert_with(|| self.issue()).0 <= self.called
    }

    fn issue(&mut self) -> Ticket {
        if self.called == self.issued && self.pressure < PATIENCE {
            self.called += 1;
            self.called_at = self.noted_at;
        }
        self.issued += 1;
        Ticket(self.issued)
    }
}

#[cfg(test)]
mod tests {
    use instep_wire::Fetch;

    use super::*;

    fn overloaded() -> Admission {
        let mut admission = Admission::default();
        admission.note(true, Now::ZERO);
        admission.note(true, PATIENCE - Duration::from_millis(1));
        assert!(asks(&mut admission, &mut None, Prefix::MIN, 400_000));
        admission.note(true, PATIENCE);
        admission
    }

    fn asks(admission: &mut Admission, ticket: &mut Option<Ticket>, at: Prefix, trees: u64) -> bool {
        let (first, last) = Fetch::page(at, trees);
        admission.admits(ticket, first, last)
    }

    #[test]
    fn only_the_start_of_a_long_widening_waits() {
        let admission = &mut overloaded();
        assert!(!asks(admission, &mut None, Prefix::MIN, 400_000));
        assert!(asks(admission, &mut None, Prefix::MIN, 10_000));
        assert!(asks(admission, &mut None, Prefix(u64::MAX / 4), 400_000));
    }

    #[test]
    fn tickets_are_called_in_order_although_the_backlog_never_ends() {
        let (mut admission, mut tickets) = (overloaded(), [None; 3]);
        for called in 0..=3 {
            admission.note(true, PATIENCE + called * SLOW_CALLS);
            let admitted = tickets.each_mut().map(|ticket| asks(&mut admission, ticket, Prefix::MIN, 400_000));
            assert_eq!(admitted, [0, 1, 2].map(|place| place < called));
        }
    }
}
