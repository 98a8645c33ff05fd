//! What nodes say to each other. `docs/internals/node-messages.md` tells the story.
//!
//! The node that dials is the follower, and the one that answers ships its log. A frame is [`MARK`] and one message.
//! [`instep_wire::added`] says how a released message gains a field.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use instep_model::{ChangeId, ClusterMap, Digest, Heads, NodeIndex, SpaceId, TreeId, TypeName};
use instep_store::Offset;
use instep_wire::{BootId, Now, PayloadKey, PayloadMessage, Position};
use serde::{Deserialize, Serialize};

use super::{Stamp, Words, audit, copy};
use crate::{
    ledger::{Claim, ClaimId, Deposit, Floors, Ledger, Losses, Moment},
    map::{Gossip, Lane, Layout, Outline, Placement, Standing},
};

/// The first byte of a node's frame. No message from a device starts with it.
pub(crate) const MARK: u8 = 0xff;
/// The same for a piece of a copy, whose bytes are the store's.
pub(crate) const PIECE_MARK: u8 = 0xfe;

/// A ticket for a barrier or a membership check: the number of a `Ping` that is not yet sent.
pub(crate) type Round = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Follower, first: asks for a stream.
    Follow(Box<Follow>),
    /// Shipper, first: the stream goes on from `start`.
    Welcome { boot: BootId, start: Offset, witnessed: Option<Position> },
    /// Shipper, first and last: the two are not at the same stage.
    Differ(Box<View>),
    /// Shipper: with these, the follower has all that it needs of the log before `upto`.
    Ship {
        batches: Vec<Batch>,
        upto: Offset,
        log_end: Offset,
        /// One for each batch that has no records.
        #[serde(with = "instep_wire::added")]
        references: Vec<Reference>,
    },
    /// Follower: its log is durable as far as it was when it had taken in all before `upto`.
    /// That does not count in the spaces whose third owner is `barred`.
    Ack { upto: Offset, synced: Offset, barred: Vec<NodeIndex> },
    /// Follower: asks for a `Pong`. It also says how far it has `absorbed` other logs: all with a heartbeat, and
    /// otherwise those that have lately brought changes that the shipper could pass on.
    Ping { number: u64, synced: Offset, absorbed: Vec<Position> },
    /// Shipper: the stream has passed all that was logged when the `Ping` arrived.
    Pong(Box<Pong>),
    /// Shipper: what it knows about the next change of map.
    Agreement(Box<Gossip>),
    /// Shipper: asks whether the follower has room for all these payloads of a batch that waits, by its device's connection and its last change.
    WhetherFits { batch: (u64, ChangeId), keys: Vec<PayloadKey> },
    /// Follower: the answer.
    Fits { batch: (u64, ChangeId), has_room: bool },
    /// Shipper: asks the follower to fetch a large payload, whose change is waiting for a second copy. With a moment, that is
    /// to be a deposit, since the change may be logged on the answer.
    Hold(PayloadKey, #[serde(with = "instep_wire::added")] Option<Moment>),
    /// More has come of a slow upload. The follower takes what there is, so that the device can go on there.
    Uploading(PayloadKey),
    /// Follower: that payload is durable here.
    Held(PayloadKey, #[serde(with = "instep_wire::added")] HeldAs),
    /// Follower: it has no room for that payload.
    NoRoomFor(PayloadKey),
    /// Follower: asks which of these payloads, for which it has no record, belong to a batch that waits at the shipper.
    WhetherUsed { question: Now, keys: BTreeSet<PayloadKey> },
    /// Shipper: the answer.
    Used { question: Now, keys: Vec<PayloadKey> },
    /// Follower: asks which of these payloads the shipper keeps, so that it may give up its own third copies.
    WhetherKept { question: Now, keys: Vec<PayloadKey> },
    /// Shipper: the answer.
    Kept { question: Now, keys: Vec<PayloadKey> },
    /// Follower: asks whether the shipper has a large payload that does not come.
    WhetherHeld(PayloadKey),
    /// Shipper: the answer, or `None` if its disk cannot tell; and whether its ledger has the loss and the follower's note.
    Holding(PayloadKey, Option<instep_rules::Holding>, bool),
    /// Shipper: it has got this payload, which it may have denied.
    Arrived(PayloadKey),
    /// The follower asks for parts of a large payload, and the shipper answers.
    Payload(PayloadMessage),
    /// Follower: asks for the changes of a tree that `held` does not cover.
    WantHistory { request: u64, tree: TreeName, held: Heads },
    /// Shipper: the oldest of those changes, or `None` if it cannot read them.
    History { request: u64, batch: Option<Batch>, more: bool },
    /// Both, on a connection of their own: a note from one feed to the other, about relaying a hot space.
    Relay(Bytes),
    /// Both: a step in comparing digests.
    Audit(audit::Note),
    /// Shipper: its pledges to the follower, and the notes that it holds for it.
    Words(Box<Words>),
    /// Shipper, before `Welcome`: the answer to a `Follow` that asks for it. Another `Follow` then starts the stream.
    Inventory(Inventory),
    /// Both, on the connection of a copy.
    Copy(copy::Note),
    /// Shipper: the next bytes of a frame that is too long to go in one.
    Fragment { bytes: Bytes, is_last: bool },
    /// Shipper, before any `Pong` and at each change: whether it has lost data, and what is closed to devices.
    Losses(Box<Losses>),
    /// Both, last: another process has followed the one with this boot under its key. So this one has to start again if
    /// it is at the node's address, and else to stop.
    Twin { boot: BootId, is_at_address: bool },
    /// Shipper, before any `Pong`: the last boots of each node that another has followed.
    Barred(Vec<(NodeIndex, BootId)>),
    /// Shipper: saved deletions that the follower has not acknowledged, ahead of their turn. It omits what those cover.
    Deletions(Vec<Batch>),
    /// Caller, first and last: the map of a cluster that has been rebuilt in place of the other node's.
    Superseded(Box<ClusterMap>),
    /// Shipper, before it says anything at a later stage of the map: it has entered this one.
    Entered(Box<View>),
    /// Both, with the sender's boot: claims to names. Its own come before any later `Ping`, and all before any later `Pong`.
    Claims { boot: BootId, claims: Vec<(ClaimId, Arc<Claim>)> },
    /// Shipper, before any `Ship`: unsaved records whose claims may have been forgotten, and whether a peer has met a boot that its disk lacks.
    Doubts {
        records: Vec<Doubt>,
        has_sign: bool,
        /// With such a boot: those whose deposits may have been. Earlier releases cannot read their stake.
        #[serde(with = "instep_wire::added")]
        with_payloads: Vec<Doubt>,
    },
    /// Follower, last: it has gone on without this one, so the shipper has to give it up.
    Lapsed(Doubt),
    /// What the sender knows of the backup, for a follower that is new or has lost its disk.
    Backups(instep_wire::BackupRuns),
    /// Shipper, before a `Pong` to its partner or to a new owner: deposits that the follower has to take over.
    Deposits(Vec<(PayloadKey, Deposit)>),
    /// Shipper: the records that come `after` so many of an offer's `changes`. It has not logged them, and they take this much `memory`.
    Stage { name: StageName, after: u32, changes: u32, memory: u64, slice: Batch },
    /// Follower: answers each of those, in order.
    Staged { name: StageName, is_kept: bool },
    /// Shipper: no stream will refer to that offer.
    Unstage(StageName),
    /// Shipper, ahead of its first `Pong` and after each change.
    BackupKeys(crate::backup_keys::BackupKeys),
}

/// Names an offer whose records go to the co-owners ahead of its round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StageName {
    /// Of the node that has the offer.
    pub boot: BootId,
    pub serial: u64,
}

/// Stands in a stream for so many `changes` of such an offer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub name: StageName,
    pub first: u32,
    pub changes: u32,
    /// About how long they are.
    pub bytes: u32,
    /// The owners that have said that they keep them.
    pub holders: Vec<NodeIndex>,
}

/// What a [`Message::Held`] promises.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HeldAs {
    /// Its sender runs a release that makes no deposits.
    #[default]
    Unsaid,
    /// The payload is there, and may be freed if its batch never comes.
    Copy,
    /// It is a deposit for the batches that had asked for one by this time.
    Deposit(Now),
}

/// A record that may have needed a claim or a deposit, and is not known to be saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub space: SpaceId,
    pub ty: TypeName,
    pub tree: TreeId,
    pub change: ChangeId,
    pub stake: Stake,
}

/// What such a record does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stake {
    TakesName,
    Deletes,
    /// It is this author's edit of the members.
    EditBy(instep_model::DeviceId),
    NamesPayload,
}

impl Message {
    pub fn frame(&self) -> Bytes {
        instep_wire::encode(&(MARK, self))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Follow {
    pub view: View,
    pub lane: Lane,
    pub boot: BootId,
    /// How far the follower has the shipper's log, in the shipper's last few boots.
    pub cursor: Vec<Position>,
    /// Whether it asks for an [`Inventory`] first, to see what it could copy.
    pub wants_inventory: bool,
    pub floors: Floors,
    /// The spaces that it is copying. It gets nothing of them, and its answers say nothing about them.
    pub withheld: BTreeSet<SpaceId>,
    /// How far it has the other nodes' logs.
    pub absorbed: Vec<Position>,
    /// On [`Lane::Moving`]: how far the spaces copied from each source cover the shipper's log.
    pub copied: Vec<(NodeIndex, Position)>,
    /// How much of its log the shipper has said was durable. If it now has less, its disk was rewound.
    pub witnessed: Option<Position>,
}

/// The spaces of a lane that a shipper has anything of, each with its number of saved trees.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub spaces: Vec<(SpaceId, u64)>,
    /// Up to here the log has no others.
    pub end: Position,
}

/// A node's layout, and whether it is more than a guess.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct View {
    pub outline: Outline,
    pub confirmed: bool,
    /// Those of its maps that the receiver may lack.
    pub maps: Vec<ClusterMap>,
}

impl View {
    /// For a node that has the maps with the `known` hashes.
    pub fn of(ledger: &Ledger, known: &[Digest]) -> Self {
        let outline = ledger.topology().outline;
        let named = outline.maps.iter().zip([ledger.layout.origin(), ledger.layout.target()]);
        let mut maps = Vec::from_iter(named.filter(|(hash, _)| !known.contains(hash)).map(|(_, map)| map.clone()));
        maps.dedup();
        Self { outline, confirmed: ledger.confirmed, maps }
    }

    /// The layout, if each of its maps has come along or is in the receiver's ledger.
    pub fn layout(&self, ledger: &Ledger) -> Option<Layout> {
        let own = || ledger.topology().outline.maps.into_iter().zip([ledger.layout.origin(), ledger.layout.target()]);
        self.outline.fill(|hash| {
            let own = own().find_map(|(known, map)| (known == hash).then_some(map));
            own.or(ledger.agreement.proposals.get(&hash)).or_else(|| self.maps.iter().find(|map| map.hash() == hash))
        })
    }
}

instep_wire::extensible!(View);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pong {
    pub number: u64,
    /// As it was when the `Ping` arrived.
    pub standing: Standing,
    /// The shipper's last [`Words`] at that time.
    pub after: Stamp,
    /// On [`Lane::Copy`]: how far the stream covers the other owners' logs.
    pub covers: Box<[Position]>,
    /// The shipper's disk is full, or refuses writes. It still answers rounds, so nothing else would tell an idle co-owner.
    pub cannot_write: bool,
    pub claims: OwnClaims,
    /// The shipper logs nothing more on the deposits that it has asked for before this.
    #[serde(with = "instep_wire::added")]
    pub deposits_open_from: Option<Moment>,
    #[serde(with = "instep_wire::added")]
    pub workload: Workload,
    /// The large spaces for which its disk has no more room, although it has for others.
    #[serde(with = "instep_wire::added")]
    pub stopped_spaces: Vec<SpaceId>,
}

/// How busy a node is with devices' offers. One of 0.10.0 seems to take none, and is sent no devices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Workload {
    /// How fast it has been seen to save.
    pub kib_per_s: u64,
    /// How many share that.
    pub senders: u64,
    /// Whether it is filling the queues of its links and disks.
    pub is_queueing: bool,
    /// Whether large payloads wait for its disk, or for their second copies.
    pub has_slow_uploads: bool,
}

impl Workload {
    /// Whether it is from a node that takes [`Message::Stage`].
    pub fn has_stage(&self) -> bool {
        self.kib_per_s > 0
    }
}

/// What has become of the claims that a node has made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct OwnClaims {
    /// The boot with which its process began. It cannot speak for claims of another.
    pub boot: BootId,
    /// The numbers of those under which it may yet log a put.
    pub open: BTreeSet<u64>,
    /// Whether a put may yet come out of a log that it has set apart.
    pub is_salvaging: bool,
}

impl Pong {
    /// Whether it is a vote of `sender` on the space.
    pub fn counts(&self, sender: NodeIndex, place: &Placement) -> bool {
        self.standing.is_clear(sender, place)
    }

    /// Whether its sender has read `follower`.
    pub fn is_whole_for(&self, follower: NodeIndex) -> bool {
        !self.standing.awaited.contains(&follower)
    }
}

/// Changes of one space, parents first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub space: SpaceId,
    /// Where the batch ends in the log of another node that the shipper had it from. Whoever has that much can skip it.
    pub origin: Option<Position>,
    /// Encoded [`instep_wire::Record`]s.
    pub records: Bytes,
    /// Whether they are one batch of a device, to be logged whole. If not, each stands alone.
    pub is_whole: bool,
    /// Whether they may be a remnant of a saved batch: changes that were fetched tree by tree.
    pub is_remnant: bool,
    /// In place of the records. A `Ship` carries it apart.
    #[serde(skip)]
    pub reference: Option<Box<Reference>>,
}

impl Batch {
    /// Changes that each stand alone.
    pub fn loose(space: SpaceId, records: Bytes) -> Self {
        Self { space, origin: None, records, is_whole: false, is_remnant: false, reference: None }
    }

    /// What it counts for in a stream's window. Records that it refers to count less: they are in the follower's memory already,
    /// and each stream refers to those of two owners.
    pub fn bytes(&self) -> usize {
        self.reference.as_ref().map_or(self.records.len(), |reference| reference.bytes as usize / 4)
    }
}

/// All that it takes to find a tree.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TreeName {
    pub space: SpaceId,
    pub ty: TypeName,
    pub id: TreeId,
}

#[test]
fn the_bytes_are_as_pinned() {
    let golden = instep_golden::Golden::default().add::<Message>();
    golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/nodes.txt"));
}
