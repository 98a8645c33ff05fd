//! Fitting a table to other nodes, while moving as little as can be.
//!
//! The ranges are cut into *slices*, and in each slice at most one seat changes hands: that of a node which leaves, or one
//! that a new node takes over. So no space is copied but to fill a seat, and none has two new owners at once, unless two
//! of its owners leave or the cluster grows by over half. A node that replaces one of its own zone gets just that node's seats.
//!
//! Finer slices even out the load, but each further set of owners gives its nodes more peers. So a table is cut only while it
//! has few sets. The journal's `placement-table.md` has the figures.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::pieces::{ALL, Owners, Piece, Spaces, as_set, with_seat_given};
use super::{ClusterMap, Heirs, NodeIndex, OWNERS, table::count_zones};
use crate::SpaceId;

/// A table may have as many sets of owners as nodes, and so many more. Six nodes can then have all of their twenty.
const SPARE_SETS: usize = 14;
/// Homes move until no two co-owners' differ by more than the mean, divided by this.
const HOME_TOLERANCE: u64 = 4;

/// Pieces that have the same owners, whoever is their home, and that move together.
struct Slice {
    pieces: Vec<Piece>,
    has_moved: bool,
}

impl Slice {
    fn owners(&self) -> Owners {
        self.pieces[0].owners
    }

    fn width(&self) -> u64 {
        self.pieces.iter().map(Piece::width).sum()
    }

    /// Gives its second half.
    fn halve(&mut self) -> Self {
        let (mut wanted, mut pieces) = (self.width() / 2, Vec::new());
        while wanted > 0 {
            let last = self.pieces.last_mut().expect("half of a slice stays");
            let taken = last.split_off(last.width().saturating_sub(wanted)).or_else(|| self.pieces.pop());
            wanted -= taken.iter().map(Piece::width).sum::<u64>();
            pieces.extend(taken);
        }
        pieces.reverse();
        Self { pieces, has_moved: self.has_moved }
    }
}

impl ClusterMap {
    /// Fits the table, which is still that of the map `before`, to this map's nodes.
    pub(super) fn regroup(&mut self, before: &Self, absent: &BTreeSet<NodeIndex>, heirs: &Heirs) {
        let only_in = |map: &Self, other: &Self| {
            Vec::from_iter(map.nodes.iter().map(|node| node.index).filter(|node| other.node(*node).is_none()))
        };
        let (mut leaving, mut joining) = (only_in(before, self), only_in(self, before));
        if self.groups.is_empty() || leaving.is_empty() && joining.is_empty() {
            return;
        }
        let mut plan = Plan::new(self, absent);
        for (old, new) in heirs {
            plan.replace(*old, *new);
            leaving.retain(|node| node != old);
            joining.retain(|node| node != new);
        }
        leaving.retain(|old| {
            let is_alike = |new: &NodeIndex| self.node(*new).map(|it| &it.zone) == before.node(*old).map(|it| &it.zone);
            let Some(at) = joining.iter().position(is_alike) else { return true };
            plan.replace(*old, joining.remove(at));
            false
        });
        for old in &leaving {
            plan.remove(*old);
        }
        plan.span_zones();
        plan.add(&joining);
        let mut pieces = Vec::from_iter(plan.slices.into_iter().flat_map(|slice| slice.pieces));
        if !leaving.is_empty() || !joining.is_empty() {
            even_out_homes(&mut pieces, self.nodes.len());
        }
        self.write_table(pieces);
    }

    /// Pins those of the `spaces` that no group has, and that would otherwise not stay with their owners or go to their `heirs`.
    pub(super) fn pin_inherited(&mut self, before: &Self, heirs: &Heirs, spaces: impl IntoIterator<Item = SpaceId>) {
        let pin = |space: SpaceId| {
            let owners = before.owners(&space).map(|old| *heirs.get(&old).unwrap_or(&old));
            let nodes = owners.iter().map(|owner| self.node(*owner)).collect::<Option<Vec<_>>>()?;
            let is_astray = self.group_of(&space).is_none() && as_set(self.owners(&space)) != as_set(owners);
            (is_astray && count_zones(nodes) == self.zones_of_a_space())
                .then_some(Piece { spaces: Spaces::Pin(space), owners })
        };
        let pins = Vec::from_iter(spaces.into_iter().filter(|_| !heirs.is_empty()).filter_map(pin));
        if !pins.is_empty() {
            self.write_table(self.pieces().chain(pins).collect());
        }
    }
}

/// Who is to own what.
struct Plan<'a> {
    map: &'a ClusterMap,
    /// The nodes that are down, and so could not copy anything.
    absent: &'a BTreeSet<NodeIndex>,
    /// How many zones each slice has to span.
    zones: usize,
    slices: Vec<Slice>,
    /// The width that each node owns.
    loads: BTreeMap<NodeIndex, u64>,
}

impl<'a> Plan<'a> {
    fn new(map: &'a ClusterMap, absent: &'a BTreeSet<NodeIndex>) -> Self {
        let mut loads = BTreeMap::from_iter(map.nodes.iter().map(|node| (node.index, 0)));
        let mut by_owners = BTreeMap::<_, Vec<_>>::new();
        for piece in map.pieces() {
            by_owners.entry(as_set(piece.owners)).or_default().push(piece);
            for owner in piece.owners {
                *loads.entry(owner).or_default() += piece.width();
            }
        }
        let slices = by_owners.into_values().map(|pieces| Slice { pieces, has_moved: false }).collect();
        Self { map, absent, zones: map.zones_of_a_space(), slices, loads }
    }

    fn give_seat(&mut self, slice: usize, from: NodeIndex, to: NodeIndex) {
        let slice = &mut self.slices[slice];
        for piece in &mut slice.pieces {
            piece.owners = with_seat_given(piece.owners, from, to);
        }
        slice.has_moved = true;
        self.loads.entry(from).and_modify(|load| *load -= slice.width());
        self.loads.entry(to).and_modify(|load| *load += slice.width());
    }

    /// A node that is leaving counts for none.
    fn zones_of(&self, owners: Owners) -> usize {
        count_zones(owners.iter().filter_map(|owner| self.map.node(*owner)))
    }

    fn slices_of(&self, node: NodeIndex) -> Vec<usize> {
        (0..self.slices.len()).filter(|at| self.slices[*at].owners().contains(&node)).collect()
    }

    /// Halves the widest of the chosen slices, for as long as each could become a set of owners, or one is far wider than most.
    fn cut(&mut self, is_chosen: impl Fn(&Self, &Slice) -> bool) {
        let most = self.map.nodes.len() + SPARE_SETS;
        let mean = ALL / most as u64;
        loop {
            let least = if self.slices.len() < most { mean } else { mean + mean / 2 };
            let chosen = self.slices.iter().enumerate().filter(|(_, slice)| is_chosen(self, slice));
            let widest = chosen.map(|(at, slice)| (slice.width(), at)).max();
            let Some((_, at)) = widest.filter(|(width, _)| *width >= least) else { return };
            let half = self.slices[at].halve();
            self.slices.insert(at + 1, half);
        }
    }

    fn replace(&mut self, old: NodeIndex, new: NodeIndex) {
        for at in self.slices_of(old) {
            self.give_seat(at, old, new);
        }
    }

    fn remove(&mut self, old: NodeIndex) {
        self.cut(|_, slice| slice.owners().contains(&old));
        let mut slices = self.slices_of(old);
        slices.sort_by_key(|at| Reverse(self.slices[*at].width()));
        for at in slices {
            self.pass_on(at, old);
        }
    }

    /// Gives a seat to the least loaded of the nodes with which its slice spans the most zones, and to an absent one last.
    fn pass_on(&mut self, slice: usize, from: NodeIndex) {
        let owners = self.slices[slice].owners();
        let others = self.map.nodes.iter().map(|node| node.index).filter(|node| !owners.contains(node));
        let rank = |to: &NodeIndex| {
            (Reverse(self.zones_of(with_seat_given(owners, from, *to))), self.absent.contains(to), self.loads[to])
        };
        let to = others.min_by_key(rank).expect("a seat is passed on only if some node has none");
        self.give_seat(slice, from, to);
    }

    /// Moves seats where two owners share a zone and no longer have to. The more loaded one gives way.
    fn span_zones(&mut self) {
        self.cut(|plan, slice| plan.zones_of(slice.owners()) < plan.zones);
        for at in 0..self.slices.len() {
            while self.zones_of(self.slices[at].owners()) < self.zones {
                let [home, second, third] = self.slices[at].owners();
                let zones = self.zones_of([home, second, third]);
                let seats = [[home, second, third], [second, home, third], [third, home, second]];
                let spare = seats.into_iter().filter(|[_, one, other]| self.zones_of_pair(*one, *other) == zones);
                let busiest = spare.map(|[owner, ..]| owner).max_by_key(|owner| self.loads[owner]);
                self.pass_on(at, busiest.expect("two owners share a zone"));
            }
        }
    }

    fn zones_of_pair(&self, one: NodeIndex, other: NodeIndex) -> usize {
        count_zones(self.map.node(one).into_iter().chain(self.map.node(other)))
    }

    /// The owners of a slice whose seat a new node could take. A slice with two absent owners cannot move.
    fn seats_for(&self, slice: &Slice, new: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let owners = slice.owners();
        let can_move = owners.iter().filter(|owner| self.absent.contains(owner)).count() <= 1;
        let is_open = can_move && !slice.has_moved && !owners.contains(&new);
        owners.into_iter().filter(move |old| is_open && self.zones_of(with_seat_given(owners, *old, new)) >= self.zones)
    }

    /// One seat in each slice is enough for the new nodes, unless they are over a third of all nodes.
    fn add(&mut self, joining: &[NodeIndex]) {
        self.deal_seats(joining.iter().copied().collect());
        for pass in 1..=OWNERS {
            for slice in &mut self.slices {
                slice.has_moved = false;
            }
            let is_due = pass * self.map.nodes.len() < OWNERS * joining.len();
            self.deal_seats(joining.iter().copied().filter(|new| is_due || self.loads[new] == 0).collect());
        }
    }

    /// Has these nodes take seats in turn, the emptiest first.
    fn deal_seats(&mut self, mut taking: BTreeSet<NodeIndex>) {
        self.cut(|plan, slice| taking.iter().any(|new| plan.seats_for(slice, *new).next().is_some()));
        while let Some(&emptiest) = taking.iter().min_by_key(|new| self.loads[new]) {
            match self.best_seat_for(emptiest) {
                Some((slice, old)) => self.give_seat(slice, old, emptiest),
                None => _ = taking.remove(&emptiest),
            }
        }
    }

    /// The slice and owner whose seat would even the loads out the most, if any would.
    fn best_seat_for(&self, new: NodeIndex) -> Option<(usize, NodeIndex)> {
        let mut best = None;
        for (at, slice) in self.slices.iter().enumerate() {
            for old in self.seats_for(slice, new) {
                // Half of what the sum of the loads' squares falls by.
                let gain = slice.width() * self.loads[&old].saturating_sub(self.loads[&new] + slice.width());
                best = best.max(Some((gain, at, old)));
            }
        }
        best.filter(|(gain, ..)| *gain > 0).map(|(_, at, old)| (at, old))
    }
}

/// Has nodes that are the home of much leave some of it to co-owners. That moves devices, and no data.
fn even_out_homes(pieces: &mut Vec<Piece>, nodes: usize) {
    let mut homed = BTreeMap::from_iter(pieces.iter().flat_map(|piece| piece.owners).map(|node| (node, 0)));
    for piece in pieces.iter() {
        homed.entry(piece.owners[0]).and_modify(|width| *width += piece.width());
    }
    let tolerance = ALL / nodes as u64 / HOME_TOLERANCE;
    loop {
        let ranges = pieces.iter().enumerate().filter(|(_, piece)| piece.width() > 0);
        let gap = |piece: &Piece, seat: usize| homed[&piece.owners[0]].saturating_sub(homed[&piece.owners[seat]]);
        let widest = ranges.flat_map(|(at, piece)| [1, 2].map(|seat| (gap(piece, seat), at, seat))).max();
        let Some((gap, at, seat)) = widest.filter(|(gap, ..)| *gap > tolerance) else { return };
        let rest = pieces[at].split_off(gap / 2);
        pieces.extend(rest);
        let piece = &mut pieces[at];
        piece.owners.swap(0, seat);
        homed.entry(piece.owners[seat]).and_modify(|width| *width -= piece.width());
        homed.entry(piece.owners[0]).and_modify(|width| *width += piece.width());
    }
}
