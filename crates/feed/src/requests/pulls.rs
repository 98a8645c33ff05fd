//! Pulls: what some trees lack, for one device.

use instep_compare::StoredType;
use instep_model::{Change, Root, Since, TreeId};
use instep_store::{Lacking, Result, Search};
use instep_wire::{BatchWriter, RequestId, ToDevice};

use crate::history::find;

/// The least that a change takes in a batch.
const SIGNATURE_BYTES: u64 = 64;

/// What the index says of the trees in a pull, as far as one answer can go.
#[derive(Debug)]
pub(super) struct Pull(Vec<(TreeId, Indexed)>);

#[derive(Debug)]
enum Indexed {
    Absent { is_held: bool },
    Present { search: Box<Search>, root: Option<Root>, ambiguous: bool },
}

impl Pull {
    /// Reads only the index.
    pub fn new(index: StoredType<'_>, trees: &[(TreeId, Since)], max_bytes: usize) -> Result<Self> {
        let StoredType { store, space, ty } = index;
        let (mut indexed, mut least_bytes) = (Vec::new(), 0);
        for (tree, since) in trees {
            if least_bytes >= max_bytes as u64 {
                break;
            }
            let (Some(stub), ambiguous) = find(index, *tree)? else {
                indexed.push((*tree, Indexed::Absent { is_held: *since != Since::Heads(Default::default()) }));
                continue;
            };
            let search = Box::new(store.search((space, ty, *tree), stub.held, since)?);
            least_bytes += search.least_changes() * SIGNATURE_BYTES;
            indexed.push((*tree, Indexed::Present { search, root: store.root(space, ty, *tree)?, ambiguous }));
        }
        Ok(Self(indexed))
    }

    /// Answers `request` with up to about `max_bytes`. A tree for which `read` gives nothing stays pending on the device.
    pub fn answer(
        self,
        request: RequestId,
        max_bytes: usize,
        mut read: impl FnMut(&Search, usize) -> Option<Lacking>,
    ) -> ToDevice {
        let mut batch = BatchWriter::default();
        let (mut answered, mut diverged, mut rest) = (0, Vec::new(), None);
        for (tree, indexed) in self.0 {
            match indexed {
                _ if batch.len() >= max_bytes => break,
                Indexed::Absent { is_held } => diverged.extend(is_held.then_some(tree)),
                Indexed::Present { search, root, ambiguous } => match read(&search, max_bytes - batch.len()) {
                    None => {}
                    Some(lacking) if !lacking.unknown.is_empty() => diverged.push(tree),
                    Some(lacking) => {
                        put_changes(&mut batch, root.as_ref(), ambiguous, lacking.changes.iter().map(|it| &it.change));
                        if lacking.is_cut {
                            rest = lacking.rest;
                            break;
                        }
                    }
                },
            }
            answered += 1;
        }
        ToDevice::Pulled { request, batch: batch.finish(), answered, diverged, rest }
    }
}

/// Adds changes of one tree, parents first.
pub(crate) fn put_changes<'a>(
    batch: &mut BatchWriter,
    root: Option<&Root>,
    ambiguous: bool,
    changes: impl Iterator<Item = &'a Change>,
) {
    for change in changes {
        match (change.is_first(), root) {
            (true, Some(root)) => batch.first_change(&root.nonce, change),
            (true, None) => return,
            (false, _) => batch.change(change, ambiguous),
        }
    }
}
