//! Look-ups: one tree as it is now, for a device whose stream is behind.

use instep_model::{Heads, Root, SpaceId};
use instep_store::{Lacking, Result, Search, Store};
use instep_wire::{Finding, LookUp, Record, limits::LOOKED_UP_HEADS};

/// A tree of unknown type is sought in at most this many types. That costs a quarter of the longest pull.
const SEARCHED_TYPES: usize = 256;

/// What the index says of the tree.
#[derive(Debug)]
pub(super) enum Sought {
    Settled(Finding),
    Tree { root: Root, heads: Heads, search: Box<Search> },
}

impl Sought {
    /// Reads only the index, which notes any damage.
    pub fn new(store: &Store, space: SpaceId, what: &LookUp) -> Self {
        Self::find(store, space, what).unwrap_or(Self::Settled(Finding::Unknown))
    }

    fn find(store: &Store, space: SpaceId, what: &LookUp) -> Result<Self> {
        let types = match &what.ty {
            Some(ty) => vec![ty],
            None => store.types(space).map(|(ty, _)| ty).take(SEARCHED_TYPES).collect(),
        };
        for &ty in &types {
            let Some(stub) = store.stub(space, ty, what.tree)? else { continue };
            let Some(root) = store.root(space, ty, what.tree)? else { continue };
            if stub.held.heads.len() > LOOKED_UP_HEADS || !stub.is_present() {
                return Ok(Self::Settled(Finding::Unknown));
            }
            let search = Box::new(store.search((space, ty, what.tree), stub.held, &what.since)?);
            return Ok(Self::Tree { root, heads: stub.known, search });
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
