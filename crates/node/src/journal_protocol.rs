//! The signed copies of a cluster's journal, which commands hand to the nodes and backups fetch from them.
//!
//! A copy is a chain of pieces, so that a command sends only what it has added. To a node, their content is opaque.

use bytes::Bytes;
use instep_model::{ClusterMap, DeviceId, NodeIndex, OWNERS, SecretKey, Signature, SpaceId, journal_hash};
use serde::{Deserialize, Serialize};

/// The most content in one piece.
pub const PIECE_BYTES: usize = 512 << 10;
/// The most content in one message.
pub const MESSAGE_BYTES: usize = 2 << 20;

/// The nodes that keep the copies. They are the owners of an id to which no space's name hashes.
pub fn keepers(map: &ClusterMap) -> [NodeIndex; OWNERS] {
    map.owners(&SpaceId([0; 32]))
}

/// Names one copy of the cluster's folder. It is random.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FolderId(pub u64);

/// All that the admin key signs for a piece.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The [`ClusterMap::fork`] of its cluster. A separate cluster has the same admin key.
    pub fork: Option<u64>,
    /// Whose journal it is.
    pub folder: FolderId,
    /// Each piece of a folder has a higher one than all before it.
    pub number: u64,
    /// The number and the signature of the piece that it follows.
    pub base: Option<(u64, Signature)>,
    /// Whether a copy ends with it.
    pub is_last: bool,
    /// When it was made, by the clock of the folder's machine.
    pub time_ms: u64,
    /// The hash of its content.
    pub content: [u8; 32],
    /// What the folder notes for itself.
    pub summary: Bytes,
}

/// A piece without its content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// What is signed.
    pub terms: Terms,
    /// By the admin key.
    pub signature: Signature,
}

/// A part of a copy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Where it belongs.
    pub label: Label,
    /// Its part of the copy's bytes.
    pub content: Bytes,
}

/// The one cluster whose pieces count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Issuer {
    /// Its admin key.
    pub admin: DeviceId,
    /// Its [`ClusterMap::fork`].
    pub fork: Option<u64>,
}

impl Terms {
    /// Signs them with the `admin` key.
    pub fn sign(self, admin: &SecretKey) -> Label {
        Label { signature: admin.sign_journal(&instep_wire::encode(&self)), terms: self }
    }
}

impl Label {
    /// The [`Terms::base`] of a piece that follows this one.
    pub fn as_base(&self) -> (u64, Signature) {
        (self.terms.number, self.signature)
    }
}

impl Issuer {
    /// The cluster with this map.
    pub fn of(map: &ClusterMap) -> Self {
        Self { admin: map.admin, fork: map.fork }
    }

    /// Whether a label is this cluster's.
    pub fn has_signed(&self, Label { terms, signature }: &Label) -> bool {
        terms.fork == self.fork && signature.signs_journal(&self.admin, &instep_wire::encode(terms))
    }

    /// Whether a whole piece is.
    pub fn has_made(&self, piece: &Piece) -> bool {
        journal_hash(&piece.content) == piece.label.terms.content && self.has_signed(&piece.label)
    }
}

/// What a command asks of a keeper.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalRequest {
    /// Answered by [`JournalReply::Newest`].
    List,
    /// Stores these pieces durably, in order. Answered by [`JournalReply::Newest`] or [`JournalReply::Diverged`].
    Keep(Vec<Piece>),
    /// Answered by [`JournalReply::Pieces`].
    Fetch {
        /// Whose newest copy is wanted.
        folder: FolderId,
        /// The number up to which the asker has its pieces.
        after: u64,
    },
}

/// What the keeper answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalReply {
    /// The label of the last piece of each folder's newest copy.
    Newest(Vec<Label>),
    /// The next pieces, up to [`MESSAGE_BYTES`] of them.
    Pieces(Vec<Piece>),
    /// The keeper has other pieces under that folder's id, which a copy of the folder must have made.
    Diverged,
}

/// Takes as many pieces from the front as fit in one message.
pub fn take_message(pieces: &mut Vec<Piece>) -> Vec<Piece> {
    let mut bytes = 0;
    let fits = |piece: &&Piece| {
        bytes += piece.content.len();
        bytes <= MESSAGE_BYTES
    };
    let count = pieces.iter().take_while(fits).count();
    pieces.drain(..count).collect()
}
