//! Reading a part of the log again and again before it is called damaged.
//!
//! A sound disk can give wrong bytes for a moment, and giving up the log costs a copy of every space.

use std::{collections::VecDeque, ops::Range, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::{DurableLog, Entry, Offset, Store, Tip};
use instep_wire::Now;

use super::{damage::is_damage, record_of};

/// A place is damaged once it has failed in every round for this long, and in this many rounds.
const DOUBT: Duration = Duration::from_secs(1);
const LEAST_ROUNDS: u32 = 3;
const ROUND_GAP: Duration = Duration::from_millis(200);
const LOOKS_IN_ROUND: usize = 8;
/// A start has no time to let pass, and looks this often.
pub(crate) const LOOKS_AT_START: usize = 32;
/// Further suspects are passed over. Whoever needs them meets them again.
const SUSPECTS: usize = 16;

/// What a read has failed on.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Suspect {
    /// The records that start in this range, which begins with one, and the rest of their last batch.
    Records(Range<Offset>),
    History(SpaceId, TypeName, TreeId, Tip),
}

impl Suspect {
    /// Reads it. If that meets damage, says how far it got.
    fn look(&mut self, log: &DurableLog) -> Option<u64> {
        let range = match self {
            Self::History(space, ty, tree, tip) => {
                return log.history(*space, ty, *tree, tip).position(|it| is_damage(&it)).map(|at| at as u64);
            }
            Self::Records(range) => range,
        };
        for record in log.read(range.start) {
            let Ok(record) = record else { return is_damage(&record).then_some(range.start) };
            let (is_sound, is_in_batch) = match record.entry {
                Entry::Change(logged, body) => (record_of(&logged, body).is_ok(), logged.ties.to_next),
                entry => (entry != Entry::Damaged, entry.is_in_batch()),
            };
            if !is_sound {
                return Some(range.start);
            }
            range.start = record.end;
            if range.start >= range.end && !is_in_batch {
                break;
            }
        }
        None
    }

    fn start(&self) -> Offset {
        match self {
            Self::Records(range) => range.start,
            Self::History(.., tip) => tip.last.unwrap_or(0),
        }
    }
}

/// Whether the node can go on without what is damaged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    CanWait,
    AtOnce,
}

/// How far the first suspect has been read, since when it has failed there, and in how many rounds.
struct Failing {
    reached: u64,
    since: Now,
    rounds: u32,
}

#[derive(Default)]
pub(crate) struct SecondLook {
    suspects: VecDeque<(Suspect, Urgency)>,
    failing: Option<Failing>,
    round: Option<Ticket<(Suspect, Option<u64>)>>,
    next_round: Now,
}

impl SecondLook {
    pub fn add(&mut self, suspect: Suspect, urgency: Urgency) {
        let is_known = self.suspects.iter().any(|(known, its)| (known, *its) == (&suspect, urgency));
        if !is_known && self.suspects.len() < SUSPECTS {
            self.suspects.push_back((suspect, urgency));
        }
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// Takes in the last round. If that has shown damage, says how urgent it is.
    pub fn take_verdict(&mut self, now: Now) -> Option<Urgency> {
        let (rest, stopped_at) = self.round.as_ref()?.take()?;
        let ((_, urgency), earlier) = (self.suspects.pop_front()?, self.failing.take());
        self.round = None;
        let reached = stopped_at?;
        let mut failing =
            earlier.filter(|it| reached <= it.reached).unwrap_or(Failing { reached, since: now, rounds: 0 });
        failing.rounds += 1;
        if failing.rounds >= LEAST_ROUNDS && now >= failing.since + DOUBT {
            return Some(urgency);
        }
        self.suspects.push_front((rest, urgency));
        self.failing = Some(failing);
        self.next_round = now + ROUND_GAP;
        None
    }

    /// The job for the next round, if that is due.
    pub fn next_job(&mut self, store: &Store, now: Now) -> Option<Job> {
        let is_due = self.round.is_none() && now >= self.next_round;
        let (suspect, _) = self.suspects.front().filter(|(it, _)| is_due && it.start() < store.log_synced())?;
        let (mut suspect, log) = (suspect.clone(), store.durable_log());
        let (job, ticket) = Job::new("look at the log again", move || {
            let furthest = (0..LOOKS_IN_ROUND).try_fold(0, |furthest, _| Some(suspect.look(&log)?.max(furthest)));
            (suspect, furthest)
        });
        self.round = Some(ticket);
        Some(job)
    }
}
