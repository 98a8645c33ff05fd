//! What a node sends, and what a device must make of it.
//!
//! Heads are given as at a cut that follows a barrier, and a type's cuts only move on. So heads in a later frame are never
//! older than those in an earlier one, on this connection or any before, and the device simply overwrites.

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, ClusterMap, Digest, DigestSum, Heads, Members, NodeIndex, Prefix, Since, SpaceId, TreeId,
    TypeName,
};
use serde::{Deserialize, Serialize};

use crate::{BatchName, Channel, Cursor, Goal, PayloadMessage, RequestId};

/// A message from a node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDevice {
    /// The barrier has passed and the stream begins. Each type here gets a `Feed` with a state before the first
    /// `Beat`. A type that the device has and that is not listed has no trees on the node, unless it is in a
    /// [group](crate::Groups) that `WantCursors` has not named: the node then has it just as the subscription stated it.
    Started {
        /// The subscription.
        channel: Channel,
        /// Each type, and its number of trees.
        types: Vec<(TypeName, u64)>,
    },
    /// The stream has not begun, since the node cannot place these types' cursors. Answer with `Samples`.
    WantSamples {
        /// The subscription.
        channel: Channel,
        /// The types.
        types: Vec<TypeName>,
    },
    /// A round that may take long begins, or its goal moves on.
    Goal {
        /// The subscription.
        channel: Channel,
        /// For [`crate::Opening::goal`].
        goal: Goal,
    },
    /// The next part of one type's feed. Commit `batch` and `cursor` together.
    ///
    /// The membership type is brought up to date ahead of any frame that could depend on it. For each item:
    /// - a root adds the tree if it is new;
    /// - heads, or their difference, overwrite the known heads;
    /// - a change [advances](crate::Told::advance) the known heads. It joins the held content if it is new, its parents
    ///   are held, and either the tree was present or the known heads cover it. Otherwise it is left for a pull;
    /// - an unknown or ambiguous reference is passed over, since the digest will show what is missing.
    Feed {
        /// The subscription.
        channel: Channel,
        /// The type. It may be one that `Started` did not list.
        ty: TypeName,
        /// See [`crate::BatchReader`].
        batch: Bytes,
        /// How far the type has got with this frame.
        cursor: Cursor,
        /// About how many changes of the type are still to come. Until this is 0 there is no need to fetch content,
        /// which may trail the heads, and so follow a frame with a state.
        behind: u64,
        /// Given when the heads have reached a cut. If the device's digest now differs, it must compare.
        state: Option<TypeState>,
        /// Whether that cut is the round's goal.
        is_for_goal: bool,
        /// Whether it passes a [pause](crate::ToNode::Pause). Its changes are then small, and each is a batch by itself. So a
        /// device that had no part of a batch still has none.
        is_passing: bool,
    },
    /// A round is complete: every type has reached its goal. If the last state of each type matched, the device has the
    /// heads of all that was saved before the barrier for `token`.
    Beat {
        /// The subscription.
        channel: Channel,
        /// The highest token covered.
        token: u64,
        /// For how long the goal has been out of date.
        age_ms: u32,
        /// When that was so.
        stamp: crate::Stamp,
        /// Whether no type is beyond the goal, so that the device has no part of a later batch.
        is_level: bool,
        /// What the device's index has to come to. Nodes of 0.10.0 give none.
        #[serde(with = "crate::added")]
        digest: Option<BeatDigest>,
    },
    /// The stream is over, and its fetches will not be answered.
    Ended {
        /// The subscription.
        channel: Channel,
        /// Why.
        why: End,
    },
    /// Answers [`crate::Fetch::Compare`]. The type's feed is at its end, so both sides look at the same instant.
    Compared {
        /// What it answers.
        request: RequestId,
        /// For the comparison.
        answer: Bytes,
    },
    /// Answers [`crate::Fetch::Page`], as of some earlier time. Trees with long histories are left out, for pulls.
    Page {
        /// What it answers.
        request: RequestId,
        /// Roots and changes, parents first. No item gives heads, so it adds no tree to the index.
        batch: Bytes,
        /// Where to ask again from, if the page was cut short.
        rest: Option<Prefix>,
    },
    /// Answers [`crate::Fetch::Pull`], as of now. It may reach beyond the heads that the feed has given.
    Pulled {
        /// What it answers.
        request: RequestId,
        /// Changes, parents first. No item gives heads.
        batch: Bytes,
        /// How many of the trees were dealt with. The next one may have been answered in part; ask again for the rest.
        answered: u32,
        /// Trees among those whose named held heads the node does not all have: the cluster lost that content.
        diverged: Vec<TreeId>,
        /// If the next tree's history is long: what to ask with, on this channel, instead of the heads that are then held.
        rest: Option<Since>,
    },
    /// A fetch was dropped for lack of room.
    Later {
        /// What it answers.
        request: RequestId,
        /// When to come back.
        after_ms: u32,
    },
    /// What became of offered changes, in any order and grouping.
    Verdicts {
        /// The space.
        space: SpaceId,
        /// One for each change decided, or for the last of a batch.
        verdicts: Vec<(ChangeId, Verdict)>,
        /// The node's, of those that are saved.
        #[serde(with = "crate::added")]
        signatures: crate::SaveSignatures,
        /// How far the backups have got, if the node knows of any.
        #[serde(with = "crate::added")]
        backups: Option<BackupNews>,
    },
    /// The node's map, sent before it turns a device away from a space that it does not own. Check the signature, and
    /// keep it if its version is higher.
    Map(ClusterMap),
    /// Part of moving a large payload, either way.
    Payload(PayloadMessage),
    /// Answers `Admin`.
    Admin(Bytes),
    /// Answers [`crate::ToNode::Members`].
    Members {
        /// The heads of the membership tree.
        heads: Heads,
        /// The state of those devices, by the saved changes. It comes last, so that it can grow.
        members: Box<Members>,
    },
    /// Answers [`crate::ToNode::Mark`], ahead of all streams.
    Echo {
        /// When the mark came, by a clock of the node's with any start, which also gives its [stamps](crate::Stamp).
        at_us: u64,
    },
    /// The next bytes of a frame that would hold up a thin link for too long. Only verdicts, echoes, places, requests for
    /// payloads and heartbeats come between the fragments of one frame.
    Fragment {
        /// The bytes.
        bytes: Bytes,
        /// Whether they complete it.
        is_last: bool,
        /// Given with the first.
        bulk: Option<crate::Bulk>,
    },
    /// Answers `OfferPart` and `OfferPiece`.
    Gathered {
        /// The space.
        space: SpaceId,
        /// The batch.
        batch: BatchName,
        /// How many of its first changes the node has now,
        changes: u32,
        /// and how many bytes of the next one's record.
        bytes: u32,
    },
    /// Ends the answer to `Recall`.
    Recalled {
        /// The space.
        space: SpaceId,
        /// What it answers.
        request: RequestId,
    },
    /// Answers [`crate::ToNode::Sound`] with bytes of no meaning, ahead of all streams.
    Sounding(Bytes),
    /// Asks a member for large payloads that no node has. The next comes only after its [`crate::ToNode::Found`].
    Sought {
        /// The space.
        space: SpaceId,
        /// The payloads.
        keys: Vec<crate::PayloadKey>,
        /// On the last page, which may be empty: what names this list of lost payloads.
        ends: Option<u64>,
    },
    /// From a relay, again and again: an owner has lost large payloads, and asks for them on a connection to itself.
    Seeking {
        /// The space.
        space: SpaceId,
        /// That owner.
        node: instep_model::NodeIndex,
        /// Names its list of them. A device that has had all of that list, and holds none, need not connect.
        list: u64,
    },
    /// The stream has not begun, since some of the subscription's groups differ. Answer with `Cursors`.
    WantCursors {
        /// The subscription.
        channel: Channel,
        /// The groups.
        groups: crate::Differing,
    },
    /// Comes each second while a [`crate::ToNode::Pause`] keeps changes back. It holds until the next `Beat`, or `Feed` that does not pass.
    Withheld {
        /// The subscription.
        channel: Channel,
        /// Those changes.
        what: Withheld,
    },
    /// Comes each second from a relay whose copy is late. It holds until the next `Beat`.
    Lacked {
        /// The subscription.
        channel: Channel,
        /// About how many saved changes the relay has yet to get.
        changes: u64,
    },
    /// Answers [`crate::ToNode::Locate`], ahead of all streams and whatever the credit, since the device's stream waits for it.
    Located {
        /// The subscription.
        channel: Channel,
        /// For each change, a number that is higher than those of its tree's earlier changes, if the node has it. Or why the
        /// stream is over.
        places: Result<Vec<Option<u64>>, End>,
    },
    /// One `Beat` for many idle subscriptions: level, and with the token and the digest of each one's last. It is for the same channels as the last of its
    /// kind on this connection, but for those named. It may come between the fragments of a frame.
    Beats {
        /// The channels that it is now for as well,
        added: Vec<Channel>,
        /// and those that it is no longer for.
        removed: Vec<Channel>,
        /// As in `Beat`, for the oldest of them.
        age_ms: u32,
        /// As in `Beat`.
        stamp: crate::Stamp,
    },
    /// Answers [`crate::ToNode::LookUp`], ahead of all streams and whatever the credit. It moves no known heads.
    LookedUp {
        /// What it answers.
        request: RequestId,
        /// The answer.
        finding: crate::Finding,
    },
    /// Goes with the answer that a large payload is missing, if all owners have said that they lack it.
    PayloadLost {
        /// The subscription.
        channel: Channel,
        /// The payload's object.
        tree: instep_model::TreeId,
    },
    /// For a subscription that [asks](crate::Opening::signing). Until the next, each `Feed` with a state has its type's state at
    /// this cut, and each `Beat` ends a round whose goal it is.
    Signed {
        /// The subscription.
        channel: Channel,
        /// The cut.
        cut: Box<crate::CutUpdate>,
    },
    /// Answers [`crate::ToNode::Challenge`], ahead of all streams and whatever the credit.
    Answer {
        /// The subscription.
        channel: Channel,
        /// What it answers.
        request: RequestId,
        /// A node's answer to the challenge, or to the root of a tree that has it.
        answer: Box<crate::Answer>,
        /// The way to that root.
        path: crate::MerklePath,
    },
    /// Answers [`crate::ToNode::Attend`].
    Attending {
        /// The subscription.
        channel: Channel,
    },
    /// Comes each second while a stream waits for its turn on a [site's](crate::Opening::site) uplink. It goes ahead of all streams,
    /// whatever the credit. The device still gets the members, and the answers that its app waits for.
    Gated {
        /// The subscription.
        channel: Channel,
        /// How many streams wait at this node. With 0, this one has the turn. That is repeated while a `sync` waits for it.
        waiting: u32,
    },
    /// The node holds this connection's offers in its line, and its co-owners would be no quicker. They will get their verdicts, so
    /// offer them nowhere else. It is repeated, goes ahead of all streams, and lapses after [`WAIT`](crate::limits::WAIT).
    Wait {
        /// The space.
        space: SpaceId,
        /// Begin another batch only while fewer bytes wait for verdicts, unless it edits the members or deletes. With 0 the
        /// node has no memory for more, and what it then calls [`Verdict::Crowded`] is to be offered here again later.
        window_bytes: u32,
    },
    /// From a site's box, ahead of all streams: the device's [turn](crate::ToNode::Turn) to upload begins.
    Turn,
    /// From a box's mailbox, whatever the credit.
    Mail {
        /// The subscription.
        channel: Channel,
        /// What is said.
        mail: crate::bundle::Mail,
    },
}

impl ToDevice {
    /// The subscription that it names.
    pub fn channel(&self) -> Option<Channel> {
        match self {
            Self::Started { channel, .. }
            | Self::WantSamples { channel, .. }
            | Self::WantCursors { channel, .. }
            | Self::Goal { channel, .. }
            | Self::Feed { channel, .. }
            | Self::Beat { channel, .. }
            | Self::Withheld { channel, .. }
            | Self::Lacked { channel, .. }
            | Self::PayloadLost { channel, .. }
            | Self::Located { channel, .. }
            | Self::Signed { channel, .. }
            | Self::Answer { channel, .. }
            | Self::Attending { channel }
            | Self::Gated { channel, .. }
            | Self::Ended { channel, .. } => Some(*channel),
            _ => None,
        }
    }
}

/// The latest runs of a cluster's backup, each named by its time. A run has all that was saved while an earlier one was the latest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRuns {
    /// The last to begin. In a verdict it is no earlier than the time by the node's clock.
    pub begun_ms: u64,
    /// The last to succeed, or 0.
    pub completed_ms: u64,
}

/// What a verdict says of the backups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupNews {
    /// The latest runs.
    pub runs: BackupRuns,
    /// The restore epoch of the node's map. A verdict can overtake that map, and its runs may lack what was saved in another epoch.
    pub era: u64,
}

/// What a pause keeps back.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withheld {
    /// About how many changes.
    pub changes: u64,
    /// The selected types among them, if those are few and all their changes have large payloads.
    pub bulk_types: Option<Vec<TypeName>>,
    /// Whether some are of skipped types.
    pub has_skipped: bool,
}

/// One type on the node at one instant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeState {
    /// The digest of its known heads.
    pub digest: Digest,
    /// Its number of trees.
    pub trees: u64,
}

/// A space as one stream has sent it, up to a `Beat`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeatDigest {
    /// Over all types, the membership included: each at the round's goal, or at the later state that it has been sent. Periods
    /// whose cutoff has been sent are no part of it.
    pub sum: DigestSum,
    /// The types that are between two states, which the sum leaves out too.
    pub left_out: Vec<TypeName>,
}

/// Why a stream is over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum End {
    /// The device is not, or no longer, a member; or there is no such space. Said only after a barrier.
    NotAMember,
    /// The node cannot serve the space now. Try another owner.
    Unavailable,
    /// Subscribe at one of these nodes.
    Redirect(Vec<NodeIndex>),
    /// Like `Unavailable`, but because the space is closed until an operator opens it.
    Closed,
    /// The space has too many devices for its home. From now on, go by your own order of its owners.
    Spread,
    /// The space has been deleted, by the change with this body. Said only to members.
    Deleted(Bytes),
}

impl End {
    /// [`End::Deleted`] by this change.
    pub fn deleted_by(deletion: &Change) -> Self {
        let mut body = Vec::new();
        deletion.encode(&mut body);
        Self::Deleted(body.into())
    }

    /// Whether no other node would serve the device either.
    pub fn is_denial(&self) -> bool {
        matches!(self, Self::NotAMember | Self::Deleted(_))
    }
}

crate::extensible!(End, unknown = End::Unavailable);

/// What became of one offered change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Verdict {
    /// It is fsynced on two owners, and visible on this one: a `Feed` with a state for its type that follows on this
    /// connection covers it.
    Saved,
    /// This node lacks a parent. Offer it again later, behind its parents.
    ParentMissing,
    /// This node cannot take it now. Offer it again, best to another owner.
    Unavailable,
    /// This offer of it is not logged, and no later one will be while the reason stands. An earlier one may have been.
    Refused(Refusal),
    /// A deletion covers one of its changes. Wait for that deletion, take those changes out, and offer the rest.
    Gone,
    /// Like `Unavailable`, but because more is offered than this node can save. Keep less on its way.
    Crowded,
    /// Like `Unavailable`, but because this node's disk has no room for it, or two disks have none for its large payloads.
    /// Other changes may still fit.
    NoRoom,
    /// Its sender's role has been edited since the offer's standing. If it is still wanted, offer it again with this one.
    Outdated(crate::Standing),
    /// Another first put has a claim to one of its names, and is not yet saved or given up. Or one of its periods is
    /// sealed. Offer it again after a pause.
    Contested,
}

impl Verdict {
    /// Whether a node gives it only to an offer that it has not logged. `Unavailable` can follow logging.
    pub fn rules_out_logging(self) -> bool {
        matches!(self, Self::Refused(_) | Self::Outdated(_) | Self::ParentMissing | Self::Gone | Self::Contested)
    }
}

crate::extensible!(Verdict, unknown = Verdict::Unavailable);

/// Why a change was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Its author may not write here. Said only after a barrier.
    NotPermitted,
    /// Its signature or form is wrong.
    Invalid,
    /// It would give the space too many types.
    TooManyTypes,
    /// It would give one type both named objects and retention.
    Named,
    /// It tells a time that is ahead of the node's clock.
    AheadOfClock,
    /// It is a cutoff that the type's rule does not allow, or not any more.
    NotDue,
    /// It repeats a keyed write in another period.
    SecondObject,
}
