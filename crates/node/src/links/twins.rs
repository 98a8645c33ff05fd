//! Telling a peer from a twin: a second process that has its key.
//!
//! Only the process at the peer's address is ever read back, so an acknowledgement from any other would be a copy that
//! nobody can find. A follower therefore counts only once its boot has answered this node's own dial.
//!
//! A boot is random and never comes again. So one that has been followed by another is barred for good: the other may
//! have vouched for changes that it lacks. If it still speaks, there have been two. The one at the address then starts
//! again, which makes it read its co-owners, and the other is told to stop.

use std::{collections::VecDeque, time::Duration};

use instep_model::NodeIndex;
use instep_wire::{BootId, ConnId, Now};

use super::{LaneOf, Links, SILENCE};
use crate::{map::Lane, protocol::Message, ready::Ready};

/// How many boots of one peer are remembered in each list.
const BOOTS: usize = 64;
/// How many of the last of those each new follower is told of, since it has forgotten them if it has restarted.
const TOLD_BOOTS: usize = 4;
/// For how long the status tells of a twin, which stops within seconds.
const REPORTED_FOR: Duration = Duration::from_secs(600);

/// What a node knows of the processes that have used one peer's key.
#[derive(Default)]
pub(super) struct Identity {
    /// The boot that last answered at the address.
    at_address: Option<BootId>,
    /// The others that have asked for a stream, and whether the address has been asked since.
    claimants: VecDeque<(BootId, bool)>,
    /// Each with when it was first turned away.
    barred: VecDeque<(BootId, Option<Now>)>,
    twin_seen_at: Option<Now>,
}

/// How far a follower's word goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// It has not answered at the address since this time, when another boot had. It gets no `Pong`, since with those a
    /// twin would become whole beside the node itself.
    Doubted(Now),
    /// It may read. It is counted once it answers at the address.
    Unproven,
    Counted,
}

impl Identity {
    fn bar(&mut self, boot: BootId) {
        self.barred.truncate(BOOTS - 1);
        self.barred.push_front((boot, None));
    }

    fn set_at_address(&mut self, boot: Option<BootId>) {
        if let Some(earlier) = std::mem::replace(&mut self.at_address, boot).filter(|it| Some(*it) != boot) {
            self.bar(earlier);
        }
    }
}

impl Links {
    /// Closes the connection of a boot that is barred, and returns whether it is.
    pub fn turns_away(&mut self, ready: &mut Ready, conn: ConnId, peer: NodeIndex, boot: BootId, now: Now) -> bool {
        let is_at_address = self.conns.get(&conn).is_some_and(|(_, following)| *following);
        let has_rival_at_address = self.is_linked(peer);
        let Identity { barred, twin_seen_at, .. } = self.identities.entry(peer).or_default();
        let Some((_, since)) = barred.iter_mut().find(|(barred, _)| *barred == boot) else { return false };
        // The last frames of a process can arrive after its successor's first.
        if now >= *since.get_or_insert(now) + SILENCE && (is_at_address || has_rival_at_address) {
            tracing::error!(peer, "a second process has run with this node's key; only the one at its address goes on");
            *twin_seen_at = Some(now);
            ready.send(conn, &Message::Twin { boot, is_at_address });
        }
        self.close(ready, conn, now);
        true
    }

    /// Tells a new follower of the boots that have been barred last, if there are any.
    pub fn tell_of_barred(&self, ready: &mut Ready, conn: ConnId) {
        let last = self
            .identities
            .iter()
            .flat_map(|(peer, it)| it.barred.iter().take(TOLD_BOOTS).map(|(boot, _)| (*peer, *boot)));
        let boots = Vec::from_iter(last);
        if !boots.is_empty() {
            ready.send(conn, &Message::Barred(boots));
        }
    }

    /// Bars the boots that a peer has barred.
    pub fn hear_of_barred(&mut self, ready: &mut Ready, boots: &[(NodeIndex, BootId)], now: Now) {
        for &(peer, boot) in boots.iter().rev() {
            let identity = self.identities.entry(peer).or_default();
            if identity.barred.iter().all(|(barred, _)| *barred != boot) {
                identity.at_address.take_if(|it| *it == boot);
                identity.bar(boot);
                self.close_links_of(ready, peer, |other| other == boot, now);
            }
        }
    }

    fn close_links_of(&mut self, ready: &mut Ready, peer: NodeIndex, is_chosen: impl Fn(BootId) -> bool, now: Now) {
        let lanes = || (peer, Lane::Kept)..=(peer, Lane::Moving);
        let following = self.followers.range(lanes()).filter_map(|(_, it)| it.link.as_ref());
        let following = following.filter(|it| it.boot.is_some_and(&is_chosen)).map(|it| it.conn);
        let shipping = self.shippers.range(lanes()).filter(|(_, it)| is_chosen(it.need.boot)).map(|(_, it)| it.conn);
        for conn in Vec::from_iter(following.chain(shipping)) {
            self.close(ready, conn, now);
        }
    }

    /// Takes the boot in a `Follow`.
    pub(super) fn trust(&mut self, peer: NodeIndex, boot: BootId, now: Now) -> Trust {
        let Identity { at_address, claimants, .. } = self.identities.entry(peer).or_default();
        if *at_address == Some(boot) {
            return Trust::Counted;
        }
        if claimants.iter().all(|(claimant, _)| *claimant != boot) {
            claimants.truncate(BOOTS - 1);
            claimants.push_front((boot, false));
        }
        at_address.map_or(Trust::Unproven, |_| Trust::Doubted(now))
    }

    /// Whoever answers the `Follow` that is about to go out has outlived the claimants so far, or runs beside them.
    pub(super) fn asks_address(&mut self, (peer, lane): LaneOf) {
        let claimants = self.identities.entry(peer).or_default().claimants.iter_mut();
        for (_, is_tested) in claimants {
            *is_tested |= lane == Lane::Kept;
        }
    }

    /// Takes the boot in a `Welcome`. One lane decides, since the answers on two may overtake each other.
    pub fn found_at_address(&mut self, ready: &mut Ready, (peer, lane): LaneOf, boot: BootId, now: Now) {
        if lane != Lane::Kept {
            return;
        }
        let identity = self.identities.entry(peer).or_default();
        identity.set_at_address(Some(boot));
        for (claimant, is_tested) in std::mem::take(&mut identity.claimants) {
            if is_tested && claimant != boot {
                identity.bar(claimant);
            }
        }
        self.close_links_of(ready, peer, |other| other != boot, now);
        for it in self.shippers.values_mut().filter(|it| it.need.follower == peer) {
            it.trust = Trust::Counted;
        }
        self.changes.is_any = true;
    }

    /// Lets a follower read although its address does not answer, so that a cut in one direction does not keep it from
    /// starting. Its `Ping` shows that it has outlived the boot that was there, which therefore counts no more.
    pub(super) fn end_doubts(&mut self, ready: &mut Ready, now: Now) {
        let mut superseded = Vec::new();
        for shipper in self.shippers.values_mut() {
            if matches!(shipper.trust, Trust::Doubted(since) if now >= since + SILENCE) && shipper.is_pinged() {
                shipper.trust = Trust::Unproven;
                self.identities.entry(shipper.need.follower).or_default().set_at_address(None);
                superseded.push(shipper.need.follower);
            }
        }
        let is_superseded = |it: &&super::Shipper| it.trust == Trust::Counted && superseded.contains(&it.need.follower);
        let conns: Vec<_> = self.shippers.values().filter(is_superseded).map(|it| it.conn).collect();
        for conn in conns {
            self.close(ready, conn, now);
        }
    }

    /// Whether a second process with the peer's key has lately been seen.
    pub fn has_twin(&self, peer: NodeIndex, now: Now) -> bool {
        self.identities.get(&peer).and_then(|it| it.twin_seen_at).is_some_and(|seen| now < seen + REPORTED_FOR)
    }
}
