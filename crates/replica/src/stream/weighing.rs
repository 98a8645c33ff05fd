//! What a tree's new heads mean for the changes that the device has of it. Nothing here changes the device: `doubts` asks the
//! node for the places that are needed, and acts on the finding.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, TypeName};
use instep_store::{StoredChange, Stub};
use instep_wire::limits::LOCATED_CHANGES;

use crate::{
    core::Core,
    outbox::{Descent, Local},
};

/// A tree's queued changes are saved parents first, so few are asked about beyond those that turn out to be covered.
const FEW_QUEUED: usize = 16;

/// What a restore may have set back in a type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Setback {
    None,
    /// Anything, but there is no sign of a restore. So only trees with changes of this device are asked about, and
    /// those whose new heads lie within their held content.
    Unannounced,
    /// Its heads, and so what refused changes follow.
    OfHeads,
    /// Held content too.
    OfContent,
}

/// The answers to a [`Move`]'s questions.
#[derive(Default)]
pub(super) struct Finding {
    /// The changes whose places are needed. Until there are none, the rest is incomplete.
    pub unplaced: Vec<ChangeId>,
    /// The queued and held changes that the new heads cover.
    pub covered: Vec<ChangeId>,
    /// The queued changes that they do not.
    pub uncovered: Vec<ChangeId>,
    pub is_held_lost: bool,
    /// The queued and refused changes whose parents the new heads do not cover.
    pub orphans: Vec<Descent>,
    /// The listed changes and lost parents that the new heads cover.
    pub found: Vec<ChangeId>,
    /// The kept writes whose parents the new heads cover, each with whether they cover it too.
    pub kept: BTreeMap<ChangeId, bool>,
}

/// The node's order of one tree's changes, as far as it has told it. It notes each place that is looked for in vain.
pub(super) struct Order<'a> {
    /// A change that the node lacks has no place.
    answered: &'a HashMap<ChangeId, Option<u64>>,
    /// Whether the node is known to lack a change, without being asked.
    is_too_new: &'a dyn Fn(ChangeId) -> bool,
    unplaced: Vec<ChangeId>,
}

/// The last place that some heads cover, if any.
#[derive(Clone, Copy)]
struct Reach(Option<u64>);

impl<'a> Order<'a> {
    pub fn new(answered: &'a HashMap<ChangeId, Option<u64>>, is_too_new: &'a dyn Fn(ChangeId) -> bool) -> Self {
        Self { answered, is_too_new, unplaced: Vec::new() }
    }

    fn place_of(&mut self, id: ChangeId) -> Option<u64> {
        if !self.answered.contains_key(&id) && !(self.is_too_new)(id) {
            self.unplaced.push(id);
        }
        *self.answered.get(&id)?
    }

    fn reach_of(&mut self, heads: impl Iterator<Item = ChangeId>) -> Reach {
        Reach(heads.filter_map(|head| self.place_of(head)).max())
    }

    fn covers(&mut self, reach: Reach, id: ChangeId) -> bool {
        self.place_of(id).is_some_and(|place| Some(place) <= reach.0)
    }

    /// Looks at all of `ids`, so that one round trip brings their places.
    fn covers_all(&mut self, reach: Reach, ids: impl Iterator<Item = ChangeId>) -> bool {
        ids.filter(|id| !self.covers(reach, *id)).count() == 0
    }
}

/// A tree that is about to get new `heads`.
#[derive(Clone, Copy)]
pub(super) struct Move<'a> {
    pub core: &'a Core,
    pub local: &'a Local,
    pub ty: &'a TypeName,
    pub stub: &'a Stub,
    pub heads: &'a Heads,
    pub setback: Setback,
}

impl Move<'_> {
    pub fn weigh(self, mut order: Order<'_>) -> Finding {
        let Self { local, stub, heads, .. } = self;
        let (found, kept) = (self.found(&mut order), self.kept(&mut order));
        let has_queued = self.has_queued_in_doubt();
        let may_set_back = self.may_set_back(has_queued);
        let held = Vec::from_iter(stub.held.heads.difference(heads).filter(|_| may_set_back));
        let mut finding = Finding { found, kept, orphans: self.orphans(&mut order, has_queued), ..Finding::default() };
        if has_queued || !held.is_empty() {
            // What the old heads do not cover, only a new one can.
            let has_buried = local.outbox().buried(stub.id).next().is_some();
            let reach = if may_set_back || has_buried { self.reach(&mut order) } else { self.new_reach(&mut order) };
            if has_queued {
                (finding.covered, finding.uncovered) = self.sort_queued(&mut order, reach);
            }
            let (covered, lost): (Vec<_>, Vec<_>) = held.into_iter().partition(|id| order.covers(reach, *id));
            finding.is_held_lost = !lost.is_empty();
            finding.covered.extend(covered);
            finding.covered.extend(self.last_covered_before(lost, &mut order, reach));
        }
        Finding { unplaced: order.unplaced, ..finding }
    }

    fn reach(self, order: &mut Order<'_>) -> Reach {
        order.reach_of(self.heads.iter().copied())
    }

    /// That of the heads which the tree did not have.
    fn new_reach(self, order: &mut Order<'_>) -> Reach {
        order.reach_of(self.heads.difference(&self.stub.known))
    }

    /// The listed changes and lost parents that have turned up. What follows those comes back only with heads that cover them.
    fn found(self, order: &mut Order<'_>) -> Vec<ChangeId> {
        let in_doubt = || self.local.refused().in_doubt(self.stub.id, self.core.config.map.era());
        order.unplaced.extend(in_doubt().filter(|id| !order.answered.contains_key(id)).take(LOCATED_CHANGES));
        let mut back = Vec::from_iter(in_doubt().filter(|id| order.answered.get(id).is_some_and(Option::is_some)));
        if !back.is_empty() {
            let reach = self.reach(order);
            back.retain(|id| order.covers(reach, *id));
        }
        back
    }

    /// The kept writes whose parents the heads cover, each with whether they cover it too.
    fn kept(self, order: &mut Order<'_>) -> BTreeMap<ChangeId, bool> {
        let (mut kept, root) = (BTreeMap::new(), self.stub.id.as_change());
        for (id, parents) in self.local.kept_in_doubt(self.core, self.stub.id).take(LOCATED_CHANGES) {
            let reach = self.reach(order);
            let has_parents = order.covers_all(reach, parents.iter().copied().filter(|parent| *parent != root));
            let is_covered = order.covers(reach, id);
            if has_parents {
                kept.insert(id, is_covered);
            }
        }
        kept
    }

    /// The queued changes that are not among the heads, parents first.
    fn queued(self) -> impl Iterator<Item = ChangeId> {
        self.local.outbox().of_tree(self.stub.id).map(|(_, queued)| queued.id).filter(|id| !self.heads.has(id))
    }

    /// The outbox knows by itself what its own changes follow, but not whether the heads still cover a buried one.
    fn has_queued_in_doubt(self) -> bool {
        let (outbox, known) = (self.local.outbox(), &self.stub.known);
        let has_buried = outbox.buried(self.stub.id).next().is_some();
        let has_foreign = self.heads.difference(known).any(|head| outbox.find(&head).is_none());
        // Going forward, a head gives way only to a new one. A restore can just take it away.
        let may_have_lost = self.setback != Setback::None && known.difference(self.heads).next().is_some();
        (has_buried || has_foreign || may_have_lost) && self.queued().next().is_some()
    }

    /// Whether the heads may fall short of the held content.
    fn may_set_back(self, has_queued: bool) -> bool {
        let Self { core, local, ty, stub, heads, setback } = self;
        match setback {
            Setback::None | Setback::OfHeads => false,
            Setback::Unannounced => {
                has_queued && local.trees().wants(ty, stub.id) || goes_back(core, local, ty, stub, heads)
            }
            Setback::OfContent => true,
        }
    }

    /// The queued and refused changes whose parents the heads do not cover.
    fn orphans(self, order: &mut Order<'_>, has_queued: bool) -> Vec<Descent> {
        let Self { core, local, stub, heads, setback, .. } = self;
        let has_detached = has_queued && local.outbox().has_detached(stub.id);
        let may_have_any = has_detached || setback != Setback::None && local.refused().has_tree(stub.id);
        if !may_have_any {
            return Vec::new();
        }
        // The old heads covered all that those changes follow, so none of that is lost unless one of them is.
        // One that has come back since the new heads were sent lies beyond them, and is lost as far as they go.
        let new_reach = self.new_reach(order);
        let covers_old_heads = order.covers_all(new_reach, stub.known.difference(heads)) && !stub.known.is_empty();
        if covers_old_heads || !order.unplaced.is_empty() {
            return Vec::new();
        }
        let (reach, loose_ends) = (self.reach(order), local.loose_ends(core, stub.id));
        loose_ends.into_iter().filter(|end| !heads.has(&end.parent) && !order.covers(reach, end.parent)).collect()
    }

    /// The queued changes that lie within `reach`, and some that do not.
    fn sort_queued(self, order: &mut Order<'_>, reach: Reach) -> (Vec<ChangeId>, Vec<ChangeId>) {
        let (mut covered, mut uncovered, mut queued) = (Vec::new(), Vec::new(), self.queued());
        while uncovered.len() < FEW_QUEUED + 3 * covered.len() {
            let Some(id) = queued.next() else { return (covered, uncovered) };
            if order.covers(reach, id) { &mut covered } else { &mut uncovered }.push(id);
        }
        // A change that does not follow those can be saved before them.
        for id in self.local.outbox().latest_of(self.stub.id).filter(|id| !self.heads.has(id)) {
            if order.covers(reach, id) { &mut covered } else { &mut uncovered }.push(id);
        }
        (covered, uncovered)
    }

    /// The latest held ancestors of the `lost` heads that lie within `reach`. All of the history goes to the outbox, where only what
    /// the cluster has lost may count as unsaved.
    fn last_covered_before(self, lost: Vec<ChangeId>, order: &mut Order<'_>, reach: Reach) -> Vec<ChangeId> {
        if lost.is_empty() || !order.unplaced.is_empty() {
            return Vec::new();
        }
        let Self { core, local, ty, stub, .. } = self;
        let mut history = core.store.history(local.id(), ty, stub.id, &stub.held).map_while(Result::ok);
        let (mut lost, mut covered, mut placed) = (HashSet::from_iter(lost), Vec::new(), 0);
        while !lost.is_empty()
            && order.unplaced.len() < FEW_QUEUED + placed
            && let Some(StoredChange { change, .. }) = history.next()
        {
            if !lost.remove(&change.id()) {
                continue;
            }
            if order.covers(reach, change.id()) {
                covered.push(change.id());
            } else {
                placed += usize::from(order.unplaced.is_empty());
                lost.extend(change.parents.iter());
            }
        }
        covered
    }
}

/// Whether the held content goes on beyond one of a tree's new `heads`. An edit would then be shown beside that ancestor.
pub(super) fn goes_back(core: &Core, local: &Local, ty: &TypeName, stub: &Stub, heads: &Heads) -> bool {
    let new = Vec::from_iter(heads.difference(&stub.known).filter(|head| !stub.held.heads.has(head)));
    // Content that cannot be read is dropped.
    stub.held.last.is_some()
        && core.store.missing(local.id(), ty, stub.id, &stub.held, &new).is_ok_and(|missing| missing.len() < new.len())
}
