//! Fetching the large payloads of a backup's changes, from each owner in turn. The catalog lists those that have not come, for the next run.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind, Write},
    thread,
    time::Duration,
};

use bytes::Bytes;
use instep_model::{NodeIndex, Payload, chunk_count};
use instep_node::{
    AdminRequest,
    backup_protocol::{BackupRequest, OPEN_CHUNKS},
};
use instep_payload::Writer;
use instep_wire::{Now, PayloadKey};

use super::BackedUp;
use crate::{
    Archive, Error, Network, Result,
    network::{SILENCE, ask},
};

/// With so many waiting, no further changes are asked for.
const MOST_WAITING: usize = 4096;
/// About the most that a killed run has fetched in vain.
const UNSYNCED_BYTES: u64 = 64 << 20;
/// The pause before the owners are asked again for those that are in doubt.
const REST: Duration = Duration::from_secs(1);

struct Wanted {
    key: PayloadKey,
    tried: Vec<NodeIndex>,
    /// Whether an owner that may have it has given no answer, or could not tell.
    is_in_doubt: bool,
}

/// What one node is asked for, in order.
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
    draft: Option<Writer>,
}

#[derive(Default)]
pub(super) struct Payloads {
    lines: BTreeMap<NodeIndex, Line>,
    /// Those that have come whole, and have yet to be fsynced.
    arrived: Vec<(Wanted, Writer)>,
    /// Those that are in doubt after a round of all owners, and when they are next asked for.
    resting: Vec<Wanted>,
    rests_until: Now,
    /// Since when some have been in doubt and none has come.
    stuck_since: Option<Now>,
    given_up: Vec<Wanted>,
    checks_stored: bool,
    /// Why no more are fetched. The run still takes its changes, which are smaller.
    no_room: Option<Error>,
}

impl Payloads {
    /// Begins with those that earlier runs have not got.
    pub fn new(network: &dyn Network, archive: &mut Archive, checks_stored: bool) -> Self {
        // A file of one that is lacking is either damaged, or from a run that was killed.
        let mut payloads = Self { checks_stored: true, ..Self::default() };
        for key in std::mem::take(&mut archive.catalog.lacking) {
            payloads.want(archive, network.map().owners(&key.space)[0], key);
        }
        Self { checks_stored, ..payloads }
    }

    pub fn is_idle(&self) -> bool {
        self.arrived.is_empty() && self.resting.is_empty() && self.lines.values().all(|line| line.queue.is_empty())
    }

    pub fn is_far_behind(&self) -> bool {
        self.lines.values().map(|line| line.queue.len()).sum::<usize>() >= MOST_WAITING
    }

    pub fn want(&mut self, archive: &mut Archive, node: NodeIndex, key: PayloadKey) {
        let is_stored = archive.files.has(&key) && (!self.checks_stored || archive.files.inspect(&key).is_ok());
        if !is_stored && archive.catalog.lacking.insert(key.clone()) && self.no_room.is_none() {
            self.lines.entry(node).or_default().queue.push_back(Wanted { key, tried: vec![node], is_in_doubt: false });
        }
    }

    pub fn ask_for_more(&mut self, network: &mut dyn Network) {
        for (node, line) in &mut self.lines {
            while line.unanswered < OPEN_CHUNKS
                && let Some(Wanted { key, .. }) = line.queue.get(line.asked)
            {
                let request = BackupRequest::Chunk { key: key.clone(), chunk: line.asked_chunks as u32 };
                ask(network, *node, &AdminRequest::Backup(request));
                line.heard = network.now();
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
    pub fn note_doubt(&mut self, node: NodeIndex) {
        if let Some(wanted) = self.lines.get_mut(&node).and_then(|line| line.queue.front_mut()) {
            wanted.is_in_doubt = true;
        }
    }

    pub fn hear(
        &mut self,
        network: &dyn Network,
        archive: &mut Archive,
        node: NodeIndex,
        chunk: Option<Bytes>,
    ) -> Result<()> {
        let Some(line) = self.lines.get_mut(&node).filter(|line| line.unanswered > 0) else { return Ok(()) };
        line.heard = network.now();
        line.unanswered -= 1;
        if line.answered_chunks == 0 && chunk.is_some() {
            if line.queue.front().is_some_and(|wanted| wanted.key.len > archive.spare_bytes()) {
                return Err(
                    io::Error::new(ErrorKind::StorageFull, "its disk has no room for more large payloads").into()
                );
            }
            line.draft = Some(archive.files.writer()?);
        }
        line.answered_chunks += 1;
        match (chunk, &mut line.draft) {
            (Some(bytes), Some(draft)) => draft.write_all(&bytes)?,
            _ => line.draft = None,
        }
        let Some(wanted) = line.queue.pop_front_if(|it| line.answered_chunks >= chunk_count(it.key.len)) else {
            return Ok(());
        };
        line.asked -= 1;
        line.answered_chunks = 0;
        match line.draft.take() {
            Some(draft) => self.arrived.push((wanted, draft)),
            None => self.try_next_owner(network, wanted),
        }
        Ok(())
    }

    /// Makes those that have come durable, once they are `at_once` or the last. Each takes two fsyncs, which a disk can share among threads.
    pub fn store(
        &mut self,
        network: &dyn Network,
        archive: &mut Archive,
        at_once: usize,
        outcome: &mut BackedUp,
    ) -> Result<()> {
        let bytes: u64 = self.arrived.iter().map(|(wanted, _)| wanted.key.len).sum();
        let is_more_coming = self.lines.values().any(|line| !line.queue.is_empty());
        if self.arrived.len() < at_once && bytes < UNSYNCED_BYTES && is_more_coming {
            return Ok(());
        }
        let (wanted, drafts): (Vec<_>, Vec<_>) = std::mem::take(&mut self.arrived).into_iter().unzip();
        let kept = thread::scope(|scope| {
            let threads =
                Vec::from_iter(wanted.iter().zip(drafts).map(|(it, draft)| scope.spawn(|| keep(&it.key, draft))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("keeping a payload does not panic")))
        });
        for (wanted, is_kept) in wanted.into_iter().zip(kept) {
            if is_kept? {
                archive.catalog.lacking.remove(&wanted.key);
                self.stuck_since = None;
                outcome.payloads += 1;
                outcome.payload_bytes += wanted.key.len;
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
        *self = Self { checks_stored: self.checks_stored, no_room: Some(error), ..Self::default() };
        Ok(())
    }

    fn try_next_owner(&mut self, network: &dyn Network, mut wanted: Wanted) {
        match network.map().owners(&wanted.key.space).into_iter().find(|owner| !wanted.tried.contains(owner)) {
            Some(owner) => {
                wanted.tried.push(owner);
                self.lines.entry(owner).or_default().queue.push_back(wanted);
            }
            None if wanted.is_in_doubt => self.resting.push(wanted),
            None => self.given_up.push(wanted),
        }
    }

    /// Begins another round of the owners for those that are in doubt, unless no payload has come for as long as `patience`.
    pub fn ask_again(&mut self, network: &dyn Network, patience: Duration) {
        let now = network.now();
        if self.resting.is_empty() || now < self.rests_until {
            return;
        }
        self.rests_until = now + REST;
        if now >= *self.stuck_since.get_or_insert(now) + patience {
            self.given_up.append(&mut self.resting);
        }
        for Wanted { key, .. } in std::mem::take(&mut self.resting) {
            self.try_next_owner(network, Wanted { key, tried: Vec::new(), is_in_doubt: false });
        }
    }

    pub fn silent_nodes(&self, now: Now) -> impl Iterator<Item = NodeIndex> {
        let silent = self.lines.iter().filter(move |(_, line)| line.unanswered > 0 && now >= line.heard + SILENCE);
        silent.map(|(node, _)| *node)
    }

    pub fn leave(&mut self, network: &dyn Network, node: NodeIndex) {
        for wanted in self.lines.remove(&node).into_iter().flat_map(|line| line.queue) {
            self.try_next_owner(network, Wanted { is_in_doubt: true, ..wanted });
        }
    }

    /// Accounts for those that have not come. A dead payload is never missing.
    pub fn finish(self, archive: &mut Archive, outcome: &mut BackedUp) -> Result<()> {
        let dead = archive.undoable();
        for Wanted { key, is_in_doubt, .. } in self.given_up.into_iter().filter(|it| !dead.has_payload(&it.key)) {
            if is_in_doubt {
                let why = format!("no owner that answers has a large payload of object {}", key.tree);
                outcome.failed.entry(key.space).or_insert(why);
            } else {
                outcome.lost_payloads += 1;
                archive.lost_payloads.keys.insert(key);
            }
        }
        self.no_room.map_or(Ok(()), Err)
    }
}

/// Returns false if the bytes are not that payload's.
fn keep(key: &PayloadKey, writer: Writer) -> Result<bool> {
    let draft = writer.finish()?;
    let is_sound = draft.payload() == Payload::Large { len: key.len, hash: key.hash };
    if is_sound {
        draft.keep(key.space, &key.ty, key.tree)?;
    }
    Ok(is_sound)
}
