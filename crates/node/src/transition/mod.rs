//! Changing the map: choose, copy, seal, settle.
//!
//! Only the choice needs a majority. Each later step is safe whenever any one node takes it, and spreads from there,
//! since two nodes exchange logs only at the same stage. The waits here are for availability, not for safety.

mod entering;

use std::{collections::BTreeSet, time::Duration};

pub(crate) use entering::{Entered, enter};
use instep_model::{DeviceId, Digest, NodeIndex, NodeInfo};
use instep_rules::Witness;
use instep_wire::Now;

use crate::{
    ledger::Ledger,
    links::{Follower, LINKS_UP, Rhythm},
    map::{Gossip, Lane, Layout, Past, Phase, QUORUM},
    payloads::Lacking,
    protocol::View,
    ready::Ready,
    replication::{Replication, gossip},
    status::Transition,
};

/// How long a step waits for one node that cannot be reached. That node later recovers as if it had lost its disk.
const PATIENCE: Duration = Duration::from_secs(30);

/// A node's part in choosing and pacing a change. It only says which layout to enter, and `entering` does the rest.
#[derive(Default)]
pub(crate) struct MapChange {
    /// Whether it has heard of votes or steps since it last told its peers what it knows.
    is_untold: bool,
    tell_at: Now,
    /// The proposals that every link has carried. A new link begins with all.
    sent: Vec<Digest>,
    /// Peers that have the same guess at the layout, and nothing better.
    guessing: BTreeSet<NodeIndex>,
    /// The peers seen at a stage without this node.
    departure_known_to: BTreeSet<NodeIndex>,
}

/// What a peer's view has shown.
pub(crate) struct Compared {
    /// Whether the sender is a node of this cluster.
    pub is_node: bool,
    /// Whether it shows that every node has lost all that it had.
    pub has_lost_all: bool,
    /// The layout to enter now.
    pub enter: Option<Layout>,
}

impl MapChange {
    /// Finds out whether a peer's layout is later.
    pub fn compare_views(&mut self, ledger: &mut Ledger, sender: DeviceId, theirs: &View) -> Compared {
        let is_later = match ledger.confirmed {
            true => theirs.layout.stage() > ledger.layout.stage(),
            // The file may have a map that is only proposed, or that a restore has undone.
            false => {
                theirs.layout.index_of(&ledger.id).is_some()
                    || theirs.layout.target().version >= ledger.layout.map.version
            }
        };
        let known = ledger.layout.index_of(&sender);
        let is_genuine = || {
            theirs.layout.is_signed_by(&ledger.layout.map.admin)
                && (known.is_some() || theirs.layout.index_of(&sender).is_some())
        };
        if theirs.confirmed && is_later && is_genuine() {
            // One that has slept through several maps may know only one node that is left.
            let witnesses = ledger.peers().filter(|peer| theirs.layout.target().node(*peer).is_some()).count();
            if theirs.layout.index_of(&ledger.id).is_some() || witnesses < QUORUM || self.may_depart(known) {
                return Compared { is_node: true, has_lost_all: false, enter: Some(theirs.layout.clone()) };
            }
            return Compared { is_node: true, has_lost_all: false, enter: None };
        }
        let is_node = known.is_some() || is_genuine();
        if let Some(peer) = known.filter(|_| !ledger.confirmed)
            && self.all_guess_alike(ledger, peer, theirs)
        {
            // Only a map after the first is guessed at, so the cluster has run, and every node has lost all that it had.
            return Compared { is_node, has_lost_all: true, enter: Some(ledger.layout.clone()) };
        }
        Compared { is_node, has_lost_all: false, enter: None }
    }

    /// Notes a peer's guess at the layout. Returns whether every node has nothing but the same guess, as after the
    /// loss of all disks, which makes it true.
    fn all_guess_alike(&mut self, ledger: &Ledger, peer: NodeIndex, theirs: &View) -> bool {
        if !theirs.confirmed && theirs.layout.map.hash() == ledger.layout.map.hash() {
            self.guessing.insert(peer);
        }
        ledger.peers().all(|peer| self.guessing.contains(&peer))
    }

    /// Notes a `peer` at a stage without this node. A node that has departed tells nobody and may be switched off, so it
    /// waits for two: if the only one lost its disk, the rest would go on waiting for this node.
    fn may_depart(&mut self, peer: Option<NodeIndex>) -> bool {
        self.departure_known_to.extend(peer);
        self.departure_known_to.len() >= QUORUM
    }

    /// Forgets what held for the stage that is ending.
    pub fn leave_stage(&mut self) {
        self.departure_known_to.clear();
    }

    /// Takes whatever step has become possible. Returns the layout to enter, if it is time.
    pub fn advance(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        lacking: &Lacking,
        now: Now,
    ) -> Option<Layout> {
        let has_joined = replication.groups().has_joined(ledger);
        if !ledger.confirmed || ledger.layout.extra_lane().is_none() && ledger.agreement.proposals.is_empty() {
            return None;
        }
        // A node that has lost its disk may have voted before. Its peers know, so it first hears from all of them.
        let (me, voters) = (ledger.index, ledger.layout.target());
        let may_vote = has_joined
            && !ledger.agreement.proposals.is_empty()
            && voters.node(me).is_some()
            && Witness::allow_voting(ledger.peers().map(|peer| replication.groups().witness(ledger, peer)));
        let mut news = may_vote && ledger.agreement.vote(me, voters);
        // The vote may have ended a step, so that the next is due.
        ready.busy |= news;
        if !ledger.settled && has_finished_step(ledger, replication, lacking, now) {
            news |= note_if_new(ledger, replication, now);
            ledger.settled = ledger.layout.is_sealed();
            news |= ledger.agreement.done.insert(me) || ledger.settled;
        }
        if news {
            ready.persist_ledger();
            self.gossip(ledger, ready, replication);
        }
        next_layout(ledger, replication, now)
    }

    /// Follow it with [`MapChange::pass_on_hearsay`].
    pub fn hear(&mut self, ledger: &mut Ledger, sender: Witness, gossip: Gossip) {
        if let Some(error) = gossip.proposals.iter().find_map(|map| map.check_known().err()) {
            return tracing::warn!(%error, "taking no part in a change of map");
        }
        self.is_untold |= gossip.newest == ledger.layout.target().version && ledger.agreement.merge(sender, gossip);
    }

    /// Each node tells all others of its own steps, so passing those on only makes up for missing links. Passing on each
    /// by itself would take messages in the cube of the cluster's size.
    pub fn pass_on_hearsay(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication, now: Now) {
        // Votes are told again and again, since a peer takes none while its pledges leave this node out.
        if (self.is_untold || !ledger.agreement.proposals.is_empty()) && now >= self.tell_at {
            self.tell_at = now + Rhythm::of(&ledger.layout).heartbeat();
            self.gossip(ledger, ready, replication);
        }
    }

    pub fn gossip(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication) {
        self.is_untold = false;
        let sent = std::mem::replace(&mut self.sent, ledger.agreement.proposals.keys().copied().collect());
        let [to_witness, to_other] = [Witness::Read, Witness::No].map(|to| gossip(ledger, ready, to, &sent).frame());
        for ((peer, _), shipper) in replication.links().shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept) {
            let is_witness = replication.groups().witness(ledger, *peer) != Witness::No;
            ready.send_frame(shipper.conn, if is_witness { to_witness.clone() } else { to_other.clone() });
        }
    }
}

/// An empty node has to assume that it has lost its disk, and would wait for ever for a peer that was dead before it
/// joined. But it has no part in any save, vote or pledge until two old nodes have sealed for good. So once it has found
/// all but one of them still copying, it has lost nothing, whatever disks it has had. Returns whether that is news.
fn note_if_new(ledger: &mut Ledger, replication: &mut Replication, now: Now) -> bool {
    let is_joining = !ledger.layout.is_sealed() && ledger.layout.origin().node(ledger.index).is_none();
    let news = is_joining && !ledger.owed.is_empty();
    if news {
        ledger.owed.clear();
        ledger.review_loss();
    }
    if is_joining && ledger.owed.is_empty() {
        replication.begin_whole(ledger, now);
    }
    news
}

/// Whether this node has read every old node but at most one that is out of reach, and has their payloads.
fn has_finished_step(ledger: &Ledger, replication: &Replication, lacking: &Lacking, now: Now) -> bool {
    let standing = replication.groups().standing();
    let is_old = |node: &NodeIndex| ledger.layout.origin().node(*node).is_some();
    let has_read = |node: NodeIndex| match ledger.layout.phase {
        Phase::Steady { .. } => false,
        Phase::Copying { .. } => node == ledger.index || replication.groups().has_read_lane((node, Lane::Copy)),
        Phase::Sealed { .. } if node == ledger.index => standing.seal.is_firm() && !standing.awaited.iter().any(is_old),
        Phase::Sealed { .. } => {
            [Lane::Kept, Lane::Moving].iter().all(|lane| standing.seal.reads.contains(&(node, *lane)))
        }
    };
    let old = ledger.layout.origin().nodes.iter().map(|node| node.index);
    let read_enough = match old.filter(|node| !has_read(*node)).collect::<Vec<_>>()[..] {
        [] => true,
        // Beside a node that has lost data, the absent one may have the only copy of a change. If it is itself
        // all that leaves a space, the other two owners stay, and have read it or hold each other's notes.
        [absent] => {
            let own = is_old(&ledger.index).then_some(standing.seal.past).filter(|_| ledger.layout.is_sealed());
            let worst = standing.seal.doubted.iter().map(|(_, past)| *past).chain(own).max().unwrap_or_default();
            let is_leaving = ledger.layout.target().node(absent).is_none();
            let is_spare = match worst {
                Past::Whole => ledger.layout.is_sealed() || !(ledger.lossy && is_old(&ledger.index)),
                Past::Unproven => is_leaving && ledger.layout.moves_one_owner_at_most(),
                Past::Lost => false,
            };
            let is_away = replication.links().absence(absent, now) >= LINKS_UP
                || is_leaving && replication.groups().is_cut_off_at_seal(ledger, absent, now);
            is_away && is_spare || replication.is_gone(ledger, absent, now)
        }
        _ => false,
    };
    read_enough && !replication.links().is_withholding() && lacking.has_all_under_next_map(ledger)
}

/// The nodes of the new map that have not finished the current step.
fn waiting_for(ledger: &Ledger) -> Vec<NodeIndex> {
    let nodes = ledger.layout.target().nodes.iter().map(|node| node.index);
    nodes.filter(|node| !ledger.agreement.done.contains(node)).collect()
}

fn next_layout(ledger: &Ledger, replication: &Replication, now: Now) -> Option<Layout> {
    let (layout, agreement) = (&ledger.layout, &ledger.agreement);
    let waiting = waiting_for(ledger);
    // A new node may simply not have been started yet. Only a further proposal says that it is not coming.
    let can_spare = |node: NodeIndex| match agreement.proposals.is_empty() {
        true => layout.origin().node(node).is_some() && replication.links().absence(node, now) >= PATIENCE,
        false => replication.links().absence(node, now) >= LINKS_UP,
    };
    let may_go_on = waiting.len() <= 1 && waiting.iter().all(|node| can_spare(*node));
    let map = layout.map.clone();
    match &layout.phase {
        Phase::Steady { .. } => {
            agreement.chosen(&map).cloned().map(|next| Layout { map, phase: Phase::Copying { next } })
        }
        Phase::Copying { next } => {
            // A node that starts around the seal does not count for the spaces that it leaves. With a second one
            // away, those would stop, where before the seal they can go on.
            // A new node that misses the seal would need that second one too, if that stays.
            let is_unfit =
                |node: &&NodeInfo| !replication.groups().is_fit_to_seal(ledger, replication.links(), node.index, now);
            let may_seal = may_go_on && [&map, next].iter().all(|it| it.nodes.iter().filter(is_unfit).count() <= 1);
            may_seal.then(|| Layout { map: next.clone(), phase: Phase::Sealed { previous: map } })
        }
        Phase::Sealed { .. } if map.node(ledger.me()).is_none() => None,
        Phase::Sealed { .. } => may_go_on.then(|| Layout::steady(map, waiting.is_empty())),
    }
}

/// The change that is under way. `copied_bytes` tells how much has come of the copies that a peer is giving.
pub(crate) fn status(
    ledger: &Ledger,
    replication: &Replication,
    copied_bytes: impl Fn(NodeIndex) -> u64,
) -> Option<Transition> {
    let layout = &ledger.layout;
    let lane = layout.extra_lane()?;
    let followers = || replication.links().followers.values().filter(|follower| follower.lane == lane);
    let done = |follower: &Follower| match follower.withheld.is_empty() {
        true => follower.peer_end - follower.behind_bytes(),
        false => follower.peer_end.min(copied_bytes(follower.peer)),
    };
    Some(Transition {
        target: layout.target().clone(),
        sealed: layout.is_sealed(),
        waiting_for: waiting_for(ledger),
        done_bytes: followers().map(done).sum(),
        total_bytes: followers().map(|follower| follower.peer_end).sum(),
        unfit: Vec::new(),
        is_withdrawing: false,
    })
}
