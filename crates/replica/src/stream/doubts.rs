//! Finding out, before new heads are shown, whether they cover the changes that the device has.
//!
//! Heads that come without their changes do not say what they follow. Mostly they must cover all that the device has
//! been given. But a change in the outbox may or may not have been saved before them, and after a restore they may not cover
//! the held content either. A guess would show a change as a head beside its own child, or leave one out.
//!
//! A node's heads of a tree cover a start of its order of that tree's changes. So the inbox waits while the node is asked
//! where the changes and the heads lie in that order.
//!
//! The heads may also cover a change on the refused list: if this folder is from a copy, the change may have been retried
//! and saved since. That was before the folder was opened, so the node is asked about each only once.
//! But another device can bring back a lost parent at any time, so the node is asked about that whenever the heads move.

use std::collections::{BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, TreeId, TypeName};
use instep_store::{StoredChange, Stub};
use instep_wire::{End, ToNode, Told, TreeRef, limits::LOCATED_CHANGES};

use super::{Source, steps::Step};
use crate::{Result, core::Core, meta::Table, outbox::Descent, space::Space};

/// One wait asks for this many of a batch's trees at most.
const TREES_AHEAD: usize = 1024;
/// A tree's queued changes are saved parents first, so few are asked about beyond those that turn out to be covered.
const FEW_QUEUED: usize = 16;

/// What the node has been asked about the batch that is being applied. A change that it lacks may come later, so the
/// answers say nothing of later batches.
#[derive(Debug, Default)]
pub(super) struct Places {
    asked: VecDeque<ChangeId>,
    answered: HashMap<ChangeId, Option<u64>>,
}

impl Places {
    pub fn are_awaited(&self) -> bool {
        !self.asked.is_empty()
    }
}

/// What new heads mean for the changes that the device has of their tree.
#[derive(Default)]
struct Finding {
    /// The changes whose places are needed. Until there are none, the rest is incomplete.
    unplaced: Vec<ChangeId>,
    /// The queued and held changes that the new heads cover.
    covered: Vec<ChangeId>,
    /// The queued changes that they do not.
    uncovered: Vec<ChangeId>,
    is_held_lost: bool,
    /// The queued changes whose parents the node lacks.
    orphans: Vec<Descent>,
    /// The parents that were lost, and that the new heads cover.
    found: Vec<ChangeId>,
}

impl Space {
    /// Whether new heads from `source` may fail to cover a type's held content.
    ///
    /// A restored node takes a later cursor for the end of its backup, and gives cursors of its own before the comparison
    /// is over. So in a new era, as after a sample, only a digest shows that the feed goes on from a state that the device
    /// has had. 0.7.0 began no era after a restore, so the same goes for a folder that has none stored.
    pub(super) fn may_set_back(&self, core: &Core, ty: &TypeName, source: Source) -> bool {
        let is_held = self.joined.selection.contains(ty) || !self.pins.of_type(ty).is_empty();
        let Some(session) = self.session.as_ref().filter(|_| is_held && !ty.is_members()) else { return false };
        let followed = session.types.get(ty).filter(|followed| !followed.matched);
        let is_unproven = session.has_sent_samples || self.proven_era != Some(core.config.map.era());
        source == Source::Comparison || followed.is_some_and(|it| it.state.is_some() || is_unproven)
    }

    /// Notes the session's era if every type's digest has matched.
    pub(super) fn prove_era(&mut self, core: &mut Core) -> Result<()> {
        let session = self.session.as_ref().filter(|session| session.started && Some(session.era) != self.proven_era);
        if let Some(session) = session.filter(|session| session.types.values().all(|followed| followed.matched)) {
            Table::ProvenEra.put(&mut core.store, self.id, &[], &session.era)?;
            self.proven_era = Some(session.era);
        }
        Ok(())
    }

    /// Gets the outbox ready for the first of `steps`. If that has to wait for the node, says false.
    pub(super) fn clear_doubts(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        steps: &[Step],
        may_set_back: bool,
    ) -> Result<bool> {
        let Some((mut stub, heads)) = self.doubtful_move(core, ty, &steps[0], may_set_back)? else { return Ok(true) };
        let Finding { unplaced, covered, uncovered, is_held_lost, orphans, found } =
            self.weigh(core, ty, &stub, &heads, may_set_back);
        if !unplaced.is_empty() {
            self.ask_for_places(core, ty, steps, may_set_back)?;
            return Ok(false);
        }
        if is_held_lost {
            self.rescue(core, ty, &mut stub)?;
            self.update(core, ty, &stub)?;
        }
        uncovered.iter().for_each(|id| self.outbox.note_uncovered(id));
        self.note_shown(covered);
        self.list_orphans(core, &orphans)?;
        found.into_iter().try_for_each(|parent| self.check_refusal(core, parent, true))?;
        Ok(true)
    }

    /// Notes that the known heads cover these changes, which may be queued.
    pub(super) fn note_shown(&mut self, changes: impl IntoIterator<Item = ChangeId>) {
        self.cover(Vec::from_iter(changes.into_iter().filter_map(|id| Some(self.outbox.find(&id)?.0))));
    }

    /// A tree and its new heads, if a step gives it any and it may have changes that are in doubt.
    fn doubtful_move(
        &self,
        core: &Core,
        ty: &TypeName,
        step: &Step,
        may_set_back: bool,
    ) -> Result<Option<(Stub, Heads)>> {
        let Step::Ready { tree, told: told @ (Told::Heads(_) | Told::Difference(_)), .. } = step else {
            return Ok(None);
        };
        let has_changes = || {
            let mut first = TreeId::default();
            first.0[..8].copy_from_slice(&tree.prefix().0.to_be_bytes());
            let queued = self.outbox.types.get(ty).and_then(|queued| queued.trees.range(first..).next().copied());
            let refused = self.refused.next_in_doubt(first);
            queued.into_iter().chain(refused).any(|next| next.prefix() == tree.prefix())
        };
        let stub = if may_set_back || has_changes() { self.look_up(core, ty, *tree)? } else { None };
        // The first heads of a tree that is only in the outbox or on the refused list can follow its changes too.
        let stub = stub.or_else(|| match *tree {
            TreeRef::Id(id) if self.outbox.trees.contains_key(&id) || self.refused.has_tree(id) => {
                Some(Stub { id, ..Stub::default() })
            }
            _ => None,
        });
        Ok(stub.and_then(|stub| {
            let heads = match told {
                Told::Heads(heads) => heads.clone(),
                Told::Difference(difference) => difference.apply(&stub.known)?,
                _ => return None,
            };
            (heads != stub.known).then_some((stub, heads))
        }))
    }

    fn weigh(&self, core: &Core, ty: &TypeName, stub: &Stub, heads: &Heads, may_set_back: bool) -> Finding {
        let (mut finding, Some(session)) = (Finding::default(), &self.session) else { return Finding::default() };
        let refused = self
            .refused
            .in_doubt(stub.id, core.config.map.era())
            .filter(|id| !session.inbox.places.answered.contains_key(id));
        finding.unplaced.extend(refused.take(LOCATED_CHANGES));
        let place_of = |id: ChangeId, finding: &mut Finding| {
            let place = session.inbox.places.answered.get(&id);
            finding.unplaced.extend(place.is_none().then_some(id));
            place.copied().flatten()
        };
        // What follows a lost parent comes back only with heads that cover that parent.
        let lost =
            self.refused.in_doubt(stub.id, core.config.map.era()).filter(|id| !self.refused.changes.contains_key(id));
        let back = Vec::from_iter(lost.filter_map(|id| Some((id, (*session.inbox.places.answered.get(&id)?)?))));
        if !back.is_empty() {
            let latest = heads.iter().filter_map(|head| place_of(*head, &mut finding)).max();
            finding.found.extend(back.iter().filter(|(_, place)| Some(*place) <= latest).map(|(id, _)| id));
        }
        let held = Vec::from_iter(stub.held.heads.difference(heads).filter(|_| may_set_back));
        // The outbox knows by itself what its own changes follow, but not whether the heads still cover a buried one.
        let has_buried = self.outbox.buried(stub.id).next().is_some();
        let is_in_doubt = has_buried || heads.difference(&stub.known).any(|head| self.outbox.find(&head).is_none());
        let queued = self.outbox.of_tree(stub.id).map(|(_, queued)| queued.id);
        let mut queued = queued.take_while(|_| is_in_doubt).filter(|id| !heads.has(id)).peekable();
        if held.is_empty() && queued.peek().is_none() {
            return finding;
        }
        // What the old heads do not cover, only a new one can.
        let none = Heads::default();
        let latest = heads.difference(if may_set_back || has_buried { &none } else { &stub.known });
        let latest = latest.filter_map(|head| place_of(head, &mut finding)).max();
        let is_covered = |id, finding: &mut Finding| {
            let is_covered = place_of(id, finding).is_some_and(|place| Some(place) <= latest);
            finding.covered.extend(is_covered.then_some(id));
            is_covered
        };
        if self.outbox.has_detached(stub.id) {
            // The old heads covered all that the queued changes follow, so none of that is lost unless one of them is.
            let lacked = stub.known.difference(heads).filter(|old| place_of(*old, &mut finding).is_none()).count();
            if (lacked > 0 || stub.known.is_empty()) && finding.unplaced.is_empty() {
                for descent in self.outbox.loose_ends(stub.id).filter(|it| !heads.has(&it.parent)) {
                    if place_of(descent.parent, &mut finding).is_none() {
                        finding.orphans.push(descent);
                    }
                }
            }
        }
        let mut looks = FEW_QUEUED;
        while let Some(id) = queued.next().filter(|_| looks > 0) {
            if is_covered(id, &mut finding) {
                looks += 3;
            } else {
                looks -= 1;
                finding.uncovered.push(id);
            }
        }
        // A change that does not follow those can be saved before them.
        for id in self.outbox.latest_of(stub.id).take_while(|_| looks == 0).filter(|id| !heads.has(id)) {
            if !is_covered(id, &mut finding) {
                finding.uncovered.push(id);
            }
        }
        let mut lost = HashSet::from_iter(held.into_iter().filter(|id| !is_covered(*id, &mut finding)));
        finding.is_held_lost = !lost.is_empty();
        if lost.is_empty() || !finding.unplaced.is_empty() {
            return finding;
        }
        // All of the history goes to the outbox, where only what the cluster has lost may count as unsaved.
        let mut history = core.store.history(self.id, ty, stub.id, &stub.held).map_while(Result::ok);
        let mut placed = 0;
        while !lost.is_empty()
            && finding.unplaced.len() < FEW_QUEUED + placed
            && let Some(StoredChange { change, .. }) = history.next()
        {
            if lost.remove(&change.id()) && !is_covered(change.id(), &mut finding) {
                placed += usize::from(finding.unplaced.is_empty());
                lost.extend(change.parents.iter());
            }
        }
        finding
    }

    /// Asks for all the places that the next of `steps` need.
    fn ask_for_places(&mut self, core: &mut Core, ty: &TypeName, steps: &[Step], may_set_back: bool) -> Result<()> {
        let mut wanted = BTreeSet::new();
        let moves = steps.iter().filter_map(|step| self.doubtful_move(core, ty, step, may_set_back).transpose());
        for next in moves.take(TREES_AHEAD) {
            let (stub, heads) = next?;
            wanted
                .extend(self.weigh(core, ty, &stub, &heads, may_set_back).unplaced.into_iter().map(|id| (stub.id, id)));
        }
        let Some(session) = &mut self.session else { return Ok(()) };
        for part in Vec::from_iter(wanted).chunks(LOCATED_CHANGES) {
            session.inbox.places.asked.extend(part.iter().map(|(_, id)| id));
            let trees = part.chunk_by(|one, next| one.0 == next.0);
            let trees = trees.map(|of_tree| (of_tree[0].0, of_tree.iter().map(|(_, id)| *id).collect())).collect();
            let locate = ToNode::Locate { channel: session.channel, ty: ty.clone(), trees };
            self.meter.sent += core.send(session.conn, &locate);
        }
        Ok(())
    }

    /// Takes in the node's answer to the oldest question.
    pub fn take_places(&mut self, core: &mut Core, answer: Result<Vec<Option<u64>>, End>) -> Result<()> {
        let Some(Places { asked, answered }) = self.session.as_mut().map(|it| &mut it.inbox.places) else {
            return Ok(());
        };
        match answer {
            Ok(places) if (1..=asked.len()).contains(&places.len()) => {
                let places = Vec::from_iter(asked.drain(..places.len()).zip(places));
                answered.extend(places.iter().copied());
                for (id, place) in places {
                    if self.refused.changes.contains_key(&id) {
                        self.check_refusal(core, id, place.is_some())?;
                    }
                }
            }
            Ok(_) => self.fail_session(core, "an answer to no question"),
            Err(why) => self.ended(core, why)?,
        }
        core.clock.again();
        Ok(())
    }
}
