//! Keeping devices out of a restored space until an operator has opened it.
//!
//! If all three owners are back on old or empty disks, the space has forgotten its later revocations, and only the
//! operator can know of them. If any one owner has kept its data, the others get all from it, and nothing is closed.

use std::collections::BTreeSet;

use instep_model::NodeIndex;
use serde::{Deserialize, Serialize};

use super::Peers;
use crate::{layout::Placement, shared::Shared};

/// Where a node's data has come from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Source {
    /// It has kept it, or has been opened, or has it from peers of which one of these is true.
    #[default]
    Kept,
    /// Its disk was empty, and no peer has been restored as far as it knows.
    Empty,
    Backup,
}

/// What the ledger keeps.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restore {
    source: Source,
    /// The peers that have said [`Source::Kept`] since.
    keepers: BTreeSet<NodeIndex>,
}

impl Restore {
    pub fn from(source: Source) -> Self {
        Self { source, keepers: BTreeSet::new() }
    }

    /// What to tell `peer`. If a keeper is restored later, that is another restore, which this node has outlived.
    pub fn towards(&self, peer: NodeIndex) -> Source {
        if self.keepers.contains(&peer) { Source::Kept } else { self.source }
    }

    pub fn closes(&self, me: NodeIndex, place: &Placement) -> bool {
        self.source == Source::Backup && place.is_owner(me) && place.co_owners(me).all(|it| !self.keepers.contains(&it))
    }
}

impl Peers {
    /// Takes in what the peers say of their own data.
    pub(super) fn review_restore(&self, shared: &mut Shared) {
        if shared.ledger.restore.source == Source::Kept {
            return;
        }
        let sources: Vec<_> =
            shared.ledger.peers().map(|peer| (peer, self.exchange.current(peer).map(|said| said.source))).collect();
        let restore = &mut shared.ledger.restore;
        for (peer, source) in &sources {
            match source {
                Some(Source::Kept) => _ = restore.keepers.insert(*peer),
                Some(Source::Backup) => restore.source = Source::Backup,
                _ => {}
            }
        }
        let has_pair = sources.iter().filter(|(peer, _)| !restore.keepers.contains(peer)).count() >= 2;
        if !has_pair || restore.source == Source::Empty && self.is_all_whole() {
            *restore = Restore::default();
        }
    }
}
