//! Trees of which a node's store has only the heads, as on a site's box.
//!
//! Such a tree has no records. Each move of its heads takes one byte of a note in the log instead, whose offset is its *stamp*.
//! So it has a place in the log's order like any other change. Its earlier heads are kept in memory, for the latest moves.
//! Its history can be *attached* later, which moves nothing.

use std::{
    collections::VecDeque,
    sync::{PoisonError, RwLock},
};

use instep_model::{Heads, Root, SpaceId, TreeId, TypeName};

use crate::{Error, Logged, Offset, Result, Store, Stub, Tip};

/// No other note begins with it.
const FILLER: u8 = 0xff;

/// A tree as it was before one move. It had no entry if that was its first.
#[derive(Debug)]
struct Before {
    stamp: Offset,
    changed: Offset,
    known: Heads,
}

/// The latest moves, oldest first. Readers on any thread share them.
#[derive(Debug, Default)]
pub(crate) struct Moves(RwLock<VecDeque<Before>>);

impl Moves {
    /// Whether a move that is kept has this stamp.
    pub fn has(&self, stamp: Offset) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).binary_search_by_key(&stamp, |it| it.stamp).is_ok()
    }

    /// [`crate::DurableLog::heads_at`], for a tree that has moved since `offset`.
    pub fn heads_at(&self, stub: &Stub, offset: Offset) -> Result<Option<(Heads, Offset)>> {
        let (moves, mut stamp) = (self.0.read().unwrap_or_else(PoisonError::into_inner), stub.changed);
        while stamp > stub.created {
            let Ok(at) = moves.binary_search_by_key(&stamp, |before| before.stamp) else {
                return Err(Error::Invalid("a tree's earlier heads are no longer kept"));
            };
            stamp = moves[at].changed;
            if stamp <= offset {
                return Ok(Some((moves[at].known.clone(), stamp)));
            }
        }
        Ok(None)
    }
}

impl Store {
    /// Logs so many stamps, and gives the first. The others follow it.
    pub fn log_stamps(&mut self, count: usize) -> Result<Offset> {
        Ok(self.log_note(&vec![FILLER; count])? + 1 - count as Offset)
    }

    /// Moves the known heads of a tree, as part of the next commit. A new tree needs its `root`.
    ///
    /// The `stamp` must be durable, and later than any before it. The commit must not be rolled back.
    pub fn stamp_heads(
        &mut self,
        (space, ty, id): (SpaceId, &TypeName, TreeId),
        root: Option<&Root>,
        known: Heads,
        stamp: Offset,
    ) -> Result<()> {
        if stamp > self.log_synced() {
            return Err(Error::Invalid("a stamp has to be durable before it is indexed"));
        }
        self.index.check_room()?;
        let number = self.index.add_type(space, ty);
        let old = self.index.stub(number, id)?;
        match (&old, root) {
            (Some(old), _) => {
                let before = Before { stamp, changed: old.changed, known: old.known.clone() };
                self.side.moves.0.write().unwrap_or_else(PoisonError::into_inner).push_back(before);
            }
            (None, Some(root)) => self.put_root(number, id, root, false)?,
            (None, None) => return Err(Error::Invalid("a new tree needs its root")),
        }
        let (created, held) = old.as_ref().map_or((stamp, Tip::default()), |old| (old.created, old.held.clone()));
        self.index.put_stub(number, id, old.as_ref(), Some(Stub { id, known, held, created, changed: stamp }))
    }

    /// Adds a logged, durable change to the history of a stamped tree, as part of the next commit. Its known heads stay, and so does
    /// its place in the log's order.
    pub fn attach_change(&mut self, logged: &Logged) -> Result<()> {
        self.index.check_room()?;
        let number = self.index.add_type(logged.space, &logged.ty);
        let old = self.index.stub(number, logged.tree)?.filter(|old| old.held.last == logged.previous);
        let Some(old) = old.filter(|_| logged.end <= self.log_synced()) else {
            return Err(Error::Invalid(
                "a change has to be durable, and follow its tree's last, before it is attached",
            ));
        };
        let mut held = Tip { last: logged.tip.last, heads: logged.tip.heads.clone(), ..old.held.clone() };
        self.note_place(number, logged.tree, &mut held, logged.id)?;
        self.index.put_stub(number, logged.tree, Some(&old), Some(Stub { held, ..old.clone() }))
    }

    /// How many earlier heads of stamped trees are kept.
    pub fn kept_moves(&self) -> usize {
        self.side.moves.0.read().unwrap_or_else(PoisonError::into_inner).len()
    }

    /// Forgets all of those but the latest so many.
    pub fn keep_moves(&mut self, most: usize) {
        let mut moves = self.side.moves.0.write().unwrap_or_else(PoisonError::into_inner);
        let surplus = moves.len().saturating_sub(most);
        moves.drain(..surplus);
        if moves.capacity() > most + most / 8 {
            moves.shrink_to(most + most / 8);
        }
    }
}

#[test]
fn a_stamped_tree_has_its_earlier_heads_for_as_long_as_its_moves_are_kept() {
    use instep_model::{ChangeId, DeviceId};

    let mut store = Store::open(instep_disk::SimDisk::new(0).shared(), crate::Config::node(0)).unwrap();
    let root = Root { space: SpaceId([1; 32]), ty: "log".parse().unwrap(), author: DeviceId([2; 32]), nonce: [0; 16] };
    let (tree, heads) = ((root.space, &root.ty, root.id()), |number: u64| Heads::one(ChangeId([number as u8; 32])));
    let first = store.log_stamps(3).unwrap();
    assert!(store.stamp_heads(tree, Some(&root), heads(0), first).is_err());
    store.log_sync_job().unwrap().run();
    for number in 0..3 {
        store.stamp_heads(tree, Some(&root), heads(number), first + number).unwrap();
    }
    assert_eq!(store.summary(root.space, &root.ty).changed, store.log_end());
    let heads_at = |store: &Store, offset| {
        let stub = store.stub(root.space, &root.ty, root.id()).unwrap().unwrap();
        store.durable_log().heads_at(root.space, &root.ty, stub, offset)
    };
    assert_eq!(heads_at(&store, first - 1).unwrap(), None);
    for number in 0..3 {
        assert_eq!(heads_at(&store, first + number).unwrap(), Some((heads(number), first + number)));
    }
    store.keep_moves(1);
    assert_eq!(heads_at(&store, first + 1).unwrap(), Some((heads(1), first + 1)));
    assert!(heads_at(&store, first).is_err());
}
