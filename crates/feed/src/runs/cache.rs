//! The runs that are kept, and the jobs that make the long ones.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use instep_model::SpaceId;
use instep_store::{Offset, Store};
use instep_wire::{Channel, Codebook, ConnId, Now};

use super::{
    codebooks::Codebooks,
    content, heads,
    key::{Form, Key, Stubs},
    merging::{self, Merging},
    run::Run,
    stubs,
};
use crate::{
    config::Config,
    failure::Failure,
    history::{Detail, Entry, History},
    jobs::{Awaited, Ended, Jobs, Work},
    origin::Visit,
    seam::Source,
    space::{Space, Spaces},
};

/// How long a run is kept: one that was made on the spot, and one that took a job.
const LIVES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];
/// The most heads, and the most bytes of content, that are encoded on the spot.
const FEW_ENTRIES: u64 = 4096;
const FEW_CONTENT_BYTES: usize = 128 << 10;

/// Each has one of the [`LIVES`].
enum Made {
    OnTheSpot,
    InJob,
}

pub(crate) struct Encoding;

impl Work for Encoding {
    type Key = Key;
    type Waiter = (ConnId, Channel);
    type Outcome = instep_store::Result<Run>;

    const LABEL: &'static str = "encode a run of the feed";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(6);
}

#[derive(Debug, Default)]
pub(crate) struct Runs {
    kept: BTreeMap<Key, Arc<Run>>,
    /// The keys of each of the [`LIVES`], in order of making.
    ages: [VecDeque<(Now, Key)>; 2],
    pub memory_bytes: usize,
    pub made_in_jobs: u64,
    pub jobs: Jobs<Encoding>,
    codebooks: Codebooks,
    merging: Merging,
}

impl Runs {
    /// Has a job make a long run that is about to be needed.
    pub fn foresee(&mut self, key: Key) {
        if !self.kept.contains_key(&key) {
            self.jobs.want(key);
        }
    }

    /// The key of the stored run with a type's content from the start of a `span` of the owner's log, and not beyond its end.
    /// Without one, the device gets heads and pulls the content.
    pub fn stored_content(
        &mut self,
        _space: &Space,
        _place: usize,
        _span: Range<Offset>,
        _piece_bytes: usize,
    ) -> Option<Key> {
        None
    }

    /// The run for `key`, unless it takes a job.
    pub fn get(
        &mut self,
        key: &Key,
        space: &Space,
        visit: &mut Visit<'_>,
        (config, now): (&Config, Now),
    ) -> Result<Option<Arc<Run>>, Failure> {
        if let Some(run) = self.kept.get(key) {
            return Ok(Some(run.clone()));
        }
        if key.form.log().is_some() || key.stubs().is_some() {
            return Ok(None);
        }
        let history = &space.types[key.place];
        if let Some(training) = self.codebooks.note(key, history, config.codebook_changes, now) {
            self.jobs.want(training);
        }
        if history.count(key.from, key.to) > FEW_ENTRIES {
            return Ok(None);
        }
        let entries = history.excerpt(key.from, key.to);
        let run = match key.form {
            Form::Heads(slice) => heads::encode(None, &entries, slice, history.state_at(key.to), key.piece_bytes),
            _ if entries.iter().map(Entry::content_bytes).sum::<usize>() > FEW_CONTENT_BYTES => return Ok(None),
            _ => {
                // A read here tells the store of any damage.
                let store = visit.origin()?.node.store(history.space).ok();
                content::encode(
                    &entries,
                    key,
                    (instep_wire::Effort::Quick, self.codebooks.for_run(key, now)),
                    |entry, start| store?.read_change(history.space, &history.ty, entry.tree, start).ok(),
                )
            }
        };
        Ok(Some(self.keep(key.clone(), run, Made::OnTheSpot, now)))
    }

    fn keep(&mut self, key: Key, run: Run, made: Made, now: Now) -> Arc<Run> {
        let kept = self.kept.entry(key.clone()).or_insert_with(|| {
            self.memory_bytes += run.memory_bytes();
            self.ages[made as usize].push_back((now, key));
            Arc::new(run)
        });
        kept.clone()
    }

    /// Drops the runs that are too old, and the oldest others until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        self.codebooks.tidy(now);
        for (ages, life) in self.ages.iter_mut().zip(LIVES).rev() {
            while let Some((_, key)) =
                ages.pop_front_if(|(made, _)| self.memory_bytes > budget_bytes || now >= *made + life)
            {
                self.memory_bytes -= self.kept.remove(&key).map_or(0, |run| run.memory_bytes());
            }
        }
    }

    /// Drops all that was made of the chosen spaces.
    pub fn forget(&mut self, is_chosen: impl Fn(&SpaceId) -> bool) {
        self.codebooks.forget(&is_chosen);
        self.merging.forget(&is_chosen);
        self.jobs.forget(|key| is_chosen(&key.space));
        self.ages.iter_mut().for_each(|ages| ages.retain(|(_, key)| !is_chosen(&key.space)));
        let dropped = self.kept.extract_if(.., |key, _| is_chosen(&key.space));
        self.memory_bytes -= dropped.map(|(_, run)| run.memory_bytes()).sum::<usize>();
    }
}

/// The work of making the run for `key`, for any thread.
pub(crate) fn plan(
    key: Key,
    history: &History,
    store: Option<&Store>,
    codebook: Option<Arc<Codebook>>,
) -> impl FnOnce() -> Run + Send + use<> {
    let (entries, state) = (history.excerpt(key.from, key.to), history.state_at(key.to));
    let (ty, log) = (history.ty.clone(), store.map(Store::durable_log));
    move || {
        let read = |entry: &Entry, start| {
            let tip = instep_store::Tip { last: Some(start), ..Default::default() };
            log.as_ref()?.history(key.space, &ty, entry.tree, &tip).next()?.ok()
        };
        // A part of a chunk serves few devices.
        let effort = if entries.is_a_chunk() { instep_wire::Effort::Thorough } else { instep_wire::Effort::Quick };
        match key.form {
            Form::Heads(slice) => heads::encode(None, &entries, slice, state, key.piece_bytes),
            Form::Content(_) => content::encode(&entries, &key, (effort, codebook), read),
            Form::Codebook => Run { codebook: Some(content::learn(&entries, read).into()), ..Run::default() },
            Form::Merged(..) | Form::Stubs(..) | Form::Stored(_) => {
                unreachable!("these are not made from a history alone")
            }
        }
    }
}

impl Runs {
    /// Keeps the runs that jobs have made, and begins the next. Gives the sessions that need wait no longer.
    pub fn tend(
        &mut self,
        spaces: &Spaces,
        source: &impl Source,
        budget_bytes: usize,
        now: Now,
    ) -> Vec<Awaited<(Key, Arc<Run>)>> {
        let mut awaited = Vec::new();
        let mut release = |waiters: Vec<_>, outcome: Option<_>| {
            let with_outcome = |(conn, channel)| Awaited { conn, channel, outcome: outcome.clone() };
            awaited.extend(waiters.into_iter().map(with_outcome));
        };
        while let Some(Ended { key, waiters, outcome }) = self.jobs.take_ended(now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the store for a run of the feed");
            match outcome.and_then(|run| run.inspect_err(warn).ok()) {
                None => {
                    release(self.merging.give_up(&key), None);
                    release(waiters, None);
                }
                Some(run) if key.form == Form::Codebook => self.codebooks.adopt(&key, run.codebook),
                Some(run) => {
                    self.made_in_jobs += 1;
                    self.tidy(budget_bytes, now);
                    let run = self.keep(key.clone(), run, Made::InJob, now);
                    self.merging.take_stubs(&key, &run, &mut self.jobs);
                    release(waiters, Some((key, run)));
                }
            }
        }
        while let Some((key, waiters)) = self.jobs.next_in_line() {
            if let Some(stubs_key) = key.stubs() {
                let Some(stubs) = self.merging.stubs_for(&key).or_else(|| self.kept.get(&stubs_key).cloned()) else {
                    self.jobs.want(stubs_key.clone());
                    self.merging.wait(stubs_key, key, waiters);
                    continue;
                };
                match spaces.peek(key.space).and_then(|space| merging::plan(&key, space, stubs)) {
                    Some(work) => self.jobs.start((key, waiters), now, move || Ok(work())),
                    None => release(waiters, None),
                }
                continue;
            }
            if let Form::Stubs(log, slice) = key.form {
                let history = spaces.peek(key.space).and_then(|space| space.types.get(key.place));
                match history.filter(|history| !history.is_copy).zip(source.store(key.space).ok()) {
                    Some((history, store)) => {
                        let stubs = Stubs { log, slice, from: key.from, to: key.to };
                        let work = stubs::plan(stubs, key.space, &history.ty, store);
                        self.jobs.start((key, waiters), now, work);
                    }
                    None => release(self.merging.give_up(&key), None),
                }
                continue;
            }
            let history = spaces.peek(key.space).and_then(|space| space.types.get(key.place));
            // Its entries may have been trimmed away while it was in line.
            let is_whole = |history: &&History| match key.form.detail() {
                Detail::Heads => history.reaches(key.from, Detail::Heads) && history.fits(key.from, key.to),
                detail => history.reaches(key.from, detail),
            };
            match history.filter(is_whole) {
                Some(history) => {
                    let codebook = self.codebooks.for_run(&key, now);
                    let work = plan(key.clone(), history, source.store(key.space).ok(), codebook);
                    self.jobs.start((key, waiters), now, move || Ok(work()));
                }
                None => release(waiters, None),
            }
        }
        awaited
    }
}
