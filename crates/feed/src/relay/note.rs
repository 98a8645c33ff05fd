//! What the feeds of two nodes say to each other about a space.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_model::{DeviceId, NodeIndex, Prefix, Selection, Since, SpaceId, TreeId, TypeName};
use instep_store::Offset;
use instep_wire::{BootId, Cut, LookUp, PayloadKey, PayloadPart, RequestId, ToDevice, TypeState};
use serde::{Deserialize, Serialize};

use super::load::Load;
use crate::permit::answer_bytes;

/// Notes name at most so many types. Devices choose those names, before their roles are checked.
const MOST_NAMED_TYPES: usize = 256;

/// A count of a space's changes, from any start. Unlike an offset, a difference of two means the same on every node.
pub(crate) type Count = i64;

/// Notes on their way out, each with the node that it is for.
pub(crate) type Outbox = VecDeque<(NodeIndex, SpaceId, Note)>;

/// Names one stream from an owner to a relay. The relay chooses it, and never uses it again.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamId(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// To each owner, from every node of the pool: how it is doing, and which types its devices select.
    Report(Load, Selection),
    /// From an owner, to each node that it wants as a relay: the same for the whole pool. A relay stops once these do.
    Roster(Vec<(NodeIndex, Load)>, Selection),
    /// Answers a roster: this node cannot relay now.
    Decline,
    /// To an owner: a device is on its way that needs an owner, so do not hand it on.
    Keep(DeviceId),
    /// From an owner, to the relays that follow it: see [`ToDevice::Seeking`].
    Seeking(u64),
    /// From a late relay to each owner, since the one that it follows may answer only behind its stream: its last cut, and
    /// its count of changes there.
    Late(Cut, Count),
    /// Answers that: how many changes the space has had by now, in the relay's count.
    Counted(Count),
    Up(StreamId, Up),
    /// With its number in the stream, since a note is dropped while there is no link.
    Down(StreamId, u64, Down),
    /// From a relay to the owner that it follows.
    WantRun(RequestId, RunName),
    /// Answers that, with the run unless it cannot be made.
    Run(RequestId, Option<Bytes>),
}

/// Names a stored run: what has happened to a type after `from` in the owner's log, up to `to`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunName {
    /// The owner's boot in which the offsets count.
    pub boot: BootId,
    pub ty: TypeName,
    pub from: Offset,
    pub to: Offset,
    pub piece_bytes: u32,
    pub kind: RunKind,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RunKind {
    /// The next block of changes. Those of this author are only named.
    Content(Option<DeviceId>),
    /// The trees whose ids start with so many bits of this prefix.
    Stubs(Prefix, u32),
    /// The histories of the trees from one prefix through another.
    Page(Prefix, Prefix),
}

/// From a relay to the owner that it follows.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    /// Asks for the changes after a cut, or without one for a new copy. Only the selected types come with content. Last
    /// comes whether the relay checks permits.
    Follow(Option<Cut>, Selection, #[serde(with = "instep_wire::added")] bool),
    /// Widens that selection.
    Carry(Selection),
    /// Asks for a read barrier, and then for a cut with this token.
    Barrier(u64),
    Ask(RequestId, Asked),
    /// So many bytes of the stream have arrived.
    Read(u64),
    Leave,
}

/// A device's request that only an owner can answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Asked {
    Pull { ty: TypeName, trees: Vec<(TreeId, Since)>, is_urgent: bool },
    Payload(PayloadKey, PayloadPart),
    LookUp { what: LookUp, max_bytes: u32 },
}

/// From an owner to a relay.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    /// The owner has passed a barrier, and has what was asked for.
    Started {
        /// Where the cut that the relay named lies in the owner's log.
        from: Offset,
        /// See [`crate::Source::boots`].
        boots: Vec<(BootId, Offset)>,
    },
    /// The next bytes of the encoded members, for a new copy, and whether they are the last.
    Members(Bytes, bool),
    /// The next entries. With a cut, they take all types there.
    Stretch(Vec<Part>, Option<Reached>),
    Answer(Box<ToDevice>),
    Ended,
}

/// Consecutive entries of one type.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Part {
    pub ty: TypeName,
    /// The offset that they follow.
    pub from: Offset,
    /// Whether the owner no longer has the entries just before that. The relay then serves those from stored runs.
    pub follows_gap: bool,
    pub has_content: bool,
    pub entries: Bytes,
    /// Given if they reach the cut.
    pub state: Option<TypeState>,
}

instep_wire::extensible!(Part);

/// A cut of the owner's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reached {
    pub offset: Offset,
    pub cut: Cut,
    /// The token of the last barrier before it.
    pub token: u64,
}

impl Down {
    /// What it counts for in the stream's window.
    pub fn bytes(&self) -> u64 {
        64 + match self {
            Self::Started { .. } | Self::Ended => 0,
            Self::Members(bytes, _) => bytes.len(),
            Self::Stretch(parts, _) => parts.iter().map(|part| part.entries.len() + 64).sum(),
            Self::Answer(answer) => answer_bytes(answer),
        } as u64
    }
}

/// Adds to the types that are `carried` with their content, and says whether any was new. Too many stand for all.
pub(crate) fn widen(carried: &mut Selection, more: &Selection) -> bool {
    let is_wider = carried.widen(more);
    if matches!(carried, Selection::Only(types) if types.len() > MOST_NAMED_TYPES) {
        *carried = Selection::All;
    }
    is_wider
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_are_as_pinned() {
        let golden = instep_golden::Golden::default().add::<Note>().add::<Down>();
        golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/relays.txt"));
    }

    #[test]
    fn made_up_types_cannot_make_notes_long() {
        let mut carried = Selection::from_iter([]);
        for ty in (0..10_000).map(|number| TypeName::new(&format!("{number:064}")).unwrap()) {
            widen(&mut carried, &Selection::from_iter([ty.clone()]));
            assert!(carried.contains(&ty) && instep_wire::encode(&carried).len() < 20_000);
        }
    }
}
