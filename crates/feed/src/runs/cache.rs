//! The runs that are kept, and the jobs that make the long ones.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use instep_disk::Disk;
use instep_model::{NodeIndex, SpaceId};
use instep_store::Store;
use instep_wire::{Channel, Codebook, ConnId, Now, RequestId};

use super::{
    codebooks::Codebooks,
    content, heads,
    key::{Form, Key},
    merging::{self, Merging},
    run::Run,
    shelves::{Shelf, Shelves},
    stored::{Asker, Done, Outcome, Stored},
};
use crate::{
    config::Config,
    failure::Failure,
    history::{Entry, History},
    jobs::{Awaited, Ended, Jobs, Work},
    origin::Visit,
    seam::Source,
    space::{Space, Spaces},
};

/// The most heads, and the most bytes of content, that are encoded on the spot.
const FEW_ENTRIES: u64 = 4096;
const FEW_CONTENT_BYTES: usize = 128 << 10;

pub(crate) struct Encoding;

impl Work for Encoding {
    type Key = Key;
    type Waiter = (ConnId, Channel);
    type Outcome = Run;

    const LABEL: &'static str = "encode a run of the feed";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(6);
}

/// The answer to a relay's request. It has no run if that could not be made.
#[derive(Debug)]
pub(crate) struct Owed {
    pub relay: NodeIndex,
    pub request: RequestId,
    pub key: Key,
    pub run: Option<Arc<Run>>,
}

/// The end of a request's wait for its page.
#[derive(Debug)]
pub(crate) struct Paged {
    pub conn: ConnId,
    pub channel: Channel,
    pub request: RequestId,
    pub has_failed: bool,
}

/// Sessions that need wait no longer. One whose run is gone asks again.
type Released = Vec<Awaited<(Key, Weak<Run>)>>;

fn release(released: &mut Released, waiters: Vec<(ConnId, Channel)>, outcome: Option<(Key, Weak<Run>)>) {
    released.extend(waiters.into_iter().map(|(conn, channel)| Awaited { conn, channel, outcome: outcome.clone() }));
}

#[derive(Debug)]
pub(crate) struct Runs {
    kept: Shelves,
    pub made_in_jobs: u64,
    pub jobs: Jobs<Encoding>,
    pub codebooks: Codebooks,
    merging: Merging,
    pub stored: Stored,
    pub owed: VecDeque<Owed>,
    pub paged: Vec<Paged>,
}

impl Runs {
    pub fn new(disk: Arc<dyn Disk>, config: &Config) -> Self {
        Self {
            kept: Shelves::default(),
            made_in_jobs: 0,
            jobs: Jobs::default(),
            codebooks: Codebooks::default(),
            merging: Merging::default(),
            stored: Stored::new(disk, config),
            owed: VecDeque::new(),
            paged: Vec::new(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.kept.memory_bytes()
    }

    /// Sets about getting a long run that is about to be needed.
    pub fn foresee(&mut self, key: Key) {
        match key.form.log() {
            _ if self.kept.peek(&key).is_some() => {}
            Some(_) => self.stored.want(key, None),
            None => _ = self.jobs.want(key),
        }
    }

    /// Has a session wait for a run that [`Runs::get`] has not given it.
    pub fn wait(&mut self, key: Key, conn: ConnId, channel: Channel) {
        match key.form.log() {
            Some(_) => self.stored.want(key, Some(Asker::Session(conn, channel))),
            None => self.jobs.wait(key, (conn, channel)),
        }
    }

    /// Takes a relay's request for a stored run. Its answer turns up in `owed`.
    pub fn want_for_relay(&mut self, key: Key, relay: NodeIndex, request: RequestId) {
        match self.kept.peek(&key) {
            Some(run) => self.owed.push_back(Owed { relay, request, run: Some(run.clone()), key }),
            None => self.stored.want(key, Some(Asker::Relay(relay, request))),
        }
    }

    /// The run for `key`, if it is in memory.
    pub fn at_hand(&mut self, key: &Key, now: Now) -> Option<Arc<Run>> {
        self.kept.get(key, now)
    }

    /// The key of the page for a device or a `relay` that wants one `as_of` a cut.
    pub fn choose_page(&mut self, space: &Space, as_of: Key, relay: Option<NodeIndex>, now: Now) -> Key {
        let choice = self.stored.choose_page(space, as_of, relay, now);
        if choice.is_outdated {
            self.kept.remove(&choice.key);
        }
        choice.key
    }

    /// Has a device's `request` wait for a page that is not at hand. The end of that turns up in `paged`.
    pub fn await_page(&mut self, key: Key, conn: ConnId, channel: Channel, request: RequestId) {
        self.stored.want(key, Some(Asker::Request(conn, channel, request)));
    }

    /// Whether [`Runs::tend`] has something to do, although no job has ended.
    pub fn has_work(&self) -> bool {
        self.jobs.can_begin() || self.stored.has_work()
    }

    /// The run for `key`, unless it takes a job.
    pub fn get(
        &mut self,
        key: &Key,
        space: &Space,
        visit: &mut Visit<'_>,
        (config, now): (&Config, Now),
    ) -> Result<Option<Arc<Run>>, Failure> {
        if let Some(run) = self.at_hand(key, now) {
            return Ok(Some(run));
        }
        if key.form.log().is_some() || key.stubs().is_some() {
            return Ok(None);
        }
        let history = &space.types[key.place];
        if let Some(training) = self.codebooks.note(key, space, config.codebook_changes, now) {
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
                let origin = visit.origin(history.space)?;
                content::encode(
                    entries.iter(),
                    key,
                    (instep_wire::Effort::Quick, self.codebooks.for_run(key, history, now)),
                    |entry, start| origin.read_change(&history.ty, entry.tree, start),
                )
            }
        };
        Ok(Some(self.kept.keep(key.clone(), Arc::new(run), Shelf::MadeOnTheSpot, now)))
    }

    /// Drops the runs and codebooks that are out of use, and further runs until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        self.codebooks.tidy(now);
        self.kept.tidy(budget_bytes, now);
    }

    /// Drops the content that was made of a type before one of its trees was erased. Whoever waits gets a run that is made anew.
    pub fn drop_content(&mut self, space: SpaceId, place: usize) {
        let is_chosen = |key: &Key| (key.space, key.place) == (space, place) && key.form.has_content();
        self.stored.drop_content(is_chosen, (space, place));
        self.jobs.redo(is_chosen);
        for owed in std::mem::take(&mut self.owed) {
            match is_chosen(&owed.key) {
                true => self.stored.want(owed.key, Some(Asker::Relay(owed.relay, owed.request))),
                false => self.owed.push_back(owed),
            }
        }
        self.kept.forget(is_chosen);
    }

    /// Drops the runs of the types that are chosen by their spaces and places.
    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, usize) -> bool) {
        let has_key = |key: &Key| is_chosen(key.space, key.place);
        self.merging.forget(has_key);
        for asker in self.stored.forget(&is_chosen) {
            if let Asker::Request(conn, channel, request) = asker {
                self.paged.push(Paged { conn, channel, request, has_failed: false });
            }
        }
        self.owed.retain(|owed| !has_key(&owed.key));
        self.jobs.forget(has_key);
        self.kept.forget(has_key);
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
            Form::Content(_) => content::encode(entries.iter(), &key, (effort, codebook), read),
            Form::Codebook => Run { codebook: Some(content::learn(&entries, read).into()), ..Run::default() },
            Form::Merged(..) | Form::Stubs(..) | Form::Stored(..) | Form::Page(..) => {
                unreachable!("these are not made from a history alone")
            }
        }
    }
}

impl Runs {
    /// Keeps the runs that jobs have made, and begins the next. Gives the sessions that need wait no longer.
    pub fn tend(&mut self, spaces: &Spaces, source: &impl Source, config: &Config, now: Now) -> Released {
        let mut released = Vec::new();
        for done in self.stored.tend(spaces, source, config, now) {
            self.take_stored(done, &mut released, config, now);
        }
        while let Some(Ended { key, waiters, outcome }) = self.jobs.take_ended(now) {
            match outcome {
                None => {
                    release(&mut released, self.merging.give_up(&key), None);
                    release(&mut released, waiters, None);
                }
                Some(run) if key.form == Form::Codebook => {
                    if let Some(space) = spaces.peek(key.space) {
                        self.codebooks.adopt(&space.types[key.place], run.codebook);
                    }
                }
                Some(run) => {
                    let run = self.keep_from_job(key.clone(), Arc::new(run), config, now);
                    release(&mut released, waiters, Some((key, Arc::downgrade(&run))));
                }
            }
        }
        self.begin_jobs(spaces, source, config, &mut released, now);
        released
    }

    fn keep_from_job(&mut self, key: Key, run: Arc<Run>, config: &Config, now: Now) -> Arc<Run> {
        self.made_in_jobs += 1;
        self.tidy(config.run_cache_bytes, now);
        let shelf = if key.form.has_content() { Shelf::Content } else { Shelf::Heads };
        self.kept.keep(key, run, shelf, now)
    }

    fn take_stored(&mut self, Done { key, askers, outcome }: Done, released: &mut Released, config: &Config, now: Now) {
        let has_failed = matches!(outcome, Outcome::Failed);
        let mut run = None;
        if let Outcome::Ready(ready) = outcome {
            let kept = run.insert(self.keep_from_job(key.clone(), ready, config, now));
            self.merging.take_stubs(&key, kept, &mut self.jobs);
        }
        let mut sessions = self.merging.give_up(&key);
        for asker in askers {
            match asker {
                Asker::Session(conn, channel) => sessions.push((conn, channel)),
                Asker::Request(conn, channel, request) => self.paged.push(Paged { conn, channel, request, has_failed }),
                Asker::Relay(relay, request) => {
                    self.owed.push_back(Owed { relay, request, key: key.clone(), run: run.clone() });
                }
            }
        }
        let run = run.as_ref().map(Arc::downgrade).unwrap_or_default();
        release(released, sessions, (!has_failed).then_some((key, run)));
    }

    fn begin_jobs(
        &mut self,
        spaces: &Spaces,
        source: &impl Source,
        config: &Config,
        released: &mut Released,
        now: Now,
    ) {
        while let Some((key, waiters)) = self.jobs.next_but(|key| key.can_wait(spaces, config)) {
            // If its entries have been trimmed away while it was in line, its sessions choose another run.
            let gone = Some((key.clone(), Weak::new()));
            if let Some(stubs_key) = key.stubs() {
                let Some(stubs) = self.merging.stubs_for(&key).or_else(|| self.at_hand(&stubs_key, now)) else {
                    self.stored.want(stubs_key.clone(), None);
                    self.merging.wait(stubs_key, key, waiters);
                    continue;
                };
                match spaces.peek(key.space).and_then(|space| merging::plan(&key, space, stubs)) {
                    Some(work) => self.jobs.start((key, waiters), now, work),
                    None => release(released, waiters, gone),
                }
                continue;
            }
            let history = spaces.peek(key.space).and_then(|space| space.types.get(key.place));
            match history.filter(|history| history.reaches(key.from, key.form.detail())) {
                Some(history) => {
                    let codebook = self.codebooks.for_run(&key, history, now);
                    let work = plan(key.clone(), history, source.store(key.space).ok(), codebook);
                    self.jobs.start((key, waiters), now, work);
                }
                None => release(released, waiters, gone),
            }
        }
    }
}
