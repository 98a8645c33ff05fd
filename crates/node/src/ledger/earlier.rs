//! The ledger as releases up to 0.7.0 wrote it. The encoding is positional, so nothing here may change. Whoever changes
//! a type that is used here first copies its old form into this file.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, DeviceId, Digest, NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{BootId, Position};
use serde::Deserialize;

use super::{Boots, Ledger};
use crate::{
    agreement::Agreement,
    layout::{Lane, Layout},
    peers::{Floors, Pledges},
    restore::{LossId, Losses},
};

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
    _keepers: BTreeSet<NodeIndex>,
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

/// The generation and the ledger, if `body` is of an earlier format.
pub(super) fn decode(body: &[u8]) -> Option<(u64, Ledger)> {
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
    head.layout.nodes().for_each(|node| losses.note_birth(node.index, None));
    let votes = head.votes.into_iter().map(|(node, vote)| ((0, node), Some(vote))).collect();
    // A new owner had each space from one old owner alone. So how far it had read each says nothing of the other spaces,
    // which that owner now ships too.
    let (mut cursors, mut floors) = (head.cursors, tail.floors);
    cursors.retain(|(_, lane), _| *lane != Lane::Copy);
    floors.retain(|(_, lane), _| *lane != Lane::Copy);
    let ledger = Ledger {
        confirmed: head.confirmed,
        agreement: Agreement { proposals: head.proposals, votes, done: head.done },
        boots: head.boots,
        synced: head.synced,
        saved: head.saved,
        payloads_held: head.payloads_held,
        cursors,
        witnessed: head.witnessed,
        owed: head.owed,
        lossy: head.lossy,
        lost_boots: head.lost_boots,
        old_holes: head.old_holes,
        dropped: head.dropped,
        sealed_at: head.sealed_at,
        settled: head.settled,
        pledges: tail.pledges,
        losses,
        floors,
        ..Ledger::new(head.id, head.index, head.layout)
    };
    Some((generation, ledger))
}

#[test]
fn a_node_that_0_7_0_had_restored_and_not_opened_has_a_loss() {
    let (_, ledger) = super::parse(include_bytes!("../../tests/fixtures/ledger-format-3-closed")).unwrap().unwrap();
    assert!(!ledger.lossy && ledger.losses.own.is_some_and(|loss| loss.is_certain));
}
