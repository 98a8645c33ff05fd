//! A device's request, while it waits for its turn.

use instep_model::{Since, TreeId, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, Fetch, PayloadKey, PayloadPart, RequestId, ToDevice};

use crate::{permit::Guarded, space::LogId};

/// A request that waits for its turn.
#[derive(Debug)]
pub(crate) struct Request {
    pub channel: Channel,
    pub id: RequestId,
    pub want: Want,
    pub rank: Rank,
    /// Whether it is passed over until its page has come, and where in which log that ends.
    pub is_waiting: bool,
    pub awaited_edge: Option<(LogId, Offset)>,
}

#[derive(Debug)]
pub(crate) enum Want {
    Fetch(TypeName, Fetch),
    Payload(PayloadKey, PayloadPart),
    /// One that a job has answered, or on a relay the owner.
    Answered(Guarded),
}

/// The order in which a connection's requests are answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// The app waits for it.
    Awaited,
    Heads,
    Content,
}

impl Request {
    pub fn new(channel: Channel, id: RequestId, want: Want) -> Self {
        let rank = match &want {
            Want::Fetch(_, Fetch::Pull { urgent: true, .. }) => Rank::Awaited,
            Want::Fetch(_, Fetch::Compare(_)) => Rank::Heads,
            _ => Rank::Content,
        };
        Self { channel, id, want, rank, is_waiting: false, awaited_edge: None }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        256 + match &self.want {
            Want::Fetch(_, Fetch::Compare(ask)) => ask.len(),
            Want::Fetch(_, Fetch::Pull { trees, .. }) => pull_bytes(trees),
            Want::Answered(answer) => answer.bytes(),
            _ => 0,
        }
    }

    /// The type whose content it asks for.
    pub fn content_type(&self) -> Option<&TypeName> {
        match &self.want {
            Want::Fetch(ty, Fetch::Page { .. } | Fetch::Pull { .. }) => Some(ty),
            Want::Payload(key, _) => Some(&key.ty),
            Want::Fetch(_, Fetch::Compare(_)) | Want::Answered(_) => None,
        }
    }

    pub fn is_payload(&self) -> bool {
        match &self.want {
            Want::Answered(answer) => answer.is_payload(),
            want => matches!(want, Want::Payload(..)),
        }
    }

    /// Whether it is for a short payload, and the `other` for a part that would hold that up for long.
    pub fn overtakes(&self, other: &Self) -> bool {
        let Want::Payload(key, _) = &self.want else { return false };
        match &other.want {
            Want::Payload(other, part) => key.overtakes(part.bytes(other)),
            Want::Answered(answer) => other.is_payload() && key.overtakes(answer.bytes() as u64),
            Want::Fetch(..) => false,
        }
    }

    pub fn is_comparison(&self) -> bool {
        matches!(self.want, Want::Fetch(_, Fetch::Compare(_)))
    }

    pub fn is_page(&self) -> bool {
        matches!(self.want, Want::Fetch(_, Fetch::Page { .. }))
    }

    pub fn is_pull(&self) -> bool {
        matches!(self.want, Want::Fetch(_, Fetch::Pull { .. }))
    }
}

/// About the memory for the `trees` of a pull.
pub(super) fn pull_bytes(trees: &[(TreeId, Since)]) -> usize {
    trees.iter().map(|(_, since)| 48 + 32 * since.named()).sum()
}

/// Tells a device to ask again in a moment, when its relay has changed owners.
pub(crate) fn soon(request: RequestId) -> ToDevice {
    ToDevice::Later { request, after_ms: 100 }
}
