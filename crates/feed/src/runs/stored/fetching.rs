//! A relay's requests for stored runs.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Now, RequestId};

use crate::runs::Key;

/// So many runs of a space are asked for at a time, so that its stream waits behind a few megabytes at most. One type gets
/// only some of those, since its runs may all be waiting for one walk.
const OPEN_FOR_SPACE: usize = 16;
const OPEN_FOR_TYPE: usize = 6;
/// The pages of all types share one line, so that they leave room for the runs of returns.
const PAGES: usize = usize::MAX;
/// An owner says so if it cannot make a run. This only bounds a wait that nothing else has ended.
const PATIENCE: Duration = Duration::from_secs(60);

fn line_of(key: &Key) -> usize {
    if key.form.is_page() { PAGES } else { key.place }
}

#[derive(Debug)]
struct Open {
    key: Key,
    since: Now,
}

#[derive(Debug, Default)]
struct Requests {
    /// For each type, the runs that have yet to be asked for.
    lines: BTreeMap<usize, VecDeque<Key>>,
    open: BTreeMap<RequestId, Open>,
    /// The type whose turn it is.
    next_place: usize,
}

impl Requests {
    fn next_key(&mut self) -> Option<Key> {
        if self.open.len() >= OPEN_FOR_SPACE {
            return None;
        }
        let has_room =
            |place: &usize| self.open.values().filter(|it| line_of(&it.key) == *place).count() < OPEN_FOR_TYPE;
        let in_turn = self.lines.range(self.next_place..).chain(self.lines.range(..self.next_place));
        let place = in_turn.map(|(place, _)| *place).find(has_room)?;
        self.next_place = place.wrapping_add(1);
        let line = self.lines.get_mut(&place)?;
        let key = line.pop_front();
        if line.is_empty() {
            self.lines.remove(&place);
        }
        key
    }
}

#[derive(Debug, Default)]
pub(super) struct Fetching {
    spaces: BTreeMap<SpaceId, Requests>,
    last_request: RequestId,
}

impl Fetching {
    pub fn want(&mut self, key: Key) {
        self.spaces.entry(key.space).or_default().lines.entry(line_of(&key)).or_default().push_back(key);
    }

    /// The next run to ask its log's owner for.
    pub fn next_request(&mut self, now: Now) -> Option<(RequestId, Key)> {
        self.spaces.values_mut().find_map(|requests| {
            let key = requests.next_key()?;
            self.last_request += 1;
            requests.open.insert(self.last_request, Open { key: key.clone(), since: now });
            Some((self.last_request, key))
        })
    }

    /// Ends a `request`, and gives its run's key, if it was made to this `owner` and is still open.
    pub fn close(&mut self, space: SpaceId, owner: NodeIndex, request: RequestId) -> Option<Key> {
        let open = &mut self.spaces.get_mut(&space)?.open;
        open.get(&request)?.key.form.log().filter(|log| log.node == owner)?;
        open.remove(&request).map(|open| open.key)
    }

    /// Gives up the chosen runs, whether or not they have been asked for.
    pub fn give_up(&mut self, is_chosen: impl Fn(&Key) -> bool) -> Vec<Key> {
        let mut keys = Vec::new();
        for requests in self.spaces.values_mut() {
            keys.extend(requests.open.extract_if(.., |_, open| is_chosen(&open.key)).map(|(_, open)| open.key));
            requests.lines.retain(|_, line| {
                keys.extend(line.iter().filter(|key| is_chosen(key)).cloned());
                line.retain(|key| !is_chosen(key));
                !line.is_empty()
            });
        }
        keys
    }

    /// Gives up the runs that were asked for too long ago.
    pub fn take_overdue(&mut self, now: Now) -> Vec<Key> {
        let mut keys = Vec::new();
        self.spaces.retain(|_, requests| {
            keys.extend(requests.open.extract_if(.., |_, open| now >= open.since + PATIENCE).map(|(_, open)| open.key));
            !requests.open.is_empty() || !requests.lines.is_empty()
        });
        keys
    }
}
