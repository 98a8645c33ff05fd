//! Which spaces are closed to devices. That is a stored fact, which spreads to every node and which only the operator
//! ends, so no restart, later loss or change of map can open a space.

pub(super) mod earlier;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::{ChangeId, ClusterMap, NodeIndex, SpaceId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::restore_mark::RestoreMark;
use crate::map::{Layout, Owners, QUORUM};

/// How many opened losses are remembered. A node that has slept through more closes the spaces again, which is safe.
/// One closure has to fit, and that can have a loss for each space.
const OPENED: usize = 1 << 16;
/// How many empty starts are. All nodes keep the lowest ids, so they go on having some in common.
const EMPTY_STARTS: usize = 256;

/// Names one loss of data. It is random, since the same backup can be restored twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LossId(pub(crate) u64);

impl LossId {
    /// The name of a further loss, that of `what`, which has come to light together with this one.
    pub(crate) fn beside(self, what: &[u8]) -> Self {
        Self(xxh3_64_with_seed(what, self.0))
    }
}

/// The losses that keep devices out until an operator has opened the cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    /// The nodes that have lost data at the same time as another.
    nodes: BTreeMap<LossId, NodeIndex>,
    /// The maps of that time. A later one may give a space owners that have lost nothing, but also never had it.
    maps: Vec<ClusterMap>,
    /// The spaces that no node had any more and that have come back, and those that are being restored.
    spaces: BTreeMap<LossId, SpaceId>,
}

impl Closure {
    /// Whether it closes nothing.
    pub fn is_empty(&self) -> bool {
        self.losses().next().is_none()
    }

    /// What [`crate::AdminRequest::Open`] has to name to end it.
    pub fn losses(&self) -> impl Iterator<Item = LossId> {
        self.nodes.keys().chain(self.spaces.keys()).copied()
    }

    /// Those of [`Closure::losses`] in which a node has lost data.
    pub fn losses_of_nodes(&self) -> impl Iterator<Item = LossId> {
        self.nodes.keys().copied()
    }

    /// The nodes that have lost data.
    pub fn nodes(&self) -> BTreeSet<NodeIndex> {
        self.nodes.values().copied().collect()
    }

    /// Whether the losses that are not `known` may have come after those that are, and not merely have been told later.
    pub fn may_have_recurred(&self, known: &BTreeSet<LossId>) -> bool {
        let (old, new): (Vec<_>, Vec<_>) = self.nodes.iter().partition(|(loss, _)| known.contains(loss));
        new.iter().any(|(_, node)| self.returned().next().is_some() || old.iter().any(|(_, other)| other == node))
    }

    /// The spaces that devices, late backups or a restore have brought back.
    pub fn returned(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.values().copied().filter(|space| RestoreMark::of(*space).is_none())
    }

    /// [`Closure::losses`], without those that only stand for a [`RestoreMark`].
    pub fn losses_of_data(&self) -> impl Iterator<Item = LossId> {
        let of_spaces = self.spaces.iter().filter(|(_, space)| RestoreMark::of(**space).is_none());
        self.losses_of_nodes().chain(of_spaces.map(|(loss, _)| *loss))
    }

    /// Whether it has this mark.
    pub fn has_mark(&self, mark: RestoreMark) -> bool {
        self.marks().any(|other| other == mark)
    }

    /// The restores that have begun.
    pub fn restores(&self) -> impl Iterator<Item = u64> {
        self.marks().map(|mark| mark.restore)
    }

    /// The restores that have begun, and have not ended.
    pub fn unfinished_restores(&self) -> BTreeSet<u64> {
        let unfinished = self.marks().filter(|mark| !self.has_mark(RestoreMark { is_end: true, ..*mark }));
        unfinished.map(|mark| mark.restore).collect()
    }

    fn marks(&self) -> impl Iterator<Item = RestoreMark> {
        self.spaces.values().copied().filter_map(RestoreMark::of)
    }

    /// Whether it closes a space, which need not exist.
    pub fn closes(&self, space: &SpaceId) -> bool {
        self.closes_given(space, |map| map.owners(space))
    }

    /// [`Closure::closes`], for a caller that may know the space's `owners` under a map already.
    pub(crate) fn closes_given(&self, space: &SpaceId, owners: impl Fn(&ClusterMap) -> Owners) -> bool {
        let has_lost = |owner: &NodeIndex| self.nodes.values().any(|node| node == owner);
        self.spaces.values().any(|closed| closed == space)
            || self.maps.iter().any(|map| owners(map).into_iter().filter(has_lost).count() >= QUORUM)
    }

    /// Adds what another closes.
    pub fn merge(&mut self, other: &Self) {
        self.nodes.extend(&other.nodes);
        self.spaces.extend(&other.spaces);
        for map in &other.maps {
            if !self.maps.contains(map) {
                self.maps.push(map.clone());
            }
        }
    }
}

/// A node's own loss, from when it is known until the node has made up for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnLoss {
    pub id: LossId,
    /// False for an empty disk that no peer remembers, which is also how every new node begins.
    pub is_certain: bool,
}

/// What the ledger keeps, and what each peer is told before any `Pong`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Losses {
    pub own: Option<OwnLoss>,
    closure: Closure,
    /// Newest last.
    opened: VecDeque<LossId>,
    /// The loss with which each node began on an empty disk, or `None` if it is known to have run before that.
    births: BTreeMap<NodeIndex, Option<LossId>>,
    /// All such losses, whether or not they were first starts. Disks that have ever been in one cluster share some.
    empty_starts: BTreeSet<LossId>,
    /// Set while this disk is a *late* backup, to a loss that the cluster was opened with in its absence. Nobody
    /// remembers which spaces that was for, so the node keeps all that it no longer owns.
    pub missed: Option<LossId>,
    /// Only in what peers are told, and while this node has a loss: the edits that have created the spaces of its backup.
    pub creations: Vec<(SpaceId, ChangeId)>,
}

impl Losses {
    pub fn closure(&self) -> &Closure {
        &self.closure
    }

    /// Whether a space that this node no longer owns may be missing on the nodes that do.
    pub fn may_hold_last_copies(&self) -> bool {
        self.own.is_some() || self.missed.is_some() || !self.closure.is_empty()
    }

    /// Whether this disk is known to be from an earlier time than the node has seen.
    pub fn is_from_a_backup(&self) -> bool {
        self.own.is_some_and(|own| own.is_certain) || self.missed.is_some()
    }

    /// Notes a loss of this node's. An empty disk does not make an earlier loss any less certain.
    pub fn lose(&mut self, id: LossId, is_certain: bool) {
        self.own = Some(OwnLoss { id, is_certain: is_certain || self.own.is_some_and(|own| own.is_certain) });
    }

    /// Forgets what was closed under the maps that had this node, which is leaving. If it may have the last copies of some
    /// spaces, it keeps a `loss` for good, and with that all of its folder.
    pub fn leave(&mut self, loss: Option<LossId>) {
        self.own = loss.map(|id| OwnLoss { id, is_certain: true });
        self.closure = Closure::default();
    }

    pub fn is_opened(&self, loss: LossId) -> bool {
        self.opened.contains(&loss)
    }

    /// Notes that `node` has begun empty with this loss, or with `None`, that it has begun at some earlier time.
    pub fn note_birth(&mut self, node: NodeIndex, birth: Option<LossId>) {
        self.births.entry(node).or_insert(birth).take_if(|known| Some(*known) != birth);
        self.empty_starts.extend(birth);
    }

    /// Whether the cluster may lack whole spaces.
    pub fn has_ever_closed(&self) -> bool {
        !self.closure.is_empty() || !self.opened.is_empty()
    }

    /// Whether the disk of a peer with a loss may have spaces that the cluster has lost.
    pub fn may_lack_spaces_of(&self, theirs: &Self) -> bool {
        !self.closure.is_empty() || theirs.missed.is_some() || theirs.unseen_opening(self).is_some()
    }

    /// Notes that these `nodes` have run in a past of which no record is kept. `start` stands for its empty starts.
    pub fn note_unknown_past(&mut self, nodes: impl Iterator<Item = NodeIndex>, start: LossId) {
        for node in nodes {
            self.note_birth(node, None);
        }
        self.empty_starts.insert(start);
    }

    /// Up to 0.7.0 nothing recorded an opening, so any backup of that time may be from before one. So the upgrade counts as an
    /// opening, under one name for all nodes. Only a disk without a loss may note it, whatever a peer says of that disk.
    pub fn note_upgrade(&mut self) {
        self.open(std::iter::once(Self::upgrade()));
    }

    fn upgrade() -> LossId {
        LossId(0).beside(b"upgrade")
    }

    /// Whether the cluster is known to have been opened after a loss.
    pub fn has_lost_data(&self) -> bool {
        self.opened.iter().any(|loss| *loss != Self::upgrade())
    }

    /// The empty starts that `me` knows of, once it has heard of other nodes.
    pub fn ancestry(&self, me: NodeIndex) -> Option<&BTreeSet<LossId>> {
        self.births.keys().any(|other| *other != me).then_some(&self.empty_starts)
    }

    /// The births and openings alone, once `me` has heard of other nodes, and while no loss is under way.
    pub fn shared_past(&self, me: NodeIndex) -> Option<Self> {
        let empty_starts = self.ancestry(me).filter(|_| !self.may_hold_last_copies())?.clone();
        Some(Self { opened: self.opened.clone(), births: self.births.clone(), empty_starts, ..Self::default() })
    }

    /// Names a loss of all disks, if `me` is from after one and a node of this `ancestry` from before it, or the reverse.
    pub fn loss_between(&self, me: NodeIndex, ancestry: Option<&BTreeSet<LossId>>) -> Option<LossId> {
        let (own, theirs) = self.ancestry(me).zip(ancestry)?;
        own.first().filter(|_| own.is_disjoint(theirs)).map(|start| start.beside(b"unnoticed"))
    }

    /// The same between a node that knows of no loss and a restored one.
    fn unnoticed_loss(&self, me: NodeIndex, (node, restored): (NodeIndex, &Self)) -> Option<LossId> {
        let is_so = self.own.is_none() && restored.own.is_some_and(|own| own.is_certain);
        self.loss_between(me, restored.ancestry(node).filter(|_| is_so))
    }

    /// Compares the past with a `peer`'s, before a [`Losses::merge`] evens that out. A loss that nobody had noticed counts as
    /// opened. If this disk `has_log`, it may turn out to be a late backup.
    pub fn compare_pasts(&mut self, me: NodeIndex, has_log: bool, (peer, theirs): (NodeIndex, &Self)) {
        let unnoticed = self.unnoticed_loss(me, (peer, theirs)).or(theirs.unnoticed_loss(peer, (me, self)));
        if self.own.is_some() && has_log {
            self.missed = self.unseen_opening(theirs).or(unnoticed).or(self.missed);
        }
        self.open(unnoticed.into_iter());
    }

    /// A loss that the other knows to be opened, and this node does not.
    fn unseen_opening(&self, other: &Self) -> Option<LossId> {
        let seen = BTreeSet::from_iter(&self.opened);
        other.opened.iter().copied().rfind(|loss| !seen.contains(loss))
    }

    /// The losses that have been opened, and the empty starts.
    pub fn past(&self) -> BTreeSet<LossId> {
        self.opened.iter().chain(&self.empty_starts).copied().collect()
    }

    /// Whether the other knows of a loss that has closed spaces and been opened, and this node has heard of neither.
    pub fn has_slept_through_a_loss(&self, other: &Self) -> bool {
        let known = BTreeSet::from_iter(self.opened.iter().copied().chain(self.closure.losses()));
        other.opened.iter().any(|loss| !known.contains(loss))
    }

    /// Whether the other knows of the same first starts, and of the same last opening.
    pub fn has_past_of(&self, other: &Self) -> bool {
        self.births == other.births
            && self.empty_starts == other.empty_starts
            && self.opened.back() == other.opened.back()
    }

    /// Whether a node's loss may be more than its first start. Whoever has a space has heard of its co-owners' births, and
    /// tells of them on each link. Under a later map than the first, the cluster has run in any case.
    fn is_real(&self, layout: &Layout, (loss, node): (OwnLoss, NodeIndex)) -> bool {
        let has_run = layout.origin().version > 1 || self.births.get(&node) != Some(&Some(loss.id));
        // A node that is being added has had nothing to lose.
        loss.is_certain || has_run && layout.origin().node(node).is_some()
    }

    /// Closes the spaces that `me` shares with a `peer` that has lost data, if `me` has too.
    pub fn meet(&mut self, layout: &Layout, me: NodeIndex, (peer, theirs): (NodeIndex, OwnLoss)) {
        let Some(own) = self.own.filter(|own| own.is_certain || theirs.is_certain) else { return };
        let both = [(own, me), (theirs, peer)];
        let has_lost = |loser: &(OwnLoss, NodeIndex)| self.is_real(layout, *loser);
        let maps = [layout.origin(), layout.target()];
        if both.iter().all(has_lost) && maps.iter().any(|map| map.may_share_a_space(me, peer)) {
            self.close_under(maps, both.map(|(loss, node)| (loss.id, node)).into());
        }
    }

    fn close_under(&mut self, maps: [&ClusterMap; 2], mut nodes: BTreeMap<LossId, NodeIndex>) {
        if nodes.keys().all(|loss| self.closure.nodes.contains_key(loss)) {
            // They have first met under their backups' map, and this one may give them more spaces together. That is a
            // further loss, which no earlier look has covered. All who find it give it the same name.
            let map = maps.into_iter().find(|map| !self.closure.maps.contains(map));
            let Some((map, (first, node))) = map.zip(self.closure.nodes.first_key_value()) else { return };
            nodes.insert(first.beside(&map.hash().0), *node);
        }
        self.close(&Closure { nodes, maps: maps.map(Clone::clone).into(), ..Closure::default() });
    }

    /// Closes a space that the cluster has lost altogether.
    pub fn close_space(&mut self, id: LossId, space: SpaceId) {
        self.close(&Closure { spaces: [(id, space)].into(), ..Closure::default() });
    }

    /// Takes in what a peer knows of births and closures.
    pub fn merge(&mut self, theirs: &Self) {
        for (node, birth) in &theirs.births {
            self.note_birth(*node, *birth);
        }
        self.empty_starts = self.empty_starts.union(&theirs.empty_starts).copied().take(EMPTY_STARTS).collect();
        self.open(theirs.opened.iter().copied());
        self.close(&theirs.closure);
    }

    /// Ends the closure if all its losses have now been opened. One that has grown since the operator looked may close
    /// spaces that the operator has not seen, so it stays whole.
    pub fn open(&mut self, losses: impl Iterator<Item = LossId>) {
        let mut known: BTreeSet<_> = self.opened.iter().copied().collect();
        self.opened.extend(losses.filter(|loss| known.insert(*loss)));
        self.opened.drain(..self.opened.len().saturating_sub(OPENED));
        if self.closure.losses().all(|loss| known.contains(&loss)) {
            self.closure = Closure::default();
        }
    }

    /// Does nothing if all of it has been opened.
    fn close(&mut self, closure: &Closure) {
        if closure.losses().any(|loss| !self.is_opened(loss)) {
            self.closure.merge(closure);
        }
    }
}
