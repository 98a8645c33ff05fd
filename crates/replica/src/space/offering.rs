//! Joins a space's uploader to its links, its subscription and its store.

use bytes::Bytes;
use instep_model::{ChangeId, Members, NodeIndex, SpaceId};
use instep_wire::{
    BackupNews, BatchName, ConnId, Now, PayloadKey, RequestId, SaveProof, SaveSignatures, Standing, Verdict,
};

use super::Space;
use crate::{
    Result,
    clock::Clock,
    core::Core,
    links::Links,
    outage::Outage,
    outbox::{Evidence, Outbox, Reason, Seq, read_encoded, read_proofs},
    route::Route,
    status::Monitor,
    upload::{Facts, Io, Outcome, Uploader},
};

struct SpaceIo<'a> {
    core: &'a mut Core,
    space: SpaceId,
    route: &'a mut Route,
    members: &'a Members,
    monitor: &'a mut Monitor,
}

impl Io for SpaceIo<'_> {
    fn space(&self) -> SpaceId {
        self.space
    }

    fn now(&self) -> Now {
        self.core.clock.now
    }

    fn clock(&mut self) -> &mut Clock {
        &mut self.core.clock
    }

    fn pause(&mut self, outage: &mut Outage) {
        outage.pause(self.core);
    }

    fn links(&self) -> &Links {
        &self.core.links
    }

    fn links_mut(&mut self) -> &mut Links {
        &mut self.core.links
    }

    fn owner(&self, ahead: usize) -> NodeIndex {
        self.route.owner(ahead)
    }

    fn dial(&mut self, node: NodeIndex) -> Option<ConnId> {
        self.core.dial(node)
    }

    fn dial_two_owners(&mut self) {
        self.route.dial_two_owners(self.core);
    }

    fn using(&mut self, conn: ConnId) -> Option<bool> {
        self.core.using(conn)
    }

    fn send(&mut self, conn: ConnId, frame: Bytes) {
        self.monitor.count_sent(frame.len() as u64);
        self.core.send_frame(conn, frame);
    }

    fn record(&self, seq: Seq) -> Result<Vec<u8>> {
        read_encoded(&self.core.store, self.space, seq)
    }

    fn proofs(&self, from: u64) -> impl Iterator<Item = Result<(u64, SaveProof)>> {
        read_proofs(&self.core.store, self.space, from)
    }

    fn standing(&self) -> Standing {
        Standing::of(self.members, &self.core.config.key.id())
    }
}

/// # Offering
impl Space {
    pub fn uploader(&self) -> &Uploader {
        &self.uploader
    }

    fn uploading<'a>(&'a mut self, core: &'a mut Core) -> (&'a mut Uploader, SpaceIo<'a>, &'a mut Outbox) {
        let space = self.id();
        let (outbox, members) = self.local.for_upload();
        let io = SpaceIo { core, space, route: self.stream.route_mut(), members, monitor: &mut self.monitor };
        (&mut self.uploader, io, outbox)
    }

    fn upload_facts(&self, core: &Core) -> Facts {
        let (following, is_denied) = (self.stream.following(), self.stream.is_denied());
        let have_members_matched = following.is_some_and(|following| following.has_recent_members());
        Facts {
            is_seeking_node: self.stream.is_seeking(),
            is_caught_up: following.is_some_and(|following| following.covers(0)),
            is_denied,
            membership_agreed: self.local.outbox().lost_member_edits().next().is_none()
                && (is_denied || have_members_matched && self.local.trees().has_members(core)),
            durable: core.store.synced(),
            is_disk_stuck: core.check_disk().is_err(),
            holds_uploads: self.holds_payloads(core),
        }
    }

    /// Whether only the membership is lacking for a refusal or a deletion to count.
    pub(super) fn needs_members(&self, core: &Core) -> bool {
        let awaits_refusal = self.uploader.awaits_members()
            && !self.local.outbox().unsaved.is_empty()
            && !self.upload_facts(core).membership_agreed;
        (awaits_refusal || self.deletions.needs_members()) && core.links.is_up()
    }

    /// Offers a frame of what is durable and not yet on its way, unless earlier verdicts have yet to be acted on.
    pub(super) fn offer(&mut self, core: &mut Core) -> Result<()> {
        if self.local.act_on_verdicts(core)? && !self.local.trees().members().is_deleted() {
            let facts = self.upload_facts(core);
            let (uploader, mut io, outbox) = self.uploading(core);
            uploader.offer(&mut io, outbox, facts)?;
        }
        self.pass_news(core);
        Ok(())
    }

    pub(super) fn restart_offers(&mut self) {
        self.uploader.restart(self.local.for_upload().0);
    }

    pub fn take_verdicts(
        &mut self,
        core: &mut Core,
        conn: ConnId,
        verdicts: &[(ChangeId, Verdict)],
        signatures: &SaveSignatures,
        backups: Option<BackupNews>,
    ) {
        self.stream.hear_verdicts(verdicts);
        self.new_epoch.take_verdicts(core, conn, verdicts);
        self.guarded(core, |space, core| {
            let saved = || verdicts.iter().filter(|(_, verdict)| *verdict == Verdict::Saved).map(|(last, _)| *last);
            let node = core.links.open.get(&conn).and_then(|link| Some(core.config.map.node(link.node)?.id));
            // The new proofs would take the room of those that have yet to be shown.
            if let Some(node) = node.filter(|_| !space.new_epoch.is_handing_back()) {
                space.local.keep_proofs(core, node, saved(), signatures)?;
            }
            if saved().next().is_some() {
                space.local.hear_of_backups(core, core.links.open.get(&conn).map(|link| link.node).zip(backups))?;
                if space.stream.has_proven_era(core) {
                    space.local.find_kept_in_new_era(core)?;
                }
            }
            let facts = space.upload_facts(core);
            let mut answers = Uploader::begin_verdicts(space.local.for_upload().0, conn, facts, verdicts);
            for &(id, verdict) in verdicts {
                let Some((seq, _)) = space.local.outbox().find(&id) else {
                    if verdict == Verdict::Saved {
                        space.local.take_turned_up(core, id, Evidence::Verdict)?;
                    }
                    continue;
                };
                let (uploader, mut io, outbox) = space.uploading(core);
                match uploader.take_verdict(&mut io, outbox, &mut answers, outbox.last_of(seq), verdict)? {
                    Outcome::Open => {}
                    Outcome::Gone(last) => space.local.note_gone(last),
                    Outcome::Saved(last) => outbox.confirm(last),
                    Outcome::SavedAgain(seqs) => space.local.note_saved_again(seqs),
                    Outcome::Refused(seqs, reason) => space.refuse(core, seqs, reason)?,
                }
            }
            space.local.mark_confirmed(core);
            let (uploader, mut io, outbox) = space.uploading(core);
            uploader.end_verdicts(&mut io, outbox, answers);
            Ok(())
        });
    }

    /// A lost cutoff that is given up no longer hides its periods, which the session has passed over so far.
    fn refuse(&mut self, core: &mut Core, seqs: Vec<Seq>, reason: Reason) -> Result<()> {
        let has_cutoff = self.local.trees().members().retentions().values().any(|it| it.cutoff_ms().is_some());
        if has_cutoff && self.local.outbox().lost_member_edits().any(|seq| seqs.contains(&seq)) {
            self.local.change_trees(core, |trees, core| trees.reload_members(core))?;
            self.stream.forget_cursors(core)?;
        }
        self.local.refuse(core, seqs, reason)
    }

    /// Takes in how much of a batch a node has: so many changes, and so many bytes of the next.
    pub fn take_gathered(&mut self, core: &mut Core, conn: ConnId, batch: BatchName, reach: (u32, u32)) {
        let (uploader, mut io, outbox) = self.uploading(core);
        uploader.take_gathered(&mut io, outbox, conn, batch, reach);
    }

    /// See [`Uploader::take_wait`].
    pub fn take_wait(&mut self, core: &mut Core, conn: ConnId, window_bytes: u32) {
        let (uploader, mut io, _) = self.uploading(core);
        uploader.take_wait(&mut io, conn, window_bytes);
    }

    /// See [`Uploader::take_recalled`].
    pub fn take_recalled(&mut self, request: RequestId, now: Now) {
        self.uploader.take_recalled(self.local.for_upload().0, request, now);
    }

    /// See [`Uploader::note_asked`].
    pub fn note_asked(&mut self, conn: ConnId, before: Now, now: Now) {
        self.uploader.note_asked(conn, before, now);
    }

    /// See [`Uploader::note_whole`].
    pub fn note_whole(&mut self, core: &Core, key: &PayloadKey, conn: ConnId) {
        self.uploader.note_whole(&core.links, self.local.outbox(), key, conn, core.clock.now);
    }

    /// Whether queued changes wait only for room to leave: they are saved or being refused, or a node has turned some down
    /// for a reason that the feed has yet to bring.
    pub(super) fn is_draining(&self, core: &Core) -> bool {
        let outbox = self.local.outbox();
        let has_answers = outbox.changes.len() > outbox.unsaved.len() || self.uploader.is_resting();
        self.local.is_refusing()
            || core.links.is_up() && (has_answers || self.stream.is_denied() && !outbox.changes.is_empty())
    }
}
