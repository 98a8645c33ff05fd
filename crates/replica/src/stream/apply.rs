//! Applying the inbox to the store, in order and a slice at a time.
//!
//! A frame's cursor is written with its last item, so the cursor never describes data that is not there. A frame that is
//! cut off halfway comes again, and applying an item twice changes nothing.

use instep_model::{Heads, Prefix, TypeName};
use instep_store::{Foreseen, HeadsRun};
use instep_wire::{ToDevice, Told, TreeRef};

use super::{
    Following, Phase, Position, Stream,
    cover::Cover,
    doubts::Next,
    following::{Fault, Trouble},
    inbox::{Arrival, SIGNATURE_COST, Use},
    new_trees::one_by_one,
    phase::Subscription,
    resolve,
    site::Proof,
    slice::Slice,
    steps::{Ready, Step, Steps},
    weighing::{Setback, goes_back},
};
use crate::{
    Result,
    core::Core,
    outbox::Local,
    trees::{Item, Move, Source},
};

/// In units of one stub.
const CHANGE_COST: usize = 2;
/// For a tree with queued changes, which the commit will have to retire.
const RETIRING_COST: usize = 8;
const MESSAGE_COST: usize = 4;
const HEADS_INSTALLED_PER_COST: usize = 16;

/// How far a slice has got with a frame.
enum Applied {
    All,
    /// The rest waits for the next slice, for a job or for the node.
    Some,
    Bad(Fault),
}

impl Stream {
    /// Applies a slice of what has arrived. If the stream `is_awaited`, the slice ends with a beat, where a `sync` can.
    pub fn apply_inbox(&mut self, core: &mut Core, local: &mut Local, is_awaited: bool) -> Result<()> {
        if self.prove_slice(core, local)? {
            return Ok(());
        }
        let mut slice = Slice::new(&core.config);
        while slice.lasts() && self.can_apply() {
            // Later rounds come back to the same trees too often for runs.
            let is_catching_up = self.following().is_none_or(|following| following.beat().is_none());
            let is_bulk = |ty: &TypeName| is_catching_up && !local.trees().selects(ty);
            let inbox = &mut self.subscription().inbox;
            inbox.prepare(core, local.id(), &mut slice, Use::Apply(&is_bulk))?;
            let Some(mut arrival) = inbox.pop() else { break };
            let applied = match &mut self.phase {
                Phase::Following(following) => {
                    let is_fetched = following.subscription.site.is_some() && arrival.proof.is_none();
                    let ty = following.type_of(&arrival.message).filter(|_| is_fetched).cloned();
                    let stored = |core: &Core| ty.as_ref().map_or(0, |ty| core.store.content_bytes(self.space, ty));
                    let before = stored(core);
                    let applied = apply(core, local, (following, &mut self.position), &mut arrival, &mut slice)?;
                    if let bytes @ 1.. = stored(core).saturating_sub(before) {
                        self.visits.note_stored(bytes, core.clock.now);
                    }
                    applied
                }
                _ if matches!(arrival.message, ToDevice::Feed { .. }) => {
                    Applied::Bad("a frame came before the stream began")
                }
                _ => Applied::All,
            };
            self.drop_expired(core, local)?;
            self.heed_demands(local);
            match applied {
                Applied::All => {
                    slice.spent += MESSAGE_COST;
                    core.clock.again();
                    let is_beat = matches!(arrival.message, ToDevice::Beat { .. });
                    self.finish(core, local, arrival)?;
                    if is_beat {
                        self.relay.note_beat();
                    }
                    if is_beat && (is_awaited || core.config.relays) {
                        break;
                    }
                }
                Applied::Some => self.subscription().inbox.put_back(arrival),
                Applied::Bad(why) => {
                    tracing::warn!(space = ?self.space, why, "a node sent something invalid");
                    self.fail_session(core, why);
                }
            }
        }
        self.position.store_beyond(&mut core.store, || local.trees().members().sites().next().is_some())
    }

    fn subscription(&mut self) -> &mut Subscription {
        self.phase.subscription_mut().expect("only a subscription has an inbox")
    }

    /// Acts on a message whose steps have all been applied.
    fn finish(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        Arrival { message, at, proof, .. }: Arrival,
    ) -> Result<()> {
        self.subscription().inbox.places.end_frame();
        if let Some(proof) = proof {
            return self.finish_proven(core, local, message, proof);
        }
        match (&mut self.phase, message) {
            (_, ToDevice::Ended { why, .. }) => self.ended(core, local, why)?,
            (_, ToDevice::Signed { cut, .. }) if core.config.relays => {
                if let Err(why) = self.relay.take_update(core, self.space, *cut) {
                    self.fail_session(core, &why.to_string());
                }
            }
            (Phase::Opening(_), ToDevice::Started { types, .. }) => self.start(core, local, types),
            (Phase::Opening(opening), ToDevice::WantSamples { types, .. }) => {
                opening.subscription.send_samples(core, self.space, types);
            }
            (Phase::Opening(opening), ToDevice::WantCursors { groups, .. }) => {
                opening.send_cursors(core, local.trees(), &self.position, &groups);
            }
            (Phase::Following(following), message) => {
                match following.finish(core, local, (&mut self.position, &mut self.guesses), message, at)? {
                    Some(Trouble::Fault(why)) => self.fail_session(core, why),
                    Some(Trouble::Mismatch) => {
                        tracing::warn!(space = ?self.space, "the index does not have the digest of a beat");
                        self.mismatches += 1;
                        self.fail_session(core, "the digests differ");
                    }
                    None => {}
                }
            }
            _ => {}
        }
        self.heed_demands(local);
        match &self.phase {
            Phase::Following(following) => following.prove_era(core, &mut self.position),
            _ => Ok(()),
        }
    }
}

/// Applies an arrival's steps while the slice lasts.
fn apply(
    core: &mut Core,
    local: &mut Local,
    (following, position): (&mut Following, &mut Position),
    Arrival { message, steps, proof, .. }: &mut Arrival,
    slice: &mut Slice,
) -> Result<Applied> {
    let Some(ty) = following.type_of(message).filter(|ty| !local.trees().has_expired(ty)).cloned() else {
        return Ok(Applied::All);
    };
    let Ready { steps, foreseen, blocks, run, cover, .. } = match steps {
        Steps::Ready(ready) => ready,
        Steps::Bad(why) => return Ok(Applied::Bad(why)),
        _ => return Ok(Applied::Some),
    };
    if let Some(blocks) = blocks.take() {
        core.store.prime_blocks(blocks);
    }
    let source = match message {
        ToDevice::Feed { .. } => Source::Feed,
        ToDevice::Compared { .. } => Source::Comparison,
        _ => Source::Content,
    };
    let place = if let Some(Proof::Part(place)) = proof { Some(*place) } else { None };
    let moves_heads = source != Source::Content && !matches!(proof, Some(Proof::State { .. }));
    if moves_heads && source == Source::Feed {
        position.note_moving(&ty, place);
    }
    if moves_heads && !ty.is_members() {
        position.goal.take_if(|_| !matches!(message, ToDevice::Feed { is_for_goal: true, .. }));
        following.note_moving(matches!(message, ToDevice::Feed { is_passing: true, .. }));
    }
    if let Some(site) = following.subscription.site.as_mut().filter(|_| cover.is_none())
        && matches!(message, ToDevice::Pulled { .. })
    {
        let count = steps.len();
        let Some(whole) = site.histories.complete(core, local.trees(), &ty, steps.collect())? else {
            return Ok(Applied::Bad("an object's history is too long to be checked"));
        };
        if whole.len() > count {
            *foreseen = Default::default();
        }
        *steps = whole.into_iter();
    }
    let is_from_node = following.subscription.site.is_none();
    let cover = cover.get_or_insert_with(|| Cover::of(following.types().get(&ty), message, is_from_node));
    let setback = following.setback(core, local.trees(), position, &ty, source);
    let has_doubts = match setback {
        Setback::None => may_have_own_changes(core, local, &ty) && !ty.is_members(),
        Setback::Unannounced | Setback::OfHeads => {
            may_have_own_changes(core, local, &ty)
                || !local.refused().changes.is_empty()
                || local.trees().keeps_any(&ty)
        }
        Setback::OfContent => true,
    };
    let is_restored = position.is_from_before(core.config.map.era()) && source != Source::Content && !ty.is_members();
    let mut batch = Batch { local, following, ty: &ty, source, cover };
    while slice.lasts() {
        if has_doubts && source != Source::Content && steps.len() > 0 {
            if setback == Setback::OfContent
                && let Some(found) = foreseen.as_mut_slice().first_mut().and_then(Option::take)
            {
                core.store.prime(found);
            }
            let Subscription { line, inbox, site, .. } = &mut batch.following.subscription;
            // Places are in the order of the owner that has given the heads.
            if let Some((site, place)) = site.as_mut().zip(place).filter(|(it, at)| it.attendance.line.node != at.node)
            {
                site.attendance.turn_to(core, batch.local, place.node);
                inbox.places = Default::default();
            }
            let line = site.as_mut().map_or(line, |site| &mut site.attendance.line);
            match inbox.places.clear_doubts(
                core,
                (batch.local, line),
                &ty,
                (steps.as_slice(), &inbox.arrivals),
                setback,
            )? {
                Next::Apply => {}
                Next::WaitForNode => return Ok(Applied::Some),
                Next::PassOver => {
                    steps.next();
                    foreseen.next();
                    slice.spent += 1;
                    continue;
                }
            }
        }
        let Some(step) = steps.next() else {
            let Some(run) = run.take() else { break };
            if is_restored {
                batch.keep_old_heads(core, run.trees().iter().map(|(tree, _)| tree.prefix()))?;
            }
            if batch.install_heads(core, &run)? {
                slice.spent += run.trees().len() / HEADS_INSTALLED_PER_COST;
            } else {
                *steps = one_by_one(&run).into_iter();
                *foreseen = Default::default();
            }
            continue;
        };
        if is_restored {
            batch.keep_old_heads(core, step.prefix().into_iter())?;
        }
        let (found, stale) = (foreseen.next().flatten(), batch.local.outbox().stale.len());
        if source == Source::Feed && batch.move_skipped(core, &step, found.as_ref())? {
            slice.spent += 1;
        } else {
            if let Some(found) = found {
                core.store.prime(found);
            }
            slice.spent += batch.apply_step(core, step, steps.as_slice())?;
        }
        slice.spent += RETIRING_COST * batch.local.outbox().stale.len().saturating_sub(stale);
    }
    Ok(if steps.len() == 0 && run.is_none() { Applied::All } else { Applied::Some })
}

/// Whether any tree of a type may have changes in the outbox, or refused ones that a node may have.
fn may_have_own_changes(core: &Core, local: &Local, ty: &TypeName) -> bool {
    local.outbox().types.contains_key(ty) || local.refused().has_doubts() || local.keeps_any_of_earlier_eras(core, ty)
}

/// One frame's items, while they are being applied.
struct Batch<'a> {
    local: &'a mut Local,
    following: &'a mut Following,
    ty: &'a TypeName,
    source: Source,
    cover: &'a mut Cover,
}

impl Batch<'_> {
    /// Shows heads that a job has written, if their trees are still as it found them and have no queued or refused changes. Says whether they were.
    fn install_heads(&mut self, core: &mut Core, run: &HeadsRun) -> Result<bool> {
        let (outbox, refused) = (self.local.outbox(), self.local.refused());
        let has_changes = |(tree, _): &(_, _)| outbox.trees.contains_key(tree) || refused.has_tree(*tree);
        let may_have_changes = outbox.types.contains_key(self.ty) || !refused.changes.is_empty();
        if may_have_changes && run.trees().iter().any(has_changes) {
            return Ok(false);
        }
        let trees = self.local.trees();
        for &(tree, head) in run.trees().iter().filter(|(tree, _)| trees.pins().has(*tree)) {
            let stub = trees.look_up(core, self.ty, TreeRef::Id(tree))?;
            if stub.is_some_and(|stub| goes_back(core, self.local, self.ty, &stub, &Heads::one(head))) {
                return Ok(false);
            }
        }
        self.move_heads(core, Move::Run(run))
    }

    /// [`Trees::keep_old_heads`](crate::trees::Trees::keep_old_heads).
    fn keep_old_heads(&mut self, core: &mut Core, mut trees: impl Iterator<Item = Prefix>) -> Result<()> {
        self.local.change_trees(core, |kept, core| {
            trees.try_for_each(|tree| kept.keep_old_heads(core, self.ty, TreeRef::Prefix(tree), self.source))
        })
    }

    /// The short way for most of the feed: new heads for a skipped tree that a job has found. Says whether it served.
    fn move_skipped(&mut self, core: &mut Core, step: &Step, found: Option<&Foreseen>) -> Result<bool> {
        let is_skipped =
            |found: &&Foreseen| found.stub().is_some_and(|stub| !self.local.trees().wants(self.ty, stub.id));
        if let Step::Ready { tree: TreeRef::Prefix(_), root: None, change: None, told: Told::Heads(heads), .. } = step
            && let Some(found) = found.filter(is_skipped)
        {
            return self.move_heads(core, Move::Known { found, heads });
        }
        Ok(false)
    }

    fn move_heads(&mut self, core: &mut Core, step: Move<'_>) -> Result<bool> {
        let has_moved = self.local.move_heads(core, self.ty, step)?;
        if has_moved {
            core.txn.write_at_once();
        }
        Ok(has_moved)
    }

    /// Applies one step, which the `rest` of its batch follows, and gives its cost.
    fn apply_step(&mut self, core: &mut Core, step: Step, rest: &[Step]) -> Result<usize> {
        // The death of the process must not take back what has come from the cluster and been read.
        core.txn.write_at_once();
        let ty = self.ty;
        match step {
            Step::Ready { tree, root, change, told, .. } => {
                let cost = if change.is_some() { CHANGE_COST } else { 1 };
                let item =
                    Item { tree, root: root.as_deref(), change: change.map(|it| *it), told, source: self.source };
                self.local.change_trees(core, |trees, core| {
                    trees.take_item(core, ty, item, |stub, change| self.cover.has(stub, change, rest))
                })?;
                Ok(cost)
            }
            Step::Unresolved(item) => {
                let cost = if item.own_change().is_some() { CHANGE_COST } else { SIGNATURE_COST };
                let stub = self.local.trees().look_up(core, ty, item.tree)?;
                let Some(step) = resolve::late(core, self.local, ty, *item, stub)? else { return Ok(CHANGE_COST) };
                Ok(cost + self.apply_step(core, step, rest)?)
            }
            Step::Remove(tree) => {
                self.local.drop_lost_tree(core, ty, tree)?;
                Ok(SIGNATURE_COST)
            }
            Step::GoOn(sequel) => {
                let sequel = (*sequel)?;
                if let Some(comparing) = self.following.comparing(ty) {
                    comparing.go_on(sequel);
                }
                Ok(1)
            }
        }
    }
}
