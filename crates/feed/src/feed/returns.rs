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
use crate::session::Session;

/// How often the returns' rates are measured.
const LOOK_EVERY: Duration = Duration::from_millis(300);
/// A link is crowded if it gives a return less than this share of the usual rate.
const CROWDED_SHARE: f64 = 0.35;
/// That is the median of the highest rates of so many returns that have ended. Before the first it is a guess.
const RATES: usize = 9;
const GUESSED_BYTES_PER_S: f64 = 10e6;
/// A rest takes from one to three times this, so that returns do not wake together.
const REST: Duration = Duration::from_millis(900);
/// A return ranks by when it would have ended at this pace. So a short one need not wait for a join, and after a restart of the
/// box those that had got furthest are first again.
const CHANGES_PER_S: f64 = 100_000.0;
/// A cut is old if the box does not know that it had all that was saved this long ago.
const STALE: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Return {
    rank: Now,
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
    pub(super) fn note_return(&mut self, conn: ConnId, channel: Channel) {
        let stream = self.connections.get(&conn).and_then(|it| it.sessions.following(channel));
        let Some((stream, space)) = stream.and_then(|it| Some((it, self.spaces.peek(it.space)?))) else { return };
        let changes = space.cuts.newest().map_or(0, |newest| stream.changes_to(space, newest));
        if space.has_signed_source && changes >= self.config.long_round_changes {
            let rank = self.now + Duration::from_secs_f64(changes as f64 / CHANGES_PER_S);
            let stale_since = (self.now > space.cuts.current_at(Offset::MAX) + STALE).then_some(self.now);
            let begun = Return { rank, stale_since, sent_bytes: 0, has_flowed: false, peak_bytes_per_s: 0.0 };
            self.returns.open.insert((conn, channel), begun);
            self.flush_by(self.now);
        }
    }

    /// Has the later half of the returns on crowded links rest.
    pub(super) fn tend_returns(&mut self) {
        let (now, returns) = (self.now, &mut self.returns);
        if returns.open.is_empty() || now < returns.looked_at + LOOK_EVERY {
            return;
        }
        let elapsed = (now - std::mem::replace(&mut returns.looked_at, now)).as_secs_f64();
        let (least, mut crowded, mut ended) = (CROWDED_SHARE * returns.usual_bytes_per_s(), Vec::new(), Vec::new());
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
                if bytes_per_s < least && stream.has_sent_first_type(space) {
                    crowded.push((it.rank, conn, channel));
                }
            }
            true
        });
        for peak in ended {
            returns.note_end(peak);
        }
        self.refresh_goals();
        crowded.sort_unstable();
        for &(_, conn, channel) in &crowded[crowded.len().div_ceil(2)..] {
            let until = now + self.returns.next_rest();
            if let Some(stream) = self.session(conn, channel).and_then(Session::following_mut) {
                stream.rest_until(until);
            }
            self.returns.open.entry((conn, channel)).and_modify(|it| it.has_flowed = false);
            self.schedule(conn);
        }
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
