//! The calls of a site's box, whose replica has [`Config::relays`](crate::Config::relays) set.

use std::sync::Arc;

use instep_model::{Change, Members, Selection, SpaceId, TreeId, TypeName};
use instep_payload::Files;
use instep_store::device::Store;
use instep_wire::{Answer, Challenge, Now, RequestId, Seal, SignedCut, ToNode};

use super::Replica;
use crate::{Unrelayed, core::Level, space::Space, trees::Trees};

const DISCARDS_AT_ONCE: usize = 256;

/// One joined space, as a box uses it.
#[derive(Debug)]
pub struct Relayed<'a> {
    replica: &'a mut Replica,
    id: SpaceId,
}

impl Replica {
    /// A space, unless it has not been joined.
    pub fn relayed(&mut self, space: SpaceId, now: Now) -> Option<Relayed<'_>> {
        self.core.clock.now = self.core.clock.now.max(now);
        self.spaces.contains_key(&space).then_some(Relayed { replica: self, id: space })
    }

    /// Whether a space has come to stand at a cut or has had an answer, since the last call.
    pub fn take_news_for_box(&mut self) -> bool {
        std::mem::take(&mut self.core.has_news_for_box)
    }

    /// The device's key, with which a box also answers its callers.
    pub fn key(&self) -> &instep_model::SecretKey {
        &self.core.config.key
    }

    /// The large payloads, for any thread to read.
    pub fn payload_files(&self) -> Files {
        self.core.files.clone()
    }
}

/// # Looking
impl Relayed<'_> {
    fn space(&self) -> &Space {
        &self.replica.spaces[&self.id]
    }

    fn trees(&self) -> &Trees {
        self.space().local().trees()
    }

    /// The store, which other spaces share.
    pub fn store(&self) -> &Store {
        &self.replica.core.store
    }

    /// The types whose content is kept.
    pub fn selection(&self) -> &Selection {
        self.trees().selection()
    }

    /// Whether a type is private, and its content is not kept since the box may not read it.
    pub fn forbids(&self, ty: &TypeName) -> bool {
        self.trees().forbids(ty)
    }

    /// The members, by the edits that are held.
    pub fn members(&self) -> &Members {
        self.trees().members()
    }

    /// Whether the cluster says that this device is no member, or that the space has been deleted.
    pub fn is_shut_out(&self) -> bool {
        self.space().stream().is_shut_out() || self.members().is_deleted()
    }

    /// Names the subscription, if there is one. An answer comes only on the subscription that has asked.
    pub fn channel(&self) -> Option<instep_wire::Channel> {
        self.space().stream().channel()
    }

    /// Whether its disk works, and has room for content.
    pub fn can_store(&self) -> bool {
        let core = &self.replica.core;
        core.room.level() == Level::Content && core.check_disk().is_ok()
    }

    /// About how many saved changes it has yet to get, unless it has no room for them.
    pub fn changes_behind(&self) -> Option<u64> {
        let status = self.replica.status(self.id, self.replica.core.clock.now).ok()?;
        (!status.storage_full).then_some(status.changes_behind)
    }

    /// The checked changes of a tree that wait for large payloads, parents first.
    pub fn waiting(&self, tree: TreeId) -> &[Change] {
        self.trees().downloads().stash().changes_of(tree)
    }

    /// The length of the large payloads of a type that are being fetched.
    pub fn awaited_bytes(&self, ty: &TypeName) -> u64 {
        self.trees().downloads().stash().payloads().filter(|key| key.ty == *ty).map(|key| key.len).sum()
    }

    /// Whether each tree of a type is present, or waits only for large payloads.
    pub fn has_all_changes(&self, ty: &TypeName) -> bool {
        let summary = self.store().summary(self.id, ty);
        summary.present + self.trees().downloads().stash().downloading(ty) as u64 >= summary.trees
    }
}

/// # Cuts and challenges
impl Relayed<'_> {
    fn parts(&mut self) -> (&mut Space, &mut crate::core::Core) {
        let space = self.replica.spaces.get_mut(&self.id).expect("it was joined when the replica was borrowed");
        (space, &mut self.replica.core)
    }

    /// Has the cuts that follow include this one, which the box has from before it was opened.
    pub fn follow_on_from(&mut self, seal: &Seal) {
        self.parts().0.stream_mut().relay.seal.get_or_insert_with(|| seal.clone());
    }

    /// The signed cut at which the index stands still. If there is none yet, it will stand still at the next.
    pub fn hold_cut(&mut self) -> Option<Arc<SignedCut>> {
        let (id, (space, core)) = (self.id, self.parts());
        let relay = &mut space.stream_mut().relay;
        relay.want();
        relay.look(core, id);
        relay.held().cloned()
    }

    /// Has the last cut count as new, unless more has arrived.
    pub fn offer_cut_again(&mut self) {
        let stream = self.parts().0.stream_mut();
        if stream.inbox().is_some_and(|inbox| inbox.is_empty()) {
            stream.relay.note_beat();
        }
    }

    /// What has changed since the last call.
    pub fn take_changed(&mut self) -> Unrelayed {
        self.parts().0.local_mut().take_unrelayed()
    }

    /// Lets the index move on.
    pub fn release_cut(&mut self) {
        self.parts().0.stream_mut().relay.release();
        self.replica.stirred = true;
    }

    /// Sends a challenge, if there is a subscription. With `wants_round`, a cut that includes the answer follows at once.
    pub fn challenge(&mut self, challenge: Challenge, wants_round: bool) -> Option<RequestId> {
        let channel = self.channel()?;
        let (space, core) = self.replica.enter(self.id, Now::ZERO).ok()?;
        let stream = space.stream_mut();
        let request = stream.next_request()?;
        stream.send(core, &ToNode::Challenge { channel, request, challenge });
        if wants_round {
            stream.ask_barrier(core);
        }
        Some(request)
    }

    /// Discards some of the refused changes. They are what it has brought back after a restore, and nobody is there to review them.
    pub fn discard_refused(&mut self) -> crate::Result<()> {
        for refused in self.replica.refused(self.id, None, DISCARDS_AT_ONCE)?.items {
            self.replica.discard_refused(self.id, refused.id)?;
        }
        Ok(())
    }

    /// Has the large payloads of a type that is not selected removed, once more.
    pub fn reclaim(&mut self, ty: &TypeName) {
        if let Ok((space, _)) = self.replica.enter(self.id, Now::ZERO) {
            space.local_mut().reclaim_type(ty);
        }
    }

    /// The last answer that has come, once.
    pub fn take_answer(&mut self) -> Option<(RequestId, Answer)> {
        self.parts().0.stream_mut().relay.answer.take()
    }
}
