//! What the saving side tells the feed, in order, and the part of the feed that runs there to note saved changes.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use instep_compare::StoredType;
use instep_model::{ClusterMap, Heads, NodeIndex, Root, SpaceId, TreeId, TypeName};
use instep_store::{Logged, Offset, Store};
use instep_wire::{ConnId, ToDevice};

use crate::history::{Entry, Tips, find};

/// A device would have to wait for the scan of a type with this many trees, so a change to it starts its space's history.
pub(crate) const LARGE_TYPE_TREES: u64 = 100_000;

/// Something that has happened on the saving side. Give each to [`crate::Feed::hear`].
#[derive(Debug)]
pub enum Notice {
    /// These changes have become visible.
    Shown(Shown),
    /// A short message for a device, such as verdicts. It goes ahead of all streams.
    Send(ConnId, Box<ToDevice>),
    /// A device has offered changes to a space that the node does not own, so its map may be old.
    Offered(ConnId),
    /// A connection has been closed, or has turned out to be a node's.
    Closed(ConnId),
    /// A new map is in force.
    Map(Box<ClusterMap>),
    /// The node does not own these spaces. Each comes with its owners, and with whether the node may relay it.
    Left(Vec<(SpaceId, Vec<NodeIndex>, bool)>),
    /// The index of these spaces has changed other than as shown, or is gone.
    Reset(Vec<SpaceId>),
    /// A cutoff has been shown, and has taken periods out of the index.
    CutOff {
        /// Its space.
        space: SpaceId,
        /// The type, by its plain name.
        ty: TypeName,
        /// They are the periods that end by this time.
        end_ms: u64,
    },
    /// On a box: a purge is about to take a tree's history, which has changes between these offsets.
    Erasing(SpaceId, TypeName, RangeInclusive<Offset>),
    /// A message from another node's [`crate::Feed::poll_relay`].
    FromNode(NodeIndex, Bytes),
    /// The link to another node has dropped, and with it any messages on their way.
    NodeLost(NodeIndex),
    /// The node asks members for large payloads that no node has, and its relays' devices should come to hear of them.
    /// The number names its list of those.
    Seeking(SpaceId, u64),
    /// The disk is full or failing, so the feed is to free what it has cached there.
    LacksRoom,
    /// The node has something for a visit, such as a barrier that has passed.
    Visit,
}

impl Notice {
    /// Whether a feed that [is gathering](crate::Feed::is_gathering) need not wake for it.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Shown(_) | Self::Offered(_))
    }
}

/// Changes for the feed's histories.
#[derive(Debug, Default)]
pub struct Shown {
    pub(crate) entries: Vec<(SpaceId, TypeName, Entry)>,
    /// The spaces with no history that should have one.
    pub(crate) large: BTreeSet<SpaceId>,
}

/// Makes an entry of each change to a space that the feed has a history of.
#[derive(Debug, Default)]
pub struct Recorder {
    /// It changes only in visits. The feed may have forgotten some since.
    pub(crate) spaces: Arc<BTreeSet<SpaceId>>,
    /// Whether the changes being shown are so old that no device's cursor is likely to lie before them. While they are, only
    /// a device starts a space's history.
    pub is_far_behind: bool,
    shown: Shown,
}

impl Recorder {
    /// A change is about to become visible: call this just before [`Store::index_change`].
    /// Returns whether it has read the index, which must then have this change before the tree's next is shown.
    pub fn showing(&mut self, store: &Store, logged: &Logged) -> bool {
        let is_recorded = self.spaces.contains(&logged.space);
        if is_recorded && !store.is_record_dead(logged) {
            self.shown.entries.push((logged.space, logged.ty.clone(), Entry::of(store, logged)));
        } else if !self.is_far_behind && store.summary(logged.space, &logged.ty).trees >= LARGE_TYPE_TREES {
            self.shown.large.insert(logged.space);
        }
        is_recorded
    }

    /// [`Recorder::showing`], just before [`Store::stamp_heads`].
    pub fn stamping(
        &mut self,
        store: &Store,
        (space, ty, tree): (SpaceId, &TypeName, TreeId),
        root: Option<&Root>,
        heads: &Heads,
        stamp: Offset,
    ) {
        if self.spaces.contains(&space) {
            let is_ambiguous = find(StoredType { store, space, ty }, tree).map_or(true, |(_, ambiguous)| ambiguous);
            let root = root.map(|root| Arc::new((root.author, root.nonce)));
            let entry = Entry { root, ..Entry::new(tree, (None, stamp), Tips::all(heads), is_ambiguous) };
            self.shown.entries.push((space, ty.clone(), entry));
        }
    }

    /// One for another thread, to be shown the changes of some types and then [joined](Recorder::join).
    pub fn fork(&self) -> Self {
        Self { spaces: self.spaces.clone(), is_far_behind: self.is_far_behind, shown: Shown::default() }
    }

    /// Takes in what a fork has been shown. Only each type's changes stay in log order.
    pub fn join(&mut self, mut fork: Self) {
        self.shown.entries.append(&mut fork.shown.entries);
        self.shown.large.append(&mut fork.shown.large);
    }

    /// What it has been shown since the last call. The feed must hear of it before its next visit.
    pub fn take(&mut self) -> Option<Notice> {
        let is_empty = self.shown.entries.is_empty() && self.shown.large.is_empty();
        (!is_empty).then(|| Notice::Shown(std::mem::take(&mut self.shown)))
    }

    /// The spaces that devices may be following.
    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.iter().copied()
    }
}
