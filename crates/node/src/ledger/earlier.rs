//! The ledger as releases up to 0.8.0 wrote it. The encoding is positional, so nothing here may change. Whoever changes
//! a type that is used here first copies its old form into this file.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::{ClusterMap, DeviceId, Digest, NodeIndex, SpaceId};
use instep_rules::{Agreement, Tally, Witness};
use instep_store::Offset;
use instep_wire::{BootId, Position};
use serde::Deserialize;

use super::{Boots, Floors, FormerSpaces, Ledger, LossId, Losses, PayloadState, Pledges, losses::earlier::LossesOf080};
use crate::map::{Lane, Layout, MapAgreement};

/// What only a ledger of an earlier release has. The first start acts on it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Relics {
    /// Up to 0.5.0: the parts of the log that streams had passed over. A log that has any is set apart at the start.
    pub holes: BTreeMap<Offset, u8>,
    /// In 0.7.0: the peers that had kept their data when this node was restored. Only the first start looks at them.
    pub keepers: BTreeSet<NodeIndex>,
}

/// All of formats 1 and 2, and the start of format 3. [`Ledger`] explains the fields.
#[derive(Deserialize)]
struct Head {
    id: DeviceId,
    index: NodeIndex,
    layout: Layout,
    confirmed: bool,
    proposals: BTreeMap<Digest, ClusterMap>,
    /// Each node voted once.
    votes: BTreeMap<NodeIndex, Digest>,
    done: BTreeSet<NodeIndex>,
    boots: Boots,
    synced: Offset,
    saved: Offset,
    payloads_held: Offset,
    cursors: BTreeMap<(NodeIndex, Lane), Vec<Position>>,
    witnessed: BTreeMap<NodeIndex, Position>,
    owed: BTreeSet<NodeIndex>,
    lossy: bool,
    lost_boots: Vec<BootId>,
    old_holes: BTreeMap<Offset, u8>,
    dropped: BTreeMap<SpaceId, Offset>,
    _copied: BTreeMap<NodeIndex, Vec<Position>>,
    sealed_at: Offset,
    settled: bool,
}

/// The rest of format 3.
#[derive(Default, Deserialize)]
struct Tail {
    pledges: Pledges,
    source: Source,
    keepers: BTreeSet<NodeIndex>,
    floors: BTreeMap<(NodeIndex, Lane), Floors>,
}

/// Where the node's data had come from, until it had been opened or had found out that it need not be.
#[derive(Default, PartialEq, Deserialize)]
enum Source {
    #[default]
    Kept,
    Empty,
    Backup,
}

/// Format 4, of 0.8.0.
#[derive(Deserialize)]
struct Fourth {
    id: DeviceId,
    index: NodeIndex,
    layout: Layout,
    confirmed: bool,
    agreement: MapAgreement,
    boots: Boots,
    unmet_boots: usize,
    synced: Offset,
    saved: Offset,
    payloads_held: Offset,
    payloads_lacked: (Offset, u64),
    cursors: BTreeMap<(NodeIndex, Lane), Vec<Position>>,
    witnessed: BTreeMap<NodeIndex, Position>,
    owed: BTreeSet<NodeIndex>,
    lossy: bool,
    lost_boots: Vec<BootId>,
    old_holes: BTreeMap<Offset, u8>,
    dropped: BTreeMap<SpaceId, Offset>,
    copied: BTreeMap<NodeIndex, Vec<Position>>,
    sealed_at: Offset,
    settled: bool,
    pledges: Pledges,
    losses: LossesOf080,
    _lineage: Option<BTreeSet<LossId>>,
    _left_map: Option<ClusterMap>,
    leftovers: BTreeMap<SpaceId, Range<Offset>>,
    stranded: BTreeMap<SpaceId, u64>,
    floors: BTreeMap<(NodeIndex, Lane), Floors>,
    lost_payloads: BTreeMap<SpaceId, u64>,
    /// The batches that each absent peer may have logged.
    _intents: BTreeMap<NodeIndex, Option<Vec<[u8; 8]>>>,
}

/// The generation and the ledger, if `body` is of an earlier format.
pub(super) fn decode(body: &[u8]) -> Option<(u64, Ledger)> {
    if body.first() == Some(&4) { decode_fourth(body) } else { decode_up_to_third(body) }
}

fn decode_fourth(body: &[u8]) -> Option<(u64, Ledger)> {
    let (_, generation, old): (u8, u64, Fourth) = instep_wire::decode(body).ok()?;
    let ledger = Ledger {
        confirmed: old.confirmed,
        agreement: old.agreement,
        boots: old.boots,
        unmet_boots: old.unmet_boots,
        synced: old.synced,
        saved: old.saved,
        payloads: PayloadState {
            held: old.payloads_held,
            lacked: old.payloads_lacked,
            lost_sets: old.lost_payloads,
            ..PayloadState::default()
        },
        cursors: old.cursors,
        witnessed: old.witnessed,
        owed: old.owed,
        lossy: old.lossy,
        lost_boots: old.lost_boots,
        relics: Relics { holes: old.old_holes, ..Relics::default() },
        former: FormerSpaces { dropped: old.dropped, leftovers: old.leftovers, ..FormerSpaces::default() },
        copied: old.copied,
        sealed_at: old.sealed_at,
        settled: old.settled,
        pledges: old.pledges,
        losses: old.losses.into(),
        stranded: old.stranded,
        floors: old.floors,
        ..Ledger::new(old.id, old.index, old.layout)
    };
    Some((generation, ledger))
}

fn decode_up_to_third(body: &[u8]) -> Option<(u64, Ledger)> {
    let (_, generation, head, tail): (u8, u64, Head, Tail) = match body.first()? {
        1 | 2 => {
            instep_wire::decode(body).map(|(format, generation, head)| (format, generation, head, Tail::default()))
        }
        3 => instep_wire::decode(body),
        _ => return None,
    }
    .ok()?;
    // All nodes start together after an upgrade, so those that were still closed meet each other's losses, and stay so.
    let mut losses = Losses::default();
    if tail.source != Source::Kept || head.lossy {
        losses.lose(LossId(head.boots.current().0), tail.source != Source::Empty);
    }
    // That name is the same on all nodes, and as the lowest it is never forgotten.
    losses.note_unknown_past(head.layout.nodes().map(|node| node.index), LossId(0));
    let mut votes = Agreement::default();
    for (node, vote) in head.votes {
        votes.hear(Witness::Read, &[Tally { step: 0, proposal: Some(vote), voters: vec![node] }]);
    }
    // A new owner had each space from one old owner alone. So how far it had read each says nothing of the other spaces,
    // which that owner now ships too.
    let (mut cursors, mut floors) = (head.cursors, tail.floors);
    cursors.retain(|(_, lane), _| *lane != Lane::Copy);
    floors.retain(|(_, lane), _| *lane != Lane::Copy);
    let ledger = Ledger {
        confirmed: head.confirmed,
        agreement: MapAgreement { proposals: head.proposals, votes, done: head.done },
        boots: head.boots,
        synced: head.synced,
        saved: head.saved,
        payloads: PayloadState { held: head.payloads_held, ..PayloadState::default() },
        cursors,
        witnessed: head.witnessed,
        owed: head.owed,
        lossy: head.lossy,
        lost_boots: head.lost_boots,
        relics: Relics { holes: head.old_holes, keepers: if head.lossy { BTreeSet::new() } else { tail.keepers } },
        former: FormerSpaces { dropped: head.dropped, ..FormerSpaces::default() },
        sealed_at: head.sealed_at,
        settled: head.settled,
        pledges: tail.pledges,
        losses,
        floors,
        ..Ledger::new(head.id, head.index, head.layout)
    };
    Some((generation, ledger))
}

impl Ledger {
    /// 0.7.0 remembered a restore for good if three nodes had been in it, but closed only the spaces of those three. If it
    /// had closed none of this node's `spaces`, nobody was asked to open any, and the upgrade must not close them.
    pub fn forget_outlived_restore(&mut self, mut spaces: impl Iterator<Item = SpaceId>) {
        let keepers = std::mem::take(&mut self.relics.keepers);
        let is_kept = |space| {
            let owners = self.layout.map.owners(&space);
            !owners.contains(&self.index) || owners.iter().any(|owner| keepers.contains(owner))
        };
        if !keepers.is_empty() && spaces.all(is_kept) {
            self.losses.own = None;
        }
    }
}

#[test]
fn a_restore_under_0_7_0_is_forgotten_if_each_space_had_an_owner_that_kept_its_data() {
    use instep_model::{NodeInfo, SecretKey};
    let node =
        |index| NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone: String::new() };
    let map = ClusterMap::new(&SecretKey::from_seed([9; 32]), (0..4).map(node).collect()).unwrap();
    let without = |other| (0..).map(|byte| SpaceId([byte; 32])).find(|it| !map.owners(it).contains(&other)).unwrap();
    for (keepers, spaces, stays) in [(&[3][..], [1, 2], false), (&[3], [1, 3], true), (&[], [1, 2], true)] {
        let mut ledger = Ledger::new(node(0).id, 0, Layout::steady(map.clone(), false));
        ledger.losses.lose(LossId(1), true);
        ledger.relics.keepers.extend(keepers);
        ledger.forget_outlived_restore(spaces.map(without).into_iter());
        assert_eq!(ledger.losses.own.is_some(), stays);
    }
}

#[test]
fn a_node_that_0_7_0_had_restored_and_not_opened_has_a_loss() {
    let (_, ledger) =
        super::file::parse(include_bytes!("../../tests/fixtures/ledger-format-3-closed")).unwrap().unwrap();
    assert!(!ledger.lossy && ledger.losses.own.is_some_and(|loss| loss.is_certain));
}

#[test]
fn an_upgraded_ledger_shows_a_loss_of_all_disks_only_to_nodes_that_have_all_begun_since() {
    let (_, backup) = super::file::parse(include_bytes!("../../tests/fixtures/ledger-format-2")).unwrap().unwrap();
    let ancestry = backup.losses.ancestry(backup.index);
    for (mut losses, is_lost) in [(backup.losses.clone(), false), (Losses::default(), true)] {
        losses.note_birth(9, Some(LossId(7)));
        assert_eq!(losses.loss_between(8, ancestry).is_some(), is_lost);
    }
}

#[test]
fn a_node_that_0_8_0_had_closed_in_a_change_of_map_still_is_so_and_its_ledger_is_not_taken_for_0_7_0s() {
    use instep_disk::Disk;
    let disk = instep_disk::SimDisk::new(0);
    let stored = include_bytes!("../../tests/fixtures/ledger-format-4-closed-and-copying");
    disk.open_or_create(super::COPIES[0]).unwrap().write_at(0, stored).unwrap();
    let (file, ledger) = super::LedgerFile::open(&*disk.shared()).unwrap();
    let ledger = ledger.unwrap();
    assert!(!file.was_old && !ledger.losses.closure().is_empty());
    assert!(ledger.layout.target().nodes.len() == 4 && ledger.layout.is_signed_by(&ledger.layout.map.admin));
    assert_eq!(super::file::parse(&super::file::frame(1, &ledger)).unwrap(), Some((1, ledger)));
}
