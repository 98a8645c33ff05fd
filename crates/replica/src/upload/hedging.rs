//! Which owner gets the offers, and when to turn to another.
//!
//! No time counts against a node while a frame is still crossing the link, and every wait grows with the link's lag.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{NodeIndex, OWNERS};
use instep_wire::{Awaited, ConnId, Now, Usual};

use super::{Io, Sent, Uploader, parts::Parts};
use crate::{links::Links, outage::Outage};

/// So little is across any link by the time that a node has to react.
const SHORT_BYTES: u64 = 512;
/// What each further change of a batch adds to those.
const CHANGE_TIME: Duration = Duration::from_micros(50);
/// A node asks for a payload up to this size at once. It may first have to check what it has of a larger one.
const PROMPT_PAYLOAD_BYTES: u64 = 4 << 20;
/// A lesser difference between two owners' round trips may be chance.
const NEARER_BY: Duration = Duration::from_millis(10);
/// The longest wait, beyond a few lags.
const LONGEST_HEDGE: Duration = Duration::from_secs(10);
/// Offers go back to the node that serves the space once it has been left alone for this long, and is heard.
const HEDGE_LINGER: Duration = Duration::from_secs(2);
/// An upload with no verdict, and no request for a payload, in this time and a few lags is offered again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(15);
/// A node that has this many frames of an unsaved batch is worth going back to. If frames are this short, or
/// the link is long, any part is.
const KEPT_FRAMES: usize = 4;
const THIN_FRAME_BYTES: usize = 16 << 10;

/// A node that has much of a long batch. Offers stay with it until it is silent while another node is not.
#[derive(Debug)]
struct Keeper {
    node: NodeIndex,
    /// When it was last dialled, if it has not been heard since and another node could be then.
    dialled_at: Option<Now>,
}

#[derive(Debug, Default)]
pub(super) struct Hedging {
    /// The connections that batches may be waiting on.
    conns: BTreeSet<ConnId>,
    /// The connection that offers go to.
    saver: Option<ConnId>,
    /// How many owners past the owner of choice that one is.
    hedges: usize,
    hedged_at: Now,
    /// Hedges since the last answer.
    stalls: u32,
    /// The last answer, or the first offer after a lull.
    progress_at: Now,
    usual: Usual,
    /// The connection that offers were first taken from since the last answer, and since when they had waited there.
    left: Option<(ConnId, Now)>,
    /// How many owners past the route's own the owner of choice is, and whether the others have been dialled to find out.
    nearest: usize,
    has_surveyed: bool,
    /// The connection of the last verdict, and how much had been sent on it up to the offer.
    answered: Option<(ConnId, u64)>,
    /// How long a node last took to ask for a payload.
    asking_wait: Duration,
    /// Whether payloads have been taken from a mute node since one was last saved. They then stay where they are: a node
    /// that is only slow would otherwise never get to ask.
    has_moved_uploads: bool,
    keeper: Option<Keeper>,
    audited_at: Now,
    redial: Outage,
}

impl Sent {
    /// Whether the node answers it at once, with a verdict or by asking for a payload.
    fn is_prompt(&self) -> bool {
        self.size.payload.is_none_or(|bytes| bytes <= PROMPT_PAYLOAD_BYTES) && !self.is_paused()
    }

    fn is_paused(&self) -> bool {
        self.parts().is_some_and(Parts::is_paused)
    }

    /// Whether the node has been heard since it could have answered.
    pub(super) fn is_ignored(&self, links: &Links) -> bool {
        links.open.get(&self.conn).is_some_and(|link| link.heard > self.at + links.lag())
    }

    /// Whether the node cannot have all of it yet.
    pub(super) fn is_on_its_way(&self, links: &Links, now: Now) -> bool {
        let link = links.open.get(&self.conn);
        self.is_paused() || link.is_some_and(|link| link.is_crossing(self.place, now) && !link.is_quiet(now))
    }
}

impl Hedging {
    pub fn restart(&mut self) {
        self.hedges = 0;
        self.nearest = 0;
        self.saver = None;
        self.stalls = 0;
        self.redial = Outage::default();
    }

    /// Lets go of the connection, while there is nothing to offer.
    pub fn rest(&mut self) {
        self.saver = None;
    }

    pub fn has_keeper(&self) -> bool {
        self.keeper.is_some()
    }

    /// Has offers go to a node that has much of a long batch.
    pub fn keep_to(&mut self, node: NodeIndex) {
        self.keeper = Some(Keeper { node, dialled_at: None });
    }

    /// Notes that no node has parts that matter any more.
    pub fn release(&mut self) {
        self.keeper = None;
    }

    pub fn note_sent(&mut self, sent: &Sent, is_first: bool) {
        self.conns.insert(sent.conn);
        if is_first {
            self.progress_at = sent.at;
        }
    }

    pub fn note_answer(&mut self, now: Now) {
        if self.stalls > 0 {
            self.usual.note_raced(now.saturating_sub(self.progress_at), now);
        }
        self.left = None;
        self.progress_at = now;
        self.stalls = 0;
    }

    /// Takes in that the node on `conn` is at work on its offers, which therefore do not go back to the owner of choice.
    pub fn stay_with(&mut self, conn: ConnId, now: Now) {
        if self.saver.is_none_or(|saver| saver == conn) {
            self.note_answer(now);
            self.hedged_at = now;
        }
    }

    pub fn note_gathered(&mut self, io: &impl Io, conn: ConnId, bytes: usize) {
        // A node gathers parts even if it cannot save, which must not bring back the offers that have left it.
        if self.saver != Some(conn) && self.hedges > 0 {
            return;
        }
        self.note_answer(io.now());
        self.redial = Outage::default();
        let frame_bytes = io.links().frame_bytes();
        let is_slow = frame_bytes < THIN_FRAME_BYTES
            || io.links().round_trip() > io.links().estimator().patience(Awaited::Verdict);
        let is_worth_it = bytes > KEPT_FRAMES * frame_bytes || is_slow || self.has_keeper();
        if let Some(link) = io.links().open.get(&conn).filter(|_| is_worth_it) {
            self.keep_to(link.node);
        }
    }

    /// Learns from the verdict on what was `sent`.
    pub fn note_verdict(&mut self, sent: &Sent, is_saved: bool, now: Now) {
        self.answered = Some((sent.conn, sent.place));
        if sent.is_upload() {
            self.has_moved_uploads &= !is_saved;
        } else {
            self.usual.note(now.saturating_sub(sent.at.max(self.progress_at)));
        }
    }

    /// Learns from a save by the node on `conn`, if that has been left and no other has answered since.
    pub fn note_late_save(&mut self, conn: ConnId, now: Now) {
        if let Some((_, at)) = self.left.take_if(|(left, _)| *left == conn) {
            self.usual.note_misfire(now.saturating_sub(at));
        }
    }

    fn note_stall(&mut self, conn: ConnId) {
        self.stalls += 1;
        self.left.get_or_insert((conn, self.progress_at));
    }

    /// The owner of choice, or the one `ahead` of it.
    fn owner(&self, io: &impl Io, ahead: usize) -> NodeIndex {
        io.owner(self.nearest + ahead)
    }

    /// Chooses the route's owner, unless another is much nearer. Only owners that are far apart are worth a dial to find out.
    fn choose_owner(&mut self, io: &mut impl Io) {
        if self.usual.is_well_over(io.links().estimator()) && !std::mem::replace(&mut self.has_surveyed, true) {
            for node in (0..OWNERS).map(|ahead| io.owner(ahead)).collect::<Vec<_>>() {
                if io.links().distance(node).is_none() {
                    io.dial(node);
                }
            }
        }
        let (links, now) = (io.links(), io.now());
        let distance =
            |ahead| links.distance(io.owner(ahead)).filter(|_| !links.doubts.is_suspect(io.owner(ahead), now));
        let others = (1..OWNERS).filter_map(|ahead| Some((distance(ahead)?, ahead))).min();
        let is_much_nearer = |time: Duration| distance(0).is_some_and(|own| own > time * 5 / 4 + NEARER_BY);
        let nearest =
            others.filter(|(time, _)| self.has_surveyed && is_much_nearer(*time)).map_or(0, |(_, ahead)| ahead);
        if std::mem::replace(&mut self.nearest, nearest) != nearest {
            self.saver = None;
        }
    }

    pub fn note_saved(&mut self) {
        self.redial = Outage::default();
    }

    /// Moves on from a node that cannot take changes now, unless that has happened already.
    pub fn note_unavailable(&mut self, io: &mut impl Io, conn: ConnId) {
        if self.saver.is_none_or(|saver| saver == conn) {
            self.keeper = None;
            self.hedge(io);
        }
    }

    /// The same for a node that has turned away an upload. That has a pause of its own, so small writes get none.
    pub fn pass_over(&mut self, conn: ConnId, now: Now) {
        if self.saver.is_none_or(|saver| saver == conn) {
            self.keeper = None;
            self.turn_to_next(now);
        }
    }

    /// The same for one that is slow over an upload. If offers have left it already, they stay away for a while longer.
    pub fn keep_away_from(&mut self, conn: ConnId, now: Now) {
        if self.saver == Some(conn) || self.hedged_at < now {
            self.pass_over(conn, now);
        }
        self.hedged_at = now;
    }

    fn turn_to_next(&mut self, now: Now) {
        self.hedges += 1;
        self.saver = None;
        self.hedged_at = now;
    }

    fn hedge(&mut self, io: &mut impl Io) {
        self.turn_to_next(io.now());
        if self.hedges.is_multiple_of(OWNERS) {
            io.pause(&mut self.redial);
        }
    }

    /// How long to wait for the answer to what was `sent`, if a node is allowed `slack`.
    fn patience(&self, links: &Links, slack: Duration, sent: &Sent) -> Duration {
        let (lag, logging) = (links.lag(), CHANGE_TIME * (sent.size.changes as u32 - 1));
        ((slack + logging + self.usual.allowance(links.estimator(), sent.at)) * (1 << self.stalls.min(5)))
            .min(LONGEST_HEDGE + 4 * lag)
    }

    /// Keeps or makes the connection to the keeper, and gives that up if it has failed. A silent network looks the same,
    /// so the node `witness` is dialled to tell the two apart.
    fn seek_keeper(&mut self, io: &mut impl Io, witness: NodeIndex) {
        let Some(keeper) = &mut self.keeper else { return };
        let now = io.now();
        let others = io.links().open.values().filter(|link| link.node != keeper.node && !link.is_quiet(now));
        let other_heard_at = others.map(|link| link.heard).max();
        let link = io.links().to(keeper.node).map(|(conn, link)| (conn, link.up, link.doubtful_at()));
        self.saver = link.map(|(conn, ..)| conn);
        let failed_at = match link {
            Some((conn, is_up, doubtful_at)) => {
                io.using(conn);
                keeper.dialled_at.take_if(|_| is_up);
                (is_up && io.clock().due(doubtful_at)).then_some(doubtful_at)
            }
            None => keeper.dialled_at,
        };
        if failed_at.is_some_and(|failed_at| other_heard_at > Some(failed_at)) {
            self.keeper = None;
            self.saver = None;
        } else if (failed_at.is_some() || link.is_none()) && io.clock().due(self.redial.until) {
            keeper.dialled_at = keeper.dialled_at.or(other_heard_at.map(|_| now)).filter(|_| other_heard_at.is_some());
            io.dial(if link.is_some() { witness } else { keeper.node });
            io.pause(&mut self.redial);
        }
    }
}

impl Uploader {
    /// Notes that the node on `conn` has asked for part of a payload, as it did last at `before`.
    pub fn note_asked(&mut self, conn: ConnId, before: Now, now: Now) {
        if let Some(oldest) = self.offers.oldest_sent(|sent| sent.is_upload() && sent.conn == conn)
            && oldest.is_prompt()
            && before <= oldest.at
        {
            self.hedging.asking_wait = now.saturating_sub(oldest.at);
        }
    }

    /// Takes back what waits on a connection that is gone, a node that is slow, or a verdict that never came.
    pub(super) fn take_back_overdue(&mut self, io: &mut impl Io) {
        for conn in self.hedging.conns.clone() {
            if io.using(conn).is_none() {
                self.hedging.conns.remove(&conn);
                self.take_back(io, |sent| sent.conn == conn);
            }
        }
        if !self.take_back_from_slow(io) && !self.hedging.has_keeper() {
            self.take_back_from_mute(io);
        }
        self.take_back_from_silent(io);
        self.take_back_lingering(io);
        if self.offers.all_sent().len() == 0 {
            self.hedging.conns.clear();
        } else if io.clock().due(self.hedging.audited_at + FORGOTTEN_AFTER / 3) {
            self.take_back_forgotten(io);
        }
    }

    fn take_back_forgotten(&mut self, io: &impl Io) {
        let (links, now) = (io.links(), io.now());
        let (patience, waiting) = (FORGOTTEN_AFTER + 4 * links.lag(), self.waiting);
        self.take_back(io, |sent| {
            // A socket can take more of a payload than the link carries in that time.
            let uploaded = links.open.get(&sent.conn).filter(|_| sent.is_upload()).map(|link| link.uploaded);
            let moving_at = sent.progress.moving_at.max(uploaded.unwrap_or_default()).max(waiting.excuses(sent.conn));
            sent.at.max(moving_at) + patience < now && !sent.is_on_its_way(links, now)
        });
        self.hedging.audited_at = now;
        self.hedging.conns = self.offers.all_sent().map(|(_, sent)| sent.conn).collect();
    }

    /// Takes back all but the uploads if there has been no answer for too long, and says whether it did.
    fn take_back_from_slow(&mut self, io: &mut impl Io) -> bool {
        let Some(oldest) = self.offers.oldest_sent(|sent| !sent.is_upload()) else { return false };
        let hedging = &mut self.hedging;
        if oldest.is_on_its_way(io.links(), io.now()) {
            hedging.progress_at = io.now();
        }
        let deadline = hedging.progress_at
            + hedging.patience(io.links(), io.links().estimator().patience(Awaited::Verdict), oldest);
        let deadline = deadline.max(self.waiting.excuses(oldest.conn));
        let has_spoken = io.links().open.get(&oldest.conn).is_some_and(|link| link.heard >= deadline);
        let is_slow = io.clock().due(deadline) && (has_spoken || !hedging.has_keeper());
        if is_slow {
            hedging.note_stall(oldest.conn);
            hedging.keeper = None;
            hedging.hedge(io);
            self.take_back(io, |sent| !sent.is_upload());
        }
        is_slow
    }

    /// Takes back what a node should have answered by now, if it has said nothing at all. No upload is lost by that.
    fn take_back_from_mute(&mut self, io: &mut impl Io) {
        let (links, may_move) = (io.links(), !self.hedging.has_moved_uploads);
        let is_owed = |sent: &Sent, links: &Links| {
            let is_unasked = || links.open.get(&sent.conn).is_some_and(|link| link.uploaded <= sent.at);
            sent.is_prompt() && (!sent.is_upload() || may_move && is_unasked())
        };
        let Some(oldest) = self.offers.oldest_sent(|sent| is_owed(sent, links)) else { return };
        let Some(link) = links.open.get(&oldest.conn) else { return };
        let (conn, takes_new_offers) = (oldest.conn, link.node == self.hedging.owner(io, self.hedging.hedges));
        let slack = links.estimator().patience(Awaited::Reaction)
            + if oldest.is_upload() { self.hedging.asking_wait } else { Duration::ZERO };
        let is_short =
            self.hedging.answered.is_some_and(|(of, place)| of == conn && oldest.place < place + SHORT_BYTES);
        let since = oldest.at.max(link.heard).max(if is_short { Now::ZERO } else { link.due_at(oldest.place) });
        let deadline = since + self.hedging.patience(links, slack, oldest);
        if io.clock().due(deadline.max(self.waiting.excuses(conn))) {
            let (links, uploads) = (io.links(), self.offers.places().uploads());
            self.hedging.note_stall(conn);
            self.take_back(io, |sent| sent.conn == conn && (is_owed(sent, links) || sent.is_paused()));
            self.hedging.has_moved_uploads |= self.offers.places().uploads() < uploads;
            if takes_new_offers {
                self.hedging.hedge(io);
            }
        }
    }

    /// Takes back what waits at a node that has missed a heartbeat. Another owner may lack what has been uploaded, so the
    /// longer an upload has run, the longer it waits.
    fn take_back_from_silent(&mut self, io: &mut impl Io) {
        for conn in self.hedging.conns.clone() {
            let Some(link) = io.links().open.get(&conn) else { continue };
            let (doubtful_at, heard) = (link.doubtful_at(), link.heard);
            if !io.clock().due(doubtful_at) {
                continue;
            }
            let give_up_at = |sent: &Sent| doubtful_at + heard.saturating_sub(sent.at) / 2;
            for (_, sent) in self.offers.all_sent().filter(|(_, sent)| sent.conn == conn && sent.is_upload()) {
                io.clock().due(give_up_at(sent));
            }
            let now = io.now();
            self.take_back(io, |sent| sent.conn == conn && (!sent.is_upload() || now >= give_up_at(sent)));
        }
    }

    /// The connection to offer on, if its node is heard.
    pub(super) fn saver(&mut self, io: &mut impl Io, is_seeking_node: bool, has_unsaved: bool) -> Option<ConnId> {
        let (now, hedging) = (io.now(), &mut self.hedging);
        let keeper = hedging.keeper.as_ref().map(|keeper| keeper.node);
        let witness = io.owner(usize::from(keeper == Some(io.owner(0))));
        hedging.seek_keeper(io, witness);
        if let Some(keeper) = &hedging.keeper {
            return io.links().heard_from(keeper.node, now);
        }
        if hedging.hedges == 0 && self.offers.all_sent().len() == 0 {
            hedging.choose_owner(io);
        }
        let home_is_heard = io.links().heard_from(hedging.owner(io, 0), now).is_some();
        // Probes are further apart than that, and would all go to the same node.
        let may_return = home_is_heard && !self.probing.is_on();
        if hedging.hedges > 0 && may_return && hedging.stalls == 0 && now > hedging.hedged_at + HEDGE_LINGER {
            hedging.hedges = 0;
            hedging.saver = None;
        }
        // While no node can be reached, the subscription's attempts are the only ones. But writes do not wait for it: it may
        // be going to a relay, or to the one owner that has failed.
        if is_seeking_node {
            let owners = [0, 1].map(|ahead| io.owner((hedging.hedges + ahead) % 2));
            hedging.saver = owners.into_iter().find_map(|node| io.links().heard_from(node, now));
            if hedging.saver.is_none() && has_unsaved {
                io.dial_two_owners();
            }
            return hedging.saver.filter(|_| io.clock().due(hedging.redial.until));
        }
        if hedging.saver.is_some_and(|conn| io.using(conn).is_none()) {
            hedging.hedge(io);
        }
        if hedging.saver.is_none() && io.clock().due(hedging.redial.until) {
            hedging.saver = io.dial(hedging.owner(io, hedging.hedges));
        }
        let conn = hedging.saver?;
        let is_up = io.using(conn)?;
        let doubtful_at = io.links().open[&conn].doubtful_at();
        if io.clock().due(doubtful_at) {
            hedging.hedge(io);
            io.clock().again();
            return None;
        }
        is_up.then_some(conn)
    }
}
