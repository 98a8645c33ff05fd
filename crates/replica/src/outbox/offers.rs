//! Offering the outbox to an owner, turning to another when that is slow, and acting on the verdicts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{ChangeId, NodeIndex, OWNERS, TreeId};
use instep_wire::{ConnId, Now, PayloadKey, Refusal, ToNode, Verdict};

use super::{Reason, Seq};
use crate::{Result, core::Core, drive::UPLOAD_UNSENT_BYTES, route::Backoff, space::Space};

const FRAME_BYTES: usize = 64 << 10;
const WINDOW_CHANGES: usize = 4096;
const WINDOW_BYTES: usize = 4 << 20;
const WINDOW_UPLOADS: usize = 64;
/// With no verdict for this long plus twice the usual wait, small changes go to the next owner too.
const HEDGE_AFTER: Duration = Duration::from_millis(400);
/// The same, if the node has sent nothing else either. A killed process is silent until the system has freed its memory,
/// and only then are its connections reset.
const MUTE_AFTER: Duration = Duration::from_millis(150);
/// A node asks for a payload up to this size at once. It may first have to check what it has of a larger one.
const PROMPT_PAYLOAD_BYTES: u64 = 4 << 20;
/// How long a full offer may take to go up a thin link, on top of that.
const SLOW_FRAME: Duration = Duration::from_secs(1);
const LONGEST_HEDGE: Duration = Duration::from_secs(10);
/// Offers go back to the node that serves the space once it has been left alone for this long, and is heard.
const HEDGE_LINGER: Duration = Duration::from_secs(2);
/// A change with no verdict, and no request for a payload, in this time is offered again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(15);
/// How long other devices get to bring back a parent that the cluster lost, before its child is set aside.
const ORPHANED_AFTER: Duration = Duration::from_secs(20);

#[derive(Debug)]
struct Sent {
    conn: ConnId,
    at: Now,
    bytes: usize,
    /// The size of the offer that it went in.
    offer_bytes: usize,
    large: bool,
    /// Whether the node answers it at once, with a verdict or by asking for its payload.
    is_prompt: bool,
    /// Whether the cluster was known to have all the membership held here. If not, a refusal may come of a lost grant.
    membership_agreed: bool,
}

/// Where each queued change stands. A number whose change has left the outbox is dropped when it is next met.
#[derive(Debug, Default)]
pub(crate) struct Offers {
    /// The first change not yet considered.
    fresh: Seq,
    again: BTreeSet<Seq>,
    /// Changes that wait for `rest`.
    resting: Vec<Seq>,
    rest: Backoff,
    /// When the node first and last lacked a parent in each tree that this device cannot give it.
    orphaned: BTreeMap<TreeId, (Now, Now)>,
    /// Large changes that wait for room among the uploads.
    large: BTreeSet<Seq>,
    /// Changes that wait for an earlier upload to the same tree.
    blocked: BTreeMap<TreeId, Vec<Seq>>,
    sent: BTreeMap<Seq, Sent>,
    sent_bytes: usize,
    uploads: usize,
    /// The connections that `sent` may name.
    conns: BTreeSet<ConnId>,
    /// The connection that offers go to.
    saver: Option<ConnId>,
    /// How many owners past the route's own that one is.
    hedges: usize,
    hedged_at: Now,
    /// Hedges since the last verdict.
    stalls: u32,
    /// The last verdict, or the first offer after a lull.
    progress_at: Now,
    usual_wait: Duration,
    /// How long a node last took to ask for a payload.
    asking_wait: Duration,
    /// Whether payloads have been taken from a mute node since one was last saved. They then stay where they are: a node
    /// that is only slow would otherwise never get to ask.
    has_moved_uploads: bool,
    audited_at: Now,
    redial: Backoff,
}

impl Offers {
    /// Starts over with the first change, for a new connection. What is on its way over a live one stays there.
    pub fn restart(&mut self) {
        (self.fresh, self.hedges, self.saver, self.stalls) = (0, 0, None, 0);
        (self.rest, self.redial) = Default::default();
        self.again.clear();
        self.resting.clear();
        self.orphaned.clear();
        self.large.clear();
        self.blocked.clear();
    }

    /// Considers the changes from `seq` on again, since some have been put among them.
    pub(super) fn go_back_to(&mut self, seq: Seq) {
        self.fresh = self.fresh.min(seq);
    }

    pub fn offer_again(&mut self, seq: Seq) {
        self.again.insert(seq);
    }

    /// Stops waiting for a change's verdict.
    pub(super) fn forget(&mut self, seq: Seq) {
        if let Some(sent) = self.sent.remove(&seq) {
            self.sent_bytes -= sent.bytes;
            self.uploads -= usize::from(sent.large);
        }
    }

    pub(super) fn unblock(&mut self, tree: TreeId) {
        self.again.extend(self.blocked.remove(&tree).into_iter().flatten());
    }

    fn recall(&mut self, mut which: impl FnMut(&Sent) -> bool) {
        let seqs: Vec<_> = self.sent.iter().filter(|(_, sent)| which(sent)).map(|(seq, _)| *seq).collect();
        for seq in seqs {
            self.forget(seq);
            self.again.insert(seq);
        }
    }

    /// Notes that the node on `conn` has asked for part of a payload, as it did last at `before`.
    pub fn note_asked(&mut self, conn: ConnId, before: Now, now: Now) {
        if let Some(oldest) = self.sent.values().find(|sent| sent.large && sent.conn == conn)
            && oldest.is_prompt
            && before <= oldest.at
        {
            self.asking_wait = now.saturating_sub(oldest.at);
        }
    }

    fn hedge(&mut self, core: &mut Core) {
        (self.hedges, self.saver, self.hedged_at) = (self.hedges + 1, None, core.clock.now);
        if self.hedges.is_multiple_of(OWNERS) {
            self.redial.pause(core);
        }
    }

    /// How long to wait for the answer to an offer of `offer_bytes`, if a node is allowed `slack`.
    fn patience(&self, core: &Core, slack: Duration, offer_bytes: usize) -> Duration {
        let sending = SLOW_FRAME.mul_f64(offer_bytes as f64 / FRAME_BYTES as f64);
        let usual = self.usual_wait.max(core.links.round_trip());
        ((slack + sending + 2 * usual) * (1 << self.stalls.min(5))).min(LONGEST_HEDGE)
    }

    /// Takes back what waits on a connection that is gone, a node that is slow, or a verdict that never came. New offers
    /// are going to the node `current`.
    fn recall_overdue(&mut self, core: &mut Core, current: NodeIndex) {
        let now = core.clock.now;
        for conn in self.conns.clone() {
            if core.using(conn).is_none() {
                self.conns.remove(&conn);
                self.recall(|sent| sent.conn == conn);
            }
        }
        let oldest_bytes = self.sent.values().find(|sent| !sent.large).map_or(0, |sent| sent.offer_bytes);
        let patience = self.patience(core, HEDGE_AFTER, oldest_bytes);
        if self.sent.len() > self.uploads && core.clock.due(self.progress_at + patience) {
            self.stalls += 1;
            self.recall(|sent| !sent.large);
            self.hedge(core);
        } else {
            self.recall_from_mute(core, current);
        }
        self.recall_from_silent(core);
        if self.sent.is_empty() {
            self.conns.clear();
            if self.resting.is_empty() && self.again.is_empty() {
                self.orphaned.clear();
            }
        } else if core.clock.due(self.audited_at + FORGOTTEN_AFTER / 3) {
            self.audited_at = now;
            let uploaded = |sent: &Sent| core.links.open.get(&sent.conn).filter(|_| sent.large).map(|l| l.uploaded);
            self.recall(|sent| sent.at.max(uploaded(sent).unwrap_or_default()) + FORGOTTEN_AFTER < now);
            self.conns = self.sent.values().map(|sent| sent.conn).collect();
        }
    }

    /// Takes back what a node should have answered by now, if it has said nothing at all. No upload is lost by that.
    fn recall_from_mute(&mut self, core: &mut Core, current: NodeIndex) {
        let (links, may_move) = (&core.links.open, !self.has_moved_uploads);
        let is_unasked = |sent: &Sent| links.get(&sent.conn).is_some_and(|link| link.uploaded <= sent.at);
        let is_owed = |sent: &Sent| sent.is_prompt && (!sent.large || may_move && is_unasked(sent));
        let Some(oldest) = self.sent.values().find(|sent| is_owed(sent)) else { return };
        // Behind an upload, the offer may not even have left.
        let Some(link) = links.get(&oldest.conn).filter(|link| link.unsent < UPLOAD_UNSENT_BYTES) else { return };
        let (conn, node) = (oldest.conn, link.node);
        let slack = MUTE_AFTER + if oldest.large { self.asking_wait } else { Duration::ZERO };
        if core.clock.due(oldest.at.max(link.heard) + self.patience(core, slack, oldest.offer_bytes)) {
            let uploads = self.uploads;
            self.stalls += 1;
            self.recall(|sent| sent.conn == conn && is_owed(sent));
            self.has_moved_uploads |= self.uploads < uploads;
            if node == current {
                self.hedge(core);
            }
        }
    }

    /// Takes back what waits at a node that has missed a heartbeat. An upload starts over at the next owner, so the longer
    /// it has run, the longer it waits.
    fn recall_from_silent(&mut self, core: &mut Core) {
        for conn in self.conns.clone() {
            let Some(link) = core.links.open.get(&conn).filter(|link| core.clock.due(link.doubtful_at())) else {
                continue;
            };
            let give_up_at = |sent: &Sent| link.doubtful_at() + link.heard.saturating_sub(sent.at) / 2;
            self.recall(|sent| sent.conn == conn && (!sent.large || core.clock.due(give_up_at(sent))));
        }
    }
}

impl Space {
    /// Offers a frame of what is durable and not yet on its way.
    pub fn offer(&mut self, core: &mut Core) -> Result<()> {
        self.offers.recall_overdue(core, self.route.owner(self.offers.hedges));
        if !self.offers.resting.is_empty() && core.clock.due(self.offers.rest.until) {
            self.offers.again.extend(self.offers.resting.drain(..));
        }
        let Some(conn) = self.saver(core) else { return Ok(()) };
        if !core.links.has_room(conn) {
            return Ok(());
        }
        let records = self.next_offer(core, conn)?;
        if !records.is_empty() {
            self.meter.sent += core.send(conn, &ToNode::Offer { space: self.id, records: records.into() });
            core.clock.again();
        }
        Ok(())
    }

    /// Whether the subscription has yet to reach a node.
    pub fn is_seeking_node(&self) -> bool {
        self.denied.is_none() && !self.session.as_ref().is_some_and(|session| session.subscribed)
    }

    /// The connection to offer on, if there is something to offer and its node is heard.
    fn saver(&mut self, core: &mut Core) -> Option<ConnId> {
        let is_seeking = self.is_seeking_node();
        let offers = &mut self.offers;
        let now = core.clock.now;
        if offers.again.is_empty()
            && offers.large.is_empty()
            && self.outbox.changes.range(offers.fresh..).next().is_none()
        {
            offers.saver = None;
            return None;
        }
        let home_is_heard = core.links.heard_from(self.route.owner(0), now).is_some();
        if offers.hedges > 0 && home_is_heard && offers.stalls == 0 && now > offers.hedged_at + HEDGE_LINGER {
            (offers.hedges, offers.saver) = (0, None);
        }
        // While no node can be reached, the subscription's attempts are the only ones. But writes do not wait for it: it may
        // be going to a relay, or to the one owner that has failed.
        if is_seeking {
            let mut owners = [0, 1].into_iter().map(|ahead| self.route.owner((offers.hedges + ahead) % 2));
            offers.saver = owners.find_map(|node| core.links.heard_from(node, now));
            if offers.saver.is_none() && !self.outbox.unsaved.is_empty() {
                self.route.dial_two_owners(core);
            }
            return offers.saver.filter(|_| core.clock.due(offers.redial.until));
        }
        if offers.saver.is_some_and(|conn| core.using(conn).is_none()) {
            offers.hedge(core);
        }
        if offers.saver.is_none() && core.clock.due(offers.redial.until) {
            offers.saver = core.dial(self.route.owner(offers.hedges));
        }
        let conn = offers.saver?;
        let is_up = core.using(conn)?;
        if core.clock.due(core.links.open[&conn].doubtful_at()) {
            offers.hedge(core);
            core.clock.again();
            return None;
        }
        is_up.then_some(conn)
    }

    /// Whether a change with this payload waits for its verdict on `conn`.
    pub fn is_uploading(&self, key: &PayloadKey, conn: ConnId) -> bool {
        self.outbox.of_tree(key.tree).any(|(seq, queued)| {
            queued.large.as_deref() == Some(key) && self.offers.sent.get(&seq).is_some_and(|sent| sent.conn == conn)
        })
    }

    fn next_offer(&mut self, core: &mut Core, conn: ConnId) -> Result<Vec<u8>> {
        let membership_agreed = self.membership_agreed(core);
        let now = core.clock.now;
        // The owner of choice may have most of an upload already, so another does not get it for answering a dial sooner.
        let takes_uploads = !self.is_seeking_node() || core.links.heard_from(self.route.owner(0), now) == Some(conn);
        let (mut records, mut seqs) = (Vec::new(), Vec::new());
        while records.len() < core.links.frame_bytes()
            && self.offers.sent.len() < WINDOW_CHANGES
            && self.offers.sent_bytes < WINDOW_BYTES
            && let Some((seq, payload_bytes)) = self.next_to_offer(core.store.synced(), takes_uploads)
        {
            let record = super::read_encoded(&core.store, self.id, seq)?;
            let offers = &mut self.offers;
            if offers.sent.len() == offers.uploads {
                offers.progress_at = now;
            }
            let large = payload_bytes.is_some();
            let is_prompt = payload_bytes.is_none_or(|bytes| bytes <= PROMPT_PAYLOAD_BYTES);
            let sent = Sent { conn, at: now, bytes: record.len(), offer_bytes: 0, large, is_prompt, membership_agreed };
            offers.sent.insert(seq, sent);
            offers.sent_bytes += record.len();
            offers.uploads += usize::from(large);
            offers.conns.insert(conn);
            records.extend_from_slice(&record);
            seqs.push(seq);
        }
        for seq in seqs {
            self.offers.sent.entry(seq).and_modify(|sent| sent.offer_bytes = records.len());
        }
        Ok(records)
    }

    /// The next change that can go now, and the size of its payload if that is large.
    fn next_to_offer(&mut self, durable: u64, takes_uploads: bool) -> Option<(Seq, Option<u64>)> {
        let (offers, outbox) = (&mut self.offers, &self.outbox);
        loop {
            let may_upload = takes_uploads && offers.uploads < WINDOW_UPLOADS;
            let waiting = if may_upload { offers.large.pop_first() } else { None };
            let seq = waiting.or_else(|| offers.again.pop_first()).or_else(|| {
                let (seq, _) = outbox.changes.range(offers.fresh..).next().filter(|(_, q)| q.commit <= durable)?;
                offers.fresh = seq + 1;
                Some(*seq)
            })?;
            let Some(queued) = outbox.changes.get(&seq).filter(|_| !offers.sent.contains_key(&seq)) else { continue };
            if queued.commit > durable {
                offers.fresh = offers.fresh.min(seq);
            } else if outbox.uploads.range((queued.tree, 0)..(queued.tree, seq)).next().is_some() {
                offers.blocked.entry(queued.tree).or_default().push(seq);
            } else if queued.large.is_some() && !may_upload {
                offers.large.insert(seq);
            } else {
                return Some((seq, queued.large.as_ref().map(|key| key.len)));
            }
        }
    }

    pub fn take_verdicts(&mut self, core: &mut Core, conn: ConnId, verdicts: &[(ChangeId, Verdict)]) -> Result<()> {
        let now = core.clock.now;
        let (mut unavailable, mut is_answer) = (false, false);
        for &(id, verdict) in verdicts {
            let Some((seq, _)) = self.outbox.find(&id) else {
                if verdict == Verdict::Saved {
                    self.pardon(core, id)?;
                }
                continue;
            };
            if verdict == Verdict::ParentMissing && self.is_orphaned(core, seq) {
                self.refuse(core, seq, Reason::ParentLost)?;
                continue;
            }
            let offers = &mut self.offers;
            let sent = offers.sent.get(&seq).filter(|sent| sent.conn == conn);
            if let Some(sent) = sent.filter(|sent| !sent.large) {
                offers.usual_wait = (7 * offers.usual_wait + now.saturating_sub(sent.at.max(offers.progress_at))) / 8;
            }
            // A late refusal from a node that was left must not cut short the patience with the next.
            is_answer |= sent.is_some() || verdict == Verdict::Saved;
            match (verdict, sent.map(|sent| sent.membership_agreed)) {
                (Verdict::Saved, _) => {
                    offers.has_moved_uploads &= !sent.is_some_and(|sent| sent.large);
                    offers.forget(seq);
                    offers.again.remove(&seq);
                    offers.redial = Backoff::default();
                    if offers.resting.is_empty() {
                        offers.rest = Backoff::default();
                    }
                    self.note_saved(core, seq);
                    self.await_cover(seq, now);
                }
                // It has gone to another owner since, whose answer will do.
                (_, None) => {}
                (Verdict::Unavailable, _) => {
                    offers.forget(seq);
                    offers.again.insert(seq);
                    unavailable = true;
                }
                (Verdict::ParentMissing, _) | (Verdict::Refused(Refusal::NotPermitted), Some(false)) => {
                    offers.forget(seq);
                    if offers.resting.is_empty() {
                        offers.rest.pause(core);
                    }
                    offers.resting.push(seq);
                }
                (Verdict::Refused(refusal), _) => self.refuse(core, seq, refusal.into())?,
            }
        }
        if is_answer {
            (self.offers.progress_at, self.offers.stalls) = (now, 0);
        }
        if unavailable && self.offers.saver.is_none_or(|saver| saver == conn) {
            self.offers.hedge(core);
        }
        Ok(())
    }

    /// Whether the cluster has long lacked a parent of this change, although all that was held here has been offered.
    fn is_orphaned(&mut self, core: &Core, seq: Seq) -> bool {
        let queued = &self.outbox.changes[&seq];
        if queued.parents.iter().any(|parent| self.outbox.is_unsaved(parent))
            || !self.session.as_ref().is_some_and(|session| session.covers(0))
        {
            return false;
        }
        let now = core.clock.now;
        let (first, last) = self.offers.orphaned.entry(queued.tree).or_insert((now, now));
        if now > std::mem::replace(last, now) + ORPHANED_AFTER {
            *first = now;
        }
        now > *first + ORPHANED_AFTER
    }

    /// Offers the resting changes at once, because what they waited for may have come.
    pub fn end_rest(&mut self) {
        self.offers.rest = Backoff::default();
    }
}
