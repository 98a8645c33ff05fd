//! Changing the map: choose, copy, seal or withdraw, settle.
//!
//! A majority chooses the map, and later chooses between its seal and its withdrawal. All else waits only for the owners of
//! the spaces that move. The rules are [`instep_rules::Change`]. A stage spreads from whichever node enters it first.

mod entering;
pub(crate) mod former;
mod pacing;
mod views;

use std::time::Duration;

pub(crate) use entering::{Entered, enter};
use instep_model::{ClusterMap, Digest, NodeIndex};
use instep_rules::{Outcome, Stage, Witness};
use instep_store::Offset;
use instep_wire::Now;
pub(crate) use views::Compared;
use views::Views;

use crate::{
    ledger::Ledger,
    links::{Follower, LINKS_UP, Links},
    map::{Gossip, Layout, Phase, Presence, Presences},
    payloads::Lacking,
    protocol::{Message, View},
    ready::Ready,
    replication::{Replication, gossip},
    status::Transition,
};

/// Hearsay is gathered for this long for each two peers, and for a heartbeat at most. Where every node is a peer, passing on
/// each piece by itself would take messages in the cube of the cluster's size.
const GATHER: Duration = Duration::from_millis(1);
/// A node with more moves than this, as in a large cluster without groups, goes over them only on the beat.
const MANY_MOVES: usize = 256;

/// A node's part in choosing and pacing a change. It only says which layout to enter, and `entering` does the rest.
#[derive(Default)]
pub(crate) struct MapChange {
    pub views: Views,
    presences: Presences,
    /// When it may next overrule a peer that misses it. Over a cut link, the two would otherwise do nothing else.
    declare_at: Now,
    /// Whether it has heard of votes or steps since it last told its peers what it knows.
    is_untold: bool,
    /// When it may pass those on, and when it tells all again anyway.
    tell_at: Now,
    repeat_at: Now,
    /// The proposals that every link has carried. A new link begins with all.
    sent: Vec<Digest>,
    /// Where the log ended when the node had read all that this step takes. It then waits for the payloads before that.
    read_at: Option<Offset>,
}

/// A node that has lost its disk may have voted before. Its witnesses know, so it first hears from all of them.
fn may_vote(ledger: &Ledger, replication: &Replication) -> bool {
    ledger.layout.map.node(ledger.me()).is_some()
        && Witness::allow_voting(ledger.peers().map(|peer| replication.groups().witness(ledger, peer)))
}

fn is_under_way(ledger: &Ledger) -> bool {
    ledger.confirmed && (ledger.layout.extra_lane().is_some() || !ledger.agreement.proposals.is_empty())
}

impl MapChange {
    /// Forgets what held for the last stage, and tells the followers of the new one. They have its `earlier_maps`.
    pub fn enter_stage(
        &mut self,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        earlier_maps: &[Digest],
    ) {
        let frame = Message::Entered(Box::new(View::of(ledger, &[earlier_maps, &self.sent].concat()))).frame();
        for (_, conn) in replication.links().kept_shippers() {
            ready.send_frame(conn, frame.clone());
        }
        *self = Self { sent: std::mem::take(&mut self.sent), ..Self::default() };
    }

    /// Takes whatever step has become possible. Returns the layout to enter, if it is time.
    /// `lacking` has the payloads that the log lacks, and its end.
    pub fn advance(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        lacking: (&Lacking, Offset),
        beat: bool,
        now: Now,
    ) -> Option<Layout> {
        if !is_under_way(ledger) || ledger.is_removed() || !beat && ledger.topology().moves.len() > MANY_MOVES {
            return None;
        }
        let has_finished = self.report(ledger, replication, lacking, now);
        let has_voted = self.vote(ledger, replication);
        // The vote may have ended a step, so that the next is due.
        ready.busy |= has_voted;
        if has_finished || has_voted {
            ready.persist_ledger();
            self.gossip_and_pause(ledger, ready, replication, now);
        }
        self.next_layout(ledger)
    }

    /// Notes how this node and the parties to its moves are doing. Returns whether it has just finished the step.
    fn report(
        &mut self,
        ledger: &mut Ledger,
        replication: &Replication,
        (lacking, log_end): (&Lacking, Offset),
        now: Now,
    ) -> bool {
        let (me, is_sealed) = (ledger.me(), ledger.layout.is_sealed());
        if !ledger.topology().is_party() {
            ledger.settled = is_sealed;
            return false;
        }
        self.is_untold |= pacing::note_missed(&mut self.presences, ledger, replication.links(), now);
        let own = pacing::own_presence(ledger, replication, now);
        if now >= self.declare_at && self.presences.declare(me, own) {
            self.declare_at = now + replication.links().rhythm.heartbeat();
            self.is_untold = true;
        }
        let had_finished = if is_sealed { ledger.settled } else { ledger.agreement.done.contains(&me) };
        let has_read = !had_finished && pacing::has_read_step(ledger, replication, now);
        self.read_at = has_read.then(|| self.read_at.unwrap_or(log_end));
        let has_finished = self.read_at.is_some_and(|end| lacking.has_all_under_next_map(ledger, end));
        if has_finished {
            ledger.settled = is_sealed;
            ledger.agreement.done.insert(me);
        }
        has_finished
    }

    /// Casts the next vote, if one is due. A proposal that has come during a change waits for the end of that.
    fn vote(&self, ledger: &mut Ledger, replication: &Replication) -> bool {
        let me = ledger.me();
        match ledger.layout.phase {
            Phase::Steady { .. } | Phase::Withdrawn { .. } => {
                may_vote(ledger, replication) && ledger.agreement.vote(me, &ledger.layout.map)
            }
            Phase::Copying { .. } => {
                let favourite = match ledger.ending.withdrawal {
                    Some(_) => Outcome::Withdrawal,
                    None if pacing::may_seal(ledger, &self.presences) => Outcome::Seal,
                    None => return false,
                };
                may_vote(ledger, replication) && ledger.ending.votes.vote(me, ledger.layout.map.nodes.len(), favourite)
            }
            Phase::Sealed { .. } => false,
        }
    }

    fn next_layout(&self, ledger: &Ledger) -> Option<Layout> {
        let (layout, map) = (&ledger.layout, &ledger.layout.map);
        let stage = match layout.phase {
            Phase::Steady { .. } | Phase::Withdrawn { .. } => {
                let next = ledger.agreement.chosen(map)?.clone();
                return Some(Layout { map: map.clone(), phase: Phase::Copying { next } });
            }
            Phase::Copying { .. } => Stage::Copying,
            // One that leaves waits for two that stay, since it may be switched off after this.
            Phase::Sealed { .. } if map.node(ledger.me()).is_none() => return None,
            Phase::Sealed { .. } => pacing::may_go_on(ledger, &self.presences).then_some(Stage::Sealed)?,
        };
        let chosen = ledger.ending.votes.chosen(map.nodes.len());
        match ledger.topology().change.next(stage, chosen, |node| ledger.agreement.done.contains(&node))? {
            Stage::Sealed => {
                Some(Layout { map: layout.target().clone(), phase: Phase::Sealed { previous: map.clone() } })
            }
            Stage::Withdrawn => layout.withdrawn(ledger.ending.withdrawal.as_ref()?),
            Stage::Ended => Some(Layout::steady(map.clone(), pacing::unfinished(ledger).next().is_none())),
            Stage::Before | Stage::Copying => None,
        }
    }

    /// Follow it with [`MapChange::pass_on_hearsay`].
    pub fn hear(&mut self, ledger: &mut Ledger, sender: Witness, gossip: Gossip) {
        let Gossip { newest, proposals, votes, progress } = gossip;
        if let Some(error) = proposals.iter().find_map(|map| map.check_known().err()) {
            return tracing::warn!(%error, "taking no part in a change of map");
        }
        self.is_untold |= newest == ledger.layout.target().version && ledger.agreement.merge(sender, proposals, &votes);
        if progress.stage != ledger.layout.stage() {
            return;
        }
        let Ledger { agreement, ending, layout, .. } = ledger;
        let before = (agreement.done.len(), ending.withdrawal.is_some());
        agreement.done.extend(progress.done);
        if progress.withdrawal.is_none_or(|signature| ending.note_withdrawal(layout, signature)) {
            self.is_untold |= ending.votes.hear(sender, &progress.votes);
        }
        self.is_untold |= self.presences.merge(progress.presences);
        self.is_untold |= before != (agreement.done.len(), ending.withdrawal.is_some());
    }

    /// Passes on what the node has heard, so that it reaches those that are not the sender's peers.
    pub fn pass_on_hearsay(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication, now: Now) {
        // Votes are told again and again, since a peer takes none while its pledges leave this node out.
        if self.is_untold && now >= self.tell_at || is_under_way(ledger) && now >= self.repeat_at {
            self.gossip_and_pause(ledger, ready, replication, now);
        }
    }

    fn gossip_and_pause(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication, now: Now) {
        let peers = ledger.topology().peers.len() as u32;
        self.repeat_at = now + replication.links().rhythm.heartbeat();
        self.tell_at = self.repeat_at.min(now + GATHER * (peers * peers / 2));
        self.gossip(ledger, ready, replication);
    }

    /// The peers that this step goes on without, and that others had missed well before this node did.
    pub fn earlier_absentees(&self, ledger: &Ledger, links: &Links, now: Now) -> Vec<NodeIndex> {
        let away = ledger.topology().parties.iter().filter(|peer| self.presences.of(**peer) == Some(Presence::Away));
        away.copied().filter(|peer| links.absence(*peer, now) + LINKS_UP < pacing::PATIENCE).collect()
    }

    /// When hearsay is next due, if it cannot wait for the beat.
    pub fn next_wake(&self) -> Option<Now> {
        self.is_untold.then_some(self.tell_at)
    }

    pub fn gossip(&mut self, ledger: &mut Ledger, ready: &mut Ready, replication: &Replication) {
        self.is_untold = false;
        let sent = std::mem::replace(&mut self.sent, ledger.agreement.proposals.keys().copied().collect());
        let [to_witness, to_other] =
            [Witness::Read, Witness::No].map(|to| gossip(ledger, ready, to, &sent, self.presences.clone()).frame());
        for (peer, conn) in replication.links().kept_shippers() {
            let is_witness = replication.groups().witness(ledger, peer) != Witness::No;
            ready.send_frame(conn, if is_witness { to_witness.clone() } else { to_other.clone() });
        }
    }

    /// Takes an operator's withdrawal of the change that is under way, or says why not.
    pub fn withdraw(
        &mut self,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        map: ClusterMap,
    ) -> Result<(), String> {
        let version = ledger.layout.target().version;
        match ledger.layout.phase {
            _ if ledger.layout.map == map => Ok(()),
            Phase::Steady { .. } | Phase::Withdrawn { .. } => Err("no change of map is under way".into()),
            Phase::Sealed { .. } => Err(format!("the change to version {version} is sealed, and can only be finished")),
            Phase::Copying { .. } if ledger.ending.note_withdrawal(&ledger.layout, map.signature) => {
                ready.persist_ledger();
                self.gossip(ledger, ready, replication);
                Ok(())
            }
            Phase::Copying { .. } => {
                Err(format!("the map is not a signed withdrawal of the change to version {version}"))
            }
        }
    }

    /// The change that is under way. `copied_bytes` tells how much has come of the copies that a peer is giving.
    pub fn status(
        &self,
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
        let parties = ledger.topology().old_owners.union(&ledger.topology().new_owners);
        let is_unfit = |node: &NodeIndex| !layout.is_sealed() && self.presences.of(*node) != Some(Presence::Fit);
        Some(Transition {
            target: layout.target().clone(),
            sealed: layout.is_sealed(),
            waiting_for: pacing::unfinished(ledger).collect(),
            done_bytes: followers().map(done).sum(),
            total_bytes: followers().map(|follower| follower.peer_end).sum(),
            unfit: parties.copied().filter(is_unfit).collect(),
            is_withdrawing: ledger.ending.withdrawal.is_some(),
        })
    }
}
