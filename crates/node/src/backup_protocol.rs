//! What `cluster backup` and a node say to each other, inside an operator's requests and replies.
//!
//! A *pass* reads the log once for many spaces. The command asks for each piece of it, so a slow disk at that end queues nothing here.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use instep_model::{Deletion, SpaceId};
use instep_wire::{Cut, PayloadKey, Position};
use serde::{Deserialize, Serialize};

/// How many [`BackupRequest::Piece`]s may be unanswered on one connection.
pub const OPEN_PIECES: usize = 8;
/// The same for [`BackupRequest::Chunk`]s.
pub const OPEN_CHUNKS: usize = 64;

/// What the command asks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupRequest {
    /// Begins a pass over what these spaces have saved since their cuts, in place of any other. An empty cut asks for everything.
    /// It is answered by [`BackupReply::Begun`], after a read barrier.
    Begin(Vec<(SpaceId, Cut)>),
    /// Asks for the next piece of the pass. Those that are left over at its end get no answer.
    Piece,
    /// Asks for a chunk of a large payload. These are answered in order, and need no pass.
    Chunk {
        /// The payload.
        key: PayloadKey,
        /// The chunk's number.
        chunk: u32,
    },
    /// Says how far a backup that follows has got, for the node's status. It has no answer.
    Progress(Progress),
    /// [`Self::Begin`] for a backup that follows, answered by [`BackupReply::RoundBegun`]. It leaves out the spaces whose barriers
    /// hold up the others. `None` stands for the spaces and cuts with which the last round on this connection has ended.
    BeginRound(Option<Vec<(SpaceId, Cut)>>),
}

/// How far a backup that follows has got.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Progress {
    /// It has all that was saved before this time by the cluster's clock, large payloads included. `None` if no such time is known.
    pub complete_to_ms: Option<u64>,
    /// What is wrong with the backup as a whole, such as a full disk.
    pub failure: Option<String>,
    /// How many spaces it has not got for some seconds, or has found to lack something in the cluster.
    pub troubled_spaces: u64,
    /// One of those, and why.
    pub first_trouble: Option<(SpaceId, String)>,
}

instep_wire::extensible!(Progress);

impl Progress {
    /// How far it is behind when the cluster's clock shows `time_ms`.
    pub fn lag_ms(&self, time_ms: u64) -> Option<u64> {
        Some(time_ms.saturating_sub(self.complete_to_ms?))
    }
}

/// What the node answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupReply {
    /// The pass has begun.
    Begun {
        /// What it will have of each space.
        coverage: Vec<(SpaceId, Coverage)>,
        /// Where a later backup can begin with a space that is new by then.
        horizon: Horizon,
    },
    /// Some bytes of an encoded [`Parcel`], since one batch can be longer than a frame.
    Piece {
        /// The bytes.
        bytes: Bytes,
        /// Whether they end the parcel.
        is_last: bool,
    },
    /// A chunk, or `None` if the node serves the space, which is not moving, and knows that it lacks the payload.
    Chunk(Option<Bytes>),
    /// The pass has ended early, for this reason.
    Failed(String),
    /// In place of a chunk that the node can neither read nor call lacking. A command that does not know this answer turns to another owner.
    ChunkInDoubt,
    /// [`Self::Begun`] for a round.
    RoundBegun(RoundBegun),
}

/// How a round has begun.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundBegun {
    /// What it will have of each space that was asked for.
    pub coverage: BySpace<Coverage>,
    /// The place of its [`Horizon`].
    pub horizon: Position,
    /// The spaces of that, unless they are those of the last round on this connection.
    pub spaces: Option<BTreeSet<SpaceId>>,
}

/// A value for each of some spaces that both ends know, in the order of their ids. Most have the same one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BySpace<T> {
    values: Vec<T>,
    places: Vec<u32>,
}

impl<T: Clone + PartialEq> BySpace<T> {
    /// Only so many values are searched for an equal one, to bound the work. The common ones are among the first.
    const SEARCHED: usize = 64;

    pub(crate) fn new(mut all: Vec<(SpaceId, T)>) -> Self {
        all.sort_unstable_by_key(|(space, _)| *space);
        let (mut values, mut places) = (Vec::new(), Vec::new());
        for (_, value) in all {
            let place = values.iter().take(Self::SEARCHED).position(|it| *it == value).unwrap_or(values.len());
            if place == values.len() {
                values.push(value);
            }
            places.push(place as u32);
        }
        Self { values, places }
    }

    /// Each of those `spaces` with its value. `None` if there is not one for each.
    pub fn pair_with(self, spaces: Vec<SpaceId>) -> Option<Vec<(SpaceId, T)>> {
        if spaces.len() != self.places.len() {
            return None;
        }
        let pair = |(space, place): (SpaceId, u32)| Some((space, self.values.get(place as usize)?.clone()));
        spaces.into_iter().zip(self.places.iter().copied()).map(pair).collect()
    }
}

/// A place in a log, before which it has only some spaces. Without this, each new space would have all of the log read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// The place.
    pub position: Position,
    /// The spaces.
    pub spaces: BTreeSet<SpaceId>,
}

/// What a pass has of one space.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// Its changes in this range of the node's log. One that starts at 0 has them all.
    Range(Range<u64>),
    /// Nothing, since the cut means nothing in this log.
    UnknownCut,
    /// Nothing, since the space is closed, and may lack what a restore has yet to bring.
    Closed,
    /// Nothing, since the node does not serve it now, or will not have a round wait for its barrier.
    Unavailable,
}

/// The whole batches in a part of a log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Their changes.
    pub blocks: Vec<Block>,
    /// The large payloads of those.
    pub payloads: Vec<PayloadKey>,
    /// The deletions among them.
    pub deletions: Vec<(SpaceId, Deletion)>,
    /// How far the pass has come with this parcel.
    pub read_to: Option<Position>,
    /// In the last parcel of a pass: where the next backup of each space goes on.
    pub cuts: Option<Vec<(SpaceId, Cut)>>,
    /// What a round has in place of those, for the spaces that it covers.
    #[serde(with = "instep_wire::added")]
    pub cuts_of_a_round: Option<BySpace<Cut>>,
}

/// Changes of one space and tier, in the order of a log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The space.
    pub space: SpaceId,
    /// The tier.
    pub tier: Tier,
    /// How many changes there are.
    pub changes: u32,
    /// Their records, as in an [offer](instep_wire::Offered).
    pub records: Bytes,
}

/// Classes of changes, in the order in which a restore sends them. Backups store it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// Edits of the members, which say whose other changes are valid, and which periods are dead.
    Members,
    /// Purges, so that nothing which they cover is ever logged again.
    Purges,
    /// All others.
    Objects,
}
