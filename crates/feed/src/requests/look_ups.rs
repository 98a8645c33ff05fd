//! Look-ups: one tree as it is now, or the list of erased ones, for a device whose stream is behind.

use instep_model::{Heads, Root, Since, SpaceId, TreeId, TypeName};
use instep_store::{Lacking, Purges, Result, Search, Store};
use instep_wire::{Finding, LookUp, PurgeCursor, Record, limits::LOOKED_UP_HEADS};

/// A tree of unknown type is sought in at most this many types. That costs a quarter of the longest pull.
const SEARCHED_TYPES: usize = 256;
/// The most erased trees in one answer, which the device looks up in one turn.
const LISTED_PURGES: usize = 128;

/// What the index says of the tree.
#[derive(Debug)]
pub(super) enum Sought {
    Settled(Finding),
    Tree { root: Root, heads: Heads, search: Box<Search> },
}

impl Sought {
    /// Reads only the index, which notes any damage.
    pub fn new(store: &Store, space: SpaceId, what: &LookUp) -> Self {
        match what {
            LookUp::Tree { tree, ty, since } => {
                Self::find(store, space, *tree, ty.as_ref(), since).unwrap_or(Self::Settled(Finding::Unknown))
            }
            LookUp::Purges(cursor) => Self::Settled(store.with_purges(space, |purged| purges_after(purged, *cursor))),
        }
    }

    fn find(store: &Store, space: SpaceId, tree: TreeId, ty: Option<&TypeName>, since: &Since) -> Result<Self> {
        let types = match ty {
            Some(ty) => vec![ty],
            None => store.types(space).map(|(ty, _)| ty).take(SEARCHED_TYPES).collect(),
        };
        for &ty in &types {
            let Some(stub) = store.stub(space, ty, tree)? else { continue };
            let Some(root) = store.root(space, ty, tree)? else { continue };
            if stub.held.heads.len() > LOOKED_UP_HEADS || !stub.is_present() {
                return Ok(Self::Settled(Finding::Unknown));
            }
            let search = Box::new(store.search((space, ty, tree), stub.held, since)?);
            return Ok(Self::Tree { root, heads: stub.known, search });
        }
        if store.has_purge(space, tree) {
            return Ok(Self::Settled(Finding::Erased));
        }
        Ok(Self::Settled(if types.len() < SEARCHED_TYPES { Finding::Absent } else { Finding::Unknown }))
    }

    /// The answer, with the changes that `read` gives.
    pub fn finding(self, read: impl FnOnce(&Search) -> Option<Lacking>) -> Finding {
        let (root, heads, search) = match self {
            Self::Settled(finding) => return finding,
            Self::Tree { root, heads, search } => (root, heads, search),
        };
        let Some(lacking) = read(&search).filter(|lacking| lacking.unknown.is_empty()) else { return Finding::Unknown };
        let mut records = Vec::new();
        for stored in lacking.changes {
            let nonce = stored.change.is_first().then_some(root.nonce);
            Record { ty: root.ty.clone(), nonce, change: stored.change }.encode(&mut records);
        }
        Finding::Tree { heads, records: records.into(), is_cut: lacking.is_cut, rest: lacking.rest }
    }
}

fn purges_after(purged: &Purges, cursor: PurgeCursor) -> Finding {
    let cursor_at = |count| PurgeCursor { count: count as u64, sum: purged.sum_of_first(count) };
    let is_of_this_list = |count: &usize| *count <= purged.count() && cursor_at(*count) == cursor;
    let start = usize::try_from(cursor.count).ok().filter(is_of_this_list).unwrap_or(0);
    let end = purged.count().min(start + LISTED_PURGES);
    Finding::Purges { trees: (start..end).filter_map(|at| Some(purged.get(at)?.0)).collect(), next: cursor_at(end) }
}

#[test]
fn purges_come_in_pages_and_a_cursor_of_another_list_starts_again() {
    let mut purged = Purges::default();
    for at in 0..200 {
        purged.add(TreeId([at; 32]), Default::default());
    }
    let page = |cursor| match purges_after(&purged, cursor) {
        Finding::Purges { trees, next } => (Vec::from_iter(trees.iter().map(|tree| tree.0[0])), next),
        other => panic!("{other:?}"),
    };
    let (first, middle) = page(PurgeCursor::default());
    let (second, end) = page(middle);
    assert_eq!([first.clone(), second], [Vec::from_iter(0..128), Vec::from_iter(128..200)]);
    assert_eq!(page(end), (Vec::new(), end));
    for foreign in [PurgeCursor { sum: 7, ..middle }, PurgeCursor { count: u64::MAX, ..end }] {
        assert_eq!(page(foreign), (first.clone(), middle));
    }
}
