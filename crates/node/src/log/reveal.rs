//! Moving saved changes into the index. A large commit of several types is shared among threads, by the index's shards.

use std::collections::vec_deque;

use instep_feed::Recorder;
use instep_model::SpaceId;
use instep_store::{Logged, Offset, Prior, Result, SHARDS, Shard, Store, WARMED_TREES};

use super::{INDEXED, Log, crew, replay::indexed_value, start_of, unsaved::Unsaved, weight};
use crate::share::fair_share;

/// The fewest of a space's saved changes that one commit takes, however many spaces there are.
const LEAST_SHARE: usize = 64;

/// What one commit made visible.
pub(crate) struct Revealed {
    pub count: usize,
    /// Whether there may be more to do at once.
    pub more: bool,
}

/// So many of a space's first unsaved changes.
type Chosen<'a> = (&'a Unsaved, usize);
type Step<'a> = (&'a Logged, Option<&'a Prior>);

impl Log {
    /// Moves changes into the index, each space as far as its `frontier`, and counts them: about `extra` more than
    /// have been logged since the last call, and never a part of a batch.
    /// All of the log before `tracked` has been through [`Log::track`]. Each space's changes are first `announced`, and
    /// the `recorder` sees each just before the index does. On an error nothing has changed, whatever those saw.
    pub fn reveal(
        &mut self,
        mut frontier: impl FnMut(SpaceId) -> Offset,
        (tracked, extra): (Offset, usize),
        mut announced: impl FnMut(SpaceId, vec_deque::Iter<'_, Logged>),
        recorder: &mut Recorder,
    ) -> Result<Revealed> {
        let (mut counts, mut indexed) = (Vec::new(), tracked.min(self.synced()));
        let saved: Vec<_> = self.unsaved.iter().map(|(space, unsaved)| unsaved.count_to(frontier(*space))).collect();
        let most = extra + std::mem::take(&mut self.fresh_changes);
        let share = fair_share(most, saved.iter().copied()).max(LEAST_SHARE);
        for ((space, unsaved), count) in self.unsaved.iter().zip(&saved) {
            let is_batch_end = |count: &usize| !unsaved.changes()[count - 1].ties.to_next;
            let count = (share..*count).find(is_batch_end).unwrap_or(*count);
            indexed = unsaved.changes().get(count).map_or(indexed, |logged| indexed.min(start_of(logged)));
            counts.extend((count > 0).then_some((*space, count)));
        }
        let lasts = counts.iter().map(|(space, count)| &self.unsaved[space].changes()[count - 1]);
        let Some(indexed) = lasts.max_by_key(|last| last.end).map(|newest| indexed_value(indexed, newest)) else {
            return Ok(Revealed { count: 0, more: false });
        };
        counts.sort_unstable();
        let chosen: Vec<_> = counts.iter().map(|(space, count)| (&self.unsaved[space], *count)).collect();
        for ((space, count), (unsaved, _)) in counts.iter().zip(&chosen) {
            announced(*space, unsaved.changes().range(..count));
        }
        let indexing = match shards_worth_lending(&self.store, &chosen) {
            Some(shards) => index_in_shards(&mut self.store, &shards, &chosen, recorder),
            None => index(&mut self.store, &steps(&chosen, |_| true), recorder),
        };
        (indexing.and_then(|()| self.store.put_meta(INDEXED, &indexed)))
            .and_then(|()| self.store.commit())
            .inspect_err(|_| self.store.rollback())?;
        for &(space, count) in &counts {
            self.drop_indexed(space, count);
        }
        Ok(Revealed { count: counts.iter().map(|(_, count)| count).sum(), more: saved.iter().any(|it| *it > share) })
    }

    fn drop_indexed(&mut self, space: SpaceId, count: usize) {
        let Some(unsaved) = self.unsaved.get_mut(&space) else { return };
        self.unsaved_bytes -= unsaved.changes().range(..count).map(weight).sum::<u64>();
        unsaved.drop_first(count, |change| {
            self.members.edit_saved(space, &change);
        });
        unsaved.new_types.retain(|ty| self.store.summary(space, ty).trees == 0);
        if unsaved.changes().is_empty() {
            unsaved.new_types.clear();
            self.spare.extend(self.unsaved.remove(&space));
        }
    }
}

/// The shards that have chosen changes, if enough are outside the largest. A type that is new has none.
fn shards_worth_lending(store: &Store, chosen: &[Chosen<'_>]) -> Option<Vec<u8>> {
    let mut counts = [0; SHARDS];
    for shard in chosen.iter().flat_map(|(unsaved, count)| unsaved.shards().take(*count)) {
        counts[usize::from(shard?)] += 1;
    }
    let (all, most) = (counts.iter().sum::<usize>(), counts.iter().max()?);
    // A deletion removes a type from its shard, while changes of it may still wait to be saved.
    let has_dead = |(unsaved, count): &Chosen<'_>| unsaved.changes().range(..count).any(|it| store.is_record_dead(it));
    (store.is_worth_lending(all - most) && !chosen.iter().any(has_dead))
        .then(|| (0..).zip(counts).filter(|(_, count)| *count > 0).map(|(shard, _)| shard).collect())
}

/// The chosen changes whose shards are `wanted`, each space's in log order.
fn steps<'a>(chosen: &[Chosen<'a>], wanted: impl Fn(Option<u8>) -> bool) -> Vec<Step<'a>> {
    let mut steps = Vec::new();
    for &(unsaved, count) in chosen {
        let places = (0..count).zip(unsaved.shards()).filter(|(_, shard)| wanted(*shard));
        steps.extend(places.map(|(at, _)| (&unsaved.changes()[at], unsaved.prior(at))));
    }
    steps
}

fn index_in_shards(store: &mut Store, shards: &[u8], chosen: &[Chosen<'_>], recorder: &mut Recorder) -> Result<()> {
    let mut tasks: Vec<_> =
        shards.iter().map(|number| (*number, store.lend(*number), recorder.fork(), Ok(()))).collect();
    crew::each(&mut tasks, |(number, shard, recorder, outcome): &mut (u8, Shard, _, _)| {
        let steps = steps(chosen, |shard| shard == Some(*number));
        let own = shard.store_for(store, steps.iter().map(|(logged, _)| *logged));
        *outcome = own.and_then(|own| index(own, &steps, recorder));
    });
    let mut all = Ok(());
    for (_, shard, fork, outcome) in tasks {
        store.take_back(shard);
        recorder.join(fork);
        all = all.and(outcome);
    }
    all
}

fn index(store: &mut Store, steps: &[Step<'_>], recorder: &mut Recorder) -> Result<()> {
    let (changes, mut first) = (|from, to| steps[from..to].iter().map(|(logged, _): &Step<'_>| *logged), 0);
    for (at, &(logged, prior)) in steps.iter().enumerate() {
        if at % WARMED_TREES == 0 {
            store.warm_indexing(changes(at, steps.len().min(at + WARMED_TREES)));
        }
        if let Some(prior) = prior {
            store.recall(logged, prior);
        }
        let is_continued = steps.get(at + 1).is_some_and(|(next, _)| next.continues(logged));
        if recorder.showing(store, logged) || !is_continued {
            store.index_changes(changes(std::mem::replace(&mut first, at + 1), at + 1))?;
        }
    }
    Ok(())
}
