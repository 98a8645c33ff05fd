//! Fitting a table to other nodes, while moving as little as can be.
//!
//! The ranges are cut into *slices*, and in each slice at most one seat changes hands: that of a node which leaves, or one
//! that a new node takes over. So no space is copied but to fill a seat, and none has two new owners at once. A node that
//! replaces one of its own zone gets just that node's seats.
//!
//! Finer slices even out the load, but each further set of owners gives its nodes more peers. So a table is cut only while it
//! has few sets. The journal's `placement-table.md` has the figures.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{ClusterMap, Group, GroupIndex, NodeIndex, OWNERS, SpacePin, SpaceRange, table::count_zones};
use crate::SpaceId;

/// The width of all ranges together.
const ALL: u64 = 1 << u32::BITS;
/// A table may have as many sets of owners as nodes, and so many more. Six nodes can then have all of their twenty.
const SPARE_SETS: usize = 14;
/// Homes move until no two co-owners' differ by more than the mean, divided by this.
const HOME_TOLERANCE: u64 = 4;

type Owners = [NodeIndex; OWNERS];

/// Spaces that have the same owners and home.
#[derive(Clone, Copy)]
struct Piece {
    spaces: Spaces,
    owners: Owners,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Spaces {
    Range { from: u64, width: u64 },
    Pin(SpaceId),
}

impl Piece {
    fn width(&self) -> u64 {
        if let Spaces::Range { width, .. } = self.spaces { width } else { 0 }
    }

    /// Keeps the first `kept` of its width, and gives the rest, if that leaves something on both sides.
    fn split_off(&mut self, kept: u64) -> Option<Self> {
        let Spaces::Range { from, width } = self.spaces else { return None };
        let rest = width.checked_sub(kept).filter(|rest| *rest > 0 && kept > 0)?;
        self.spaces = Spaces::Range { from, width: kept };
        Some(Self { spaces: Spaces::Range { from: from + kept, width: rest }, owners: self.owners })
    }
}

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

fn with_seat_given(owners: Owners, from: NodeIndex, to: NodeIndex) -> Owners {
    owners.map(|owner| if owner == from { to } else { owner })
}

fn as_set(mut owners: Owners) -> Owners {
    owners.sort_unstable();
    owners
}

impl ClusterMap {
    /// Fits the table, which is still that of the map `before`, to this map's nodes.
    pub(super) fn regroup(&mut self, before: &Self) {
        let only_in = |map: &Self, other: &Self| {
            Vec::from_iter(map.nodes.iter().map(|node| node.index).filter(|node| other.node(*node).is_none()))
        };
        let (mut leaving, mut joining) = (only_in(before, self), only_in(self, before));
        if self.groups.is_empty() || leaving.is_empty() && joining.is_empty() {
            return;
        }
        let mut plan = Plan::new(self);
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
        for new in &joining {
            plan.add(*new);
        }
        let mut pieces = Vec::from_iter(plan.slices.into_iter().flat_map(|slice| slice.pieces));
        if !leaving.is_empty() || !joining.is_empty() {
            even_out_homes(&mut pieces, self.nodes.len());
        }
        self.write_table(pieces);
    }

    fn pieces(&self) -> impl Iterator<Item = Piece> {
        let piece = |spaces, group: GroupIndex| Piece { spaces, owners: self.groups[usize::from(group)].owners };
        let ends = self.ranges.iter().skip(1).map(|next| u64::from(next.from)).chain([ALL]);
        let ranges = self.ranges.iter().zip(ends).filter_map(move |(range, end)| {
            let from = u64::from(range.from);
            Some(piece(Spaces::Range { from, width: end - from }, range.group?))
        });
        ranges.chain(self.pins.iter().map(move |pin| piece(Spaces::Pin(pin.space), pin.group)))
    }

    /// Replaces all of the table but the ranges that have no group.
    fn write_table(&mut self, mut pieces: Vec<Piece>) {
        let epochs = BTreeMap::from_iter(self.groups.drain(..).map(|group| (as_set(group.owners), group.epoch)));
        self.ranges.retain(|range| range.group.is_none());
        self.pins.clear();
        pieces.sort_by_key(|piece| piece.spaces);
        let mut numbers = BTreeMap::new();
        for Piece { spaces, owners } in pieces {
            let group = *numbers.entry(owners).or_insert_with(|| {
                self.groups.push(Group { owners, epoch: epochs.get(&as_set(owners)).copied().unwrap_or(self.version) });
                (self.groups.len() - 1) as GroupIndex
            });
            match spaces {
                Spaces::Range { from, .. } => self.ranges.push(SpaceRange { from: from as u32, group: Some(group) }),
                Spaces::Pin(space) => self.pins.push(SpacePin { space, group }),
            }
        }
        self.ranges.sort_by_key(|range| range.from);
        self.ranges.dedup_by_key(|range| range.group);
    }
}

/// Who is to own what.
struct Plan<'a> {
    map: &'a ClusterMap,
    /// How many zones each slice has to span.
    zones: usize,
    slices: Vec<Slice>,
    /// The width that each node owns.
    loads: BTreeMap<NodeIndex, u64>,
}

impl<'a> Plan<'a> {
    fn new(map: &'a ClusterMap) -> Self {
        let mut loads = BTreeMap::from_iter(map.nodes.iter().map(|node| (node.index, 0)));
        let mut by_owners = BTreeMap::<_, Vec<_>>::new();
        for piece in map.pieces() {
            by_owners.entry(as_set(piece.owners)).or_default().push(piece);
            for owner in piece.owners {
                *loads.entry(owner).or_default() += piece.width();
            }
        }
        let slices = by_owners.into_values().map(|pieces| Slice { pieces, has_moved: false }).collect();
        Self { map, zones: count_zones(&map.nodes).min(OWNERS), slices, loads }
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

    /// Gives a seat to the least loaded of the nodes with which its slice spans the most zones.
    fn pass_on(&mut self, slice: usize, from: NodeIndex) {
        let owners = self.slices[slice].owners();
        let others = self.map.nodes.iter().map(|node| node.index).filter(|node| !owners.contains(node));
        let rank = |to: &NodeIndex| (Reverse(self.zones_of(with_seat_given(owners, from, *to))), self.loads[to]);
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

    /// The owners of a slice whose seat a new node could take.
    fn seats_for(&self, slice: &Slice, new: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let owners = slice.owners();
        let is_open = !slice.has_moved && !owners.contains(&new);
        owners.into_iter().filter(move |old| is_open && self.zones_of(with_seat_given(owners, *old, new)) >= self.zones)
    }

    /// Has a new node take the seat that evens the loads out the most, until none does.
    fn add(&mut self, new: NodeIndex) {
        self.cut(|plan, slice| plan.seats_for(slice, new).next().is_some());
        loop {
            let mut best = None;
            for (at, slice) in self.slices.iter().enumerate() {
                for old in self.seats_for(slice, new) {
                    // Half of what the sum of the loads' squares falls by.
                    let gain = slice.width() * self.loads[&old].saturating_sub(self.loads[&new] + slice.width());
                    best = best.max(Some((gain, at, old)));
                }
            }
            let Some((1.., at, old)) = best else { return };
            self.give_seat(at, old, new);
        }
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
