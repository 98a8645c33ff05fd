//! The order in which a crowd catches up at a site's box.
//!
//! Devices that share a radio fairly all finish late, so those that came first should go first. But the box does not know who
//! shares a radio, and one line for all would leave radios idle. So every return flows, and one that finds its link crowded rests
//! for a while, unless it is among the earliest that do. `journal/order-of-returns.md` has the figures.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_store::Offset;
use instep_wire::{Channel, ConnId, Now};

use super::state::Feed;
use crate::{seam::Source, session::Session};

/// How often the returns' rates are measured.
const LOOK_EVERY: Duration = Duration::from_millis(300);
/// A link is crowded if it gives a return less than this share of the usual rate.
const CROWDED_SHARE: f64 = 0.35;
/// That is the median of the highest rates of so many returns that have ended. Before the first it is a guess.
const RATES: usize = 9;
const GUESSED_BYTES_PER_S: f64 = 10e6;
/// A rest takes from one to three times this, so that returns do not wake together.
const REST: Duration = Duration::from_millis(900);
/// Each try takes from those that flow. So a rest is longer by this many times itself if as many earlier returns rest as flow.
const RESTS_PER_TURN: f64 = 3.0;
/// A return that ends leaves room on a radio, so this many of the earliest try at once.
const WOKEN_PER_END: usize = 2;
/// No return rests once it has waited this long, since its device would soon [leave](instep_wire::SiteChoice) the box.
const OVERDUE: Duration = Duration::from_secs(35);
/// A return ranks by its arrival, and the time that the rest of it would take at this pace. So a short one need not wait for a join.
const CHANGES_PER_S: f64 = 100_000.0;
/// A cut is old if the box does not know that it had all that was saved this long ago.
const STALE: Duration = Duration::from_secs(1);
/// A device may have come before the box's clock began.
const EPOCH: Duration = Duration::from_secs(3600);

#[derive(Debug)]
struct Return {
    /// When its device came, plus [`EPOCH`].
    arrival: Duration,
    rests_until: Now,
    /// When it began, while its goal is an old cut, since the box was catching up itself.
    stale_since: Option<Now>,
    /// What it had been sent at the last look, and whether it has flowed ever since.
    sent_bytes: usize,
    has_flowed: bool,
    peak_bytes_per_s: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Returns {
    open: BTreeMap<(ConnId, Channel), Return>,
    peaks: VecDeque<f64>,
    looked_at: Now,
    rests: u32,
}

impl Returns {
    fn usual_bytes_per_s(&self) -> f64 {
        let mut peaks = Vec::from_iter(self.peaks.iter().copied());
        peaks.sort_unstable_by(f64::total_cmp);
        peaks.get(peaks.len() / 2).copied().unwrap_or(GUESSED_BYTES_PER_S)
    }

    fn note_end(&mut self, peak_bytes_per_s: f64) {
        self.peaks.extend(Some(peak_bytes_per_s).filter(|peak| *peak > 0.0));
        self.peaks.drain(..self.peaks.len().saturating_sub(RATES));
    }

    fn next_rest(&mut self) -> Duration {
        // Multiples of the golden ratio spread evenly.
        self.rests = self.rests.wrapping_add(0x9e37_79b9);
        REST + REST.mul_f64(2.0 * f64::from(self.rests) / f64::from(u32::MAX))
    }
}

impl Feed {
    /// Takes in a stream that has just begun.
    pub(super) fn note_return(&mut self, source: &impl Source, conn: ConnId, channel: Channel) {
        let stream = self.connections.get(&conn).and_then(|it| it.sessions.following(channel));
        let Some((stream, space)) = stream.and_then(|it| Some((it, self.spaces.peek(it.space)?))) else { return };
        let changes = space.cuts.newest().map_or(0, |newest| stream.changes_to(space, newest));
        if space.has_signed_source && changes >= self.config.long_round_changes {
            // A return that a restart or a lost connection has cut short has its first type as at its arrival, far beyond the others.
            let ages =
                stream.cursor_range(space).map(|it| [it.end(), it.start()].map(|at| source.age_at(space.id, *at)));
            let waited = ages.filter(|[least, most]| 2 * *least < *most).map_or(Duration::ZERO, |[least, _]| least);
            let arrival = self.now + EPOCH - waited.min(OVERDUE);
            let current_at = space.cuts.current_at(Offset::MAX);
            // A box that has just started knows of no such time, and its clock is as young.
            let stale_since = (current_at.is_zero() || self.now > current_at + STALE).then_some(self.now);
            let begun = Return {
                arrival,
                rests_until: Now::ZERO,
                stale_since,
                sent_bytes: 0,
                has_flowed: false,
                peak_bytes_per_s: 0.0,
            };
            self.returns.open.insert((conn, channel), begun);
            self.flush_by(self.now);
        }
    }

    /// Has the later half of the returns on crowded links rest. Those that may not rest count as the earliest.
    pub(super) fn tend_returns(&mut self) {
        let (now, returns) = (self.now, &mut self.returns);
        if returns.open.is_empty() || now < returns.looked_at + LOOK_EVERY {
            return;
        }
        let elapsed = (now - std::mem::replace(&mut returns.looked_at, now)).as_secs_f64();
        let (least, mut crowded, mut ended) = (CROWDED_SHARE * returns.usual_bytes_per_s(), Vec::new(), Vec::new());
        let mut resting = Vec::new();
        returns.open.retain(|&(conn, channel), it| {
            let Some(stream) = self.connections.get(&conn).and_then(|it| it.sessions.following(channel)) else {
                return false;
            };
            let Some(space) = self.spaces.peek(stream.space).filter(|_| stream.behind) else {
                ended.push(it.peak_bytes_per_s);
                return false;
            };
            let bytes =
                stream.round_bytes().saturating_sub(std::mem::replace(&mut it.sent_bytes, stream.round_bytes()));
            // One that has just woken has filled its window at once. One that has sent nothing waits for a job, or for its device.
            if std::mem::replace(&mut it.has_flowed, stream.is_under_way(now)) && it.has_flowed && bytes > 0 {
                let bytes_per_s = bytes as f64 / elapsed;
                it.peak_bytes_per_s = it.peak_bytes_per_s.max(bytes_per_s);
                if bytes_per_s < least {
                    let may_rest = stream.has_sent_first_type(space) && now + EPOCH < it.arrival + OVERDUE;
                    let left = space.cuts.newest().map_or(0, |newest| stream.changes_to(space, newest));
                    let rank = it.arrival + Duration::from_secs_f64(left as f64 / CHANGES_PER_S);
                    crowded.push((may_rest.then_some(rank), conn, channel));
                }
            }
            resting.extend((now < it.rests_until).then_some((it.arrival, conn, channel)));
            true
        });
        resting.sort_unstable();
        let woken = Vec::from_iter(resting.drain(..resting.len().min(WOKEN_PER_END * ended.len())));
        for peak in ended {
            returns.note_end(peak);
        }
        self.refresh_goals();
        crowded.sort_unstable();
        for (_, conn, channel) in woken {
            self.rest_until(conn, channel, now);
        }
        let flowing = self.returns.open.len() - resting.len();
        for &(_, conn, channel) in crowded[crowded.len().div_ceil(2)..].iter().filter(|(rank, ..)| rank.is_some()) {
            let arrival = self.returns.open[&(conn, channel)].arrival;
            let turns = resting.partition_point(|(earlier, ..)| *earlier < arrival) as f64 / flowing.max(1) as f64;
            let rest = self.returns.next_rest().mul_f64(1.0 + RESTS_PER_TURN * turns);
            self.rest_until(conn, channel, (now + rest).min(arrival + OVERDUE - EPOCH));
        }
    }

    fn rest_until(&mut self, conn: ConnId, channel: Channel, time: Now) {
        if let Some(it) = self.returns.open.get_mut(&(conn, channel)) {
            it.rests_until = time;
            it.has_flowed = false;
        }
        if let Some(stream) = self.session(conn, channel).and_then(Session::following_mut) {
            stream.rest_until(time);
        }
        self.schedule(conn);
    }

    /// Moves on the goals that were old when their returns began. Otherwise no type would be current before a second round.
    fn refresh_goals(&mut self) {
        let mut moved = Vec::new();
        for (&(conn, channel), it) in &mut self.returns.open {
            if it.stale_since.is_some()
                && let Some(session) = self.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel))
                && let Some(stream) = session.following_mut()
                && let Some(space) = self.spaces.peek(stream.space)
                && it.stale_since.take_if(|since| space.cuts.current_at(Offset::MAX) >= *since).is_some()
            {
                stream.aim_at_newest(space, self.now);
                moved.push(conn);
            }
        }
        for conn in moved {
            self.schedule(conn);
        }
    }

    /// When the returns are next to be looked at.
    pub(super) fn returns_due_at(&self) -> Option<Now> {
        (!self.returns.open.is_empty()).then_some(self.returns.looked_at + LOOK_EVERY)
    }
}
