//! The recent cuts of one space: the places in its log at which a round can end.
//!
//! A cut is taken at each flush after a change, and whenever a barrier or a comparison needs one. It never lies inside a
//! batch, and each type's history has the type's state there.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use instep_store::Offset;
use instep_wire::{Cut, Now, Position, SignedCut};

/// Changes to selected types gather for at most this long, so that a busy space costs few frames.
pub(crate) const FLUSH: Duration = Duration::from_millis(60);
/// Long rounds end only at the last cut in each span of time this long, so that a crowd shares their frames.
const SLOT: Duration = Duration::from_millis(500);
/// How long a cut is kept after its last use, for a device that comes back to finish its round.
const LINGER: Duration = Duration::from_secs(120);
/// A round that outlasts this many cuts is given up.
const MOST_CUTS: usize = 1 << 16;

#[derive(Debug, Default)]
pub(crate) struct Mark {
    /// It grows from each cut of the space to the next. Several can have one offset.
    pub number: u64,
    pub offset: Offset,
    pub cut: Cut,
    pub taken_at: Now,
    /// As in its [seal](instep_wire::Seal::earlier).
    pub earlier: Vec<Position>,
    /// On a box it comes with the cut. A node signs only the cuts that some device wants signed.
    pub signed: OnceLock<Arc<SignedCut>>,
}

#[derive(Debug)]
struct Times {
    used_at: Now,
    /// The cut has all that was saved before this time, on any owner.
    current_at: Now,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct Cuts(VecDeque<(Arc<Mark>, Times)>);

impl Cuts {
    /// Adds one, and gives it its number.
    pub fn push(&mut self, mut mark: Mark) {
        mark.number = self.newest().map_or(0, |last| last.number + 1);
        let times = Times { used_at: mark.taken_at, current_at: self.current_at(mark.offset) };
        self.0.push_back((Arc::new(mark), times));
    }

    /// Takes in that the newest has all that was saved before `time`.
    pub fn vouch_for_newest(&mut self, time: Now) {
        if let Some((_, times)) = self.0.back_mut() {
            times.current_at = times.current_at.max(time);
        }
    }

    /// All that was saved before the time that it gives lies at or before `offset`.
    pub fn current_at(&self, offset: Offset) -> Now {
        self.count_to(offset).checked_sub(1).map_or(Now::ZERO, |last| self.0[last].1.current_at)
    }

    pub fn oldest(&self) -> Option<&Arc<Mark>> {
        self.0.front().map(|(mark, _)| mark)
    }

    pub fn newest(&self) -> Option<&Arc<Mark>> {
        self.0.back().map(|(mark, _)| mark)
    }

    /// How many are at or before `offset`.
    fn count_to(&self, offset: Offset) -> usize {
        self.0.partition_point(|(mark, _)| mark.offset <= offset)
    }

    pub fn at_or_before(&self, offset: Offset) -> Option<&Arc<Mark>> {
        Some(&self.0[self.count_to(offset).checked_sub(1)?].0)
    }

    /// The last that had been taken by this `time`.
    pub fn at_time(&self, time: Now) -> Option<&Arc<Mark>> {
        Some(&self.0[self.0.partition_point(|(mark, _)| mark.taken_at <= time).checked_sub(1)?].0)
    }

    /// The first that holds all that `goal` does, which may be another node's.
    pub fn first_reaching(&self, goal: &Cut) -> Option<&Arc<Mark>> {
        self.0.iter().rev().map(|(mark, _)| mark).take_while(|mark| mark.cut.reaches(goal)).last()
    }

    /// The cut that a crowd shares in place of `mark`, within so many `slots`, or else the time at which that is known.
    pub fn shared(&self, mark: &Arc<Mark>, slots: u32, now: Now) -> Result<Arc<Mark>, Now> {
        let span = SLOT * slots;
        let end = span * (mark.taken_at.as_nanos() / span.as_nanos() + 1) as u32;
        if now < end {
            return Err(end);
        }
        let later = self.0.range(self.count_to(mark.offset)..).map(|(later, _)| later);
        Ok(later.take_while(|later| later.taken_at < end).last().unwrap_or(mark).clone())
    }

    /// For how long this node has had a later cut than `mark`.
    pub fn age(&self, mark: &Mark, now: Now) -> Duration {
        self.0.get(self.count_to(mark.offset)).map_or(Duration::ZERO, |(next, _)| now.saturating_sub(next.taken_at))
    }

    /// Drops the old ones that no round has ended at lately.
    pub fn sweep(&mut self, now: Now) {
        if let Some((_, times)) = self.0.iter_mut().find(|(mark, _)| Arc::strong_count(mark) > 1) {
            times.used_at = now;
        }
        while self.0.len() > MOST_CUTS || self.0.len() > 1 && now >= self.0[0].1.used_at + LINGER {
            self.0.pop_front();
        }
    }
}
