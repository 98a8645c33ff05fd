//! Applying the inbox to the store, in order and a slice at a time.
//!
//! A frame's cursor is written with its last item, so the cursor never describes data that is not there. A frame that is
//! cut off halfway comes again, and applying an item twice changes nothing.

use std::time::Duration;

use instep_model::{Change, Heads, Root, TypeName};
use instep_store::{Foreseen, Found, HeadsRun, Stub};
use instep_wire::{Item, ToDevice, Told, TreeRef};

use super::{
    Asked, brief,
    cover::Cover,
    inbox::{Arrival, SIGNATURE_COST},
    resolve,
    slice::Slice,
    steps::{Ready, Step, Steps},
};
use crate::{
    Result,
    core::Core,
    meta::{Table, undamaged},
    space::Space,
};

/// In units of one stub.
const CHANGE_COST: usize = 2;
/// For a tree with queued changes, which the commit will have to retire.
const RETIRING_COST: usize = 8;
const MESSAGE_COST: usize = 4;
const HEADS_INSTALLED_PER_COST: usize = 16;
/// Merges and the scrub wait until no frame of a catch-up has come for this long.
const CATCH_UP_LULL: Duration = Duration::from_secs(1);

/// Where an item comes from.
///
/// Only the feed and comparisons move known heads, and the node's digest is checked after both. So once a type has
/// matched, it stays so until its next frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Feed,
    Comparison,
    /// A page, a pull, a large payload or the outbox. It fills a tree up to its known heads.
    Content,
}

/// The batch that a step is in.
struct Batch<'a> {
    source: Source,
    cover: &'a mut Cover,
    /// The steps after this one.
    rest: &'a [Step],
}

impl Space {
    /// Applies a slice of what has arrived.
    pub fn apply_inbox(&mut self, core: &mut Core) -> Result<()> {
        let mut slice = Slice::new(&core.config);
        while slice.lasts()
            && let Some(session) = &mut self.session
            && session.inbox.has_work()
        {
            // Later rounds come back to the same trees too often for runs.
            let is_bulk = |ty: &TypeName| session.beat.is_none() && !self.joined.selection.contains(ty);
            session.inbox.prepare(core, self.id, &mut slice, &is_bulk)?;
            let Some(mut arrival) = session.inbox.pop() else { break };
            if self.apply_arrival(core, &mut arrival, &mut slice)? {
                slice.spent += MESSAGE_COST;
                core.clock.again();
                let is_beat = matches!(arrival.message, ToDevice::Beat { .. });
                self.finish(core, arrival)?;
                self.prove_era(core)?;
                // A sync can end only here.
                if is_beat && self.syncs.are_waiting() {
                    break;
                }
            } else if let Some(session) = &mut self.session {
                session.inbox.put_back(arrival);
            }
        }
        Ok(())
    }

    /// Applies an arrival's steps while the slice lasts, and says whether none is left.
    fn apply_arrival(&mut self, core: &mut Core, arrival: &mut Arrival, slice: &mut Slice) -> Result<bool> {
        let Some(session) = &self.session else { return Ok(false) };
        let ty = match &arrival.message {
            ToDevice::Feed { ty, .. } => Some(ty),
            ToDevice::Page { request, .. } | ToDevice::Pulled { request, .. } | ToDevice::Compared { request, .. } => {
                session.requests.get(request).map(|request| &request.ty)
            }
            _ => None,
        };
        let Some(ty) = ty.cloned() else { return Ok(true) };
        if !session.started {
            arrival.steps = Steps::Bad("a frame came before the stream began");
        }
        let Ready { steps, foreseen, run, cover } = match &mut arrival.steps {
            Steps::Ready(ready) => ready,
            Steps::Bad(why) => {
                tracing::warn!(space = ?self.id, why, "a node sent something invalid");
                self.fail_session(core, why);
                return Ok(false);
            }
            Steps::Unread(..) | Steps::Answer(..) | Steps::Reading(_) | Steps::Read(_) | Steps::Checking(_) => {
                return Ok(false);
            }
        };
        let source = match arrival.message {
            ToDevice::Feed { .. } => Source::Feed,
            ToDevice::Compared { .. } => Source::Comparison,
            _ => Source::Content,
        };
        if source != Source::Content && !ty.is_members() {
            self.goal.take_if(|_| !matches!(arrival.message, ToDevice::Feed { is_for_goal: true, .. }));
            let is_passing = matches!(arrival.message, ToDevice::Feed { is_passing: true, .. });
            self.session.iter_mut().for_each(|session| session.is_level &= is_passing);
        }
        let cover = cover.get_or_insert_with(|| self.cover_of(&ty, &arrival.message));
        let may_set_back = self.may_set_back(core, &ty, source);
        let has_changes = self.outbox.types.contains_key(&ty) || self.refused.has_doubts();
        let has_doubts = may_set_back || has_changes && !ty.is_members();
        while slice.lasts() {
            if has_doubts && source != Source::Content && steps.len() > 0 {
                if may_set_back && let Some(found) = foreseen.as_mut_slice().first_mut().and_then(Option::take) {
                    core.store.prime(found);
                }
                if !self.clear_doubts(core, &ty, steps.as_slice(), may_set_back)? {
                    return Ok(false);
                }
            }
            let Some(step) = steps.next() else {
                let Some(run) = run.take() else { break };
                if self.install_heads(core, &ty, &run)? {
                    slice.spent += run.trees().len() / HEADS_INSTALLED_PER_COST;
                } else {
                    let one_by_one = run.trees().iter().map(|(tree, head)| brief::step(tree.prefix(), *head));
                    (*steps, *foreseen) = (Vec::from_iter(one_by_one).into_iter(), Default::default());
                }
                continue;
            };
            let (foreseen, stale) = (foreseen.next().flatten(), self.outbox.stale.len());
            slice.spent += if source == Source::Feed && self.move_skipped(core, &ty, &step, foreseen.as_ref())? {
                1
            } else {
                foreseen.into_iter().for_each(|foreseen| core.store.prime(foreseen));
                self.apply_step(core, &ty, step, Batch { source, cover, rest: steps.as_slice() })?
            };
            slice.spent += RETIRING_COST * self.outbox.stale.len().saturating_sub(stale);
        }
        Ok(steps.len() == 0 && run.is_none())
    }

    /// Shows heads that a job has written, if their trees are still as it found them and have no queued or refused changes. Says whether they were.
    fn install_heads(&mut self, core: &mut Core, ty: &TypeName, run: &HeadsRun) -> Result<bool> {
        let may_have_changes = self.outbox.types.contains_key(ty) || self.refused.has_doubts();
        let has_changes = |(tree, _): &(_, _)| self.outbox.trees.contains_key(tree) || self.refused.has_tree(*tree);
        if may_have_changes && run.trees().iter().any(has_changes) || !core.store.install_heads(run)? {
            return Ok(false);
        }
        self.uncommitted.is_received = true;
        let is_selected = self.joined.selection.contains(ty);
        for &(id, head) in run.trees() {
            self.note_entry(core, ty, id, Some(&Stub { id, known: Heads::one(head), ..Stub::default() }))?;
            if is_selected || self.pins.has(id) {
                self.note_pending(ty, id);
            }
        }
        Ok(true)
    }

    /// The short way for most of the feed: new heads for a skipped tree that a job has found. Says whether it served.
    fn move_skipped(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        step: &Step,
        foreseen: Option<&Foreseen>,
    ) -> Result<bool> {
        if let Step::Ready { tree: TreeRef::Prefix(_), root: None, change: None, told: Told::Heads(heads), .. } = step
            && let Some(foreseen) = foreseen.filter(|it| it.stub().is_some_and(|stub| !self.wants(ty, stub.id)))
            && let Some(stub) = core.store.set_known(foreseen, heads)?
        {
            self.uncommitted.is_received = true;
            return self.note_entry(core, ty, stub.id, Some(&stub)).map(|()| true);
        }
        Ok(false)
    }

    /// Applies one step, and gives its cost. Trees that the feed leaves pending are noted for pulling.
    fn apply_step(&mut self, core: &mut Core, ty: &TypeName, step: Step, batch: Batch<'_>) -> Result<usize> {
        self.uncommitted.is_received = true;
        match step {
            Step::Ready { tree, root, change, told, .. } => {
                let cost = if change.is_some() { CHANGE_COST } else { 1 };
                self.apply_item(core, ty, tree, (root.as_deref(), change.map(|change| *change), told), batch)?;
                Ok(cost)
            }
            Step::Unresolved(item) => {
                let cost = if item.own_change().is_some() { CHANGE_COST } else { SIGNATURE_COST };
                let Some(step) = self.resolve_late(core, ty, *item)? else { return Ok(CHANGE_COST) };
                Ok(cost + self.apply_step(core, ty, step, batch)?)
            }
            Step::Remove(tree) => {
                if let Some(mut stub) = self.look_up(core, ty, TreeRef::Id(tree))? {
                    self.rescue(core, ty, &mut stub)?;
                }
                core.store.remove(self.id, ty, tree)?;
                self.note_entry(core, ty, tree, None)?;
                Ok(SIGNATURE_COST)
            }
            Step::GoOn(sequel) => {
                self.go_on_comparing(ty, (*sequel)?);
                Ok(1)
            }
        }
    }

    /// The step for a change that could not be hashed ahead of its turn, checked.
    fn resolve_late(&self, core: &Core, ty: &TypeName, item: Item) -> Result<Option<Step>> {
        if let Some(name) = item.own_change() {
            let record = self.own_record(core, ty, item.tree.prefix(), name)?;
            return Ok(record.map(|record| {
                let (tree, root) = (TreeRef::Id(record.change.tree()), record.root(self.id).map(Box::new));
                Step::Ready { tree, root, change: Some(Box::new(record.change)), told: item.told, is_guess: false }
            }));
        }
        let stub = self.look_up(core, ty, item.tree)?;
        let step = stub.and_then(|stub| resolve::from_store(&core.store, (self.id, ty), &stub, &item));
        Ok(step.filter(|step| step.change().is_none_or(Change::is_signed)))
    }

    pub fn look_up(&self, core: &Core, ty: &TypeName, tree: TreeRef) -> Result<Option<Stub>> {
        Ok(match tree {
            TreeRef::Id(id) => undamaged(core.store.stub(self.id, ty, id))?.flatten(),
            TreeRef::Prefix(prefix) => match undamaged(core.store.find_prefix(self.id, ty, prefix))? {
                Some(Found::One(stub)) => Some(stub),
                _ => None,
            },
        })
    }

    fn apply_item(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        tree: TreeRef,
        (root, change, told): (Option<&Root>, Option<Change>, Told),
        Batch { source, cover, rest }: Batch<'_>,
    ) -> Result<()> {
        let told = Some(told).filter(|_| source != Source::Content);
        let first_heads = || match told.as_ref()? {
            Told::Heads(heads) => Some(heads.clone()),
            _ => change.as_ref().map(|first| Heads::one(first.id())),
        };
        let (mut stub, is_new) =
            match (self.look_up(core, ty, tree)?, tree, root.and_then(|root| Some((root, first_heads()?)))) {
                (Some(stub), ..) => (stub, false),
                // A space has one membership tree, whose root is fixed.
                (None, TreeRef::Id(id), Some((root, heads))) if !ty.is_members() || id == self.members.tree() => {
                    core.store.insert_hashed(id, root, heads.clone())?;
                    self.note_if_keyed(core, id, root)?;
                    // The cluster shows no tree without its first change, whether or not that is still a head.
                    self.refused.creation_of(id).into_iter().try_for_each(|first| self.pardon(core, first))?;
                    (Stub { id, known: heads, ..Stub::default() }, true)
                }
                _ => return Ok(()),
            };
        let before = (stub.known.clone(), stub.held.last);
        let wanted = self.wants(ty, stub.id);
        let heads = match (told, &change) {
            (Some(Told::Heads(heads)), _) => Some(heads),
            (Some(Told::Difference(difference)), _) => difference.apply(&stub.known),
            (Some(told), Some(change)) => told.advance(&stub.known, &change.parents, change.id()),
            _ => None,
        };
        let is_covered = is_new || heads.is_some();
        heads.into_iter().for_each(|heads| stub.known = heads);
        let shown = change.as_ref().filter(|_| is_covered && self.outbox.trees.contains_key(&stub.id));
        let shown = shown.map(|change| (change.parents.clone(), change.id()));
        if let Some(change) = change.filter(|_| wanted)
            && (is_covered || stub.is_present() || cover.has(&stub, &change, rest))
        {
            self.take_change(core, ty, &mut stub, change, source)?;
        }
        // A queued change can be a head for less than a commit, and without the content nothing else shows that it was.
        if let Some((parents, id)) = shown.filter(|_| !stub.is_present()) {
            self.note_shown(parents.iter().copied().chain([id]));
        }
        if stub.known != before.0 || stub.held.last != before.1 {
            self.update(core, ty, &stub)?;
        } else if is_new {
            self.note_entry(core, ty, stub.id, Some(&stub))?;
        }
        if source == Source::Feed && wanted && !stub.is_present() {
            self.note_pending(ty, stub.id);
        }
        Ok(())
    }

    /// Acts on a message whose steps have all been applied.
    fn finish(&mut self, core: &mut Core, arrival: Arrival) -> Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        session.inbox.places = Default::default();
        match arrival.message {
            ToDevice::Started { types, .. } => self.start(core, types),
            ToDevice::WantSamples { types, .. } if !session.started => self.send_samples(core, types),
            ToDevice::WantCursors { groups, .. } if !session.started => self.send_cursors(core, &groups),
            ToDevice::Goal { goal, .. } if session.started => self.goal = Some(goal),
            ToDevice::Feed { ty, cursor, behind, state, is_for_goal, .. } => {
                if session.beat.is_none() {
                    core.catching_up_until = core.clock.now + CATCH_UP_LULL;
                }
                let followed = session.types.entry(ty.clone()).or_default();
                followed.content_flowing = behind > 0;
                if state.is_some() {
                    followed.stated_at.clone_from(&cursor.heads);
                    let token = self.goal.as_ref().filter(|_| is_for_goal).map_or(0, |goal| goal.token);
                    followed.token = followed.token.max(token.min(session.token));
                }
                if self.cursors.get(&ty) != Some(&cursor) {
                    Table::Cursors.put(&mut core.store, self.id, ty.as_str().as_bytes(), &cursor)?;
                    self.cursors.insert(ty.clone(), cursor);
                }
                if let Some(state) = state {
                    self.check_state(core, &ty, state);
                }
            }
            ToDevice::Beat { .. } if session.types.values().any(|ty| ty.is_listed && ty.state.is_none()) => {
                self.fail_session(core, "the first round left out a type");
            }
            ToDevice::Beat { token, age_ms, stamp, is_level, .. } if session.started => {
                let covered = session.beat.map_or(0, |(covered, _)| covered).max(token.min(session.token));
                let at = arrival.at.saturating_sub(Duration::from_millis(age_ms.into()));
                session.current_at = at.saturating_sub(core.links.time_on_link(session.conn, stamp, arrival.at));
                (session.beat, session.is_level, self.goal) = (Some((covered, at)), is_level, None);
            }
            ToDevice::Ended { why, .. } => self.ended(core, why)?,
            ToDevice::Compared { request, .. } => {
                if let Some(request) = session.requests.remove(&request) {
                    self.end_pass_if_done(core, &request.ty);
                }
            }
            ToDevice::Page { request, batch, rest } => {
                if let Some(request) = session.take_answered(request, core.clock.now) {
                    self.page_applied(core, &request.ty, request.asked, batch.len(), rest)?;
                }
            }
            ToDevice::Pulled { request, batch, answered, diverged, rest } => {
                if let Some(request) = session.take_answered(request, core.clock.now) {
                    let outcome = (answered as usize, batch.len(), diverged, rest);
                    self.pull_applied(core, &request.ty, request.asked, outcome)?;
                }
            }
            ToDevice::Later { request, after_ms } => {
                let Some(request) = session.requests.remove(&request) else { return Ok(()) };
                request.flight.into_iter().for_each(|flight| session.window.lost(flight));
                let at = core.clock.now + Duration::from_millis(after_ms.clamp(10, 30_000).into());
                let followed = session.types.entry(request.ty.clone()).or_default();
                if let Asked::Compare(ask) = request.asked {
                    followed.comparing.retry(ask);
                    session.compare_at = at;
                } else {
                    session.fill_at = at;
                    self.put_back(&request.ty, request.asked);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
