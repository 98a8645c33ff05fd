//! What a page's `next` stands for, when what is listed can change before the following page is asked for.
//!
//! A concurrent edit can be replayed before changes that are already listed. So all pages of a history are of the heads
//! that the first one had, and their `next` is a [`HistoryMark`]. A list of objects goes by type first, and its `next` is
//! an object that may be gone by then, so its type is remembered.
//!
//! Only the latest of each are kept, in memory. They are not needed while the heads are the same, or the object is there.

use std::{
    collections::VecDeque,
    sync::{Mutex, PoisonError},
};

use instep_model::{ChangeId, Heads, SetHash, TreeId, TypeName};

/// How many of each kind are kept.
const KEPT: usize = 1024;
/// The most heads of all kept histories. Those of the latest are kept however many they are.
const KEPT_HEADS: usize = 65_536;
/// No change's id can be made to begin with this.
const TAG: [u8; 12] = *b"history-page";

type HeadsName = [u8; 14];

/// A place in the history up to some heads. It has the form of a change's id.
#[derive(Debug, Clone, Copy)]
pub(super) struct HistoryMark {
    heads: HeadsName,
    /// How many changes of that history come before it.
    pub passed: usize,
}

impl HistoryMark {
    pub fn from_id(ChangeId(bytes): ChangeId) -> Option<Self> {
        let (heads, passed) = bytes.strip_prefix(&TAG)?.split_first_chunk()?;
        let passed = passed.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        Some(Self { heads: *heads, passed: passed.try_into().unwrap_or(usize::MAX) })
    }

    fn to_id(self) -> ChangeId {
        let passed = (self.passed as u64).to_be_bytes();
        let mut bytes = TAG.iter().chain(&self.heads).chain(&passed[2..]).copied();
        ChangeId(std::array::from_fn(|_| bytes.next().unwrap_or_default()))
    }
}

fn name_of(tree: TreeId, heads: &Heads) -> HeadsName {
    let mut hash = SetHash::default();
    hash.insert(&tree, heads);
    let digest = hash.digest();
    std::array::from_fn(|at| digest.0[at])
}

/// Each list has the newest first.
#[derive(Debug, Default)]
pub(crate) struct Bookmarks {
    histories: Mutex<VecDeque<(HeadsName, TreeId, Heads)>>,
    lists: Mutex<VecDeque<(TreeId, TypeName)>>,
}

impl Bookmarks {
    /// The `next` of a page that has `passed` so many changes of the history up to `heads`.
    pub(super) fn mark_history(&self, tree: TreeId, heads: Heads, passed: usize) -> ChangeId {
        let (name, mut count) = (name_of(tree, &heads), heads.len());
        let mut kept = self.histories.lock().unwrap_or_else(PoisonError::into_inner);
        kept.retain(|(other, ..)| *other != name);
        kept.retain(|(.., older)| {
            count += older.len();
            count <= KEPT_HEADS
        });
        kept.truncate(KEPT - 1);
        kept.push_front((name, tree, heads));
        HistoryMark { heads: name, passed }.to_id()
    }

    /// The heads that `mark` is of, if they are the `present` ones or are remembered.
    pub(super) fn heads_of(&self, mark: HistoryMark, tree: TreeId, present: &Heads) -> Option<Heads> {
        if name_of(tree, present) == mark.heads {
            return Some(present.clone());
        }
        let kept = self.histories.lock().unwrap_or_else(PoisonError::into_inner);
        kept.iter().find(|(name, of, _)| (*name, *of) == (mark.heads, tree)).map(|(.., heads)| heads.clone())
    }

    pub(super) fn mark_list(&self, last: TreeId, ty: TypeName) {
        let mut kept = self.lists.lock().unwrap_or_else(PoisonError::into_inner);
        kept.truncate(KEPT - 1);
        kept.push_front((last, ty));
    }

    /// The type of an object that has lately ended a page.
    pub(super) fn type_of(&self, last: TreeId) -> Option<TypeName> {
        let kept = self.lists.lock().unwrap_or_else(PoisonError::into_inner);
        kept.iter().find(|(tree, _)| *tree == last).map(|(_, ty)| ty.clone())
    }
}
