//! Whether a device follows a space at its site's box or at an owner.
//!
//! A box may lie, so nothing that it can bring about by itself keeps a device for ever. But all the devices at a site leave
//! together, and share one uplink, so a box that restarts or has a queue gets some time.

use std::time::Duration;

use crate::{Backoff, Now};

/// A box is stale once it has passed on no answer, or has sent nothing of use, for this long.
const PATIENCE: Duration = Duration::from_secs(10);
/// Whatever it sends, it has this long to bring the device into step,
const LONGEST_WAIT: Duration = Duration::from_secs(150);
/// and a second more for so many bytes, up to a limit.
const BYTES_PER_SECOND_MORE: u64 = 250_000;
const MOST_SECONDS_MORE: u64 = 1200;
/// A box that is lost is waited for this long, once in so long.
const RESTART: Duration = Duration::from_secs(8);
const RESTARTS_APART: Duration = Duration::from_secs(60);
/// It is asked again this soon meanwhile.
const RETRY: Duration = Duration::from_millis(300);
/// A connection that ends this soon after a change of network has ended because of that.
const MOVE: Duration = Duration::from_secs(2);
/// After its restart or an outage of the uplink, the box has this long to get through to an owner.
const RECOVERY: Duration = Duration::from_secs(20);
/// How long a box is kept away from, after each failure in a row.
const SHUNS: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(3600));

/// Why a device has left a box.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    /// The connection has ended, or the box has turned the device away.
    Lost,
    /// It is stale, or has sent what the device cannot prove. An honest box can do both.
    Failed,
    /// It has sent what no honest box would.
    False,
}

/// What shows that a box is at work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SiteSign {
    /// An owner's answer to a challenge.
    Answer,
    /// So many bytes of what the device lacks, or with none, word that it has to wait.
    Work(u64),
    /// A fresh beat, with nothing left to fetch. Its time is that of its challenge.
    InStep,
}

/// One space's dealings with its site's box.
#[derive(Debug, Default)]
pub struct SiteChoice {
    entered_at: Now,
    answered_at: Now,
    worked_at: Now,
    /// Since when the device has relied on the box without getting in step, and what it has been sent since.
    waiting: Option<(Now, u64)>,
    /// When the last wait for a restart began, and when it ends.
    restart: Option<(Now, Now)>,
    woken_at: Option<Now>,
    /// The departures that have been held against it since it last had the device in step, and the last of them.
    failures: u32,
    failed: Option<(Now, Departure)>,
    in_step_at: Now,
    /// When the last subscription at the box ended.
    left_at: Option<Now>,
}

impl SiteChoice {
    /// From when the box may be subscribed at. A device that `is_cut_off` from all owners has nothing to lose by trying.
    pub fn open_at(&self, is_cut_off: bool) -> Now {
        let shunned_until = self.failed.map_or(Now::ZERO, |(at, why)| match why {
            Departure::False => at + SHUNS.longest,
            _ if is_cut_off => at + SHUNS.first,
            _ => at + SHUNS.after(self.failures.saturating_sub(1)),
        });
        shunned_until.max(self.retry_at())
    }

    fn retry_at(&self) -> Now {
        // A subscription that a change of network has ended is followed by the next at once.
        let has_moved = |at: &Now| self.is_moving(*at) && self.woken_at > Some(self.entered_at);
        self.left_at.filter(|at| !has_moved(at)).map_or(Now::ZERO, |at| at + RETRY)
    }

    fn is_moving(&self, now: Now) -> bool {
        self.woken_at.is_some_and(|at| now < at + MOVE)
    }

    /// Whether the box has failed the device since it last had it in step. An owner's round is then not interrupted for it.
    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    /// From when an owner may be subscribed at. Until then the box may be restarting, or is about to be asked again.
    pub fn owners_open_at(&self) -> Now {
        self.awaited_until().max(self.retry_at())
    }

    fn awaited_until(&self) -> Now {
        self.restart.map_or(Now::ZERO, |(_, until)| until)
    }

    /// Takes in a subscription at the box.
    pub fn enter(&mut self, now: Now) {
        // Only the time for which the device was free to use an owner is not held against the box.
        let away = self.left_at.map_or(Duration::ZERO, |at| now.saturating_sub(at.max(self.owners_open_at())));
        self.entered_at = now;
        self.answered_at = if now < self.awaited_until() { now + RECOVERY - PATIENCE } else { now };
        self.worked_at = self.answered_at;
        self.left_at = None;
        self.waiting = Some(self.waiting.map_or((now, 0), |(since, bytes)| (now.min(since + away), bytes)));
    }

    /// Takes in a sign.
    pub fn note(&mut self, sign: SiteSign, now: Now) {
        match sign {
            SiteSign::Answer => self.answered_at = self.answered_at.max(now),
            SiteSign::Work(bytes) => {
                self.worked_at = self.worked_at.max(now);
                let (_, received) = self.waiting.get_or_insert((now, 0));
                *received = received.saturating_add(bytes);
            }
            SiteSign::InStep if now <= self.in_step_at => {}
            SiteSign::InStep => {
                self.in_step_at = now;
                self.worked_at = self.worked_at.max(now);
                self.waiting = Some((now, 0));
                // A restart that is over gives no reason to stay away from the owners.
                self.restart = self.restart.map(|(began, _)| (began, began));
                self.failures = 0;
                self.failed = None;
            }
        }
    }

    /// From when the device looks for an owner, and leaves once one answers. A `beat` is the time between two.
    pub fn stale_at(&self, beat: Duration) -> Now {
        let (since, bytes) = self.waiting.unwrap_or_default();
        let more = Duration::from_secs((bytes / BYTES_PER_SECOND_MORE).min(MOST_SECONDS_MORE));
        (self.answered_at.min(self.worked_at) + PATIENCE).min(since + LONGEST_WAIT + more) + 2 * beat
    }

    /// Takes in that an owner answers again, after all had been out of reach.
    pub fn note_uplink_back(&mut self, now: Now) {
        self.answered_at = now + RECOVERY - PATIENCE;
        self.worked_at = self.answered_at;
        self.waiting = Some((now, 0));
    }

    /// Takes in that the subscription at the box is over, through no fault of the box's.
    pub fn note_unsubscribed(&mut self, now: Now) {
        self.left_at = Some(now);
    }

    /// Takes in that it is over for this reason.
    pub fn leave(&mut self, why: Departure, now: Now) {
        self.note_unsubscribed(now);
        if why == Departure::Lost {
            if self.is_moving(now) || now < self.awaited_until() {
                return;
            }
            let is_overdue = self.waiting.is_some_and(|(since, _)| now >= since + LONGEST_WAIT);
            let has_just_worked = self.in_step_at >= self.awaited_until();
            if !is_overdue && (has_just_worked || self.restart.is_none_or(|(began, _)| now >= began + RESTARTS_APART)) {
                self.restart = Some((now, now + RESTART));
                return;
            }
        }
        self.restart = self.restart.map(|(began, until)| (began, until.min(now)));
        self.failures += 1;
        self.failed = Some((now, why));
        self.waiting = None;
    }

    /// Takes in that an owner has brought the device into step.
    pub fn note_served_by_owner(&mut self) {
        self.waiting = None;
    }

    /// Takes in that the network may have changed, so that the box may be far away.
    pub fn wake(&mut self, now: Now) {
        self.woken_at = Some(now);
        self.restart = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Now {
        Duration::from_secs(seconds)
    }

    #[test]
    fn a_restart_is_waited_for_but_a_box_that_keeps_ending_is_left() {
        let mut choice = SiteChoice::default();
        choice.enter(at(100));
        choice.leave(Departure::Lost, at(101));
        assert_eq!((choice.awaited_until(), choice.has_failed()), (at(109), false));
        choice.enter(at(104));
        choice.leave(Departure::Lost, at(110));
        assert_eq!((choice.open_at(false), choice.has_failed()), (at(120), true));
        choice.enter(at(120));
        choice.leave(Departure::Failed, at(130));
        assert_eq!([false, true].map(|is_cut_off| choice.open_at(is_cut_off)), [at(150), at(140)]);
    }

    #[test]
    fn a_box_that_has_just_restarted_has_longer_to_get_through() {
        let mut choice = SiteChoice::default();
        choice.enter(at(100));
        assert_eq!(choice.stale_at(Duration::ZERO), at(110));
        choice.leave(Departure::Lost, at(101));
        choice.enter(at(104));
        assert_eq!(choice.stale_at(Duration::ZERO), at(124));
    }

    #[test]
    fn no_excuse_keeps_a_device_for_ever() {
        for session_s in [5, 70, 149, 10_000] {
            let (mut choice, mut now) = (SiteChoice::default(), 1);
            choice.enter(at(now));
            while at(now) < choice.stale_at(Duration::ZERO) && !choice.has_failed() {
                assert!(now <= 151, "sessions of {session_s} s");
                now += 1;
                choice.note(SiteSign::Answer, at(now));
                choice.note(SiteSign::Work(0), at(now));
                if now % session_s == 0 {
                    choice.leave(Departure::Lost, at(now));
                    choice.enter(at(now));
                }
            }
        }
    }

    #[test]
    fn the_pauses_between_short_subscriptions_count_as_waiting() {
        let (mut choice, mut now) = (SiteChoice::default(), at(1));
        choice.enter(now);
        while now < choice.stale_at(Duration::ZERO) {
            assert!(now <= at(151));
            choice.note_unsubscribed(now);
            now = choice.open_at(false);
            choice.enter(now);
        }
    }

    #[test]
    fn a_device_that_has_moved_does_not_wait() {
        let mut choice = SiteChoice::default();
        choice.enter(at(1));
        choice.wake(at(5));
        choice.leave(Departure::Lost, at(6));
        assert_eq!(
            (choice.owners_open_at(), choice.open_at(false), choice.has_failed()),
            (Now::ZERO, Now::ZERO, false)
        );
        choice.enter(at(6));
        choice.leave(Departure::Lost, at(6));
        assert_eq!(choice.open_at(false), at(6) + RETRY, "a box that turns it away is asked without a pause");
    }
}
