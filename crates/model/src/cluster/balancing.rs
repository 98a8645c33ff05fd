//! Moving spaces between groups, so that nodes have like shares of the bytes and of the devices.
//!
//! Spaces move only to groups that there are, so no node gets further peers. They move in *parcels*: a large space by itself,
//! with a pin, and small ones by the run of their ids. A parcel goes where it lowers the sum of the squares of the nodes'
//! shares the most for each copy that it takes. That sum only falls, so no space goes to and fro.

use std::collections::{BTreeMap, BTreeSet};

use super::converting::STEPS;
use super::pieces::{Owners, Piece, Spaces, as_set, newcomers};
use super::table::{count_zones, start_of};
use super::usage::with_overhead;
use super::{ClusterMap, MapError, NodeIndex, OWNERS, SpaceUse, TableError, Usage};
use crate::{SecretKey, SpaceId};

/// A parcel moves only if its old owners would still be this much fuller than its new ones were, in mean shares.
const TOLERANCE: f64 = 0.05;
/// The most that a parcel of several spaces weighs, in the same unit.
const PARCEL_WEIGHT: f64 = 0.04;
/// A node's mean share counts as at least this, so that an idle or empty cluster is left alone.
const LEAST_SHARE: SpaceUse = SpaceUse { bytes: 1 << 20, devices: 16 };

/// Bytes and devices, each as a part of a node's mean share.
type Weight = [f64; 2];

impl ClusterMap {
    /// The successor in which one space has these owners, the first as its home.
    pub fn with_space_on(&self, admin: &SecretKey, space: SpaceId, owners: Owners) -> Result<Self, MapError> {
        let mut next = self.next_draft()?;
        let mut pieces = Vec::from_iter(self.pieces().filter(|piece| piece.spaces != Spaces::Pin(space)));
        if self.owners_at(start_of(&space)) != Some(owners) {
            pieces.push(Piece { spaces: Spaces::Pin(space), owners });
        }
        next.write_table(pieces);
        let next = next.signed(admin)?;
        // The table's own check counts only the zones of nodes in groups, and this may be an old cluster's first group.
        if count_zones(owners.iter().filter_map(|owner| self.node(*owner))) < self.zones_of_a_space() {
            return Err(TableError::SharedZone(next.group_of(&space).map_or(0, usize::from)).into());
        }
        Ok(next)
    }

    /// The other group that is best able to take a space, among those whose nodes have all answered and have room for it.
    pub fn best_group_for(&self, space: &SpaceId, usage: &Usage) -> Option<Owners> {
        let scales = Scales::new(self, usage);
        let (old, size) = (self.owners(space), usage.spaces.get(space).copied().unwrap_or_default());
        // Where nothing weighs anything, the group that leaves the fewest old owners wins.
        let merit = |new: &Owners| scales.gain(size, old, *new) + f64::EPSILON * newcomers(old, *new).count() as f64;
        let is_roomier = |a: &Owners, b: &Owners| scales.full_nodes(*b).cmp(&scales.full_nodes(*a));
        scales.takers(size, old).max_by(|a, b| is_roomier(a, b).then(merit(a).total_cmp(&merit(b))))
    }

    /// The successor that evens the nodes out further, or `None` if no move is worth its copies. It moves about a sixteenth
    /// of all bytes at most, or else one space.
    pub fn step_towards_balance(&self, admin: &SecretKey, usage: &Usage) -> Result<Option<Self>, MapError> {
        let mut next = self.next_draft()?;
        let mut scales = Scales::new(self, usage);
        let mut parcels = scales.parcels(self, usage);
        let mut budget = (total(usage.spaces.values()).bytes / STEPS).max(LEAST_SHARE.bytes);
        let gains = parcels.iter().enumerate().filter_map(|(at, parcel)| Some((scales.best_move(parcel)?.0, at)));
        let mut queue = Vec::from_iter(gains);
        queue.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        for (_, at) in queue {
            let Parcel { piece, size } = parcels[at];
            // A group without a range would be gone, and its nodes could be given nothing again.
            let keeps_group = |other: &Parcel| {
                other.piece.owners == piece.owners && other.piece.spaces != piece.spaces && other.piece.width() > 0
            };
            if budget > 0
                && let Some((_, new)) = scales.best_move(&parcels[at])
                && (piece.width() == 0 || parcels.iter().any(keeps_group))
            {
                scales.shift(size, piece.owners, new);
                parcels[at].piece.owners = new;
                budget = budget.saturating_sub(size.bytes);
            }
        }
        let pieces = parcels.into_iter().map(|parcel| parcel.piece).collect();
        next.write_table(pieces);
        next.drop_needless_pins();
        let has_moved = self.owners_beside(&next).any(|[old, new]| old != new);
        has_moved.then(|| next.signed(admin)).transpose()
    }

    fn drop_needless_pins(&mut self) {
        let is_needed = |piece: &Piece| match piece.spaces {
            Spaces::Pin(space) => self.owners_at(start_of(&space)) != Some(piece.owners),
            Spaces::Range { .. } => true,
        };
        self.write_table(self.pieces().filter(is_needed).collect());
    }
}

fn total<'a>(sizes: impl IntoIterator<Item = &'a SpaceUse>) -> SpaceUse {
    sizes.into_iter().fold(SpaceUse::default(), |sum, size| SpaceUse {
        bytes: sum.bytes.saturating_add(size.bytes),
        devices: sum.devices.saturating_add(size.devices),
    })
}

struct Parcel {
    piece: Piece,
    size: SpaceUse,
}

/// What one node bears.
struct Burden {
    weight: Weight,
    /// What it should bear. A disk of twice the mean size is for twice the bytes.
    fair: Weight,
    /// `None` if it has not answered.
    spare_bytes: Option<u64>,
}

struct Scales {
    mean: Weight,
    nodes: BTreeMap<NodeIndex, Burden>,
    /// Those that have a range.
    groups: Vec<Owners>,
}

impl Scales {
    fn new(map: &ClusterMap, usage: &Usage) -> Self {
        let all = total(usage.spaces.values());
        let mean = [(all.bytes, LEAST_SHARE.bytes), (all.devices, LEAST_SHARE.devices)]
            .map(|(sum, least)| (sum as f64 * OWNERS as f64 / map.nodes.len() as f64).max(least as f64));
        let sizes = usage.disks.values().map(|disk| disk.total_bytes.max(1) as f64);
        let mean_disk = sizes.sum::<f64>() / usage.disks.len() as f64;
        let empty = |index| {
            let disk = usage.disks.get(&index);
            let fair = [disk.map_or(1.0, |disk| disk.total_bytes.max(1) as f64 / mean_disk), 1.0];
            (index, Burden { weight: [0.0; 2], fair, spare_bytes: disk.map(|disk| disk.spare_bytes) })
        };
        let wide = map.pieces().filter(|piece| piece.width() > 0);
        let groups = BTreeMap::from_iter(wide.map(|piece| (as_set(piece.owners), piece.owners)));
        let nodes = map.nodes.iter().map(|node| empty(node.index)).collect();
        let mut scales = Self { mean, nodes, groups: groups.into_values().collect() };
        for (space, size) in &usage.spaces {
            for owner in map.owners(space) {
                scales.put_on(owner, scales.weigh(*size));
            }
        }
        scales
    }

    fn weigh(&self, size: SpaceUse) -> Weight {
        [size.bytes as f64 / self.mean[0], size.devices as f64 / self.mean[1]]
    }

    fn is_heavy(&self, size: SpaceUse) -> bool {
        self.weigh(size).iter().any(|part| *part > PARCEL_WEIGHT)
    }

    fn put_on(&mut self, node: NodeIndex, weight: Weight) -> &mut Burden {
        let burden = self.nodes.get_mut(&node).expect("owners are nodes of the map");
        burden.weight = [0, 1].map(|kind| burden.weight[kind] + weight[kind]);
        burden
    }

    fn shift(&mut self, size: SpaceUse, old: Owners, new: Owners) {
        let weight = self.weigh(size);
        for leaver in newcomers(new, old) {
            self.put_on(leaver, weight.map(|part| -part));
        }
        for taker in newcomers(old, new) {
            let burden = self.put_on(taker, weight);
            burden.spare_bytes = burden.spare_bytes.map(|spare| spare - with_overhead(size.bytes));
        }
    }

    /// The whole table, cut into parcels.
    fn parcels(&self, map: &ClusterMap, usage: &Usage) -> Vec<Parcel> {
        let heavy = usage.spaces.iter().filter(|(space, size)| self.is_heavy(**size) && map.group_of(space).is_some());
        let single = BTreeSet::from_iter(heavy.map(|(space, _)| *space).chain(map.pins.iter().map(|pin| pin.space)));
        let mut parcels = Vec::from_iter(single.iter().map(|space| Parcel {
            piece: Piece { spaces: Spaces::Pin(*space), owners: map.owners(space) },
            size: usage.spaces.get(space).copied().unwrap_or_default(),
        }));
        let mut small = BTreeMap::<u64, SpaceUse>::new();
        for (space, size) in usage.spaces.iter().filter(|(space, _)| !single.contains(space)) {
            let there = small.entry(start_of(space).into()).or_default();
            *there = total([there, size]);
        }
        for piece in map.pieces() {
            let Spaces::Range { mut from, width } = piece.spaces else { continue };
            let mut open = Parcel { piece, size: SpaceUse::default() };
            for (at, (start, size)) in small.range(from..from + width).enumerate() {
                // The ids before the first space weigh nothing and so stay, which lets all the rest go.
                let is_full = at == 0 || self.is_heavy(total([&open.size, size]));
                if is_full && let Some(rest) = open.piece.split_off(start - from) {
                    parcels.push(std::mem::replace(&mut open, Parcel { piece: rest, size: SpaceUse::default() }));
                    from = *start;
                }
                open.size = total([&open.size, size]);
            }
            parcels.push(open);
        }
        parcels
    }

    /// The other groups that could take so much from the `old` owners.
    fn takers(&self, size: SpaceUse, old: Owners) -> impl Iterator<Item = Owners> {
        let can_keep = move |node: &NodeIndex| {
            let need = if old.contains(node) { 0 } else { with_overhead(size.bytes).max(1) };
            self.nodes[node].spare_bytes >= Some(need)
        };
        self.groups.iter().copied().filter(move |new| as_set(*new) != as_set(old) && new.iter().all(can_keep))
    }

    fn full_nodes(&self, owners: Owners) -> usize {
        owners.iter().filter(|node| self.nodes[node].spare_bytes == Some(0)).count()
    }

    /// Half of what a move takes off the sum of squares.
    fn gain(&self, size: SpaceUse, old: Owners, new: Owners) -> f64 {
        let weight = self.weigh(size);
        let rise = |node: NodeIndex, sign: f64| {
            let burden = &self.nodes[&node];
            let of_kind = |kind: usize| {
                let added = sign * weight[kind];
                added * (burden.weight[kind] + added / 2.0) / burden.fair[kind]
            };
            of_kind(0) + of_kind(1)
        };
        -newcomers(old, new).zip(newcomers(new, old)).map(|(to, from)| rise(to, 1.0) + rise(from, -1.0)).sum::<f64>()
    }

    /// The gain for each copy, and the owners, of a parcel's best move, if that is worth making.
    fn best_move(&self, parcel: &Parcel) -> Option<(f64, Owners)> {
        let (size, old) = (parcel.size, parcel.piece.owners);
        let least = TOLERANCE * self.weigh(size).iter().sum::<f64>();
        let for_each_copy = |new| (self.gain(size, old, new) / newcomers(old, new).count() as f64, new);
        // Two full disks stop a space, however little it weighs. No move adds one, so it does not come back.
        if size.bytes > 0 && self.full_nodes(old) >= 2 {
            let ways_out = self.takers(size, old).filter(|new| self.full_nodes(*new) < 2);
            let best = ways_out.min_by_key(|new| (self.full_nodes(*new), newcomers(old, *new).count()));
            return best.map(|new| (f64::MAX, new));
        }
        let moves = self.takers(size, old).take_while(|_| least > 0.0).map(for_each_copy);
        moves.filter(|(gain, _)| *gain > least).max_by(|(a, _), (b, _)| a.total_cmp(b))
    }
}
