//! Deciding where each wanted run comes from, and who waits for it.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, Job};
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Channel, ConnId, Now, RequestId};

use super::{
    directory::Directories,
    disk_cache::DiskCache,
    editions::Choice,
    fetching::Fetching,
    paging::{Paging, edge_of},
};
use crate::{
    config::Config,
    jobs::{Ended, Jobs, Work},
    runs::{Form, Key, Piece, Run, key::Stubs, stubs},
    seam::Source,
    space::{Space, Spaces},
    stats::StoredRuns,
};

/// No further page is taken on while so many runs are wanted.
const MOST_WANTED: usize = 4096;

/// Who waits for a stored run.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Asker {
    Session(ConnId, Channel),
    /// A device's request for a page.
    Request(ConnId, Channel, RequestId),
    Relay(NodeIndex, RequestId),
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Ready(Arc<Run>),
    /// The relay follows another stream by now, so its sessions have to ask again.
    Outdated,
    Failed,
}

/// The end of the wait for a run.
#[derive(Debug)]
pub(crate) struct Done {
    pub key: Key,
    pub askers: Vec<Asker>,
    pub outcome: Outcome,
}

struct Reading;

impl Work for Reading {
    type Key = Key;
    type Waiter = ();
    type Outcome = Option<Run>;

    const LABEL: &'static str = "read a cached run";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(2);
}

struct Making;

impl Work for Making {
    type Key = Key;
    type Waiter = ();
    type Outcome = instep_store::Result<Run>;

    const LABEL: &'static str = "make a run from the store";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(6);
}

#[derive(Debug)]
pub(crate) struct Stored {
    /// Each is in one of the parts below.
    wanted: BTreeMap<Key, Vec<Asker>>,
    /// Those that the cache lacks, until a visit shows whether the node owns their spaces.
    uncached: Vec<Key>,
    reading: Jobs<Reading>,
    making: Jobs<Making>,
    paging: Paging,
    directories: Directories,
    fetching: Fetching,
    done: Vec<Done>,
    cache: DiskCache,
    cache_job: Option<Job>,
    totals: StoredRuns,
}

impl Stored {
    pub fn new(disk: Arc<dyn Disk>, config: &Config) -> Self {
        Self {
            wanted: BTreeMap::new(),
            uncached: Vec::new(),
            reading: Jobs::default(),
            making: Jobs::default(),
            paging: Paging::default(),
            directories: Directories::default(),
            fetching: Fetching::default(),
            done: Vec::new(),
            cache: DiskCache::new(disk, config.disk_cache_bytes),
            cache_job: None,
            totals: StoredRuns::default(),
        }
    }

    /// Sets about getting a run, unless that is under way.
    pub fn want(&mut self, key: Key, asker: Option<Asker>) {
        let wanted = self.wanted.entry(key);
        if let Entry::Vacant(new) = &wanted {
            if self.cache.has(new.key()) {
                self.reading.want(new.key().clone());
            } else {
                self.uncached.push(new.key().clone());
            }
        }
        wanted.or_default().extend(asker);
    }

    /// Whether a run that is not wanted yet would wait behind too many others.
    pub fn is_crowded(&self) -> bool {
        self.wanted.len() >= MOST_WANTED
    }

    /// The edition for a device or a `relay` that wants a page `as_of` a cut.
    pub fn choose_page(&mut self, space: &Space, as_of: Key, relay: Option<NodeIndex>, now: Now) -> Choice {
        let choice = self.paging.editions.choose(space, as_of, relay, now);
        if choice.is_outdated {
            self.cache.remove(&choice.key);
        }
        choice
    }

    /// Pages get one job at a time while the node `is_short_of_time`.
    pub fn pace_pages(&mut self, is_short_of_time: bool) {
        self.paging.jobs.throttle(is_short_of_time);
    }

    /// Whether [`Stored::tend`] has something to do, although no job has ended.
    pub fn has_work(&self) -> bool {
        !self.uncached.is_empty()
            || !self.done.is_empty()
            || self.reading.can_begin()
            || self.making.can_begin()
            || self.paging.jobs.can_begin()
            || self.directories.has_work()
            || self.cache.has_work()
    }

    pub fn next_job(&mut self) -> Option<Job> {
        let runs = [&mut self.reading.unstarted, &mut self.making.unstarted, &mut self.paging.jobs.unstarted];
        let job = runs.into_iter().find_map(VecDeque::pop_front);
        job.or_else(|| self.directories.next_job()).or_else(|| self.cache_job.take())
    }

    /// Takes in what jobs have done, and begins the next. Gives the runs that nobody need wait for any longer.
    pub fn tend(&mut self, spaces: &Spaces, source: &dyn Source, config: &Config, now: Now) -> Vec<Done> {
        self.tend_reading(now);
        for key in std::mem::take(&mut self.uncached) {
            let space = spaces.peek(key.space);
            let is_of_another_log = space.map(|space| space.log.id) != key.form.log();
            match space.and_then(|space| space.types.get(key.place)) {
                // An owner that the relay has left would never answer.
                Some(history) if history.is_copy && is_of_another_log => self.finish(key, Outcome::Outdated),
                Some(history) if history.is_copy => self.fetching.want(key),
                _ if key.form.is_page() => _ = self.paging.jobs.want(key),
                _ => _ = self.making.want(key),
            }
        }
        for key in self.fetching.take_overdue(now) {
            self.finish(key, Outcome::Failed);
        }
        self.tend_making(spaces, source, config, now);
        self.tend_paging(spaces, source, now);
        if let Some(job) = self.cache.tend(now) {
            self.cache_job = Some(job);
        }
        std::mem::take(&mut self.done)
    }

    fn finish(&mut self, key: Key, outcome: Outcome) {
        let askers = self.wanted.remove(&key).unwrap_or_default();
        self.done.push(Done { key, askers, outcome });
    }

    fn cache_and_finish(&mut self, key: Key, run: Run, now: Now) {
        if key.form.is_page()
            && let Some(edge) = edge_of(&run)
        {
            self.paging.editions.note_edge(&key, edge);
        }
        let run = Arc::new(run);
        self.cache.put(&key, &run, now);
        self.finish(key, Outcome::Ready(run));
    }

    fn tend_reading(&mut self, now: Now) {
        while let Some(Ended { key, outcome, .. }) = self.reading.take_ended(now) {
            if let Some(run) = outcome.flatten() {
                self.totals.read += 1;
                self.finish(key, Outcome::Ready(Arc::new(run)));
            } else if self.wanted.contains_key(&key) {
                self.totals.unreadable += 1;
                self.cache.remove(&key);
                self.uncached.push(key);
            }
        }
        while let Some((key, waiters)) = self.reading.next_in_line() {
            match self.cache.read(&key, now) {
                Some(work) => self.reading.start((key, waiters), now, work),
                None => self.uncached.push(key),
            }
        }
    }

    fn take_made(&mut self, key: Key, outcome: Option<instep_store::Result<Run>>, now: Now) {
        let warn = |error: &_| tracing::warn!(%error, "cannot read the store for a run of the feed");
        match outcome.and_then(|run| run.inspect_err(warn).ok()) {
            Some(run) => {
                self.totals.made += 1;
                self.totals.pages_made += u64::from(key.form.is_page());
                self.cache_and_finish(key, run, now);
            }
            None => self.finish(key, Outcome::Failed),
        }
    }

    fn tend_paging(&mut self, spaces: &Spaces, source: &dyn Source, now: Now) {
        while let Some(Ended { key, outcome, .. }) = self.paging.jobs.take_ended(now) {
            self.take_made(key, outcome, now);
        }
        while let Some((key, _)) = self.paging.jobs.next_in_line() {
            if self.paging.begin(&key, spaces, source, &mut self.cache, now).is_none() {
                self.finish(key, Outcome::Failed);
            }
        }
    }

    fn tend_making(&mut self, spaces: &Spaces, source: &dyn Source, config: &Config, now: Now) {
        while let Some(Ended { key, outcome, .. }) = self.making.take_ended(now) {
            self.take_made(key, outcome, now);
        }
        let walked = self.directories.tend(spaces, source, config, now);
        for key in walked.failed {
            self.finish(key, Outcome::Failed);
        }
        for key in walked.to_try_again {
            self.making.want(key);
        }
        while let Some((key, _)) = self.making.next_but(|key| key.can_wait(spaces, config)) {
            if self.begin_making(&key, spaces, source, config, now).is_none() {
                self.finish(key, Outcome::Failed);
            }
        }
    }

    /// Gives `None` if this node cannot make the run.
    fn begin_making(
        &mut self,
        key: &Key,
        spaces: &Spaces,
        source: &dyn Source,
        config: &Config,
        now: Now,
    ) -> Option<()> {
        let ty = &spaces.peek(key.space)?.types.get(key.place)?.ty;
        let (store, frontier) = (source.store(key.space).ok()?, source.frontier(key.space));
        match key.form {
            Form::Stubs(log, slice) if key.to <= frontier => {
                let stubs = Stubs { log, slice, from: key.from, to: key.to };
                self.making.start((key.clone(), Vec::new()), now, stubs::plan(stubs, key.space, ty, store));
            }
            Form::Stored(..) if key.from < key.to.min(frontier) => {
                if let Some(plan) = self.directories.plan(key, store, config, now) {
                    self.making.start((key.clone(), Vec::new()), now, move || plan.make());
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// On a relay, the next run to ask its log's owner for.
    pub fn next_request(&mut self, now: Now) -> Option<(RequestId, Key)> {
        self.fetching.next_request(now)
    }

    /// Takes an `owner`'s answer to a `request`, which has no run if it could not make that.
    pub fn take_answer(&mut self, space: SpaceId, owner: NodeIndex, request: RequestId, run: Option<Run>, now: Now) {
        let Some(key) = self.fetching.close(space, owner, request) else { return };
        // With any other piece a session would never get further.
        let leads_on = |piece: &Piece| key.from < piece.through && piece.through <= key.to && piece.cut.get().is_some();
        match run.filter(|run| !matches!(key.form, Form::Stored(..)) || run.pieces.iter().all(leads_on)) {
            Some(run) => {
                self.totals.fetched += 1;
                self.cache_and_finish(key, run, now);
            }
            None => self.finish(key, Outcome::Failed),
        }
    }

    /// A relay has begun a new stream of `space`. What it had asked for may have been lost with the last.
    pub fn ask_anew(&mut self, space: SpaceId) {
        for key in self.fetching.give_up(|key| key.space == space) {
            self.finish(key, Outcome::Outdated);
        }
    }

    /// The disk is full or failing.
    pub fn give_way(&mut self, now: Now) {
        self.cache.give_way(now);
    }

    pub fn tidy(&mut self, config: &Config, now: Now) {
        self.directories.tidy(config.directory_bytes, now);
        self.paging.editions.tidy(now);
    }

    pub fn needs_tidying(&self) -> bool {
        self.cache.is_in_use() || self.memory_bytes() > 0 || !self.wanted.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.directories.memory_bytes
    }

    pub fn disk_bytes(&self) -> u64 {
        self.cache.bytes
    }

    pub fn totals(&self) -> StoredRuns {
        StoredRuns { walks: self.directories.walks_begun, ..self.totals }
    }

    /// Drops the chosen runs of one type, and that type's codebook. Those that are wanted are made or fetched anew.
    pub fn drop_content(&mut self, is_chosen: impl Fn(&Key) -> bool + Copy, ty: (SpaceId, usize)) {
        self.cache.forget(is_chosen);
        self.reading.redo(is_chosen);
        self.making.redo(is_chosen);
        self.paging.jobs.redo(is_chosen);
        self.uncached.extend(self.fetching.give_up(is_chosen));
        self.directories.drop_codebook(ty);
        for Done { key, askers, .. } in Vec::from_iter(self.done.extract_if(.., |done| is_chosen(&done.key))) {
            for asker in askers {
                self.want(key.clone(), Some(asker));
            }
        }
    }

    /// Drops all that it has of the chosen types, which are named by space and place, and whatever comes of jobs for them. Gives
    /// those who waited, for the caller to see to.
    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) -> Vec<Asker> {
        let has_key = |key: &Key| is_chosen(key.space, key.place);
        let askers = self.wanted.extract_if(.., |key, _| has_key(key)).flat_map(|(_, askers)| askers).collect();
        self.uncached.retain(|key| !has_key(key));
        self.done.retain(|done| !has_key(&done.key));
        self.reading.forget(has_key);
        self.making.forget(has_key);
        self.paging.forget(&is_chosen);
        self.fetching.give_up(has_key);
        self.cache.forget(has_key);
        self.directories.forget(is_chosen);
        askers
    }
}
