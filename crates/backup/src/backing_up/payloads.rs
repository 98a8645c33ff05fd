//! Fetching the large payloads of a backup's changes, from each owner in turn. The catalog lists those that have not come, for the next run.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, ErrorKind},
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, chunk_count};
use instep_node::{
    AdminRequest,
    backup_protocol::{BackupRequest, OPEN_CHUNKS},
};
use instep_wire::{Now, PayloadKey};

use super::BackedUp;
use crate::{
    Error, Network, PayloadDraft, Result,
    archive::additions::Additions,
    dead::Dead,
    network::{Lane, Link},
    storage::side_by_side,
};

/// With so many waiting, no further changes are asked for, but for the latest ones of a backup that follows.
const MOST_WAITING: usize = 4096;
/// With so many, neither are those.
const MOST_WAITING_BESIDE_THE_LATEST: usize = 16 * MOST_WAITING;
/// About the most that a killed run has fetched in vain.
const UNSYNCED_BYTES: u64 = 64 << 20;
/// No more are asked for in a lane while so much of it is on its way to a bucket.
const UNSENT_BYTES: u64 = 64 << 20;
/// The pause before the owners are asked again for those that are in doubt.
const REST: Duration = Duration::from_secs(1);

pub(super) struct Wanted {
    key: PayloadKey,
    lane: Lane,
    /// A time at which its change had not been saved.
    saved_after: Option<Now>,
    /// Whether no owner had it when it was last asked for.
    is_lost: bool,
    tried: Vec<NodeIndex>,
    /// Whether an owner that may have it has given no answer, or could not tell.
    is_in_doubt: bool,
}

impl Wanted {
    /// One that is to be asked for on this link first.
    pub fn new(link: Link, key: PayloadKey, saved_after: Option<Now>, is_lost: bool) -> Self {
        Self { key, lane: link.lane, saved_after, is_lost, tried: vec![link.node], is_in_doubt: false }
    }
}

/// What is asked for on one link, in order.
#[derive(Default)]
struct Line {
    queue: VecDeque<Wanted>,
    /// How many of those have been asked for in full, and how many chunks of the next.
    asked: usize,
    asked_chunks: u64,
    unanswered: usize,
    heard: Now,
    /// How many chunks of the first have been answered, and their bytes unless any was missing.
    answered_chunks: u64,
    draft: Option<Box<dyn PayloadDraft>>,
}

#[derive(Default)]
pub(super) struct Payloads {
    /// How many are fsynced side by side.
    at_once: usize,
    /// All that are being fetched.
    keys: BTreeSet<PayloadKey>,
    lines: BTreeMap<Link, Line>,
    /// Those that have come whole, and are not yet known to be durable.
    arrived: Vec<(Wanted, Box<dyn PayloadDraft>)>,
    /// Those that are in doubt after a round of all owners, and when they are next asked for.
    resting: Vec<Wanted>,
    rests_until: Now,
    /// Since when some have been in doubt and none has come.
    stuck_since: Option<Now>,
    given_up: Vec<Wanted>,
    pub checks_stored: bool,
    /// Why no more are fetched. The run still takes its changes, which are smaller.
    pub no_room: Option<Error>,
    /// Those that have been passed over for that.
    unasked: BTreeSet<PayloadKey>,
}

impl Payloads {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.arrived.is_empty() && self.resting.is_empty() && self.lines.values().all(|line| line.queue.is_empty())
    }

    pub fn is_far_behind(&self, for_the_latest: bool) -> bool {
        let most = if for_the_latest { MOST_WAITING_BESIDE_THE_LATEST } else { MOST_WAITING };
        self.lines.values().map(|line| line.queue.len()).sum::<usize>() >= most
    }

    /// For each that has yet to be stored, a time at which the backup was complete without it. `None` if that is not known.
    pub fn complete_to(&self) -> impl Iterator<Item = Option<Now>> {
        let queued = self.lines.values().flat_map(|line| &line.queue);
        let all = queued.chain(&self.resting).chain(self.arrived.iter().map(|(wanted, _)| wanted));
        let unasked = self.no_room.as_ref().map(|_| None);
        all.filter(|wanted| !wanted.is_lost).map(|wanted| wanted.saved_after).chain(unasked)
    }

    /// Asks for the payloads of changes that have just come.
    pub fn want(&mut self, additions: &mut Additions, wanted: Vec<Wanted>) -> Result<()> {
        let stored = are_stored(additions, &wanted, self.checks_stored)?;
        for (wanted, _) in wanted.into_iter().zip(stored).filter(|(_, is_stored)| !is_stored) {
            additions.note_lacking(wanted.key.clone());
            self.queue(wanted);
        }
        Ok(())
    }

    /// Asks for those that the catalog calls lacking.
    pub fn want_again(&mut self, additions: &mut Additions, mut wanted: Vec<Wanted>) -> Result<()> {
        wanted.retain(|it| !self.keys.contains(&it.key));
        let stored = are_stored(additions, &wanted, true)?;
        for (wanted, is_stored) in wanted.into_iter().zip(stored) {
            if is_stored {
                additions.note_fetched(wanted.key);
            } else {
                self.queue(wanted);
            }
        }
        Ok(())
    }

    fn queue(&mut self, wanted: Wanted) {
        if self.no_room.is_some() {
            self.unasked.insert(wanted.key);
        } else if self.keys.insert(wanted.key.clone()) {
            self.lines.entry(Link { node: wanted.tried[0], lane: wanted.lane }).or_default().queue.push_back(wanted);
        }
    }

    /// The lane and the unsent bytes of each that is on its way to a bucket.
    fn sending(&self) -> impl Iterator<Item = (Lane, u64)> {
        let unended = self.lines.iter().filter_map(|(link, line)| Some((link.lane, line.draft.as_ref()?)));
        let drafts = unended.chain(self.arrived.iter().map(|(wanted, draft)| (wanted.lane, draft)));
        drafts.map(|(lane, draft)| (lane, draft.unsent_bytes())).filter(|(_, bytes)| *bytes > 0)
    }

    pub fn is_sending(&self) -> bool {
        self.sending().next().is_some()
    }

    pub fn ask_for_more(&mut self, network: &mut dyn Network) {
        let mut loads = BTreeMap::<Lane, (usize, u64)>::new();
        for (lane, unsent_bytes) in self.sending() {
            let (count, bytes) = loads.entry(lane).or_default();
            *count += 1;
            *bytes += unsent_bytes;
        }
        let has_room =
            |lane| loads.get(&lane).is_none_or(|(count, bytes)| *count < self.at_once && *bytes < UNSENT_BYTES);
        for (link, line) in self.lines.iter_mut().filter(|(link, _)| has_room(link.lane)) {
            while line.unanswered < OPEN_CHUNKS
                && let Some(Wanted { key, .. }) = line.queue.get(line.asked)
            {
                let request = BackupRequest::Chunk { key: key.clone(), chunk: line.asked_chunks as u32 };
                link.ask(network, &AdminRequest::Backup(request));
                if line.unanswered == 0 {
                    line.heard = network.now();
                }
                line.unanswered += 1;
                line.asked_chunks += 1;
                if line.asked_chunks >= chunk_count(key.len) {
                    line.asked += 1;
                    line.asked_chunks = 0;
                }
            }
        }
    }

    /// Takes a node's word that it cannot tell whether it has the payload whose chunk is next.
    pub fn note_doubt(&mut self, link: Link) {
        if let Some(wanted) = self.lines.get_mut(&link).and_then(|line| line.queue.front_mut()) {
            wanted.is_in_doubt = true;
        }
    }

    pub fn hear(
        &mut self,
        network: &dyn Network,
        additions: &Additions,
        link: Link,
        chunk: Option<Bytes>,
    ) -> Result<()> {
        let Some(line) = self.lines.get_mut(&link).filter(|line| line.unanswered > 0) else { return Ok(()) };
        line.heard = network.now();
        line.unanswered -= 1;
        if let Some(Wanted { key, .. }) = line.queue.front().filter(|_| line.answered_chunks == 0 && chunk.is_some()) {
            if key.len > additions.spare_bytes() {
                return Err(
                    io::Error::new(ErrorKind::StorageFull, "its disk has no room for more large payloads").into()
                );
            }
            line.draft = Some(additions.payloads.begin(key)?);
        }
        line.answered_chunks += 1;
        match (chunk, &mut line.draft) {
            (Some(bytes), Some(draft)) => draft.append(bytes)?,
            _ => line.draft = None,
        }
        let Some(wanted) = line.queue.pop_front_if(|it| line.answered_chunks >= chunk_count(it.key.len)) else {
            return Ok(());
        };
        line.asked -= 1;
        line.answered_chunks = 0;
        match line.draft.take() {
            Some(mut draft) => {
                draft.end();
                self.arrived.push((wanted, draft));
            }
            None => self.try_next_owner(network, wanted),
        }
        Ok(())
    }

    pub fn has_enough_to_store(&self) -> bool {
        let bytes: u64 = self.arrived.iter().map(|(wanted, _)| wanted.key.len).sum();
        let is_more_coming = self.lines.values().any(|line| !line.queue.is_empty());
        self.arrived.len() >= self.at_once || bytes >= UNSYNCED_BYTES || bytes > 0 && !is_more_coming
    }

    /// Makes those that have come durable, side by side. It waits for a disk. Those that a bucket has yet to take stay for the next call.
    pub fn store(&mut self, network: &dyn Network, additions: &mut Additions, outcome: &mut BackedUp) -> Result<()> {
        for (_, draft) in &mut self.arrived {
            draft.begin_syncing();
        }
        let mut ended = Vec::new();
        for (wanted, mut draft) in std::mem::take(&mut self.arrived) {
            match draft.outcome() {
                Some(is_kept) => ended.push((wanted, is_kept)),
                None => self.arrived.push((wanted, draft)),
            }
        }
        for (wanted, is_kept) in ended {
            if is_kept? {
                self.keys.remove(&wanted.key);
                self.stuck_since = None;
                outcome.payloads += 1;
                outcome.payload_bytes += wanted.key.len;
                additions.note_fetched(wanted.key);
            } else {
                self.try_next_owner(network, wanted);
            }
        }
        Ok(())
    }

    /// Stops fetching if the disk is full, and passes any other `error` on.
    pub fn stop_if_full(&mut self, error: Error) -> Result<()> {
        if !error.is_disk_full() {
            return Err(error);
        }
        let mut unasked = std::mem::take(&mut self.unasked);
        unasked.append(&mut self.keys);
        *self = Self { checks_stored: self.checks_stored, no_room: Some(error), unasked, ..Self::new(self.at_once) };
        Ok(())
    }

    /// Fetches again after a lack of room. The caller has to ask for the result, which is all that was passed over.
    pub fn resume(&mut self) -> BTreeSet<PayloadKey> {
        self.no_room = None;
        std::mem::take(&mut self.unasked)
    }

    fn try_next_owner(&mut self, network: &dyn Network, mut wanted: Wanted) {
        match network.map().owners(&wanted.key.space).into_iter().find(|owner| !wanted.tried.contains(owner)) {
            Some(owner) => {
                wanted.tried.push(owner);
                self.lines.entry(Link { node: owner, lane: wanted.lane }).or_default().queue.push_back(wanted);
            }
            None if wanted.is_in_doubt => self.resting.push(wanted),
            None => self.given_up.push(wanted),
        }
    }

    /// Begins another round of the owners for those that are in doubt, unless no payload has come for as long as `patience`.
    pub fn ask_again(&mut self, network: &dyn Network, patience: Option<Duration>) {
        let now = network.now();
        if self.resting.is_empty() || now < self.rests_until {
            return;
        }
        self.rests_until = now + REST;
        if patience.is_some_and(|patience| now >= *self.stuck_since.get_or_insert(now) + patience) {
            self.given_up.append(&mut self.resting);
        }
        for wanted in std::mem::take(&mut self.resting) {
            let lane = if wanted.lane == Lane::Payloads { Lane::Backlog } else { wanted.lane };
            self.try_next_owner(network, Wanted { lane, tried: Vec::new(), is_in_doubt: false, ..wanted });
        }
    }

    /// The links that owe answers, and since when.
    pub fn owing_links(&self) -> impl Iterator<Item = (Link, Now)> {
        self.lines.iter().filter(|(_, line)| line.unanswered > 0).map(|(link, line)| (*link, line.heard))
    }

    /// Whether no other owner has been asked for the payload that is next on a link.
    pub fn is_first_try(&self, link: Link) -> bool {
        self.lines.get(&link).and_then(|line| line.queue.front()).is_some_and(|wanted| wanted.tried.len() == 1)
    }

    pub fn leave(&mut self, network: &dyn Network, link: Link) {
        for wanted in self.lines.remove(&link).into_iter().flat_map(|line| line.queue) {
            self.try_next_owner(network, Wanted { is_in_doubt: true, ..wanted });
        }
    }

    /// Accounts for those that all owners lack, in a backup that follows. That gives up no others.
    pub fn note_the_lost(&mut self, additions: &mut Additions) {
        for Wanted { key, .. } in self.given_up.drain(..) {
            self.keys.remove(&key);
            additions.note_lost(key);
        }
    }

    /// Accounts for those that have not come by the end of a run. A dead payload is never missing.
    pub fn account_for_the_rest(&mut self, dead: &Dead, additions: &mut Additions, outcome: &mut BackedUp) {
        for Wanted { key, is_in_doubt, .. } in self.given_up.drain(..).filter(|it| !dead.has_payload(&it.key)) {
            if is_in_doubt {
                let why = format!("no owner that answers has a large payload of object {}", key.tree);
                outcome.failed.entry(key.space).or_insert(why);
            } else {
                outcome.lost_payloads += 1;
                additions.note_lost(key);
            }
        }
    }
}

/// Whether the backup has each of these, and if it `checks` that, with the right bytes.
fn are_stored(additions: &Additions, wanted: &[Wanted], checks: bool) -> io::Result<Vec<bool>> {
    let store = &*additions.payloads;
    side_by_side(store.at_once(), wanted, |Wanted { key, .. }| Ok(store.has(key)? && (!checks || store.is_sound(key)?)))
}
