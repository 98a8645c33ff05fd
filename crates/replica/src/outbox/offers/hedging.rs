//! Which owner gets the offers, and when to turn to another.
//!
//! No time counts against a node while a frame is still crossing the link, and every wait grows with the link's lag.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{NodeIndex, OWNERS};
use instep_wire::{ConnId, Now};

use super::{Offers, Sent, Stage};
use crate::{core::Core, outage::Outage, outbox::Local, route::Route};

/// With no verdict for this long plus twice the usual wait, small changes go to the next owner too.
const HEDGE_AFTER: Duration = Duration::from_millis(400);
/// The same, if the node has sent nothing else either. A killed process is silent until the system has freed its memory,
/// and only then are its connections reset.
const MUTE_AFTER: Duration = Duration::from_millis(150);
/// So little is across any link within that time, and a lag.
const SHORT_BYTES: u64 = 512;
/// What each further change of a batch adds to those.
const CHANGE_TIME: Duration = Duration::from_micros(50);
/// A node asks for a payload up to this size at once. It may first have to check what it has of a larger one.
const PROMPT_PAYLOAD_BYTES: u64 = 4 << 20;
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
    /// How many owners past the route's own that one is.
    hedges: usize,
    hedged_at: Now,
    /// Hedges since the last answer.
    stalls: u32,
    /// The last answer, or the first offer after a lull.
    progress_at: Now,
    usual_wait: Duration,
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
        matches!(&self.stage, Stage::InParts(parts) if parts.is_paused())
    }

    /// Whether the node has been heard since it could have answered.
    pub(super) fn is_ignored(&self, core: &Core) -> bool {
        core.links.open.get(&self.conn).is_some_and(|link| link.heard > self.at + core.links.lag())
    }

    /// Whether the node cannot have all of it yet.
    pub(super) fn is_on_its_way(&self, core: &Core) -> bool {
        let (link, now) = (core.links.open.get(&self.conn), core.clock.now);
        self.is_paused() || link.is_some_and(|link| link.is_crossing(self.place, now) && !link.is_quiet(now))
    }
}

impl Hedging {
    pub fn restart(&mut self) {
        (self.hedges, self.saver, self.stalls, self.redial) = Default::default();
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
        (self.progress_at, self.stalls) = (now, 0);
    }

    pub fn note_gathered(&mut self, core: &Core, conn: ConnId, bytes: usize) {
        // A node gathers parts even if it cannot save, which must not bring back the offers that have left it.
        if self.saver != Some(conn) && self.hedges > 0 {
            return;
        }
        self.note_answer(core.clock.now);
        self.redial = Outage::default();
        let frame_bytes = core.links.frame_bytes();
        let is_slow = frame_bytes < THIN_FRAME_BYTES || core.links.round_trip() > HEDGE_AFTER;
        let is_worth_it = bytes > KEPT_FRAMES * frame_bytes || is_slow || self.has_keeper();
        if let Some(link) = core.links.open.get(&conn).filter(|_| is_worth_it) {
            self.keep_to(link.node);
        }
    }

    /// Learns from the verdict on what was `sent`.
    pub fn note_verdict(&mut self, sent: &Sent, is_saved: bool, now: Now) {
        self.answered = Some((sent.conn, sent.place));
        if sent.is_upload() {
            self.has_moved_uploads &= !is_saved;
        } else {
            self.usual_wait = (7 * self.usual_wait + now.saturating_sub(sent.at.max(self.progress_at))) / 8;
        }
    }

    pub fn note_saved(&mut self) {
        self.redial = Outage::default();
    }

    /// Moves on from a node that cannot take changes now, unless that has happened already.
    pub fn note_unavailable(&mut self, core: &mut Core, conn: ConnId) {
        if self.saver.is_none_or(|saver| saver == conn) {
            self.keeper = None;
            self.hedge(core);
        }
    }

    /// The same for a node that has turned away an upload. That has a pause of its own, so small writes get none.
    pub fn pass_over(&mut self, conn: ConnId, now: Now) {
        if self.saver.is_none_or(|saver| saver == conn) {
            (self.hedges, self.saver, self.hedged_at, self.keeper) = (self.hedges + 1, None, now, None);
        }
    }

    /// The same for one that is slow over an upload. If offers have left it already, they stay away for a while longer.
    pub fn keep_away_from(&mut self, conn: ConnId, now: Now) {
        if self.saver == Some(conn) || self.hedged_at < now {
            self.pass_over(conn, now);
        }
        self.hedged_at = now;
    }

    fn hedge(&mut self, core: &mut Core) {
        (self.hedges, self.saver, self.hedged_at) = (self.hedges + 1, None, core.clock.now);
        if self.hedges.is_multiple_of(OWNERS) {
            self.redial.pause(core);
        }
    }

    /// How long to wait for the answer to what was `sent`, if a node is allowed `slack`.
    fn patience(&self, core: &Core, slack: Duration, sent: &Sent) -> Duration {
        let (lag, logging) = (core.links.lag(), CHANGE_TIME * (sent.size.changes as u32 - 1));
        ((slack + logging + 2 * self.usual_wait.max(lag)) * (1 << self.stalls.min(5))).min(LONGEST_HEDGE + 4 * lag)
    }

    /// Keeps or makes the connection to the keeper, and gives that up if it has failed. A silent network looks the same,
    /// so the node `witness` is dialled to tell the two apart.
    fn seek_keeper(&mut self, core: &mut Core, witness: NodeIndex) {
        let Some(keeper) = &mut self.keeper else { return };
        let now = core.clock.now;
        let others = core.links.open.values().filter(|link| link.node != keeper.node && !link.is_quiet(now));
        let other_heard_at = others.map(|link| link.heard).max();
        let link = core.links.to(keeper.node).map(|(conn, link)| (conn, link.up, link.doubtful_at()));
        self.saver = link.map(|(conn, ..)| conn);
        let failed_at = match link {
            Some((conn, is_up, doubtful_at)) => {
                core.using(conn);
                keeper.dialled_at.take_if(|_| is_up);
                (is_up && core.clock.due(doubtful_at)).then_some(doubtful_at)
            }
            None => keeper.dialled_at,
        };
        if failed_at.is_some_and(|failed_at| other_heard_at > Some(failed_at)) {
            (self.keeper, self.saver) = (None, None);
        } else if (failed_at.is_some() || link.is_none()) && core.clock.due(self.redial.until) {
            keeper.dialled_at = keeper.dialled_at.or(other_heard_at.map(|_| now)).filter(|_| other_heard_at.is_some());
            core.dial(if link.is_some() { witness } else { keeper.node });
            self.redial.pause(core);
        }
    }
}

impl Offers {
    /// Notes that the node on `conn` has asked for part of a payload, as it did last at `before`.
    pub fn note_asked(&mut self, conn: ConnId, before: Now, now: Now) {
        if let Some(oldest) = self.sent.values().find(|sent| sent.is_upload() && sent.conn == conn)
            && oldest.is_prompt()
            && before <= oldest.at
        {
            self.hedging.asking_wait = now.saturating_sub(oldest.at);
        }
    }

    /// Takes back what waits on a connection that is gone, a node that is slow, or a verdict that never came.
    pub(super) fn take_back_overdue(&mut self, core: &mut Core, route: &Route) {
        for conn in self.hedging.conns.clone() {
            if core.using(conn).is_none() {
                self.hedging.conns.remove(&conn);
                self.take_back(core, |sent| sent.conn == conn);
            }
        }
        if !self.take_back_from_slow(core) && !self.hedging.has_keeper() {
            self.take_back_from_mute(core, route.owner(self.hedging.hedges));
        }
        self.take_back_from_silent(core);
        self.take_back_lingering(core);
        if self.sent.is_empty() {
            self.hedging.conns.clear();
            self.orphaned.retain(|_, (_, latest)| core.clock.now <= *latest + super::verdicts::ORPHANED_AFTER);
        } else if core.clock.due(self.hedging.audited_at + FORGOTTEN_AFTER / 3) {
            let (now, patience) = (core.clock.now, FORGOTTEN_AFTER + 4 * core.links.lag());
            let uploaded =
                |sent: &Sent| core.links.open.get(&sent.conn).filter(|_| sent.is_upload()).map(|it| it.uploaded);
            self.take_back(core, |sent| {
                // A socket can take more of a payload than the link carries in that time.
                let moving_at = sent.progress.moving_at.max(uploaded(sent).unwrap_or_default());
                sent.at.max(moving_at) + patience < now && !sent.is_on_its_way(core)
            });
            (self.hedging.audited_at, self.hedging.conns) = (now, self.sent.values().map(|sent| sent.conn).collect());
        }
    }

    /// Takes back all but the uploads if there has been no answer for too long, and says whether it did.
    fn take_back_from_slow(&mut self, core: &mut Core) -> bool {
        let Some(oldest) = self.sent.values().find(|sent| !sent.is_upload()) else { return false };
        let hedging = &mut self.hedging;
        if oldest.is_on_its_way(core) {
            hedging.progress_at = core.clock.now;
        }
        let deadline = hedging.progress_at + hedging.patience(core, HEDGE_AFTER, oldest);
        let has_spoken = core.links.open.get(&oldest.conn).is_some_and(|link| link.heard >= deadline);
        let is_slow = core.clock.due(deadline) && (has_spoken || !hedging.has_keeper());
        if is_slow {
            (hedging.stalls, hedging.keeper) = (hedging.stalls + 1, None);
            hedging.hedge(core);
            self.take_back(core, |sent| !sent.is_upload());
        }
        is_slow
    }

    /// Takes back what a node should have answered by now, if it has said nothing at all. No upload is lost by that. New
    /// offers are going to the node `current`.
    fn take_back_from_mute(&mut self, core: &mut Core, current: NodeIndex) {
        let (links, may_move) = (&core.links.open, !self.hedging.has_moved_uploads);
        let is_unasked = |sent: &Sent| links.get(&sent.conn).is_some_and(|link| link.uploaded <= sent.at);
        let is_owed = |sent: &Sent| sent.is_prompt() && (!sent.is_upload() || may_move && is_unasked(sent));
        let Some(oldest) = self.sent.values().find(|sent| is_owed(sent)) else { return };
        let Some(link) = links.get(&oldest.conn) else { return };
        let (conn, node) = (oldest.conn, link.node);
        let slack = MUTE_AFTER + if oldest.is_upload() { self.hedging.asking_wait } else { Duration::ZERO };
        let is_short =
            self.hedging.answered.is_some_and(|(of, place)| of == conn && oldest.place < place + SHORT_BYTES);
        let since = oldest.at.max(link.heard).max(if is_short { Now::ZERO } else { link.due_at(oldest.place) });
        if core.clock.due(since + self.hedging.patience(core, slack, oldest)) {
            let uploads = self.uploads.load.batches;
            self.hedging.stalls += 1;
            self.take_back(core, |sent| sent.conn == conn && (is_owed(sent) || sent.is_paused()));
            self.hedging.has_moved_uploads |= self.uploads.load.batches < uploads;
            if node == current {
                self.hedging.hedge(core);
            }
        }
    }

    /// Takes back what waits at a node that has missed a heartbeat. Another owner may lack what has been uploaded, so the
    /// longer an upload has run, the longer it waits.
    fn take_back_from_silent(&mut self, core: &mut Core) {
        for conn in self.hedging.conns.clone() {
            let Some(link) = core.links.open.get(&conn).filter(|link| core.clock.due(link.doubtful_at())) else {
                continue;
            };
            let give_up_at = |sent: &Sent| link.doubtful_at() + link.heard.saturating_sub(sent.at) / 2;
            let uploads = self.sent.values().filter(|sent| sent.conn == conn && sent.is_upload());
            let now = core.clock.now;
            uploads.map(give_up_at).filter(|at| *at > now).for_each(|at| core.clock.wake(at));
            self.take_back(core, |sent| sent.conn == conn && (!sent.is_upload() || now >= give_up_at(sent)));
        }
    }
}

impl Local {
    /// The connection to offer on, if its node is heard.
    pub(super) fn saver(&mut self, core: &mut Core, route: &mut Route) -> Option<ConnId> {
        let (is_seeking, now, hedging) = (self.footing.is_seeking, core.clock.now, &mut self.offers.hedging);
        let keeper = hedging.keeper.as_ref().map(|keeper| keeper.node);
        hedging.seek_keeper(core, route.owner(usize::from(keeper == Some(route.owner(0)))));
        if let Some(keeper) = &hedging.keeper {
            return core.links.heard_from(keeper.node, now);
        }
        let home_is_heard = core.links.heard_from(route.owner(0), now).is_some();
        // Probes are further apart than that, and would all go to the same node.
        let may_return = home_is_heard && !self.offers.probing.is_on();
        if hedging.hedges > 0 && may_return && hedging.stalls == 0 && now > hedging.hedged_at + HEDGE_LINGER {
            (hedging.hedges, hedging.saver) = (0, None);
        }
        // While no node can be reached, the subscription's attempts are the only ones. But writes do not wait for it: it may
        // be going to a relay, or to the one owner that has failed.
        if is_seeking {
            let mut owners = [0, 1].into_iter().map(|ahead| route.owner((hedging.hedges + ahead) % 2));
            hedging.saver = owners.find_map(|node| core.links.heard_from(node, now));
            if hedging.saver.is_none() && !self.outbox.unsaved.is_empty() {
                route.dial_two_owners(core);
            }
            return hedging.saver.filter(|_| core.clock.due(hedging.redial.until));
        }
        if hedging.saver.is_some_and(|conn| core.using(conn).is_none()) {
            hedging.hedge(core);
        }
        if hedging.saver.is_none() && core.clock.due(hedging.redial.until) {
            hedging.saver = core.dial(route.owner(hedging.hedges));
        }
        let conn = hedging.saver?;
        let is_up = core.using(conn)?;
        if core.clock.due(core.links.open[&conn].doubtful_at()) {
            hedging.hedge(core);
            core.clock.again();
            return None;
        }
        is_up.then_some(conn)
    }
}
