//! Mending the histories that cannot be read, from the own log or from the peers' copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use instep_model::{Change, ChangeId, Heads, Root};
use instep_store::{Error, Result, Store, Tip};
use instep_wire::{ConnId, Now, Record};

use crate::{
    message::{Message, TreeName},
    peers::{Peers, STALL_REQUEST},
    shared::Shared,
};

/// How many histories are being fetched at once, and how many damaged trees are listed. The scrub finds the rest again.
const ACTIVE_REPAIRS: usize = 8;
const LISTED_REPAIRS: usize = 100_000;
/// The pause after an attempt that failed, which grows with each.
const RETRY: Duration = Duration::from_millis(250);
/// After this many vain attempts, nothing else waits for a repair. It is still tried.
const HOPELESS: usize = 8;

#[derive(Default)]
struct Repair {
    /// When to make the next attempt.
    due: Now,
    attempts: usize,
    /// In how many of the latest every holder answered, and their copies together were not enough. Only answers count:
    /// a holder that is slow or out of reach may have a saved change.
    vain_attempts: usize,
}

/// Asks the holders one after another, until their copies together mend the history. It waits for each as long as the
/// link lasts.
struct Attempt {
    tree: TreeName,
    /// Those still to answer. The last is being asked.
    holders: Vec<ConnId>,
    reaches_all_holders: bool,
    is_answer_awaited: bool,
    /// What the last holder has sent.
    held: Heads,
    root: Option<Root>,
    /// What all have sent, parents first.
    changes: Vec<Change>,
    ids: BTreeSet<ChangeId>,
}

/// The trees whose stored history cannot be read.
#[derive(Default)]
pub(crate) struct Repairs {
    damaged: BTreeMap<TreeName, Repair>,
    /// The tree whose attempt was begun last. They take turns, or those that fail again and again would keep out the rest.
    last_begun: Option<TreeName>,
    /// Whether a tree has found no room there.
    has_unlisted: bool,
    /// By the number of their requests.
    attempts: BTreeMap<u64, Attempt>,
    requests: u64,
}

impl Repairs {
    pub fn add(&mut self, tree: TreeName) {
        if self.damaged.contains_key(&tree) {
            return;
        }
        if self.damaged.len() < LISTED_REPAIRS {
            tracing::warn!(space = %tree.space, tree = %tree.id, "a stored history is damaged; fetching it again");
            self.damaged.insert(tree, Repair::default());
        } else {
            self.has_unlisted = true;
        }
    }

    pub fn count(&self) -> u64 {
        self.damaged.len() as u64
    }

    /// Whether the tree has lost a change that no holder has.
    pub fn is_hopeless(&self, tree: &TreeName) -> bool {
        self.damaged.get(tree).is_some_and(|repair| repair.vain_attempts >= HOPELESS)
    }

    pub fn has_done_what_it_can(&self) -> bool {
        self.damaged.values().all(|repair| repair.vain_attempts >= HOPELESS)
    }

    /// Whether trees have been turned away for which there is now room. The caller has to find them again.
    pub fn take_unlisted(&mut self) -> bool {
        self.damaged.len() < LISTED_REPAIRS && std::mem::take(&mut self.has_unlisted)
    }

    /// Begins the attempts that are due, and sends the requests of all.
    pub fn ask(&mut self, shared: &mut Shared, peers: &Peers) {
        let has_lost_link = |_: &u64, attempt: &mut Attempt| {
            let place = shared.peek_place(attempt.tree.space);
            !attempt.holders.iter().all(|conn| peers.holders(&place).any(|linked| linked == *conn))
        };
        for (_, attempt) in self.attempts.extract_if(.., has_lost_link).collect::<Vec<_>>() {
            self.failed(shared, &attempt.tree, false);
        }
        let is_due = |(tree, repair): &(&TreeName, &Repair)| {
            repair.due <= shared.now && self.attempts.values().all(|attempt| attempt.tree != **tree)
        };
        let later = self.damaged.range((self.last_begun.as_ref().map_or(Unbounded, Excluded), Unbounded));
        let in_turn = later.chain(&self.damaged).take(self.damaged.len());
        let due = in_turn.filter(is_due).take(ACTIVE_REPAIRS - self.attempts.len());
        for tree in due.map(|(tree, _)| tree.clone()).collect::<Vec<_>>() {
            self.last_begun = Some(tree.clone());
            self.begin(shared, peers, tree);
        }
        self.attempts.iter_mut().for_each(|(request, attempt)| attempt.ask(shared, *request));
    }

    fn begin(&mut self, shared: &mut Shared, peers: &Peers, tree: TreeName) {
        // Even if that has failed before: no peer could help since, and the disk yet may.
        if mend(shared, &tree, |store, tip| store.repair_from_own_log(tree.space, &tree.ty, tree.id, tip)).is_ok() {
            self.mended(shared, &tree);
            shared.busy = true;
            return;
        }
        let place = shared.place(tree.space);
        let mut holders: Vec<_> = peers.holders(&place).collect();
        let Some(first) = (self.requests as usize).checked_rem(holders.len()) else {
            return self.failed(shared, &tree, false);
        };
        holders.rotate_left(first);
        self.requests += 1;
        let (reaches_all_holders, (held, root, changes, ids)) =
            (peers.reaches_all_holders(shared, &place), Default::default());
        let attempt =
            Attempt { tree, holders, reaches_all_holders, is_answer_awaited: false, held, root, changes, ids };
        self.attempts.insert(STALL_REQUEST + self.requests, attempt);
    }

    fn mended(&mut self, shared: &mut Shared, tree: &TreeName) {
        self.damaged.remove(tree);
        shared.unmended.remove(tree);
    }

    fn failed(&mut self, shared: &mut Shared, tree: &TreeName, was_vain: bool) {
        let Some(repair) = self.damaged.get_mut(tree) else { return };
        repair.attempts += 1;
        repair.vain_attempts = if was_vain { repair.vain_attempts + 1 } else { 0 };
        repair.due = shared.now + RETRY * repair.attempts.min(40) as u32;
        shared.unmended.insert(tree.clone());
    }

    /// Forgets the trees of spaces that this node no longer keeps.
    pub fn retain_held(&mut self, shared: &mut Shared) {
        self.damaged.retain(|tree, _| shared.place(tree.space).is_holder(shared.me()));
        shared.unmended.retain(|tree| self.damaged.contains_key(tree));
        self.attempts.clear();
    }

    /// Takes a part of a peer's copy, and tries to mend the tree once that is all here.
    pub fn answered(&mut self, shared: &mut Shared, request: u64, records: Option<Vec<Record>>, more: bool) {
        let Some(attempt) = self.attempts.get_mut(&request) else { return };
        attempt.take(records.unwrap_or_default());
        if more {
            return;
        }
        (_, attempt.held) = (attempt.holders.pop(), Heads::default());
        let outcome = attempt.mend(shared);
        let is_short = matches!(outcome, Err(Error::Invalid(_)));
        if is_short && !attempt.holders.is_empty() {
            return;
        }
        let Some(Attempt { tree, reaches_all_holders, .. }) = self.attempts.remove(&request) else { return };
        match outcome {
            Ok(()) => {
                self.mended(shared, &tree);
                shared.counters.repaired_trees += 1;
            }
            Err(error) => {
                tracing::debug!(tree = %tree.id, %error, "the peers' copies did not mend the history");
                self.failed(shared, &tree, is_short && reaches_all_holders);
            }
        }
    }
}

impl Attempt {
    fn ask(&mut self, shared: &mut Shared, request: u64) {
        if let Some(&conn) = self.holders.last()
            && !std::mem::replace(&mut self.is_answer_awaited, true)
        {
            shared.send(conn, &Message::WantHistory { request, tree: self.tree.clone(), held: self.held.clone() });
        }
    }

    fn take(&mut self, records: Vec<Record>) {
        self.is_answer_awaited = false;
        for record in records.into_iter().filter(|record| record.change.tree() == self.tree.id) {
            self.root = self.root.take().or(record.root(self.tree.space));
            self.held.advance(&record.change);
            if self.ids.insert(record.change.id()) {
                self.changes.push(record.change);
            }
        }
    }

    fn mend(&self, shared: &mut Shared) -> Result<()> {
        let root = self.root.as_ref().ok_or(Error::Invalid("no peer has sent the tree"))?;
        mend(shared, &self.tree, |store, tip| store.repair_history(root, tip, &self.changes))
    }
}

/// Commits a `repair` of the tree's history, or leaves the store as it was.
fn mend(shared: &mut Shared, tree: &TreeName, repair: impl FnOnce(&mut Store, &Tip) -> Result<()>) -> Result<()> {
    let (tip, store) = (shared.log.tip(tree.space, &tree.ty, tree.id)?, &mut shared.log.store);
    let end = store.log_end();
    let outcome = repair(store, &tip).and_then(|()| store.commit()).inspect_err(|_| store.rollback());
    shared.mended_from = shared.mended_from.or((store.log_end() > end).then_some(end));
    outcome
}
