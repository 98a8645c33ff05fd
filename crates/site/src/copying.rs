//! Taking the served store to the cut at which the replica stands still.
//!
//! It goes in slices: each is logged, fsynced, and then indexed. A cut of a space that is in step takes one. Between slices the
//! index is at no cut, so the feed goes on serving the last.

use std::{collections::VecDeque, sync::Arc};

use instep_feed::{Notice, Recorder};
use instep_model::{Heads, Prefix, Root, TreeId, TypeName};
use instep_replica::Relayed;
use instep_store::{Logged, Offset, Result, Tip};
use instep_wire::SignedCut;

use crate::{
    carriage::Mode,
    lacking::{self, Lacked},
    served::Served,
};

/// Comparing this many stubs takes about as long as copying one tree.
const STUBS_PER_ITEM: usize = 16;
/// A change of this length counts as a further item.
const ITEM_BYTES: u64 = 4 << 10;

/// What is left to do in one type.
#[derive(Debug)]
pub(crate) struct Task {
    ty: TypeName,
    trees: std::vec::IntoIter<TreeId>,
    /// Where the search for further trees goes on.
    scan: Option<Prefix>,
}

impl Task {
    /// One for these `trees`, or else for all that differ.
    pub fn new(ty: TypeName, trees: Option<Vec<TreeId>>) -> Self {
        Self { ty, scan: trees.is_none().then_some(Prefix::MIN), trees: trees.unwrap_or_default().into_iter() }
    }
}

/// A history that is being copied.
#[derive(Debug)]
struct History {
    tree: TreeId,
    root: Option<Root>,
    tip: Tip,
    /// The next comes last.
    lacked: Vec<Lacked>,
}

/// The new heads of a tree whose content is not carried, with its root if it is new.
#[derive(Debug)]
struct Move {
    ty: TypeName,
    tree: TreeId,
    root: Option<Root>,
    heads: Heads,
}

/// What has been logged and not yet indexed.
#[derive(Debug, Default)]
pub(crate) struct Slice {
    changes: Vec<Logged>,
    moves: Vec<Move>,
    first_stamp: Offset,
}

impl Slice {
    /// Puts it in the index, and gives the feed `notices` of that through its `recorder`. The log must be durable.
    pub fn index(self, served: &mut Served, recorder: &mut Recorder, notices: &mut Vec<Notice>) -> Result<()> {
        for (Move { ty, tree, root, heads }, stamp) in self.moves.into_iter().zip(self.first_stamp..) {
            recorder.stamping(&served.store, (served.id, &ty, tree), root.as_ref(), &heads, stamp);
            served.store.stamp_heads((served.id, &ty, tree), root.as_ref(), heads, stamp)?;
        }
        for mut logged in self.changes {
            if logged.is_purge() {
                served.note_erased(logged.tree)?;
                let erased = served.store.stub(served.id, &logged.ty, logged.tree)?;
                notices.extend(erased.map(|it| Notice::Erasing(served.id, logged.ty.clone(), it.created..=it.changed)));
            } else if served.carriage().mode(&logged.ty) == Mode::Filling {
                served.store.attach_change(&logged)?;
                continue;
            }
            // The replica does not keep the bounds of batches. So only a whole cut is known to have no part of one.
            logged.ties.to_next = true;
            recorder.showing(&served.store, &logged);
            let deletions = served.store.uncommitted_deletions();
            served.store.index_change(&logged)?;
            // What a cutoff takes may be a small part of many files. After a crash some of it may be in no index.
            if logged.ty.is_members() && served.store.uncommitted_deletions() > deletions {
                served.store.search_for_dead(served.id, logged.end);
            }
        }
        notices.extend(recorder.take());
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct Copying {
    pub cut: Arc<SignedCut>,
    tasks: VecDeque<Task>,
    history: Option<History>,
    /// Whether the replica has turned out to lack content that the cut needs.
    pub has_fallen_short: bool,
}

impl Copying {
    /// The members come last, since the feed passes on a change of theirs without waiting for a cut.
    pub fn new(cut: Arc<SignedCut>, mut tasks: Vec<Task>) -> Self {
        tasks.sort_by_key(|task| task.ty.is_members());
        Self { cut, tasks: tasks.into(), history: None, has_fallen_short: false }
    }

    /// Whether it still needs the replica.
    pub fn has_more(&self) -> bool {
        !self.tasks.is_empty()
    }

    /// Logs about so many `items`.
    pub fn log_slice(&mut self, relayed: &Relayed<'_>, served: &mut Served, items: usize) -> Result<Slice> {
        let (mut slice, mut spent) = (Slice::default(), 0);
        while let Some(task) = self.tasks.front_mut() {
            let ty = &task.ty;
            let has_history = self.history.as_ref().is_some_and(|history| !history.lacked.is_empty());
            if !has_history && task.trees.len() == 0 && task.scan.is_none() {
                self.tasks.pop_front();
                continue;
            }
            if spent >= items {
                break;
            }
            spent += 1;
            let is_found = if let Some(history) = self.history.as_mut().filter(|_| has_history) {
                let before = served.store.log_end();
                let logged = history.log_next(relayed, served, ty)?;
                spent += ((served.store.log_end() - before) / ITEM_BYTES) as usize;
                logged.map(|logged| slice.changes.push(logged)).is_some()
            } else if let Some(tree) = task.trees.next() {
                look_at((relayed, served), ty, tree, &mut self.history, &mut slice.moves)?
            } else {
                let (from, stubs) = (task.scan.unwrap_or(Prefix::MIN), items.div_ceil(4) * STUBS_PER_ITEM);
                let (trees, next) = lacking::differing_trees((relayed, served), ty, from, stubs)?;
                (task.trees, task.scan) = (trees.into_iter(), next);
                spent += items / 4;
                true
            };
            if !is_found {
                self.has_fallen_short = true;
                self.tasks.clear();
            }
        }
        if !slice.moves.is_empty() {
            slice.first_stamp = served.store.log_stamps(slice.moves.len())?;
        }
        Ok(slice)
    }
}

/// Finds what one tree lacks, as its `history` and as one of the `moves`. Says false if the replica lacks some of that too.
fn look_at(
    (relayed, served): (&Relayed<'_>, &Served),
    ty: &TypeName,
    tree: TreeId,
    history: &mut Option<History>,
    moves: &mut Vec<Move>,
) -> Result<bool> {
    let Ok(stub) = relayed.store().stub(served.id, ty, tree) else { return Ok(false) };
    let own = served.store.stub(served.id, ty, tree)?;
    let (mode, has_moved) =
        (served.carriage().mode(ty), own.as_ref().map(|it| &it.known) != stub.as_ref().map(|it| &it.known));
    let is_unfilled = mode == Mode::Filling && own.as_ref().is_some_and(|own| !own.is_present());
    let Some(stub) = stub.filter(|_| has_moved || is_unfilled) else { return Ok(true) };
    if mode != Mode::Heads {
        let tip = own.as_ref().map(|own| own.held.clone()).unwrap_or_default();
        let Some(lacked) = lacking::changes((relayed, served), ty, &stub, &tip)? else { return Ok(false) };
        *history = Some(History { tree, root: None, tip, lacked });
    }
    // A purge moves the heads itself.
    if has_moved && (mode == Mode::Heads || mode == Mode::Filling && !stub.known.has_purge_of(tree)) {
        let root = own.is_none().then(|| relayed.store().root(served.id, ty, tree).ok().flatten());
        if root == Some(None) {
            return Ok(false);
        }
        moves.push(Move { ty: ty.clone(), tree, root: root.flatten(), heads: stub.known });
    }
    Ok(true)
}

impl History {
    /// Logs its next change, unless the replica cannot give that any more.
    fn log_next(&mut self, relayed: &Relayed<'_>, served: &mut Served, ty: &TypeName) -> Result<Option<Logged>> {
        let (space, source) = (served.id, relayed.store());
        let change = match self.lacked.pop() {
            Some(Lacked::Here(change)) => *change,
            Some(Lacked::At(offset)) => match source.read_change(space, ty, self.tree, offset) {
                Ok(stored) => stored.change,
                Err(_) => return Ok(None),
            },
            None => return Ok(None),
        };
        if change.is_first() && self.root.is_none() {
            let Ok(Some(root)) = source.root(space, ty, self.tree) else { return Ok(None) };
            self.root = Some(root);
        }
        let logged = served.store.log_change(space, ty, self.root.as_ref(), &self.tip, &change, 0)?;
        self.tip = logged.tip.clone();
        Ok(Some(logged))
    }
}
