//! What a device sends.

mod packing;

use bytes::Bytes;
use instep_model::{ChangeId, DeviceId, NodeIndex, Prefix, Selection, Since, SpaceId, TreeId, TypeName};
use serde::{Deserialize, Serialize};

use crate::{BatchName, Channel, Cursor, Goal, PayloadMessage, RequestId, ShortName};

/// A message from a device. It may send any of them right after the handshake, without waiting for an answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// Opens the stream of a space. After a read barrier the node answers `Started` or `Ended`.
    Subscribe {
        /// A number not yet used on this connection.
        channel: Channel,
        /// The space.
        space: SpaceId,
        /// The types that flow at once, with their changes. All others flow on the beat, as heads.
        selection: Selection,
        /// The time between beats.
        beat_ms: u32,
        /// Where each type was left. The node asks for a sample of a type whose cursor is empty or of no use to it. A
        /// type that is left out flows from now.
        cursors: Vec<(TypeName, Cursor)>,
        /// What the first round is for.
        opening: Box<Opening>,
    },
    /// Answers `WantSamples`.
    Samples {
        /// The subscription.
        channel: Channel,
        /// One for each of those types that the device has.
        samples: Vec<crate::Sample>,
    },
    /// Replaces the selection from here on. Earlier content has to be fetched.
    Select {
        /// The subscription.
        channel: Channel,
        /// The new selection.
        selection: Selection,
    },
    /// Asks for a new read barrier, and then a `Beat` with this token, without waiting for the beat's time.
    Sync {
        /// The subscription.
        channel: Channel,
        /// Higher than any before on this channel.
        token: u64,
    },
    /// Stops or resumes the rounds and flushes that no `Sync` has asked for, so that the device can fetch all the content
    /// of one cut. A space that has been quiet for a while still gets its round.
    Pause {
        /// The subscription.
        channel: Channel,
        /// Which of the two.
        is_paused: bool,
    },
    /// Closes a stream, and drops its unanswered fetches.
    Unsubscribe {
        /// The subscription.
        channel: Channel,
        /// Whether the device has left the space.
        #[serde(with = "crate::added")]
        has_left: bool,
    },
    /// Asks for something about one type. Answers need not come in the order asked.
    Fetch {
        /// The subscription.
        channel: Channel,
        /// Repeated in the answer.
        request: RequestId,
        /// The type.
        ty: TypeName,
        /// What is wanted.
        what: Fetch,
    },
    /// Offers changes for saving, parents first. It needs no subscription. Each change gets a verdict, repeats too;
    /// a batch gets one for all its changes, under the id of the last.
    Offer {
        /// The space.
        space: SpaceId,
        /// The sender's, as it knows it. A sender that never discards what it has offered needs none.
        standing: Option<crate::Standing>,
        /// See [`crate::Offered`].
        records: Bytes,
    },
    /// Part of moving a large payload, either way.
    Payload(PayloadMessage),
    /// An operator's request, in the node's own format. Answered by `Admin`.
    Admin(Bytes),
    /// Limits streams and the answers to fetches and payload requests. Verdicts and other short messages always go.
    /// Before the first of these, there is no limit.
    Credit {
        /// The node begins no such frame once all its frames on this connection add up to this many bytes.
        until: u64,
        /// The size that they should have at most.
        frame_bytes: u32,
    },
    /// Asks an owner about a few devices, without the membership's whole history. Answered by `Members`.
    Members {
        /// A subscription that has started.
        channel: Channel,
        /// At most [`crate::limits::ASKED_MEMBERS`].
        devices: Vec<DeviceId>,
    },
    /// Asks for an `Echo`, which shows that all before it has arrived.
    Mark,
    /// Offers a part of a batch that is too long for one frame. It is answered by `Gathered`, and once the node has all
    /// parts, by a verdict. The node keeps the parts for a while, so a later connection can go on from there.
    OfferPart {
        /// The space.
        space: SpaceId,
        /// As in `Offer`. That of the part which completes the batch counts.
        standing: Option<crate::Standing>,
        /// The batch.
        batch: BatchName,
        /// How many of its changes come before these.
        after: u32,
        /// Encoded [`crate::Record`]s. With none, it asks how far the batch has come.
        records: Bytes,
    },
    /// Asks which of some offered changes have been saved, since their verdicts may be lost. Those that are heads get
    /// the verdict `Saved`, and then comes `Recalled`.
    Recall {
        /// The space.
        space: SpaceId,
        /// Repeated in the answer.
        request: RequestId,
        /// The changes, by type. They count as an offer's do.
        changes: Vec<(TypeName, Vec<ShortName>)>,
    },
    /// An `OfferPart` for a piece of one record, which alone would take long to cross the link.
    OfferPiece {
        /// The space.
        space: SpaceId,
        /// As in `Offer`. That of the part which completes the batch counts.
        standing: Option<crate::Standing>,
        /// The batch, which may be of this change alone.
        batch: BatchName,
        /// How many of its changes come before this one,
        after: u32,
        /// and how many of the record's bytes before these.
        from: u32,
        /// The bytes.
        bytes: Bytes,
        /// Whether they end the record.
        is_last: bool,
    },
    /// Another message, compressed. [`ToNode::read`] never gives it.
    Packed(Bytes),
    /// Says whether nothing has happened for a while. The node then leaves out two beats and heartbeats in three, until
    /// it has something else to send. See [`crate::limits::HUSHED_BEAT`].
    Hush(bool),
    /// Asks for a `Sounding`, whose time shows whether the link has room beside another node's stream. It is answered once a
    /// second at most, after a barrier, and only by a node that has time for a further catch-up.
    Sound {
        /// The space of that stream.
        space: SpaceId,
        /// Within [`crate::limits::SOUNDING_BYTES`].
        bytes: u32,
    },
    /// Answers [`crate::ToDevice::Sought`].
    Found {
        /// The space.
        space: SpaceId,
        /// For each of the payloads, whether the device has it. It then answers this connection's requests for those.
        held: Vec<bool>,
    },
    /// Names what the device has of frames whose fragments were cut off. The node need not send that again.
    Begun(Vec<crate::Beginning>),
    /// Answers `WantCursors`.
    Cursors {
        /// The subscription.
        channel: Channel,
        /// As in `Subscribe`, for the types in those groups.
        cursors: Vec<(TypeName, Cursor)>,
    },
    /// Asks where some changes lie in the node's order, which shows whether heads that it has given cover them. It is always
    /// answered, by `Located`.
    Locate {
        /// The subscription that has given the heads.
        channel: Channel,
        /// The type.
        ty: TypeName,
        /// The changes, by tree. At most [`crate::limits::LOCATED_CHANGES`] in all.
        trees: Vec<(TreeId, Vec<ChangeId>)>,
    },
    /// From a device that [is far](Opening::is_far), once its digests have matched. It may be handed on from here on.
    /// From one that [attends](ToNode::Attend), it says that its box has it in step, for the operator.
    Matched {
        /// The subscription.
        channel: Channel,
    },
    /// Asks for the node's `Map`. A device that finds an unknown key at a node's address learns so of a rebuilt cluster.
    WantMap,
    /// Asks for one object, after a read barrier of its own. The stream need not have begun. Answered by `LookedUp`, unless
    /// the node cannot serve the device, or has too many of them.
    LookUp {
        /// The subscription.
        channel: Channel,
        /// Repeated in the answer.
        request: RequestId,
        /// The object, and what the device has of it.
        what: crate::LookUp,
    },
    /// Shows that changes which this connection is about to offer were saved before a restore. It has no answer.
    Proof {
        /// The space.
        space: SpaceId,
        /// The proof.
        proof: Box<crate::SaveProof>,
    },
    /// Replaces the [`Opening::report`] of a subscription. It has no answer.
    Report {
        /// The subscription.
        channel: Channel,
        /// The new report.
        report: crate::DeviceReport,
    },
    /// Asks for an `Answer`, after a read barrier of its own. It starts no round. While one waits, a channel's next replaces
    /// any other that has come since, so only the oldest and the newest are sure to be answered. A node that cannot answer ends the subscription.
    Challenge {
        /// The subscription. Its stream need not have begun.
        channel: Channel,
        /// Repeated in the answer.
        request: RequestId,
        /// What the answer is to cover.
        challenge: crate::Challenge,
    },
    /// Opens a subscription with no stream, for a device that gets that from a site's box. It serves `LookUp`, `Locate`, `Members`,
    /// `Challenge`, `Report`, pulls and payloads. After a read barrier the node answers `Attending` or `Ended`.
    Attend {
        /// A number not yet used on this connection.
        channel: Channel,
        /// The space.
        space: SpaceId,
        /// What the device selects, for the operator.
        selection: Selection,
        /// As in [`Opening`].
        map_version: u64,
        /// As in [`Opening`].
        report: Option<crate::DeviceReport>,
    },
    /// To a site's box: ends the device's turn to upload, or its wait for one.
    Turn {
        /// What it has uploaded since the last of these.
        sent_bytes: u64,
        /// Whether it joins the line for a [turn](crate::ToDevice::Turn).
        wants_more: bool,
    },
    /// For the mailbox of the box at which the device follows a space. A node ignores it.
    Mail {
        /// The subscription.
        channel: Channel,
        /// What is said.
        mail: crate::bundle::Mail,
    },
}

/// How a subscription's first round begins.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The token for the subscription's own barrier.
    pub token: u64,
    /// Whether a `sync` is waiting for it.
    pub is_awaited: bool,
    /// The last goal that the device was told, if it has had no `Beat` since, and no frame that was not for that goal. The
    /// node finishes that round first, if it can.
    pub goal: Option<Goal>,
    /// Whether `Samples` follow unasked, since the device has trees and no cursor for them.
    pub has_samples: bool,
    /// If the device has many types: these, in place of their cursors.
    pub groups: crate::Groups,
    /// The relays that the device was sent to in vain, or has found slow. It is sent to none of them, and with
    /// [`FAILED_RELAYS`](crate::limits::FAILED_RELAYS) to no relay at all.
    pub failed_relays: Vec<NodeIndex>,
    /// Whether its round trips take over [`FAR_ROUND_TRIP`](crate::limits::FAR_ROUND_TRIP), so that it asks not to be
    /// handed on to a relay before its [`ToNode::Matched`].
    pub is_far: bool,
    /// Whether the device has come here since this is the space's home, and could be told [`End::Spread`](crate::End::Spread).
    pub is_at_home: bool,
    /// The version of the device's map. It is sent only a later one.
    pub map_version: u64,
    /// Whether a type without a cursor is sent from its start. Otherwise only its state is, and what follows.
    pub is_replica: bool,
    /// What the operator is to know. It is noted even if the device has been revoked.
    #[serde(with = "crate::added")]
    pub report: Option<crate::DeviceReport>,
    /// Asks for `Signed` ahead of every state and beat. A node without [the capability](crate::Capabilities::SIGNED_CUTS) sends none.
    #[serde(with = "crate::added")]
    pub signing: Option<crate::Signing>,
    /// The box of the site whose uplink the device believes that it shares. Its stream then takes turns with the others there.
    #[serde(with = "crate::added")]
    pub site: Option<DeviceId>,
}

/// The things a device can ask for. The node keeps nothing about them once it has answered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetch {
    /// A step of a range comparison, or of listing the index. Answered by `Compared`.
    Compare(Bytes),
    /// The whole history of the trees whose prefixes lie in `first..=last`. Answered by `Page`. Nodes cache pages by
    /// their bounds, so ask for those that [`Fetch::page`] gives, or for the `rest` of one.
    Page {
        /// The first prefix.
        first: Prefix,
        /// The last prefix.
        last: Prefix,
    },
    /// The changes of these trees that the given held heads (empty for none) do not cover, or a part of the `rest` of one.
    /// Answered by `Pulled`. Pulls that are equally urgent are answered in order.
    Pull {
        /// The trees, in the order to be answered.
        trees: Vec<(TreeId, Since)>,
        /// The app is waiting: answer ahead of other fetches.
        urgent: bool,
    },
}

impl Fetch {
    /// The bounds of the standard page that holds `prefix`, in a type of `trees` trees: 256 to 512 trees on average.
    pub fn page(prefix: Prefix, trees: u64) -> (Prefix, Prefix) {
        let within = u64::MAX >> (trees / 256).max(1).ilog2();
        (Prefix(prefix.0 & !within), Prefix(prefix.0 | within))
    }
}
