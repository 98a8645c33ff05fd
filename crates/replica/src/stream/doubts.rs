//! Finding out, before new heads are shown, whether they cover the changes that the device has.
//!
//! Heads that come without their changes do not say what they follow. Mostly they must cover all that the device has
//! been given. But a change in the outbox may or may not have been saved before them, and after a restore they may not cover
//! the held content either. A guess would show a change as a head beside its own child, or leave one out.
//!
//! A node's heads of a tree cover a start of its order of that tree's changes. So the inbox waits while the node is asked
//! where the changes and the heads lie in that order. If it has erased the tree meanwhile, it no longer knows. Those heads are
//! then passed over, and the purge follows.
//!
//! The heads may also cover a change on the refused list: if this folder is from a copy, the change may have been retried
//! and saved since. That was before the folder was opened, so the node is asked about each only once.
//! But another device can bring back a lost parent at any time, so the node is asked about that whenever the heads move.
//!
//! So it is about an on-demand write that is kept from before a restore, until the cluster has it or it can be offered again.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Bound,
};

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, TreeId, TypeName};
use instep_rules::OpenOffers;
use instep_store::Stub;
use instep_wire::{ToDevice, ToNode, Told, TreeRef, limits::LOCATED_CHANGES};

use super::{
    Line,
    brief::preview,
    inbox::Arrival,
    steps::Step,
    weighing::{Finding, Move, Order, Setback, goes_back},
};
use crate::{
    Result,
    core::Core,
    outbox::{Lane, Local, Seq},
};

/// One wait asks for this many of a batch's trees at most.
const TREES_AHEAD: usize = 1024;
/// It also asks for the frames behind, as far as they have this many bytes. Otherwise each would take a round trip.
const BYTES_AHEAD: usize = 1 << 20;

/// What is to become of the next step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    Apply,
    WaitForNode,
    PassOver,
}

/// What the node has been asked about the frames that were in the inbox at its first question. A change that it lacks may come
/// later, so the answers say nothing of later frames.
#[derive(Debug, Default)]
pub(super) struct Places {
    /// How many of those frames are left, and the number of the first write that was made after them.
    frames: usize,
    later_writes: Option<Seq>,
    asked: VecDeque<ChangeId>,
    /// The same, as a set.
    open: HashSet<ChangeId>,
    answered: HashMap<ChangeId, Option<u64>>,
}

impl Places {
    pub fn are_awaited(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Takes in that a frame has been applied.
    pub fn end_frame(&mut self) {
        self.frames = self.frames.saturating_sub(1);
        if self.frames == 0 {
            *self = Self::default();
        }
    }

    /// Gets the outbox ready for the first of `steps`, which the `later` frames follow.
    pub fn clear_doubts(
        &mut self,
        core: &mut Core,
        (local, line): (&mut Local, &mut Line),
        ty: &TypeName,
        (steps, later): (&[Step], &VecDeque<Arrival>),
        setback: Setback,
    ) -> Result<Next> {
        let Some((stub, heads)) = doubtful_move(core, local, ty, &steps[0], setback)? else { return Ok(Next::Apply) };
        if heads.iter().any(|head| self.answered.get(head) == Some(&None)) {
            return Ok(Next::PassOver);
        }
        let finding = self.weigh(Move { core, local, ty, stub: &stub, heads: &heads, setback });
        if !finding.unplaced.is_empty() {
            self.ask(core, (local, line), ty, steps, setback)?;
            if self.frames == 0 {
                self.frames = 1 + later.len();
                self.later_writes = Some(local.outbox().next_seq(Lane::Local));
                self.ask_ahead(core, (local, line), later)?;
            }
            return Ok(Next::WaitForNode);
        }
        let tree = stub.id;
        local.note_kept(core, tree, &finding.kept);
        if finding.is_held_lost {
            local.bring_back(core, ty, stub)?;
        }
        local.note_uncovered(&finding.uncovered);
        local.note_shown(finding.covered);
        local.list_orphans(core, tree, &finding.orphans)?;
        for &id in &finding.found {
            local.check_refusal(core, id, true)?;
        }
        // Those that need a verdict are back in the outbox now.
        local.note_shown(finding.found);
        Ok(Next::Apply)
    }

    fn weigh(&self, moved: Move<'_>) -> Finding {
        moved.weigh(Order::new(&self.answered, &|id| self.is_later_write(moved.local, id)))
    }

    /// Whether this process has made an edit after the frames had come, so that they cannot cover it.
    fn is_later_write(&self, local: &Local, id: ChangeId) -> bool {
        let queued = local.outbox().find(&id).zip(self.later_writes);
        queued.is_some_and(|((seq, queued), first)| {
            seq >= first && queued.open_offers != OpenOffers::UNKNOWN && !queued.parents.has(&queued.tree.as_change())
        })
    }

    /// Asks for the places that the `later` frames will need for trees with queued changes.
    fn ask_ahead(
        &mut self,
        core: &mut Core,
        (local, line): (&Local, &mut Line),
        later: &VecDeque<Arrival>,
    ) -> Result<()> {
        let mut bytes = 0;
        for arrival in later {
            if let ToDevice::Feed { ty, batch, cursor, state, .. } = &arrival.message
                && local.outbox().types.contains_key(ty)
                && (!local.trees().selects(ty) || cursor.content.is_some() && state.is_some())
                && !local.trees().has_expired(ty)
                && bytes < BYTES_AHEAD
            {
                bytes += batch.len();
                self.ask(core, (local, line), ty, &preview(&core.store, local.id(), ty, batch), Setback::None)?;
            }
        }
        Ok(())
    }

    /// Asks for all the places that the next of `steps` need.
    fn ask(
        &mut self,
        core: &mut Core,
        (local, line): (&Local, &mut Line),
        ty: &TypeName,
        steps: &[Step],
        setback: Setback,
    ) -> Result<()> {
        let mut wanted = BTreeSet::new();
        let moves = steps.iter().filter_map(|step| doubtful_move(core, local, ty, step, setback).transpose());
        for next in moves.take(TREES_AHEAD) {
            let (stub, heads) = next?;
            let unplaced = self.weigh(Move { core, local, ty, stub: &stub, heads: &heads, setback }).unplaced;
            wanted.extend(unplaced.into_iter().filter(|id| self.open.insert(*id)).map(|id| (stub.id, id)));
        }
        for part in Vec::from_iter(wanted).chunks(LOCATED_CHANGES) {
            self.asked.extend(part.iter().map(|(_, id)| id));
            let trees = part.chunk_by(|one, next| one.0 == next.0);
            let trees = trees.map(|of_tree| (of_tree[0].0, of_tree.iter().map(|(_, id)| *id).collect())).collect();
            line.send(core, &ToNode::Locate { channel: line.channel, ty: ty.clone(), trees });
        }
        Ok(())
    }

    /// Takes in the node's answer to the oldest question. Says false if it fits none.
    pub fn take_answer(&mut self, core: &mut Core, local: &mut Local, places: Vec<Option<u64>>) -> Result<bool> {
        if !(1..=self.asked.len()).contains(&places.len()) {
            return Ok(false);
        }
        for (id, place) in self.asked.drain(..places.len()).zip(places) {
            self.open.remove(&id);
            self.answered.insert(id, place);
            if place.is_none() && local.refused().changes.contains_key(&id) {
                local.check_refusal(core, id, false)?;
            }
        }
        Ok(true)
    }
}

/// A tree and its new heads, if a step gives it any and it may have changes that are in doubt.
fn doubtful_move(
    core: &Core,
    local: &Local,
    ty: &TypeName,
    step: &Step,
    setback: Setback,
) -> Result<Option<(Stub, Heads)>> {
    let Step::Ready { tree, told: told @ (Told::Heads(_) | Told::Difference(_)), .. } = step else {
        return Ok(None);
    };
    let mut first = TreeId::default();
    first.0[..8].copy_from_slice(&tree.prefix().0.to_be_bytes());
    let has_changes = || {
        let queued = local.outbox().types.get(ty).and_then(|queued| queued.trees.range(first..).next().copied());
        let listed = local.refused().next_tree(Bound::Included(first)).filter(|_| setback != Setback::None);
        let refused = local.refused().next_in_doubt(first).into_iter().chain(listed);
        let kept = local.next_kept_tree(first).filter(|next| local.kept_in_doubt(core, *next).next().is_some());
        queued.into_iter().chain(refused).chain(kept).any(|next| next.prefix() == tree.prefix())
    };
    let is_pinned =
        || local.trees().pins().of_type(ty).range(first..).next().is_some_and(|it| it.prefix() == tree.prefix());
    let may_go_back = setback == Setback::Unannounced && (local.trees().selects(ty) || is_pinned());
    let is_in_doubt = setback == Setback::OfContent || has_changes();
    let stub = if is_in_doubt || may_go_back { local.trees().look_up(core, ty, *tree)? } else { None };
    // The first heads of a tree that is only in the outbox or on the refused list can follow its changes too.
    let stub = stub.or_else(|| match *tree {
        TreeRef::Id(id) if local.outbox().trees.contains_key(&id) || local.refused().has_tree(id) => {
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
        // A purge covers all.
        let is_move = heads != stub.known && !heads.has_purge_of(stub.id);
        (is_move && (is_in_doubt || goes_back(core, local, ty, &stub, &heads))).then_some((stub, heads))
    }))
}
