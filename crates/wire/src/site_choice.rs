//! Whether a device follows a space at its site's box or at an owner.
//!
//! All the devices at a site leave together, and share one uplink, so a box that restarts or has a queue gets some time. But it
//! may lie, so only data that the device has proven gets it more. `journal/leaving-a-box.md` has the other designs.

use std::time::Duration;

use crate::{Backoff, Now};

/// A box is stale once it has passed on no answer, or has sent nothing of use, for this long.
const PATIENCE: Duration = Duration::from_secs(10);
/// Whatever it says, it has this long to bring the device into step. With a dial, that fits in the minute within which digests agree.
const ALLOWANCE: Duration = Duration::from_secs(45);
/// So many proven bytes give it a second of that back. The price rises by as much each minute, or a box could keep a device just
/// behind a busy space for ever.
const BYTES_PER_SECOND: f64 = 500e3;
const PRICE_RISES_EVERY: Duration = Duration::from_secs(60);
/// A device could not tell a stale box between two beats, and its way to a box is not metered.
const LONGEST_BEAT: Duration = Duration::from_secs(5);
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
    /// So many bytes that the device lacked and has proven. With none, anything that it may need, or word that it has to wait.
    Work(u64),
    /// The device has been busy for so long with what it has proven.
    Applying(Duration),
    /// A fresh beat, with nothing left to fetch. Its time is that of its challenge.
    InStep,
}

/// A time in which the device relies on a box without being in step.
#[derive(Debug, Clone, Copy)]
struct Wait {
    since: Now,
    /// When the box's allowance runs out.
    until: Now,
}

impl Wait {
    fn new(since: Now) -> Self {
        Self { since, until: since + ALLOWANCE }
    }

    /// Leaves out a time that the box is not to blame for.
    fn excuse(&mut self, time: Duration, now: Now) {
        self.since = now.min(self.since + time);
        self.until = (self.until + time).min(now + ALLOWANCE);
    }

    fn reward(&mut self, bytes: u64, now: Now) {
        let rises = now.saturating_sub(self.since).div_duration_f64(PRICE_RISES_EVERY);
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND / (1.0 + rises));
        self.until = (self.until + earned).min(now + ALLOWANCE);
    }
}

/// One space's dealings with its site's box.
#[derive(Debug, Default)]
pub struct SiteChoice {
    entered_at: Now,
    answered_at: Now,
    worked_at: Now,
    /// It outlasts a subscription, until the box or an owner has brought the device into step.
    wait: Option<Wait>,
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
    /// The beat that a device asks of a box, in place of its `usual` one. It draws a challenge as often.
    pub fn beat(usual: Duration) -> Duration {
        usual.min(LONGEST_BEAT)
    }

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
        self.wait.get_or_insert(Wait::new(now)).excuse(away, now);
    }

    /// Takes in a sign.
    pub fn note(&mut self, sign: SiteSign, now: Now) {
        match sign {
            SiteSign::Answer => self.answered_at = self.answered_at.max(now),
            SiteSign::Work(bytes) => {
                self.worked_at = self.worked_at.max(now);
                self.wait.get_or_insert(Wait::new(now)).reward(bytes, now);
            }
            SiteSign::Applying(time) => self.wait.get_or_insert(Wait::new(now)).excuse(time, now),
            SiteSign::InStep if now <= self.in_step_at => {}
            SiteSign::InStep => {
                self.in_step_at = now;
                self.worked_at = self.worked_at.max(now);
                // The challenge may be as old as a long round, whose proven bytes still count.
                let earned_until = self.wait.map_or(Now::ZERO, |wait| wait.until);
                self.wait = Some(Wait { since: now, until: earned_until.max(now + ALLOWANCE) });
                // A restart that is over gives no reason to stay away from the owners.
                self.restart = self.restart.map(|(began, _)| (began, began));
                self.failures = 0;
                self.failed = None;
            }
        }
    }

    /// From when the device looks for an owner, and leaves once one answers. It has this `usual` beat.
    pub fn stale_at(&self, usual: Duration) -> Now {
        (self.answered_at.min(self.worked_at) + PATIENCE + 2 * Self::beat(usual)).min(self.overdue_at())
    }

    fn overdue_at(&self) -> Now {
        self.wait.map_or(Now::MAX, |wait| wait.until)
    }

    /// Takes in that an owner answers again, after all had been out of reach.
    pub fn note_uplink_back(&mut self, now: Now) {
        self.answered_at = now + RECOVERY - PATIENCE;
        self.worked_at = self.answered_at;
        self.wait = Some(Wait::new(now));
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
            let is_overdue = now >= self.overdue_at();
            let has_just_worked = self.in_step_at >= self.awaited_until();
            if !is_overdue && (has_just_worked || self.restart.is_none_or(|(began, _)| now >= began + RESTARTS_APART)) {
                self.restart = Some((now, self.overdue_at().min(now + RESTART)));
                return;
            }
        }
        self.restart = self.restart.map(|(began, until)| (began, until.min(now)));
        self.failures += 1;
        self.failed = Some((now, why));
        // A device that has to wait at the owners' gate comes back, and a box that works must be able to show it.
        self.wait = self.wait.map(|wait| Wait { until: wait.until.max(now + PATIENCE), ..wait });
    }

    /// Takes in that an owner has brought the device into step.
    pub fn note_served_by_owner(&mut self) {
        self.wait = None;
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
        for session_s in [5, 20, 44, 10_000] {
            let (mut choice, mut now) = (SiteChoice::default(), 1);
            choice.enter(at(now));
            while at(now) < choice.stale_at(Duration::ZERO) && !choice.has_failed() {
                assert!(now <= 46, "sessions of {session_s} s");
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

    /// For how many seconds a box keeps a device out of step, if it lets it prove so many bytes in each.
    fn kept_for(bytes: impl Fn(u64) -> u64) -> u64 {
        let mut choice = SiteChoice::default();
        choice.enter(at(0));
        let is_left = |now: &u64| {
            choice.note(SiteSign::Answer, at(*now));
            choice.note(SiteSign::Work(bytes(*now)), at(*now));
            at(*now) >= choice.stale_at(Duration::ZERO)
        };
        (0..1_000_000).find(is_left).unwrap()
    }

    #[test]
    fn proven_bytes_keep_a_device_only_while_they_come_and_no_rate_does_for_ever() {
        assert_eq!(kept_for(|_| 0), 45);
        assert_eq!(kept_for(|now| if now == 10 { 1 << 40 } else { 0 }), 55, "time cannot be saved up");
        assert!(kept_for(|_| 50_000) < 50);
        assert!((120..240).contains(&kept_for(|_| 1_000_000)));
        assert!((1200..2000).contains(&kept_for(|_| 12_000_000)));
    }

    #[test]
    fn the_end_of_a_long_round_takes_nothing_from_what_that_has_earned() {
        let mut choice = SiteChoice::default();
        choice.enter(at(1));
        choice.note(SiteSign::Work(50_000_000), at(40));
        choice.note(SiteSign::InStep, at(2));
        assert_eq!(choice.overdue_at(), at(85));
    }

    #[test]
    fn a_box_has_no_new_allowance_until_the_device_has_been_in_step() {
        let mut choice = SiteChoice::default();
        choice.enter(at(0));
        choice.leave(Departure::Failed, at(45));
        choice.enter(at(55));
        assert!(choice.overdue_at() <= at(65));
        choice.leave(Departure::Failed, at(65));
        choice.note_served_by_owner();
        choice.enter(at(100));
        assert_eq!(choice.overdue_at(), at(145));
    }

    #[test]
    fn the_pauses_between_short_subscriptions_count_as_waiting() {
        let (mut choice, mut now) = (SiteChoice::default(), at(1));
        choice.enter(now);
        while now < choice.stale_at(Duration::ZERO) {
            assert!(now <= at(46));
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
