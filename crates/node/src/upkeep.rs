//! Finding damage, by a paced scrub of the index, the log and the payloads, and mending histories from a peer.

use std::{collections::BTreeMap, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::{Change, Heads, Root, chunk_count};
use instep_store::{Error, Offset, Result, Store, Tip};
use instep_wire::{ConnId, Now, PayloadKey, Record};

use crate::{
    Output,
    holes::Holes,
    message::{Message, TreeName},
    payloads::{Payloads, large_payload},
    peers::{Peers, STALL_REQUEST},
    shared::Shared,
};

/// How many histories are being fetched at once, and how many damaged trees are listed. The scrub finds the rest again.
const ACTIVE_REPAIRS: usize = 8;
const LISTED_REPAIRS: usize = 100_000;
/// How long a peer has to answer, and the pause after an attempt that failed.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(250);
/// After this many attempts with every holder in reach, nothing else waits for a repair. It is still tried.
const HOPELESS: usize = 8;
/// The pause between steps of the scrub, and between its passes.
const STEP: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_secs(30);
/// How many trees a step checks when damage is known to be there.
const HURRIED_TREES: usize = 512;
/// How many chunks of large payloads one step checks.
const STEP_CHUNKS: u64 = 16;

#[derive(Default)]
struct Repair {
    /// When to ask, or to ask elsewhere.
    due: Now,
    attempts: usize,
    /// How many of the latest were made with every holder in reach.
    fair_attempts: usize,
}

/// A history on its way in.
struct Fetching {
    tree: TreeName,
    conn: ConnId,
    until: Now,
    root: Option<Root>,
    changes: Vec<Change>,
    held: Heads,
}

/// The trees whose stored history cannot be read.
#[derive(Default)]
pub(crate) struct Repairs {
    damaged: BTreeMap<TreeName, Repair>,
    fetching: BTreeMap<u64, Fetching>,
    requests: u64,
}

impl Repairs {
    pub fn add(&mut self, tree: TreeName) {
        if self.damaged.len() < LISTED_REPAIRS && !self.damaged.contains_key(&tree) {
            tracing::warn!(space = %tree.space, tree = %tree.id, "a stored history is damaged; fetching it again");
            self.damaged.insert(tree, Repair::default());
        }
    }

    pub fn count(&self) -> u64 {
        self.damaged.len() as u64
    }

    fn has_done_what_it_can(&self) -> bool {
        self.damaged.values().all(|repair| repair.fair_attempts >= HOPELESS)
    }

    /// Asks the peers in turn for the histories that are due, unless they can be read here after all.
    pub fn ask(&mut self, shared: &mut Shared, peers: &Peers) {
        let now = shared.now;
        self.fetching.retain(|_, fetching| now < fetching.until);
        let is_due = |(tree, repair): &(&TreeName, &mut Repair)| {
            repair.due <= now && self.fetching.values().all(|fetching| fetching.tree != **tree)
        };
        let due: Vec<_> = self.damaged.iter_mut().filter(is_due).take(ACTIVE_REPAIRS - self.fetching.len()).collect();
        let mut copied = Vec::new();
        for (tree, repair) in due {
            // Even after it has failed: a later attempt means that no peer could help, and the disk may yet.
            if mend(shared, tree, |store, tip| store.repair_from_own_log(tree.space, &tree.ty, tree.id, tip)).is_ok() {
                copied.push(tree.clone());
                continue;
            }
            let holders: Vec<_> = peers.holders(&shared.place(tree.space)).collect();
            repair.attempts += 1;
            let is_fair = peers.reaches_all_holders(&shared.place(tree.space));
            repair.fair_attempts = if is_fair { repair.fair_attempts + 1 } else { 0 };
            repair.due = now + RETRY * repair.attempts.min(40) as u32;
            let Some(&conn) = holders.get(repair.attempts % holders.len().max(1)) else { continue };
            self.requests += 1;
            let (request, tree) = (STALL_REQUEST + self.requests, tree.clone());
            shared.send(conn, &Message::WantHistory { request, tree: tree.clone(), held: Heads::default() });
            let (until, held) = (now + ANSWER_WAIT, Heads::default());
            self.fetching.insert(request, Fetching { tree, conn, until, root: None, changes: Vec::new(), held });
        }
        shared.busy |= !copied.is_empty();
        copied.iter().for_each(|tree| _ = self.damaged.remove(tree));
    }

    /// Forgets the trees of spaces that this node no longer keeps.
    pub fn retain_held(&mut self, shared: &mut Shared) {
        self.damaged.retain(|tree, _| shared.place(tree.space).is_holder(shared.me()));
        self.fetching.clear();
    }

    /// Takes a part of a peer's copy, and mends the tree once it is all here.
    pub fn answered(&mut self, shared: &mut Shared, request: u64, records: Option<Vec<Record>>, more: bool) {
        let (Some(mut fetching), Some(records)) = (self.fetching.remove(&request), records) else { return };
        for record in records.into_iter().filter(|record| record.change.tree() == fetching.tree.id) {
            fetching.root = fetching.root.or(record.root(fetching.tree.space));
            fetching.held.advance(&record.change);
            fetching.changes.push(record.change);
        }
        if more {
            let (tree, held) = (fetching.tree.clone(), fetching.held.clone());
            shared.send(fetching.conn, &Message::WantHistory { request, tree, held });
            self.fetching.insert(request, Fetching { until: shared.now + ANSWER_WAIT, ..fetching });
            return;
        }
        let root = fetching.root.as_ref().ok_or(Error::Invalid("the peer does not have the tree"));
        match root.and_then(|root| {
            mend(shared, &fetching.tree, |store, tip| store.repair_history(root, tip, &fetching.changes))
        }) {
            Ok(()) => {
                self.damaged.remove(&fetching.tree);
                shared.counters.repaired_trees += 1;
            }
            Err(error) => tracing::debug!(tree = %fetching.tree.id, %error, "a peer's copy did not mend the history"),
        }
    }
}

/// Commits a `repair` of the tree's history, or leaves the store as it was.
fn mend(shared: &mut Shared, tree: &TreeName, repair: impl FnOnce(&mut Store, &Tip) -> Result<()>) -> Result<()> {
    let (tip, store) = (shared.log.tip(tree.space, &tree.ty, tree.id)?, &mut shared.log.store);
    repair(store, &tip).and_then(|()| store.commit()).inspect_err(|_| store.rollback())
}

/// The paced check of all that is stored.
pub(crate) struct Scrub {
    store_at: Now,
    /// How many passes are to end before the pace slows again.
    hurried_passes: u8,
    /// The log's holes when the last hurry began.
    holes_sought: Holes,
    /// Where the log ended once the repairs for them were in it.
    mended_at: Option<Offset>,
    /// The last step failed, so the next one waits even in a hurry.
    failed: bool,
    payloads_at: Now,
    /// The next record whose payload is to be checked, and the next chunk of it.
    next: (Offset, u64),
    checking: Option<Ticket<()>>,
}

impl Scrub {
    pub fn new(now: Now) -> Self {
        let first = now + STEP;
        Self {
            store_at: first,
            hurried_passes: 0,
            holes_sought: Holes::default(),
            mended_at: None,
            failed: false,
            payloads_at: first,
            next: (0, 0),
            checking: None,
        }
    }

    /// Mends the log's open holes. A hole does not say whose change it held, so that takes a whole pass over the trees,
    /// and the repair of all that it finds. Call it after the store's damage has been passed to `repairs`.
    pub fn mend_holes(&mut self, shared: &mut Shared, peers: &mut Peers, repairs: &Repairs) {
        if !shared.ledger.holes.any_open() {
            return;
        }
        if self.holes_sought != shared.ledger.holes {
            // The pass under way may be past the tree already.
            (self.holes_sought, self.hurried_passes, self.mended_at) = (shared.ledger.holes.clone(), 2, None);
            shared.busy = true;
        } else if self.hurried_passes == 0
            && repairs.has_done_what_it_can()
            && let mended_at = *self.mended_at.get_or_insert(shared.log.end())
            && mended_at <= shared.log.visible_to_among(|space| !is_leaving(shared, space))
        {
            // What a node logged of a space just before leaving it never becomes visible there, and so is never checked.
            if mended_at > shared.log.all_visible_to() {
                shared.ledger.lossy = true;
                peers.update_standing(shared);
            }
            shared.change_holes(Holes::mark_mended);
            peers.shippers.values_mut().for_each(|shipper| shipper.forget_pings());
        }
    }

    /// Checks more, if it is time. What it finds comes out of the store and the payload files as damage.
    pub fn step(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads) {
        let pace = shared.config.scrub_trees_per_s.div_ceil(Duration::from_secs(1).div_duration_f32(STEP) as usize);
        let hurried = self.hurried_passes > 0 || shared.log.store.needs_scrub();
        if hurried && !self.failed || (hurried || pace > 0) && shared.now >= self.store_at {
            let ended = shared.log.store.scrub(if hurried { HURRIED_TREES } else { pace });
            self.failed = ended.is_err();
            self.store_at = shared.now + if matches!(ended, Ok(true)) && !hurried { REST } else { STEP };
            match ended {
                Ok(true) => {
                    shared.counters.scrub_passes += 1;
                    self.hurried_passes = self.hurried_passes.saturating_sub(1);
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "the scrub has to wait");
                    shared.log.store.rollback();
                }
            }
            shared.busy |= hurried && !self.failed;
        }
        self.checking.take_if(|ticket| ticket.take().is_some());
        if pace > 0 && shared.now >= self.payloads_at && self.checking.is_none() {
            self.check_payloads(shared, peers, payloads, pace);
        }
    }

    fn check_payloads(&mut self, shared: &mut Shared, peers: &Peers, payloads: &mut Payloads, pace: usize) {
        let records: Vec<_> = shared.log.store.read_log(self.next.0).take(pace).map_while(Result::ok).collect();
        self.payloads_at = shared.now + if records.is_empty() { REST } else { STEP };
        if records.is_empty() {
            self.next = (0, 0);
        }
        let mut chunks: Vec<(PayloadKey, u32)> = Vec::new();
        for record in records {
            let live = large_payload(&record.entry).filter(|(key, _)| !shared.ledger.is_dropped(key.space, record.end));
            if let Some((key, start)) = live {
                let stop = chunk_count(key.len).min(self.next.1 + STEP_CHUNKS - chunks.len() as u64);
                chunks.extend((self.next.1..stop).map(|chunk| (key.clone(), chunk as u32)));
                self.next.1 = stop;
                if stop < chunk_count(key.len) {
                    break;
                }
                payloads.need(shared, peers, key, start);
            }
            self.next = (record.end, 0);
        }
        if !chunks.is_empty() {
            let files = payloads.files.clone();
            let check = move || chunks.iter().for_each(|(key, chunk)| drop(files.verify_chunk(key, *chunk)));
            let (job, ticket) = Job::new("scrub payloads", check);
            self.checking = Some(ticket);
            shared.outputs.push_back(Output::Job(job));
        }
    }
}

/// Whether the seal has taken a space away from this node.
fn is_leaving(shared: &Shared, space: instep_model::SpaceId) -> bool {
    shared.ledger.layout.is_sealed() && !shared.peek_place(space).is_owner(shared.me())
}
