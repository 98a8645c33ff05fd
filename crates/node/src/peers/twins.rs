//! Telling a peer from a twin: a second process that has its key.
//!
//! Only the process at the peer's address is ever read back, so an acknowledgement from any other would be a copy that
//! nobody can find. A follower therefore counts only once its boot has answered this node's own dial.
//!
//! A boot is random and never comes again. So one that has been followed by another is barred for good: the other may
//! have vouched for changes that it lacks. If it still speaks, there are two, and it is told to stop.

use std::{collections::VecDeque, time::Duration};

use instep_model::NodeIndex;
use instep_wire::{BootId, ConnId, Now};

use super::{LaneOf, Peers, SILENCE};
use crate::{Output, layout::Lane, message::Message, shared::Shared};

/// How many boots of one peer are remembered in each list.
const BOOTS: usize = 64;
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

impl Peers {
    /// Closes the connection of a boot that is barred, and returns whether it is.
    pub(super) fn turns_away(&mut self, shared: &mut Shared, conn: ConnId, peer: NodeIndex, boot: BootId) -> bool {
        let Identity { barred, twin_seen_at, .. } = self.identities.entry(peer).or_default();
        let Some((_, since)) = barred.iter_mut().find(|(barred, _)| *barred == boot) else { return false };
        // The last frames of a process can arrive after its successor's first.
        if shared.now >= *since.get_or_insert(shared.now) + SILENCE {
            tracing::error!(peer, "a second process runs with this node's key; it is not counted, and is told to stop");
            *twin_seen_at = Some(shared.now);
            shared.send(conn, &Message::Twin(boot));
        }
        shared.outputs.push_back(Output::Close { conn });
        self.closed(shared, conn);
        true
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
        claimants.for_each(|(_, is_tested)| *is_tested |= lane == Lane::Kept);
    }

    /// Takes the boot in a `Welcome`. One lane decides, since the answers on two may overtake each other.
    pub(super) fn found_at_address(&mut self, shared: &mut Shared, (peer, lane): LaneOf, boot: BootId) {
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
        let links = self.followers.values().filter(|it| it.peer == peer).filter_map(|it| it.link.as_ref());
        let mut others: Vec<_> = links.filter(|it| it.boot.is_some_and(|it| it != boot)).map(|it| it.conn).collect();
        for shipper in self.shippers.values_mut().filter(|it| it.need.follower == peer) {
            match shipper.need.boot == boot {
                true => shipper.trust = Trust::Counted,
                false => others.push(shipper.conn),
            }
        }
        others.into_iter().for_each(|conn| self.close(shared, conn));
        self.has_news = true;
    }

    /// Lets a follower read although its address does not answer, so that a cut in one direction does not keep it from
    /// starting. Its `Ping` shows that it has outlived the boot that was there, which therefore counts no more.
    pub(super) fn end_doubts(&mut self, shared: &mut Shared) {
        let mut superseded = Vec::new();
        for shipper in self.shippers.values_mut() {
            if matches!(shipper.trust, Trust::Doubted(since) if shared.now >= since + SILENCE) && shipper.is_pinged() {
                shipper.trust = Trust::Unproven;
                self.identities.entry(shipper.need.follower).or_default().set_at_address(None);
                superseded.push(shipper.need.follower);
            }
        }
        let is_superseded = |it: &&super::Shipper| it.trust == Trust::Counted && superseded.contains(&it.need.follower);
        let conns: Vec<_> = self.shippers.values().filter(is_superseded).map(|it| it.conn).collect();
        conns.into_iter().for_each(|conn| self.close(shared, conn));
    }

    /// Whether a second process with the peer's key has lately been seen.
    pub fn has_twin(&self, peer: NodeIndex, now: Now) -> bool {
        self.identities.get(&peer).and_then(|it| it.twin_seen_at).is_some_and(|seen| now < seen + REPORTED_FOR)
    }
}
