//! Runs of heads that are merged from stubs and a history. Each takes two steps, of which a session sees only the last.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    cache::Encoding,
    heads,
    key::{Form, Key},
    run::Run,
};
use crate::{
    history::Detail,
    jobs::{Jobs, Work},
    space::Space,
};

type Waiters = Vec<<Encoding as Work>::Waiter>;

/// The merges that have not begun.
#[derive(Debug, Default)]
pub(super) struct Merging {
    /// Those that wait for their stubs, by the key of those.
    waiting: BTreeMap<Key, BTreeMap<Key, Waiters>>,
    /// Those that are back in line for a job. They hold their stubs, which the cache may drop meanwhile.
    in_line: BTreeMap<Key, Arc<Run>>,
}

impl Merging {
    /// Sets the merge for `key` aside until the run of `stubs` is here.
    pub fn wait(&mut self, stubs: Key, key: Key, waiters: Waiters) {
        self.waiting.entry(stubs).or_default().entry(key).or_default().extend(waiters);
    }

    /// Puts the merges that waited for this `run` back in line.
    pub fn take_stubs(&mut self, key: &Key, run: &Arc<Run>, jobs: &mut Jobs<Encoding>) {
        for (merge, waiters) in self.waiting.remove(key).unwrap_or_default() {
            jobs.want(merge.clone());
            for waiter in waiters {
                jobs.wait(merge.clone(), waiter);
            }
            self.in_line.insert(merge, run.clone());
        }
    }

    /// The stubs that the merge for `key` has waited for.
    pub fn stubs_for(&mut self, key: &Key) -> Option<Arc<Run>> {
        self.in_line.remove(key)
    }

    /// The run for `key` will not come. Gives those who waited for merges of it.
    pub fn give_up(&mut self, key: &Key) -> Waiters {
        self.in_line.remove(key);
        self.waiting.remove(key).unwrap_or_default().into_values().flatten().collect()
    }

    pub fn forget(&mut self, is_chosen: impl Fn(&Key) -> bool) {
        self.waiting.retain(|key, _| !is_chosen(key));
        self.in_line.retain(|key, _| !is_chosen(key));
    }
}

/// The work of merging the run for `key`, for any thread, unless the history no longer goes on from its `stubs`.
pub(super) fn plan(key: &Key, space: &Space, stubs: Arc<Run>) -> Option<impl FnOnce() -> Run + Send + use<>> {
    let &Key { form: Form::Merged(slice, name), from, to, piece_bytes, .. } = key else { return None };
    let history = space.types.get(key.place)?;
    let edge = space.log.offset_of(name.to).filter(|edge| *edge <= to && name.log.node == space.log.id.node)?;
    if edge < to && !history.reaches(edge, Detail::Heads) {
        return None;
    }
    let (entries, state) = (history.excerpt(edge, to), history.state_at(to));
    Some(move || heads::encode(Some((&stubs, from)), &entries, slice, state, piece_bytes))
}
