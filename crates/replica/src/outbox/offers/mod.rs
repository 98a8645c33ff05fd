//! Offering the outbox to an owner: which batch goes next, and in what form.
//!
//! A batch is known here by its last number, and a change that stands alone is a batch of one. Each waits only for what it
//! follows, and for its type's turn. `hedging` chooses the owner, and `verdicts` takes the answers.

mod aside;
mod confirming;
mod hedging;
mod lingering;
mod parts;
mod probing;
mod stored_verdicts;
mod turns;
mod uploads;
mod verdicts;
mod vouching;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use aside::Aside;
use bytes::Bytes;
use confirming::Confirmed;
use hedging::Hedging;
use instep_model::{NodeIndex, SpaceId, TypeName};
use instep_payload::Share;
use instep_wire::{
    ConnId, Now, Offered, PayloadKey, RequestId, ShortName, Standing, ToNode, encode,
    limits::{BATCH_PAYLOADS, OFFER_CHANGES},
};
use lingering::{Lingering, Progress};
use parts::{Parts, goes_in_parts};
use probing::Probing;
pub(crate) use stored_verdicts::LatelySaved;
use stored_verdicts::Unstored;
use turns::Turns;
use uploads::Uploads;
use window::Window;

use super::{Outbox, Seq, Size, read_encoded};
use crate::{
    Result,
    core::{Clock, Core},
    links::Pace,
    route::Backoff,
    space::Space,
};

const WINDOW_BATCHES: usize = 4096;
/// How many changes one turn looks at for a frame.
const LOOKS: usize = 4096;
/// With this many batches waiting for verdicts, later ones are gathered into fewer offers. A node checks one signature in
/// five times the time that it takes among thirty, and has more to do for each offer besides.
const BUSY_BATCHES: usize = 32;
/// They are gathered for this part of the time that the oldest has waited, and at most for so long.
const GATHERING_SHARE: u32 = 8;
const LONGEST_GATHERING: Duration = Duration::from_millis(16);

#[derive(Debug)]
enum Stage {
    Offered,
    InParts(Box<Parts>),
    /// The node has been asked whether it is saved already.
    Recalled(RequestId),
}

#[derive(Debug)]
struct Sent {
    conn: ConnId,
    /// When its last frame left, and where that ends on the link.
    at: Now,
    place: u64,
    size: Size,
    stage: Stage,
    progress: Progress,
    /// Whether the cluster was known to have all the membership held here. If not, a refusal may come of a lost grant.
    membership_agreed: bool,
}

impl Sent {
    fn is_upload(&self) -> bool {
        self.size.payload.is_some()
    }

    /// The most of its payloads that the node asks for at a time.
    fn payloads(&self) -> usize {
        if self.is_upload() { self.size.changes.min(BATCH_PAYLOADS) } else { 0 }
    }

    /// Whether the node will log it ahead of what is sent on `conn` now.
    fn is_ahead_on(&self, conn: ConnId) -> bool {
        let is_all_sent = match &self.stage {
            Stage::Offered => true,
            Stage::InParts(parts) => parts.is_all_sent(),
            Stage::Recalled(_) => false,
        };
        self.conn == conn && is_all_sent && !self.is_upload()
    }
}

/// Where each queued batch stands. A number whose change has left the outbox is dropped when it is next met.
#[derive(Debug, Default)]
pub(crate) struct Offers {
    /// The first unsaved change that has not been given to `turns`, and earlier ones that are to be given again.
    fresh: Seq,
    again: BTreeSet<Seq>,
    turns: Turns,
    /// Batches that wait for their commits to be durable. A long write has lower numbers than writes that it outlasts.
    unsynced: BTreeSet<(u64, Seq)>,
    /// Batches that wait for `rest`.
    resting: Vec<Seq>,
    rest: Backoff,
    /// When the node first and last lacked a parent of each batch that this device cannot give it. This outlasts
    /// connections, which may all be shorter than the wait.
    orphaned: BTreeMap<Seq, (Now, Now)>,
    /// Batches that a disk which hangs or fails has yet to make durable. A long write is numbered ahead of later ones
    /// that are, so they must not wait behind it.
    stranded: BTreeSet<Seq>,
    /// For a batch, those that follow it and wait until it is saved or ahead of them on the link.
    blocked: BTreeMap<Seq, Vec<Seq>>,

    sent: BTreeMap<Seq, Sent>,
    /// The size of those that are no uploads.
    sent_bytes: usize,
    uploads: Uploads,
    lingering: Lingering,
    window: Window,
    /// When its last frame left. Spaces share the link, so the one that has waited longest goes first.
    pub offered_at: Now,
    /// No offer goes before this.
    gathered_at: Now,
    /// Those that have parts left to send.
    unfinished: BTreeSet<Seq>,
    /// Batches that were sent and have had no verdict, so that they may be saved.
    unanswered: BTreeSet<Seq>,
    last_request: RequestId,
    /// For batches that go in parts, the node that was last sent some.
    begun: BTreeMap<Seq, NodeIndex>,

    confirmed: Confirmed,
    unstored: Unstored,
    /// Changes that were saved since the last subscription.
    saved: BTreeSet<Seq>,
    /// Those saved before it, which a restored cluster may have lost. They are offered again if the feed does not show
    /// them, from `next_doubted` on.
    doubted: BTreeSet<Seq>,
    next_doubted: Seq,
    /// Whether a node has lacked one of them, so that they go first.
    has_seen_loss: bool,

    /// The connection on which the lost membership has been shown newest first, and when.
    vouched: Option<(ConnId, Now)>,

    hedging: Hedging,
    /// These two outlast connections, since a cluster that cannot save mostly ends its streams too.
    probing: Probing,
    aside: Aside,
    /// The standing that a node has told of, after the one that the held membership gave then.
    told_standing: Option<(Standing, Standing)>,
}

impl Offers {
    /// Starts over with the first change, for a new connection. What is on its way over a live one stays there.
    pub fn restart(&mut self) {
        (self.fresh, self.next_doubted, self.has_seen_loss, self.rest, self.window) = Default::default();
        self.hedging.restart();
        self.confirmed = Confirmed::default();
        self.doubted.append(&mut self.saved);
        self.again.clear();
        self.turns = Turns::default();
        self.unsynced.clear();
        self.resting.clear();
        self.uploads.clear_waiting();
        self.blocked.clear();
    }

    /// Starts over for an outbox that is read afresh. A cluster that could not save is no likelier to for that.
    pub(super) fn forget_batches(&mut self) {
        *self = Self { probing: std::mem::take(&mut self.probing), ..Self::default() };
    }

    /// Considers the changes from `seq` on again, since some have been put among them.
    pub(super) fn go_back_to(&mut self, seq: Seq) {
        self.fresh = self.fresh.min(seq);
    }

    /// The length of a payload that no owner has room for.
    pub fn lacks_room_for(&self) -> Option<u64> {
        self.aside.lacks_room_for()
    }

    pub fn offer_again(&mut self, seq: Seq) {
        self.again.insert(seq);
    }

    fn note_sent(&mut self, last: Seq, sent: Sent) {
        self.hedging.note_sent(&sent, self.small_batches() == 0);
        if sent.is_upload() {
            self.uploads.load.batches += 1
        } else {
            self.probing.note_sent(&sent);
            self.sent_bytes += sent.size.bytes
        }
        self.uploads.load.payloads += sent.payloads();
        if sent.is_ahead_on(sent.conn) {
            self.unblock(last);
        }
        self.sent.insert(last, sent);
    }

    /// Stops waiting for a batch's verdict.
    pub(super) fn forget(&mut self, last: Seq) {
        if let Some(sent) = self.sent.remove(&last) {
            if sent.is_upload() {
                self.uploads.load.batches -= 1
            } else {
                self.sent_bytes -= sent.size.bytes
            }
            self.uploads.load.payloads -= sent.payloads();
            self.uploads.free(last);
            self.unfinished.remove(&last);
        }
    }

    /// Takes back the chosen batches that are on their way.
    fn take_back(&mut self, core: &Core, mut chosen: impl FnMut(&Sent) -> bool) {
        let lasts: Vec<_> = self.sent.iter().filter(|(_, sent)| chosen(sent)).map(|(last, _)| *last).collect();
        lasts.into_iter().for_each(|last| self.take_back_one(core, last));
    }

    fn take_back_one(&mut self, core: &Core, last: Seq) {
        let is_turned_away = |sent: &&Sent| sent.is_ignored(core) || core.links.shut_out == Some(sent.conn);
        self.sent.get(&last).filter(is_turned_away).inspect(|sent| self.probing.note_failed(sent));
        self.forget(last);
        self.again.insert(last);
        self.unanswered.insert(last);
    }

    /// How many of the batches on their way are no uploads.
    fn small_batches(&self) -> usize {
        self.sent.len() - self.uploads.load.batches
    }

    pub(super) fn note_saved(&mut self, seq: Seq) {
        self.doubted.remove(&seq);
        self.saved.insert(seq);
        self.note_decided(seq);
    }

    /// Notes that a change is leaving the outbox.
    pub(super) fn note_gone(&mut self, seq: Seq) {
        self.saved.remove(&seq);
        // The rest of its batch now stands alone.
        if self.doubted.remove(&seq) {
            self.next_doubted = 0;
        }
        self.note_decided(seq);
    }

    fn note_decided(&mut self, seq: Seq) {
        self.again.remove(&seq);
        self.turns.remove(seq);
        self.again.extend(self.aside.note_decided(seq));
        self.orphaned.remove(&seq);
        self.lingering.note_decided(seq);
        self.unanswered.remove(&seq);
        if self.begun.remove(&seq).is_some() && self.begun.is_empty() {
            self.hedging.release();
        }
        self.unblock(seq);
    }

    fn unblock(&mut self, last: Seq) {
        self.again.extend(self.blocked.remove(&last).into_iter().flatten());
    }

    fn has_any_to_send(&self, outbox: &Outbox, may_doubt: bool) -> bool {
        [&self.again, &self.unfinished].iter().any(|lasts| !lasts.is_empty())
            || self.uploads.is_any_waiting()
            || !self.turns.is_empty()
            || !self.unsynced.is_empty()
            || outbox.unsaved.range(self.fresh..).next().is_some()
            || (may_doubt || self.has_seen_loss) && self.doubted.range(self.next_doubted..).next().is_some()
    }

    /// How long to gather batches after an offer that has taken all there were.
    fn gathering(&self, now: Now) -> Duration {
        let oldest = self.sent.values().find(|sent| !sent.is_upload());
        let oldest = oldest.filter(|_| self.small_batches() >= BUSY_BATCHES);
        oldest.map_or(Duration::ZERO, |oldest| LONGEST_GATHERING.min(now.saturating_sub(oldest.at) / GATHERING_SHARE))
    }

    /// Has up to `most` more batches wait for their turns, and says whether others are left.
    fn line_up(&mut self, outbox: &Outbox, durable: u64, most: usize) -> bool {
        for _ in 0..most {
            let synced = self.unsynced.first().filter(|(commit, _)| *commit <= durable).copied();
            let next = (synced.and_then(|entry| self.unsynced.take(&entry)).map(|(_, last)| last))
                .or_else(|| self.again.pop_first())
                .or_else(|| outbox.pass(&outbox.unsaved, &mut self.fresh));
            let Some(last) = next.map(|seq| outbox.batches.last_of(seq)) else { return false };
            let Some(queued) = outbox.changes.get(&last) else { continue };
            if queued.commit > durable {
                self.unsynced.insert((queued.commit, last));
            } else if let Some(edited) = outbox.trees.get(&queued.tree) {
                self.turns.add(&edited.ty, last);
            }
        }
        true
    }

    /// A change of the batch whose turn it is, with the type whose turn that is.
    fn next_in_turn(&mut self, outbox: &Outbox, round: &Round, clock: &mut Clock) -> Option<(Seq, Option<TypeName>)> {
        let may_upload = self.uploads.is_any_waiting() && round.may_upload(clock);
        let ahead = (self.probing.take_newest(outbox))
            .or_else(|| outbox.pass(&self.doubted, self.has_seen_loss.then_some(&mut self.next_doubted)?))
            .or_else(|| may_upload.then(|| self.uploads.next()).flatten());
        if let Some(seq) = ahead {
            return Some((seq, None));
        }
        // A batch in parts takes a turn for each, and stays with the type that began it.
        let bytes = |last| outbox.changes.get(&last).map_or(0, |_| outbox.size(last).bytes.min(2 * round.frame_bytes));
        self.line_up(outbox, round.durable, 1);
        self.turns
            .next(bytes)
            .map(|(last, ty)| (last, Some(ty)))
            .or_else(|| Some((outbox.pass(&self.doubted, round.may_doubt.then_some(&mut self.next_doubted)?)?, None)))
    }

    /// The next batch that can go now, or go on with its next part.
    fn next_batch(&mut self, outbox: &Outbox, round: &mut Round, clock: &mut Clock) -> Option<Seq> {
        // One long batch would otherwise close the window on all other types for as long as it takes.
        let unfinished = self.unfinished.iter().filter_map(|last| self.sent.get(last)).filter(|it| !it.is_upload());
        let (unfinished, unfinished_bytes) =
            unfinished.fold((0, 0), |(count, bytes), sent| (count + 1, bytes + sent.size.bytes));
        while round.looks < LOOKS
            && self.sent.len() < WINDOW_BATCHES
            && self.sent_bytes < self.window.bytes + unfinished_bytes
            && self.probing.admits(self.small_batches() - unfinished, clock)
        {
            round.looks += 1;
            let (seq, turn) = self.next_in_turn(outbox, round, clock)?;
            let last = outbox.batches.last_of(seq);
            if self.unfinished.contains(&last) {
                turn.inspect(|ty| self.turns.add(ty, last));
                return Some(last);
            }
            let Some(queued) =
                outbox.changes.get(&last).filter(|_| !self.sent.contains_key(&last) && !self.aside.holds(last))
            else {
                continue;
            };
            let size = outbox.size(last);
            round.looks += size.changes - 1;
            let parents = outbox.batches_before(last).filter(|parent| outbox.unsaved.contains(parent));
            let is_ahead = |parent: &Seq| self.sent.get(parent).is_some_and(|sent| sent.is_ahead_on(round.conn));
            if queued.commit > round.durable && round.is_disk_stuck {
                self.stranded.insert(last);
            } else if queued.commit > round.durable {
                self.unsynced.insert((queued.commit, last));
            } else if let Some(parent) = parents.filter(|parent| !is_ahead(parent)).max() {
                self.blocked.entry(parent).or_default().push(last);
                // What it follows may be far back among another type's.
                turn.filter(|_| self.turns.has(parent)).inspect(|ty| self.turns.add(ty, parent));
            } else if size.payload.is_none() || self.place_upload(outbox, last, round, clock) {
                turn.filter(|_| goes_in_parts(size, round.frame_bytes)).inspect(|ty| self.turns.add(ty, last));
                return Some(last);
            }
        }
        None
    }

    /// Says whether a batch with large payloads may go now. If not, it waits.
    fn place_upload(&mut self, outbox: &Outbox, last: Seq, round: &mut Round, clock: &mut Clock) -> bool {
        let (size, ty) = (outbox.size(last), &outbox.trees[&outbox.changes[&last].tree].ty);
        let share = Share::new(round.space, ty, size.payload.unwrap_or(0));
        let is_placed = self.uploads.place(last, share, round.may_upload(clock));
        if is_placed {
            // A longer one goes in parts, which the node keeps.
            round.pace.note_offer(size.bytes.min(round.frame_bytes), round.now);
        }
        is_placed
    }
}

/// What holds while one frame is made.
struct Round {
    space: SpaceId,
    conn: ConnId,
    node: NodeIndex,
    now: Now,
    /// The last commit that is durable.
    durable: u64,
    is_disk_stuck: bool,
    takes_uploads: bool,
    pace: Pace,
    /// Whether the feed has had its chance to show what was saved over earlier connections.
    may_doubt: bool,
    membership_agreed: bool,
    frame_bytes: usize,
    looks: usize,
}

impl Round {
    fn sent(&self, size: Size, stage: Stage) -> Sent {
        let Self { conn, now: at, membership_agreed, .. } = *self;
        Sent { conn, at, place: 0, size, stage, progress: Progress::default(), membership_agreed }
    }

    fn may_upload(&self, clock: &mut Clock) -> bool {
        self.takes_uploads && clock.due(self.pace.next_at)
    }
}

impl Outbox {
    /// Moves `next` past the next run of a batch among `seqs`, and gives the run's last change.
    fn pass(&self, seqs: &BTreeSet<Seq>, next: &mut Seq) -> Option<Seq> {
        let seq = *seqs.range(*next..).next()?;
        (*next, _) = self.batches.place(seq);
        Some(*next - 1)
    }

    /// The other queued batches that a batch directly follows, with repeats.
    fn batches_before(&self, last: Seq) -> impl Iterator<Item = Seq> {
        let may_follow = self.batches.get(last).is_none_or(|batch| batch.follows_changes);
        let parents = self.members(last).take_while(move |_| may_follow).flat_map(|seq| self.parents_of(seq));
        parents.map(|parent| self.batches.last_of(parent)).filter(move |parent| *parent != last)
    }
}

impl Space {
    /// Offers a frame of what is durable and not yet on its way.
    pub fn offer(&mut self, core: &mut Core) -> Result<()> {
        self.mark_confirmed(core);
        if !self.offers.confirmed.is_empty() {
            return Ok(());
        }
        self.refuse_unfit(core)?;
        if self.is_refusing() {
            return Ok(());
        }
        self.offers.take_back_overdue(core, &self.route);
        if !self.offers.resting.is_empty() && core.clock.due(self.offers.rest.until) {
            self.offers.again.extend(self.offers.resting.drain(..));
        }
        self.offers.again.extend(self.offers.aside.take_due(core));
        let is_disk_stuck = core.check_disk().is_err();
        if !is_disk_stuck {
            self.offers.again.extend(std::mem::take(&mut self.offers.stranded));
        }
        let may_doubt = self.is_denied() || self.session.as_ref().is_some_and(|session| session.covers(0));
        if !self.offers.has_any_to_send(&self.outbox, may_doubt) {
            // A connection that ends under an offer must count against its node, or that is dialled again without a pause.
            if self.offers.sent.is_empty() {
                self.offers.hedging.rest();
            }
            return Ok(());
        }
        let Some(conn) = self.saver(core) else { return Ok(()) };
        if self.offers.line_up(&self.outbox, if is_disk_stuck { u64::MAX } else { core.store.synced() }, LOOKS) {
            core.clock.again();
        }
        if !core.links.has_room(conn) {
            return Ok(());
        }
        let (now, node) = (core.clock.now, core.links.open[&conn].node);
        // The owner of choice may have most of an upload already, so another does not get it for answering a dial sooner.
        let takes_uploads = !self.is_seeking_node() || node == self.route.owner(0) || self.offers.hedging.has_keeper();
        let (durable, membership_agreed) = (core.store.synced(), self.membership_agreed(core));
        let frame_bytes = core.links.frame_bytes();
        let mut round = Round {
            space: self.id,
            conn,
            node,
            now,
            durable,
            is_disk_stuck,
            takes_uploads,
            pace: core.links.pace(),
            may_doubt,
            membership_agreed,
            frame_bytes,
            looks: 0,
        };
        self.ask_after_unanswered(core, &round);
        // A batch that has begun goes on even while no other may begin.
        let unfinished = self.offers.unfinished.first().copied();
        if self.send_batches(core, &mut round)?
            || unfinished.map_or(Ok(false), |last| self.send_part(core, conn, last))?
            || round.looks >= LOOKS
        {
            core.clock.again();
        }
        core.links.keep_pace(round.pace);
        Ok(())
    }

    /// This device's standing, by the later of what it has been told and what it holds.
    fn standing(&self, core: &Core) -> Standing {
        let held = Standing::of(&self.members, &core.config.key.id());
        self.offers.told_standing.filter(|(then, _)| *then == held).map_or(held, |(_, told)| told)
    }

    /// Whether the subscription has yet to reach a node.
    pub fn is_seeking_node(&self) -> bool {
        self.denied.is_none() && !self.session.as_ref().is_some_and(|session| session.subscribed)
    }

    /// Whether a change with this payload waits for its verdict on `conn`.
    pub fn is_uploading(&self, key: &PayloadKey, conn: ConnId) -> bool {
        let mut sent =
            self.outbox.with_payload(key).filter_map(|it| self.offers.sent.get(&self.outbox.batches.last_of(it)));
        sent.any(|sent| sent.conn == conn)
    }

    /// Sends a frame that stands for these batches.
    fn send_for(&mut self, core: &mut Core, conn: ConnId, frame: Bytes, lasts: impl IntoIterator<Item = Seq>) {
        self.meter.sent += frame.len() as u64;
        self.offers.offered_at = core.clock.now;
        core.send_frame(conn, frame);
        let place = core.links.open.get(&conn).map_or(0, |link| link.place());
        for last in lasts {
            self.offers.sent.entry(last).and_modify(|sent| (sent.at, sent.place) = (core.clock.now, place));
        }
    }

    /// Asks the node what it has of the batches whose verdicts never came, unless it is as quick to send them again.
    fn ask_after_unanswered(&mut self, core: &mut Core, round: &Round) {
        let mut lasts = Vec::from_iter(std::iter::from_fn(|| self.offers.unanswered.pop_first()).take(OFFER_CHANGES));
        lasts.retain(|last| self.outbox.changes.contains_key(last) && !self.offers.sent.contains_key(last));
        let is_begun = |last: &mut Seq| self.offers.begun.get(last) == Some(&round.node);
        for last in Vec::from_iter(lasts.extract_if(.., is_begun)) {
            self.begin_parts(core, round, last);
        }
        // A recall tells only that the node shows a change, and nothing of its large payloads. Nor does it tell of the rest
        // of its batch, of which a restored cluster can have a part.
        lasts.retain(|last| self.outbox.size(*last).payload.is_none() && self.outbox.batches.get(*last).is_none());
        if lasts.iter().map(|last| self.outbox.size(*last).bytes).sum::<usize>() <= 2 * core.links.frame_bytes() {
            return;
        }
        self.offers.last_request += 1;
        let (request, mut changes) = (self.offers.last_request, BTreeMap::<TypeName, Vec<_>>::new());
        for &last in &lasts {
            let (queued, size) = (&self.outbox.changes[&last], self.outbox.size(last));
            let ty = self.outbox.trees[&queued.tree].ty.clone();
            changes.entry(ty).or_default().push(ShortName::of(queued.tree, queued.id));
            self.offers.note_sent(last, round.sent(size, Stage::Recalled(request)));
        }
        let recall = ToNode::Recall { space: self.id, request, changes: changes.into_iter().collect() };
        self.send_for(core, round.conn, encode(&recall), lasts);
    }

    /// Fills a frame with whole batches, and begins or goes on with a long one. Says whether there was any.
    fn send_batches(&mut self, core: &mut Core, round: &mut Round) -> Result<bool> {
        if !core.clock.due(self.offers.gathered_at) {
            return Ok(false);
        }
        let (frame_bytes, mut records, mut lasts, mut long) = (round.frame_bytes, Vec::new(), Vec::new(), None);
        while records.len() < frame_bytes
            && let Some(last) = self.offers.next_batch(&self.outbox, round, &mut core.clock)
        {
            let size = self.outbox.size(last);
            if goes_in_parts(size, frame_bytes) || self.offers.begun.contains_key(&last) {
                long = Some(last);
                break;
            }
            Offered::begin_batch(&mut records, size.changes);
            for seq in self.outbox.members(last) {
                records.extend_from_slice(&read_encoded(&core.store, self.id, seq)?);
            }
            self.offers.note_sent(last, round.sent(size, Stage::Offered));
            lasts.push(last);
        }
        let is_any = !lasts.is_empty();
        if !lasts.is_empty() {
            if records.len() < frame_bytes && long.is_none() {
                self.offers.gathered_at = round.now + self.offers.gathering(round.now);
            }
            let standing = Some(self.standing(core));
            self.send_for(
                core,
                round.conn,
                ToNode::Offer { space: self.id, standing, records: records.into() }.pack(),
                lasts,
            );
        }
        let Some(last) = long else { return Ok(is_any) };
        if self.offers.sent.contains_key(&last) {
            return Ok(self.send_part(core, round.conn, last)? || is_any);
        }
        self.begin_parts(core, round, last);
        Ok(true)
    }

    /// Offers the resting changes at once, because what they waited for may have come.
    pub fn end_rest(&mut self) {
        self.offers.rest = Backoff::default();
    }
}
