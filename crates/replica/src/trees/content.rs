//! Which changes join a tree's held content: those whose author was allowed to write, whose parents are held, and whose
//! large payload is on the disk. The others wait in the `downloads`.

use instep_model::{Change, Kind, Mark, Payload, TypeName};
use instep_store::{Fit, Stub, Tip};
use instep_wire::{PayloadKey, TreeRef};

use super::{Gain, Move, Trees};
use crate::{
    Result,
    core::{Core, Level},
    meta::undamaged,
};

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

/// What came of trying to store a change.
enum Outcome {
    Stored,
    Held,
    NotNeeded,
    NeedsParents,
    NeedsPayload(PayloadKey),
}

impl Trees {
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
        let has_room = core.room.level() == Level::Content || ty.is_members() || change.is_purge();
        let outcome = if has_room { self.try_change(core, ty, stub, &change, source)? } else { Outcome::NotNeeded };
        if source == Source::Content && !matches!(outcome, Outcome::Stored | Outcome::Held) {
            self.downloads.note_unstored(ty, stub.id, matches!(outcome, Outcome::NeedsParents));
        }
        match outcome {
            Outcome::Stored if self.downloads.stash().awaits(&change) => self.drain_stash(core, ty, stub),
            Outcome::Stored | Outcome::Held | Outcome::NotNeeded => Ok(()),
            // What waits is stored later without another look, so the known heads have to cover it.
            Outcome::NeedsParents if stub.is_present() => Ok(()),
            _ => {
                if stub.is_present() {
                    stub.known.advance(&change);
                }
                self.stash_change(core, ty, super::stash::detached(change)?, outcome);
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
        // A purge may overtake a change on its way, and a first change would fit any history.
        if !change.parents.iter().any(|parent| stub.held.heads.has(parent)) {
            let purge = stub.id.erased_head();
            let is_dead = change.id() != purge && (stub.known.has(&purge) || stub.held.heads.has(&purge));
            // Only the feed moves heads.
            let is_early = change.id() == purge && !stub.known.has(&purge);
            if is_dead || is_early {
                return Ok(Outcome::NotNeeded);
            }
        }
        let was_present = stub.is_present();
        if was_present && source != Source::Feed {
            // Either the feed is about to bring it, or it was stashed before a restore and the cluster has lost it.
            return Ok(Outcome::NotNeeded);
        }
        if self.downloads.stash().has_unheld_parent(change, &stub.held.heads) {
            return Ok(Outcome::NeedsParents);
        }
        match undamaged(core.store.fit(self.space, ty, &stub.held, change))? {
            Some(Fit::New) => {}
            Some(Fit::Held) => return Ok(Outcome::Held),
            None => return Ok(Outcome::NotNeeded),
            Some(Fit::MissingParents(_)) => return Ok(Outcome::NeedsParents),
        }
        if let Payload::Large { len, hash } = change.payload {
            let key = PayloadKey { space: self.space, ty: ty.clone(), tree: stub.id, hash, len };
            if !core.files.has(&key) {
                return Ok(Outcome::NeedsPayload(key));
            }
        }
        self.store_change(core, ty, stub, change)?;
        core.txn.write_at_once();
        if was_present {
            stub.known = stub.held.heads.clone();
        }
        self.downloads.note_stored(change);
        Ok(Outcome::Stored)
    }

    /// Adds a change that fits to a tree's held content. Store the stub afterwards.
    pub fn store_change(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub, change: &Change) -> Result<()> {
        assert_eq!(change.tree(), stub.id, "a change goes to its own tree");
        debug_assert!(self.wants(ty, stub.id), "only what is kept has content");
        if change.is_purge() {
            self.erase(core, ty, stub)?;
        }
        core.store.append(self.space, ty, &mut stub.held, change)?;
        if ty.is_members() {
            self.members.apply(change);
            self.snapshots.note_edit();
            self.note_new_members();
            if change.kind == Kind::Extension {
                self.note_retention(core);
            }
        }
        self.gains.push_back(Gain::Stored { tree: stub.id, change: change.id() });
        if matches!(change.mark, Some(Mark::Put(_))) {
            self.gains.push_back(Gain::Put { tree: stub.id, time_ms: change.time_ms });
        }
        Ok(())
    }

    fn stash_change(&mut self, core: &mut Core, ty: &TypeName, change: Change, outcome: Outcome) {
        match outcome {
            Outcome::NeedsPayload(key) => self.downloads.await_payload(core, change, &key),
            Outcome::NeedsParents => self.downloads.await_parents(core, ty, change),
            Outcome::Stored | Outcome::Held | Outcome::NotNeeded => {}
        }
    }

    /// Stores those of a tree's stashed changes that now can be. Store the stub afterwards.
    pub fn drain_stash(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub) -> Result<()> {
        let (changes, payloads) = self.downloads.take_waiting(stub.id);
        for change in changes {
            let outcome = self.try_change(core, ty, stub, &change, Source::Content)?;
            self.stash_change(core, ty, change, outcome);
        }
        self.downloads.cancel_unless_awaited(core, &payloads);
        Ok(())
    }

    /// Stores what waited for a payload. Says false if its tree is not kept any more.
    pub fn take_payload(&mut self, core: &mut Core, key: &PayloadKey) -> Result<bool> {
        let stub = self.look_up(core, &key.ty, TreeRef::Id(key.tree))?;
        let Some(mut stub) = stub.filter(|_| self.wants(&key.ty, key.tree)) else {
            self.downloads.drop_stashed(core, |_, tree| tree == key.tree);
            return Ok(false);
        };
        if stub.held.heads.has_purge_of(key.tree) {
            self.erased_payloads.add(key.tree, key.ty.clone());
        }
        self.drain_stash(core, &key.ty, &mut stub)?;
        self.move_heads(core, &key.ty, Move::Update(&stub))?;
        if !stub.is_present() {
            self.downloads.note_pending(&key.ty, key.tree);
        }
        Ok(true)
    }

    /// Gives up a tree's held content, so that all of it is fetched again.
    pub fn fetch_again(&mut self, core: &mut Core, ty: &TypeName, stub: Stub) -> Result<()> {
        self.move_heads(core, ty, Move::Update(&Stub { held: Tip::default(), ..stub }))?;
        self.downloads.note_pending(ty, stub.id);
        Ok(())
    }
}
