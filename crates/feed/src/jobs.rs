//! A queue of work for other threads: a few jobs at a time, each done once for all who wait for it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_wire::{Channel, ConnId, Now};

/// The most that wait in one queue.
const MOST_WAITING: usize = 1 << 18;

/// A kind of work.
pub(crate) trait Work {
    /// What tells one piece of it from another.
    type Key: Ord + Clone;
    type Waiter;
    type Outcome: Send + 'static;

    const LABEL: &'static str;
    /// The most jobs at once.
    const JOBS: usize;
    /// A job that takes this long is waiting for the disk, and its devices are better off elsewhere.
    const PATIENCE: Duration;
}

/// The end of a wait.
pub(crate) struct Ended<W: Work> {
    pub key: W::Key,
    pub waiters: Vec<W::Waiter>,
    /// `None` if patience has run out. A job that has begun then ends once more, with its outcome.
    pub outcome: Option<W::Outcome>,
}

/// What a session that waited for a job has got. Without it, its device is to go elsewhere.
pub(crate) struct Awaited<T> {
    pub conn: ConnId,
    pub channel: Channel,
    pub outcome: Option<T>,
}

struct Running<W: Work> {
    /// `None` once it is forgotten. It keeps its place until it ends.
    key: Option<W::Key>,
    ticket: Ticket<W::Outcome>,
    since: Now,
}

pub(crate) struct Jobs<W: Work> {
    /// Who waits for each piece that is in line or running.
    waiters: BTreeMap<W::Key, Vec<W::Waiter>>,
    waiting: usize,
    line: VecDeque<W::Key>,
    running: Vec<Running<W>>,
    most_running: usize,
    /// For the driver.
    pub unstarted: VecDeque<Job>,
}

impl<W: Work> Default for Jobs<W> {
    fn default() -> Self {
        let (waiters, line, running, unstarted) = Default::default();
        Self { waiters, waiting: 0, line, running, most_running: W::JOBS, unstarted }
    }
}

impl<W: Work> std::fmt::Debug for Jobs<W> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Jobs({}: {} running, {} in line)", W::LABEL, self.running.len(), self.line.len())
    }
}

impl<W: Work> Jobs<W> {
    /// Begins only one job at a time while it `is_throttled`.
    pub fn throttle(&mut self, is_throttled: bool) {
        self.most_running = if is_throttled { 1 } else { W::JOBS };
    }

    pub fn is_full(&self) -> bool {
        self.running.len() >= self.most_running
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub fn line_len(&self) -> usize {
        self.line.len()
    }

    /// Whether [`Jobs::next_in_line`] has something.
    pub fn can_begin(&self) -> bool {
        self.has_line() && !self.is_full()
    }

    /// Whether no more should wait.
    pub fn is_crowded(&self) -> bool {
        self.waiting >= MOST_WAITING
    }

    /// Puts a piece of work in line, unless it is there or running. Gives those who wait for it.
    pub fn want(&mut self, key: W::Key) -> &mut Vec<W::Waiter> {
        let is_running = self.running.iter().any(|job| job.key.as_ref() == Some(&key));
        self.line.extend((!is_running && !self.waiters.contains_key(&key)).then(|| key.clone()));
        self.waiters.entry(key).or_default()
    }

    /// Has `waiter` wait for a piece of work.
    pub fn wait(&mut self, key: W::Key, waiter: W::Waiter) {
        self.want(key).push(waiter);
        self.waiting += 1;
    }

    /// Takes the first piece out of the line, with its waiters, if there is room for a job.
    pub fn next_in_line(&mut self) -> Option<(W::Key, Vec<W::Waiter>)> {
        self.next_but(|_| false)
    }

    /// The same, but a piece that `can_wait` lets all others pass.
    pub fn next_but(&mut self, can_wait: impl Fn(&W::Key) -> bool) -> Option<(W::Key, Vec<W::Waiter>)> {
        if self.is_full() {
            return None;
        }
        let key = self.line.remove(self.line.iter().position(|key| !can_wait(key)).unwrap_or(0))?;
        let waiters = self.take_waiters(&key);
        Some((key, waiters))
    }

    /// Begins a piece that is neither in line nor running.
    pub fn start(
        &mut self,
        (key, waiters): (W::Key, Vec<W::Waiter>),
        now: Now,
        work: impl FnOnce() -> W::Outcome + Send + 'static,
    ) {
        let (job, ticket) = Job::new(W::LABEL, work);
        self.unstarted.push_back(job);
        self.running.push(Running { key: Some(key.clone()), ticket, since: now });
        self.waiting += waiters.len();
        self.waiters.insert(key, waiters);
    }

    /// A job that has ended or is overdue. When all places are taken by overdue jobs, the line is given up too.
    pub fn take_ended(&mut self, now: Now) -> Option<Ended<W>> {
        let (key, outcome) = self.take_outcome().map(|(key, outcome)| (key, Some(outcome))).or_else(|| {
            let overdue = self.running.iter().filter(|job| now >= job.since + W::PATIENCE);
            let awaited = overdue.clone().filter_map(|job| job.key.as_ref()).find(|key| self.waiters.contains_key(key));
            let is_stuck = overdue.count() >= self.most_running;
            Some((awaited.cloned().or_else(|| self.line.pop_front_if(|_| is_stuck))?, None))
        })?;
        Some(Ended { waiters: self.take_waiters(&key), key, outcome })
    }

    fn take_outcome(&mut self) -> Option<(W::Key, W::Outcome)> {
        loop {
            let (at, outcome) = self.running.iter().enumerate().find_map(|(at, job)| Some((at, job.ticket.take()?)))?;
            if let Some(key) = self.running.remove(at).key {
                return Some((key, outcome));
            }
        }
    }

    /// Drops the chosen pieces, their waiters and whatever comes of them.
    pub fn forget(&mut self, is_chosen: impl Fn(&W::Key) -> bool) {
        self.line.retain(|key| !is_chosen(key));
        for job in &mut self.running {
            drop(job.key.take_if(|key| is_chosen(key)));
        }
        self.waiters.retain(|key, _| !is_chosen(key));
        self.waiting = self.waiters.values().map(Vec::len).sum();
    }

    /// Drops whatever comes of the chosen pieces that are running. Those that are still wanted go first in line again.
    pub fn redo(&mut self, is_chosen: impl Fn(&W::Key) -> bool) {
        for job in &mut self.running {
            if let Some(key) = job.key.take_if(|key| is_chosen(key)).filter(|key| self.waiters.contains_key(key)) {
                self.line.push_front(key);
            }
        }
    }

    fn take_waiters(&mut self, key: &W::Key) -> Vec<W::Waiter> {
        self.waiters.remove(key).inspect(|waiters| self.waiting -= waiters.len()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Doubling;

    impl Work for Doubling {
        type Key = u32;
        type Waiter = char;
        type Outcome = u32;

        const LABEL: &'static str = "double";
        const JOBS: usize = 2;
        const PATIENCE: Duration = Duration::from_secs(1);
    }

    /// Pieces 1 and 2 running, and 3 in line.
    fn busy() -> Jobs<Doubling> {
        let mut jobs = Jobs::default();
        for (key, waiter) in [(1, 'a'), (2, 'b'), (1, 'c'), (3, 'd')] {
            jobs.wait(key, waiter);
        }
        while let Some((key, waiters)) = jobs.next_in_line() {
            jobs.start((key, waiters), Now::ZERO, move || 2 * key);
        }
        jobs
    }

    fn ended(jobs: &mut Jobs<Doubling>, now: Now) -> Vec<(String, Option<u32>)> {
        std::iter::from_fn(|| jobs.take_ended(now)).map(|it| (it.waiters.into_iter().collect(), it.outcome)).collect()
    }

    #[test]
    fn a_piece_is_done_once_for_all_who_wait_and_a_forgotten_one_for_nobody() {
        let mut jobs = busy();
        jobs.wait(1, 'e');
        jobs.forget(|key| *key == 2);
        assert!(jobs.is_full());
        jobs.unstarted.drain(..).for_each(Job::run);
        assert_eq!(ended(&mut jobs, Now::ZERO), [("ace".into(), Some(2))]);
        assert_eq!((jobs.next_in_line(), jobs.next_in_line(), jobs.waiting), (Some((3, vec!['d'])), None, 0));
    }

    #[test]
    fn pieces_that_can_wait_go_last_and_all_keep_their_order() {
        let mut jobs = Jobs::<Doubling>::default();
        for key in 1..=5 {
            jobs.want(key);
        }
        let order = std::iter::from_fn(|| jobs.next_but(|key| key % 2 == 1)).map(|(key, _)| key);
        assert_eq!(Vec::from_iter(order), [2, 4, 1, 3, 5]);
    }

    #[test]
    fn nobody_waits_for_stuck_jobs_but_their_outcomes_still_come() {
        let mut jobs = busy();
        assert_eq!(ended(&mut jobs, Doubling::PATIENCE), ["ac", "b", "d"].map(|waiters| (waiters.into(), None)));
        jobs.unstarted.drain(..).for_each(Job::run);
        assert_eq!(ended(&mut jobs, Doubling::PATIENCE), [2, 4].map(|outcome| (String::new(), Some(outcome))));
    }
}
