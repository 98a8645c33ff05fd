//! Runs of encoded pieces, from which all feed frames are made. A run depends on its key alone, so a crowd shares it.
//!
//! A short run is made on the spot, and a longer one in a job. All are kept for some seconds, within a budget, and made
//! again on demand.

mod codebooks;
mod content;
mod heads;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use codebooks::Codebooks;
pub(crate) use heads::Slice;
use instep_model::{DeviceId, SpaceId};
use instep_store::{Offset, Store};
use instep_wire::{Channel, Codebook, ConnId, Cut, End, Now};

use crate::{
    Config, Feed, Source,
    history::{Detail, Entry, History},
    jobs::{Ended, Jobs, Work},
    origin::Visit,
    request::Failure,
    writers::Writers,
};

/// How long a run is kept: one that was made on the spot, and one that took a job.
const LIVES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];
/// What a run costs besides its batches.
const RUN_OVERHEAD_BYTES: usize = 512;
/// The most heads, and the most bytes of content, that are encoded on the spot.
const FEW_ENTRIES: u64 = 4096;
const FEW_CONTENT_BYTES: usize = 128 << 10;

/// What a run is made of: the entries of one type after `from`, up to `to`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub to: Offset,
    pub from: Offset,
    pub place: usize,
    pub form: Form,
    /// About the size of each piece.
    pub piece_bytes: usize,
    pub space: SpaceId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Form {
    /// The heads at `to` of the trees in one slice, in order of id.
    Heads(Slice),
    /// The changes in log order. Those of this author, if one is given, are only named.
    Content(Option<DeviceId>),
    /// No pieces, but the codebook that is learned from the changes.
    Codebook,
}

impl Form {
    pub fn detail(self) -> Detail {
        match self {
            Self::Heads(_) => Detail::Heads,
            Self::Content(_) | Self::Codebook => Detail::Content,
        }
    }
}

/// One frame's batch.
#[derive(Debug)]
pub(crate) struct Piece {
    pub batch: Bytes,
    /// How far it goes: for heads the last prefix, and otherwise the offset.
    pub through: u64,
    /// The cursor for that offset, once a session has needed it.
    pub cut: OnceLock<Cut>,
}

impl Piece {
    fn new(batch: Bytes, through: u64) -> Self {
        Self { batch, through, cut: OnceLock::new() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Run {
    /// Never empty.
    pub pieces: Vec<Piece>,
    pub writers: Writers,
    /// What a reader of its pieces must have.
    pub codebook: Option<Arc<Codebook>>,
}

impl Run {
    fn memory_bytes(&self) -> usize {
        RUN_OVERHEAD_BYTES + self.pieces.iter().map(|piece| piece.batch.len() + 192).sum::<usize>()
    }
}

pub(crate) struct Encoding;

impl Work for Encoding {
    type Key = Key;
    type Waiter = (ConnId, Channel);
    type Outcome = Run;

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
    pub jobs: Jobs<Encoding>,
    codebooks: Codebooks,
}

impl Runs {
    /// Has a job make a long run that is about to be needed.
    pub fn foresee(&mut self, key: Key) {
        if !self.kept.contains_key(&key) {
            self.jobs.want(key);
        }
    }

    /// The run for `key`, unless it takes a job.
    pub fn get(
        &mut self,
        key: &Key,
        history: &History,
        visit: &mut Visit<'_>,
        (config, now): (&Config, Now),
    ) -> Result<Option<Arc<Run>>, Failure> {
        if let Some(run) = self.kept.get(key) {
            return Ok(Some(run.clone()));
        }
        if let Some(training) = self.codebooks.note(key, history, config.codebook_changes, now) {
            self.jobs.want(training);
        }
        if history.count(key.from, key.to) > FEW_ENTRIES {
            return Ok(None);
        }
        let entries = history.excerpt(key.from, key.to);
        let run = match key.form {
            Form::Heads(slice) => heads::encode(&entries, slice, history.state_at(key.to), key.piece_bytes),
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
        Ok(Some(self.keep(key.clone(), run, 0, now)))
    }

    fn keep(&mut self, key: Key, run: Run, life: usize, now: Now) -> Arc<Run> {
        let kept = self.kept.entry(key.clone()).or_insert_with(|| {
            self.memory_bytes += run.memory_bytes();
            self.ages[life].push_back((now, key));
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
            Form::Heads(slice) => heads::encode(&entries, slice, state, key.piece_bytes),
            Form::Content(_) => content::encode(&entries, &key, (effort, codebook), read),
            Form::Codebook => Run { codebook: Some(content::learn(&entries, read).into()), ..Run::default() },
        }
    }
}

impl Feed {
    /// Keeps the runs that jobs have made, wakes the sessions that waited for them, and begins the next.
    pub(crate) fn tend_runs(&mut self, source: &impl Source) {
        while let Some(Ended { key, waiters, outcome }) = self.shared.runs.jobs.take_ended(self.now) {
            let Some(run) = outcome else {
                self.turn_away(waiters);
                continue;
            };
            if key.form == Form::Codebook {
                self.shared.runs.codebooks.adopt(&key, run.codebook);
                continue;
            }
            self.shared.totals.runs_encoded += 1;
            self.shared.rings.retry();
            self.shared.runs.tidy(self.shared.config.run_cache_bytes, self.now);
            let run = self.shared.runs.keep(key.clone(), run, 1, self.now);
            for (conn, channel) in waiters {
                if let Some(session) = self.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel)) {
                    session.run_made(&key, &run);
                    self.schedule(conn);
                }
            }
        }
        while let Some((key, waiters)) = self.shared.runs.jobs.next_in_line() {
            let history = self.shared.spaces.get(key.space).and_then(|space| space.types.get(key.place));
            // Its entries may have been trimmed away while it was in line.
            let is_whole = |history: &&History| match key.form.detail() {
                Detail::Heads => history.reaches(key.from, Detail::Heads) && history.fits(key.from, key.to),
                detail => history.reaches(key.from, detail),
            };
            match history.filter(is_whole) {
                Some(history) => {
                    let codebook = self.shared.runs.codebooks.for_run(&key, self.now);
                    let work = plan(key.clone(), history, source.store(key.space).ok(), codebook);
                    self.shared.runs.jobs.start((key, waiters), self.now, work);
                }
                None => self.turn_away(waiters),
            }
        }
    }

    /// Ends the sessions that wait for a run which will not come. They would only ask for it again.
    fn turn_away(&mut self, waiters: Vec<(ConnId, Channel)>) {
        waiters.into_iter().for_each(|(conn, channel)| self.end_session(conn, channel, End::Unavailable));
    }
}
