//! Finding out whether a slow catch-up is the fault of its node.
//!
//! The pace alone does not say, since the link may have become slower. So the device asks a second node for a
//! [sounding](crate::ToNode::Sound) while the first goes on. If that comes on top of the stream, the link had room, and the
//! device moves. If it only displaces the stream, or the second node is too busy to give one, the device stays.

use std::time::Duration;

use crate::{Backoff, Debt, Now, Remedy, Signs, limits::SOUNDING_BYTES};

/// A round is slow below this share of the best pace that the link has kept up. No node fills a very fast link, so it
/// never is above 20 Mbit/s.
const ROUND_SHARE: f64 = 0.5;
const ROUND_BYTES_PER_S: f64 = 2.5e6;
/// The same for a trickle, by the link's peak rate. Only that counts for answers, which round trips can limit too.
const TRICKLE_SHARE: f64 = 0.125;
const TRICKLE_BYTES_PER_S: f64 = 300e3;
/// The second node wins if both together bring this many times the pace of the first.
const LEAST_GAIN: f64 = 1.4;
/// A stream that yields leaves room on the link, which a sounding takes without yielding. Its pace counts for this many times as much.
const YIELDED_PACE: f64 = 3.0;
/// Each race doubles the time until the next, so that a crowd does not keep asking nodes that are all busy.
const MOST_DOUBLINGS: u32 = 6;

#[derive(Debug, Clone, Default)]
pub(crate) struct Race {
    stage: Option<(Debt, Stage)>,
    /// How many have ended in this catch-up.
    ended: u32,
    shown: Shown,
}

/// The best pace that the link has kept up for two spans in a row, since the last sounding. A device that was held up reads
/// its backlog in a burst, so a shorter time can show several times the link's rate.
#[derive(Debug, Clone, Copy, Default)]
struct Shown {
    pace: f64,
    sounded_at: Now,
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    /// The pace is being measured. One slow span may be TCP's slow start, so it takes two in a row.
    Watching {
        since: Reading,
        last_pace: Option<f64>,
    },
    Running(Heat),
}

/// What the device had received at some time.
#[derive(Debug, Clone, Copy)]
struct Reading {
    at: Now,
    bytes: u64,
}

impl Reading {
    fn pace_until(self, later: Self) -> f64 {
        later.bytes.saturating_sub(self.bytes) as f64 / (later.at - self.at).as_secs_f64()
    }
}

/// One race, from the request for its sounding.
#[derive(Debug, Clone, Copy)]
struct Heat {
    since: Reading,
    sounding_bytes: u32,
    /// The node's pace before it, and the least that would have done, in bytes a second.
    pace: f64,
    least_pace: f64,
}

impl Heat {
    fn is_won(&self, end: Reading) -> bool {
        let own = Reading { bytes: end.bytes.saturating_sub(self.sounding_bytes.into()), ..end };
        self.since.pace_until(end) >= LEAST_GAIN * self.pace && self.since.pace_until(own) < self.least_pace
    }
}

impl Race {
    /// Which of the nodes that could take over is raced next. The first two take turns, since one may be down.
    pub fn rival(&self) -> usize {
        self.ended as usize % 2
    }

    /// Forgets the present node's pace.
    pub fn suspend(&mut self) {
        self.stage = None;
    }

    /// The race of the next catch-up.
    pub fn renewed(&self) -> Self {
        Self { shown: self.shown, ..Self::default() }
    }

    /// What to do next. All times are multiples of `patience`.
    pub fn remedy(&mut self, signs: &Signs, patience: Duration, now: Now) -> Remedy {
        let reading = Reading { at: now, bytes: signs.received_bytes };
        if signs.sounded_at != self.shown.sounded_at {
            self.shown = Shown { pace: 0.0, sounded_at: signs.sounded_at };
        }
        self.stage.take_if(|(debt, _)| Some(*debt) != signs.debt);
        if let Some((_, Stage::Running(heat))) = self.stage {
            let (has_come, deadline) = (signs.sounded_at > heat.since.at, heat.since.at + 2 * patience);
            if !has_come && now < deadline {
                return Remedy::Wait(Some(deadline));
            }
            self.stage = None;
            self.ended += 1;
            if has_come && heat.is_won(reading) {
                return Remedy::Switch;
            }
        }
        self.watch(signs, patience, reading)
    }

    fn watch(&mut self, signs: &Signs, patience: Duration, reading: Reading) -> Remedy {
        let Some(debt) = signs.debt.filter(|_| !signs.is_thin || signs.peak_bytes_per_s.is_some()) else {
            self.stage = None;
            return Remedy::Wait(None);
        };
        let (since, last_pace) = match self.stage {
            Some((_, Stage::Watching { since, last_pace })) => (since, last_pace),
            _ => (reading, None),
        };
        let span = match debt {
            Debt::Start | Debt::Barrier => patience,
            Debt::Round => 2 * patience,
            Debt::Answers => 3 * patience,
        };
        let due = since.at + Backoff::doubling(span, MOST_DOUBLINGS).after(self.ended);
        if reading.at < due {
            self.stage = Some((debt, Stage::Watching { since, last_pace }));
            return Remedy::Wait(Some(due));
        }
        let pace = since.pace_until(reading);
        self.shown.pace = self.shown.pace.max(pace.min(last_pace.unwrap_or(0.0)));
        self.stage = Some((debt, Stage::Watching { since: reading, last_pace: Some(pace) }));
        let least_pace = self.least_pace(debt, signs);
        let is_slow = |pace: &f64| *pace < least_pace;
        match (last_pace.filter(is_slow), Some(pace).filter(is_slow)) {
            (_, None) => self.watch(signs, patience, reading),
            (Some(earlier), Some(later)) if signs.is_rival_up => {
                let pace = earlier.max(later);
                // A race that is lost then takes the link no longer than the patience.
                let sounding_bytes =
                    ((pace * patience.as_secs_f64()) as u32).clamp(*SOUNDING_BYTES.start(), *SOUNDING_BYTES.end());
                let pace = if signs.is_yielding { YIELDED_PACE * pace } else { pace };
                self.stage = Some((debt, Stage::Running(Heat { since: reading, sounding_bytes, pace, least_pace })));
                Remedy::Race { sounding_bytes }
            }
            (earlier, Some(_)) => {
                self.ended += u32::from(earlier.is_some());
                Remedy::DialRival
            }
        }
    }

    /// The pace below which the node is raced.
    fn least_pace(&self, debt: Debt, signs: &Signs) -> f64 {
        let trickle = TRICKLE_BYTES_PER_S.min(TRICKLE_SHARE * signs.peak_bytes_per_s.unwrap_or(0.0));
        match debt {
            Debt::Start | Debt::Barrier if signs.is_thin => 0.0,
            Debt::Barrier => TRICKLE_BYTES_PER_S,
            Debt::Start => f64::MAX,
            Debt::Round => trickle.max(ROUND_BYTES_PER_S.min(ROUND_SHARE * self.shown.pace)),
            Debt::Answers => trickle,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A catch-up, with rates in bytes a millisecond. Bursts have made the peak rate six times too high.
    #[derive(Clone, Copy)]
    struct Story {
        debt: Debt,
        /// In bytes a second, before the story.
        shown: f64,
        link: u64,
        /// What the node can send at each time.
        node: fn(u64) -> u64,
        is_rival_busy: bool,
    }

    const SOUND: Story = Story { debt: Debt::Round, shown: 2.5e6, link: 2500, node: |_| 2500, is_rival_busy: false };

    /// Plays a minute. Gives when the device moves, and how often it has raced. A sounding gets at least half of the link.
    fn play(story: Story) -> (Option<u64>, u32) {
        let mut race = Race { shown: Shown { pace: story.shown, ..Shown::default() }, ..Race::default() };
        let (mut races, mut sounding) = (0, None::<(u64, u64)>);
        let mut signs =
            Signs { debt: Some(story.debt), peak_bytes_per_s: Some(15e6), is_rival_up: true, ..Signs::default() };
        for ms in 0..60_000 {
            let (now, stream) = (Now::from_millis(ms), (story.node)(ms).min(story.link));
            match sounding.as_mut().filter(|(from, _)| ms >= *from) {
                Some((_, left)) => {
                    *left = left.saturating_sub((story.link - stream).max(story.link / 2));
                    signs.received_bytes += story.link;
                }
                None => signs.received_bytes += stream,
            }
            if sounding.take_if(|(_, left)| *left == 0).is_some() {
                signs.sounded_at = now;
                signs.peak_bytes_per_s = Some(1000.0 * story.link as f64);
            }
            match race.remedy(&signs, Duration::from_millis(250), now) {
                Remedy::Switch => return (Some(ms), races),
                Remedy::Race { sounding_bytes } => {
                    races += 1;
                    sounding = (!story.is_rival_busy).then_some((ms + 60, sounding_bytes.into()));
                }
                _ => {}
            }
        }
        (None, races)
    }

    #[test]
    fn a_node_that_fills_under_half_of_the_link_is_left_within_a_second_and_a_half() {
        for node in [|_| 0, |_| 100, |_| 1200] {
            assert!(matches!(play(Story { node, ..SOUND }), (Some(1000..1500), 1)));
        }
        assert_eq!(play(Story { node: |_| 1300, ..SOUND }), (None, 0));
    }

    #[test]
    fn a_link_shows_its_rate_by_keeping_it_up_and_not_by_a_burst() {
        assert_eq!(play(Story { shown: 0.0, link: 1000, ..SOUND }), (None, 0));
        let slowing = Story { shown: 0.0, node: |ms| if ms < 1000 { 2500 } else { 800 }, ..SOUND };
        assert!(matches!(play(slowing), (Some(2000..2500), 1)));
    }

    #[test]
    fn a_late_start_is_raced_after_half_a_second() {
        assert!(matches!(play(Story { debt: Debt::Start, node: |_| 0, ..SOUND }), (Some(500..600), 1)));
    }

    #[test]
    fn a_link_that_has_become_slow_is_raced_once_and_keeps_its_node() {
        for link in [20, 200, 1200] {
            assert_eq!(play(Story { link, ..SOUND }), (None, 1), "{link}");
        }
    }

    #[test]
    fn nodes_that_are_all_busy_are_asked_ever_more_rarely() {
        assert_eq!(play(Story { node: |_| 500, is_rival_busy: true, ..SOUND }), (None, 5));
    }

    #[test]
    fn a_node_that_picks_up_before_or_during_the_race_is_kept() {
        assert_eq!(play(Story { node: |ms| if ms < 700 { 0 } else { 2500 }, ..SOUND }), (None, 0));
        assert_eq!(play(Story { node: |ms| if ms < 1010 { 0 } else { 2500 }, ..SOUND }), (None, 1));
    }
}
