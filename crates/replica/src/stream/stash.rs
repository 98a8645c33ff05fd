//! Checked changes that cannot be stored yet: they lack a parent or a large payload.
//!
//! The stash only saves downloads. Whatever it has no room for is pulled later, since its tree stays pending.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashSet;
use instep_model::{Body, Change, ChangeId, Payload, TreeId, TypeName};
use instep_store::{Fit, Stub};
use instep_wire::{PayloadKey, TreeRef};

use super::Source;
use crate::{
    Result,
    core::{Core, Level},
    meta::undamaged,
    space::Space,
};

/// What a change takes in memory besides its payload and parents.
const CHANGE_BYTES: usize = 400;
/// No content of a type is asked for while this many of its trees wait for payloads, and at four times it none is kept.
const DOWNLOADS: usize = 1024;
/// A tree's large payloads are fetched this many at a time, although each change has to wait for those before it.
const PAYLOADS_AHEAD: usize = 128;
/// A tree with this many changes waiting is busy enough to be pulled without delay.
const BUSY: usize = 4;
/// After this many failures to get a payload, its tree is pulled again: a restored cluster may have lost the change.
const MISSES: u32 = 4;

#[derive(Debug)]
struct Waiting {
    ty: TypeName,
    /// In order of arrival.
    changes: Vec<Change>,
    ids: HashSet<ChangeId>,
    /// Their parents.
    awaited: HashSet<ChangeId>,
    payloads: Vec<PayloadKey>,
    /// How many of the changes have large payloads.
    large: usize,
    /// How often a node has lacked the first of them.
    misses: u32,
}

#[derive(Debug)]
pub(crate) struct Stash {
    trees: BTreeMap<TreeId, Waiting>,
    bytes: usize,
    room_bytes: usize,
    /// For each type, how many trees wait for payloads.
    downloading: BTreeMap<TypeName, usize>,
}

fn cost(change: &Change) -> usize {
    let inline = if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
    CHANGE_BYTES + inline + size_of::<ChangeId>() * change.parents.len()
}

impl Waiting {
    fn new(ty: &TypeName) -> Self {
        let (changes, ids, awaited, payloads) = Default::default();
        Self { ty: ty.clone(), changes, ids, awaited, payloads, large: 0, misses: 0 }
    }
}

impl Stash {
    pub fn new(room_bytes: usize) -> Self {
        Self { trees: BTreeMap::new(), bytes: 0, room_bytes, downloading: BTreeMap::new() }
    }

    pub fn is_downloading(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|waiting| !waiting.payloads.is_empty())
    }

    pub fn downloading(&self, ty: &TypeName) -> usize {
        self.downloading.get(ty).copied().unwrap_or(0)
    }

    pub fn has_room_for_downloads(&self, ty: &TypeName) -> bool {
        self.downloading(ty) < DOWNLOADS
    }

    pub fn is_busy(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(|waiting| waiting.changes.len() >= BUSY)
    }

    pub fn trees_of<'a>(&'a self, ty: &'a TypeName) -> impl Iterator<Item = TreeId> + 'a {
        self.trees.iter().filter(move |(_, waiting)| waiting.ty == *ty).map(|(tree, _)| *tree)
    }

    pub fn payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        self.trees.values().flat_map(|waiting| &waiting.payloads)
    }

    /// The length of the large payloads of all the changes that wait.
    pub fn payload_bytes(&self) -> u64 {
        let len = |change: &Change| if let Payload::Large { len, .. } = change.payload { len } else { 0 };
        self.trees.values().flat_map(|waiting| &waiting.changes).map(len).fold(0, u64::saturating_add)
    }

    /// Keeps a change if there is room, and says whether it did. `payload` is given if that is all it waits for.
    fn keep(&mut self, ty: &TypeName, change: Change, payload: Option<&PayloadKey>) -> bool {
        let has_room = match payload {
            // A payload is fetched only for a change that waits here, so one always may.
            Some(_) if self.downloading(ty) == 0 => true,
            Some(_) => self.downloading(ty) < 4 * DOWNLOADS && self.bytes < 2 * self.room_bytes,
            None => self.bytes < self.room_bytes,
        };
        if !has_room {
            return false;
        }
        let waiting = self.trees.entry(change.tree()).or_insert_with(|| Waiting::new(ty));
        if let Some(key) = payload.filter(|key| !waiting.payloads.contains(key)) {
            *self.downloading.entry(ty.clone()).or_default() += usize::from(waiting.payloads.is_empty());
            waiting.payloads.push(key.clone());
        }
        if waiting.ids.insert(change.id()) {
            waiting.awaited.extend(change.parents.iter());
            waiting.large += usize::from(matches!(change.payload, Payload::Large { .. }));
            self.bytes += cost(&change);
            push(&mut waiting.changes, change);
        }
        true
    }

    fn take(&mut self, tree: TreeId) -> Option<Waiting> {
        let waiting = self.trees.remove(&tree)?;
        self.bytes -= waiting.changes.iter().map(cost).sum::<usize>();
        if let Some(count) = self.downloading.get_mut(&waiting.ty).filter(|_| !waiting.payloads.is_empty()) {
            *count -= 1;
        }
        Some(waiting)
    }
}

/// Most trees have one change waiting, which should not take the memory of four.
fn push(changes: &mut Vec<Change>, change: Change) {
    changes.reserve_exact(usize::from(changes.is_empty()));
    changes.push(change);
}

/// The change with a payload of its own, so that it does not keep its whole frame in memory.
fn detached(change: Change) -> Result<Change> {
    let Payload::Inline(bytes) = &change.payload else { return Ok(change) };
    let payload = Payload::Inline(Bytes::copy_from_slice(bytes));
    Ok(Change::new(change.tree(), Body { payload, ..change.into_body() })?)
}

/// What came of trying to store a change.
enum Outcome {
    Stored,
    Held,
    NotNeeded,
    NeedsParents,
    NeedsPayload(PayloadKey),
}

impl Space {
    /// Stores a change whose signature is checked, or else stashes it. If the tree is pending, its heads must cover the
    /// change. Store the stub afterwards.
    pub(super) fn take_change(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        stub: &mut Stub,
        change: Change,
        source: Source,
    ) -> Result<()> {
        let has_room = core.room.level() == Level::Content || ty.is_members();
        let outcome = if has_room { self.try_change(core, ty, stub, &change, source)? } else { Outcome::NotNeeded };
        if source == Source::Content && !matches!(outcome, Outcome::Stored | Outcome::Held) {
            self.note_unstored(ty, stub.id);
            // A parent that waits for its payload is not missing.
            if matches!(outcome, Outcome::NeedsParents) && !self.stash.is_downloading(stub.id) {
                self.guesses.note_missing_parent(stub.id);
            }
        }
        let waiting = self.stash.trees.get(&stub.id);
        match outcome {
            Outcome::Stored if waiting.is_some_and(|waiting| waiting.awaited.contains(&change.id())) => {
                self.drain_stash(core, ty, stub)
            }
            Outcome::Stored | Outcome::Held | Outcome::NotNeeded => Ok(()),
            // What waits is stored later without another look, so the known heads have to cover it.
            Outcome::NeedsParents if stub.is_present() => Ok(()),
            _ => {
                if stub.is_present() {
                    stub.known.advance(&change);
                }
                self.stash_change(core, ty, detached(change)?, outcome);
                Ok(())
            }
        }
    }

    fn try_change(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        stub: &mut Stub,
        change: &Change,
        source: Source,
    ) -> Result<Outcome> {
        if !self.members.is_valid(change, ty) {
            // Either the grant is still on its way and the tree is pulled after it, or the change is invalid.
            return Ok(Outcome::NotNeeded);
        }
        let was_present = stub.is_present();
        if was_present && source != Source::Feed {
            // Either the feed is about to bring it, or it was stashed before a restore and the cluster has lost it.
            return Ok(Outcome::NotNeeded);
        }
        let stashed = self.stash.trees.get(&stub.id).map(|waiting| &waiting.ids);
        if stashed.is_some_and(|ids| change.parents.iter().any(|id| ids.contains(id) && !stub.held.heads.has(id))) {
            return Ok(Outcome::NeedsParents);
        }
        match undamaged(core.store.fit(self.id, ty, &stub.held, change))? {
            Some(Fit::New) => {}
            Some(Fit::Held) => return Ok(Outcome::Held),
            None => return Ok(Outcome::NotNeeded),
            Some(Fit::MissingParents(_)) => return Ok(Outcome::NeedsParents),
        }
        if let Payload::Large { len, hash } = change.payload {
            let key = PayloadKey { space: self.id, ty: ty.clone(), tree: stub.id, hash, len };
            if !core.files.has(&key) {
                return Ok(Outcome::NeedsPayload(key));
            }
        }
        self.store_change(core, ty, stub, change)?;
        self.uncommitted.is_received = true;
        if was_present {
            stub.known = stub.held.heads.clone();
        }
        // The stash may have a copy, which must not hold back its children.
        if let Some(waiting) = self.stash.trees.get_mut(&stub.id) {
            waiting.ids.remove(&change.id());
        }
        Ok(Outcome::Stored)
    }

    fn stash_change(&mut self, core: &mut Core, ty: &TypeName, change: Change, outcome: Outcome) {
        let tree = change.tree();
        match outcome {
            Outcome::NeedsPayload(key) => {
                if self.stash.keep(ty, change, Some(&key)) {
                    self.unhint(ty, tree);
                    self.download(core, &key);
                }
            }
            Outcome::NeedsParents => {
                let large = match change.payload {
                    Payload::Large { len, hash } => {
                        Some(PayloadKey { space: self.id, ty: ty.clone(), tree, hash, len })
                    }
                    Payload::Inline(_) => None,
                };
                if self.stash.keep(ty, change, None)
                    && let Some(key) = large
                {
                    self.download_ahead(core, key);
                }
            }
            Outcome::Stored | Outcome::Held | Outcome::NotNeeded => {}
        }
    }

    /// Fetches the payload of a change that waits behind another's, so that a history does not take a round trip for each.
    fn download_ahead(&mut self, core: &mut Core, key: PayloadKey) {
        let Some(waiting) = self.stash.trees.get_mut(&key.tree) else { return };
        let is_due =
            !waiting.payloads.is_empty() && waiting.large <= PAYLOADS_AHEAD && !waiting.payloads.contains(&key);
        // The payloads that trees are waiting for now must find room.
        let has_room = core.fetcher.len() < DOWNLOADS || core.fetcher.is_wanted(&key);
        if is_due && has_room && (core.fetcher.is_wanted(&key) || !core.files.has(&key)) {
            waiting.payloads.push(key.clone());
            self.download(core, &key);
        }
    }

    fn download(&mut self, core: &mut Core, key: &PayloadKey) {
        let Some(session) = self.session.as_ref().filter(|session| session.started) else { return };
        // The inbox may outlast its connection. The next session then asks.
        if core.links.open.contains_key(&session.conn)
            && !core.fetcher.want(key, session.conn, self.wanted.contains_key(&key.tree))
        {
            self.stash.take(key.tree);
        }
    }

    /// Stores those of a tree's stashed changes that now can be. Store the stub afterwards.
    pub fn drain_stash(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub) -> Result<()> {
        let Some(waiting) = self.stash.take(stub.id) else { return Ok(()) };
        // Changes came parents first from the feed and from a pull, but the two may be mixed.
        let order = instep_model::parents_first(waiting.changes.iter().map(|change| (change.id(), &change.parents)));
        let mut changes: Vec<_> = waiting.changes.into_iter().map(Some).collect();
        for change in order.into_iter().filter_map(|at| changes[at].take()) {
            let outcome = self.try_change(core, ty, stub, &change, Source::Content)?;
            self.stash_change(core, ty, change, outcome);
        }
        let kept = self.stash.trees.get(&stub.id).map_or(&[][..], |waiting| &waiting.payloads);
        waiting.payloads.iter().filter(|key| !kept.contains(key)).for_each(|key| core.fetcher.cancel(key));
        Ok(())
    }

    /// Stores what waited for a payload.
    pub fn payload_arrived(&mut self, core: &mut Core, key: &PayloadKey) -> Result<()> {
        self.lacked.note_arrival(key);
        let stub = self.look_up(core, &key.ty, TreeRef::Id(key.tree))?;
        let Some(mut stub) = stub.filter(|_| self.wants(&key.ty, key.tree)) else {
            self.reclaim.note(&key.ty, !self.joined.selection.contains(&key.ty));
            self.drop_stashed(core, |_, tree| tree == key.tree);
            return Ok(());
        };
        self.drain_stash(core, &key.ty, &mut stub)?;
        self.update(core, &key.ty, &stub)?;
        if !stub.is_present() {
            self.note_pending(&key.ty, key.tree);
        }
        Ok(())
    }

    pub fn payload_missing(&mut self, core: &mut Core, key: &PayloadKey) {
        self.leave_if_lacking(core, key);
        let Some(waiting) = self.stash.trees.get_mut(&key.tree) else { return };
        waiting.misses += u32::from(waiting.payloads.first() == Some(key));
        if waiting.misses >= MISSES {
            self.needs_nothing(core, &key.ty, key.tree, true);
            self.note_pending(&key.ty, key.tree);
            core.clock.again();
        }
    }

    /// Asks the new session's node for every payload that is waited for.
    pub(super) fn resume_downloads(&mut self, core: &mut Core) {
        let payloads: Vec<_> = self.stash.payloads().cloned().collect();
        payloads.iter().for_each(|key| self.download(core, key));
    }

    /// Puts a tree's payloads ahead of others.
    pub(super) fn hurry_downloads(&mut self, core: &mut Core, tree: TreeId) {
        let payloads = self.stash.trees.get(&tree).map(|waiting| waiting.payloads.clone());
        payloads.iter().flatten().for_each(|key| self.download(core, key));
    }

    /// Forgets what was to be fetched for a tree that is present, or `gone`. A payload on its way still comes.
    pub fn needs_nothing(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId, gone: bool) {
        self.end_parts(ty, tree);
        self.unhint(ty, tree);
        self.guesses.forget(tree);
        if (gone || !self.stash.is_downloading(tree))
            && let Some(waiting) = self.stash.take(tree)
        {
            waiting.payloads.iter().for_each(|key| core.fetcher.cancel(key));
        }
    }

    pub fn drop_stashed(&mut self, core: &mut Core, which: impl Fn(&TypeName, TreeId) -> bool) {
        let dropped = self.stash.trees.iter().filter(|(tree, waiting)| which(&waiting.ty, **tree));
        for (tree, ty) in dropped.map(|(tree, waiting)| (*tree, waiting.ty.clone())).collect::<Vec<_>>() {
            self.needs_nothing(core, &ty, tree, true);
        }
    }
}
