//! Keeping the nodes of a changed table connected without any one zone, as those of a new table are.
//!
//! Nodes link only to their co-owners, and votes on a map travel over those links. Where a change would leave a gap, the
//! narrowest range that there is gets owners on both sides of it. Such a *bridge* has next to no chance of holding a space,
//! so it costs links and no copying. It is an ordinary range, and nodes need no rule for it.

use std::collections::{BTreeMap, BTreeSet};

use super::connectivity::{Parts, Triple, number_zones, outages, spans};
use super::pieces::{Owners, Piece, Spaces, newcomers, with_seat_given};
use super::{ClusterMap, NodeIndex};

pub const BRIDGE_WIDTH: u64 = 1;

impl ClusterMap {
    /// Cuts bridges off the `pieces`, which are to be this map's table after that of the map `before`.
    pub(super) fn bridge(&self, pieces: &mut Vec<Piece>, before: &Self, absent: &BTreeSet<NodeIndex>) {
        // Spaces outside the table link all nodes of different zones.
        if !before.is_all_in_groups() {
            return;
        }
        let site = Site {
            map: self,
            before,
            absent,
            places: self.nodes.iter().map(|node| node.index).zip(0..).collect(),
            zone_of: number_zones(self),
            zones: self.zones_of_a_space(),
        };
        // A pin may go with any later map, so nothing rests on one.
        let ranges = pieces.iter().filter(|piece| piece.width() > 0);
        let mut groups = Vec::from_iter(ranges.filter_map(|piece| site.as_group(piece.owners)));
        for lost in outages(&site.zone_of) {
            let mut parts = Parts::new(&site.zone_of, &groups, lost);
            while parts.count() > 1
                && let Some(bridge) = site.best_bridge(pieces, &mut parts)
            {
                let rest = pieces[bridge.piece].split_off(BRIDGE_WIDTH);
                pieces[bridge.piece].owners = bridge.owners;
                pieces.extend(rest);
                parts.join(bridge.group);
                groups.push(bridge.group);
            }
        }
    }
}

/// Lesser ones are better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Bridge {
    /// Whether it makes a move in which no node leaves or joins the cluster.
    involves_bystanders: bool,
    new_owners: usize,
    /// How many pieces its owners have already.
    seats: usize,
    piece: usize,
    owners: Owners,
    group: Triple,
}

struct Site<'a> {
    map: &'a ClusterMap,
    before: &'a ClusterMap,
    absent: &'a BTreeSet<NodeIndex>,
    places: BTreeMap<NodeIndex, usize>,
    zone_of: Vec<usize>,
    /// How many zones each group has to span.
    zones: usize,
}

impl Site<'_> {
    /// The places of these nodes, if they may be a group.
    fn as_group(&self, owners: Owners) -> Option<Triple> {
        let [a, b, c] = owners.map(|owner| self.places.get(&owner).copied());
        let group = [a?, b?, c?];
        spans(&self.zone_of, group, self.zones).then_some(group)
    }

    /// Pieces that move anyway are tried first, since they are few and nearly always do.
    fn best_bridge(&self, pieces: &[Piece], parts: &mut Parts) -> Option<Bridge> {
        let mut seats = vec![0; self.zone_of.len()];
        for node in pieces.iter().filter_map(|piece| self.as_group(piece.owners)).flatten() {
            seats[node] += 1;
        }
        let with_old_owners = pieces.iter().enumerate().filter_map(|(at, piece)| match piece.spaces {
            Spaces::Range { from, width } if width > BRIDGE_WIDTH => Some((at, self.before.owners_at(from as u32)?)),
            _ => None,
        });
        let (moving, still): (Vec<_>, Vec<_>) =
            with_old_owners.partition(|(at, old)| newcomers(*old, pieces[*at].owners).next().is_some());
        [moving, still].into_iter().find_map(|among| {
            let bridges = among.into_iter().flat_map(|(at, old)| self.bridges(at, old, pieces[at].owners, &seats));
            bridges.filter(|bridge| parts.are_joined_by(bridge.group)).min()
        })
    }

    /// All that differ in one seat at most from a piece's `old` or `planned` owners, and ask no more of the nodes.
    fn bridges(&self, piece: usize, old: Owners, planned: Owners, seats: &[usize]) -> impl Iterator<Item = Bridge> {
        let can_move = old.iter().filter(|owner| self.absent.contains(owner)).count() <= 1;
        let most_new_owners = newcomers(old, planned).count().max(can_move.into());
        let vacated = [old, planned].into_iter().flat_map(|owners| owners.map(|seat| (owners, seat)));
        let refilled =
            vacated.flat_map(|(owners, seat)| self.places.keys().map(move |to| with_seat_given(owners, seat, *to)));
        refilled.filter_map(move |owners| {
            let group = self.as_group(owners)?;
            let new_owners = newcomers(old, owners).count();
            if new_owners > most_new_owners || newcomers(old, owners).any(|node| self.absent.contains(&node)) {
                return None;
            }
            let has_leaver = old.iter().any(|node| self.map.node(*node).is_none());
            let has_joiner = owners.iter().any(|node| self.before.node(*node).is_none());
            let involves_bystanders = new_owners > 0 && !has_leaver && !has_joiner;
            let seats = group.iter().map(|node| seats[*node]).sum();
            Some(Bridge { involves_bystanders, new_owners, seats, piece, owners, group })
        })
    }
}
