//! The only two ways by which content leaves the feed. Each takes the reader's [`Permit`].
//!
//! A stream has a type's content only by a [`Flow`], and an answer that may have content is [`Guarded`] until it is sent. A
//! session looks its permit up again before any frame that follows a change of members.

use instep_model::{Permit, Selection, SpaceId, TypeName, codec::Reader};
use instep_wire::{Finding, PayloadMessage, Record, RequestId, ToDevice};

/// Whether a stream has a type's content, or only its heads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Flow {
    has_content: bool,
}

impl Flow {
    pub const HEADS: Self = Self { has_content: false };

    pub fn of(ty: &TypeName, selection: &Selection, permit: &Permit) -> Self {
        Self { has_content: selection.contains(ty) && permit.reads(ty) }
    }

    pub fn has_content(self) -> bool {
        self.has_content
    }
}

/// Shows that a relay may be sent all of a space as that is now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RelayPermit(());

impl RelayPermit {
    /// A relay of 0.10.0 checks no permits, and so gets nothing of a space whose `types` include a private one.
    pub fn of<'a>(checks_permits: bool, mut types: impl Iterator<Item = &'a TypeName>) -> Option<Self> {
        (checks_permits || !types.any(TypeName::is_private)).then_some(Self(()))
    }
}

/// The answer to a request. It can outlast the session that asked, and the grant that this had.
#[derive(Debug)]
pub(crate) struct Guarded {
    space: SpaceId,
    /// The type that the request has named. A look-up need not name one.
    ty: Option<TypeName>,
    answer: Box<ToDevice>,
}

impl Guarded {
    pub fn new(space: SpaceId, ty: Option<TypeName>, answer: impl Into<Box<ToDevice>>) -> Self {
        Self { space, ty, answer: answer.into() }
    }

    /// The answer, or a refusal if it has content that the `permit` does not cover.
    pub fn open(self, permit: &Permit) -> ToDevice {
        let is_of_space = permit.space() == self.space;
        let is_covered = is_of_space && self.ty.as_ref().is_some_and(|ty| permit.reads(ty));
        match *self.answer {
            ToDevice::Page { request, .. } | ToDevice::Pulled { request, .. } if !is_covered => refusal(request, false),
            ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Piece { request, .. })
                if !is_covered =>
            {
                refusal(request, true)
            }
            ToDevice::LookedUp { request, ref finding } if !is_of_space || !covers(permit, finding) => {
                ToDevice::LookedUp { request, finding: Finding::Unknown }
            }
            answer => answer,
        }
    }

    pub fn open_for_relay(self, _: RelayPermit) -> Box<ToDevice> {
        self.answer
    }

    /// Cuts a part of a payload to so many `bytes`, and gives the rest.
    pub fn split_off_rest(&mut self, bytes: usize) -> Option<Self> {
        let ToDevice::Payload(PayloadMessage::Part { request, bytes: rest }) = &mut *self.answer else { return None };
        let (request, mut rest) = (*request, std::mem::take(rest));
        *self.answer = ToDevice::Payload(PayloadMessage::next_of(request, &mut rest, bytes));
        let part = |bytes| ToDevice::Payload(PayloadMessage::Part { request, bytes });
        (!rest.is_empty()).then(|| Self::new(self.space, self.ty.clone(), part(rest)))
    }

    /// The size of its content.
    pub fn bytes(&self) -> usize {
        answer_bytes(&self.answer)
    }

    pub fn is_payload(&self) -> bool {
        matches!(*self.answer, ToDevice::Payload(_))
    }

    pub fn is_missing_payload(&self) -> bool {
        matches!(*self.answer, ToDevice::Payload(PayloadMessage::Missing { .. }))
    }

    pub fn is_finding(&self) -> bool {
        matches!(*self.answer, ToDevice::LookedUp { .. })
    }

    /// How many trees of a pull it deals with.
    pub fn pulled_trees(&self) -> u32 {
        if let ToDevice::Pulled { answered, .. } = *self.answer { answered } else { 0 }
    }
}

/// A purge passes every permit, or a device would keep its own unsaved writes to an erased object.
fn covers(permit: &Permit, finding: &Finding) -> bool {
    let Finding::Tree { records, .. } = finding else { return true };
    // The records are of one tree, and a purge has no others beside it.
    let input = &mut Reader::new(records);
    records.is_empty()
        || Record::decode(input, permit.space())
            .is_ok_and(|first| permit.reads(&first.ty) || first.change.is_purge() && input.is_empty())
}

/// What a device is told that asks for content which it may not read. The members that it is sent tell it why, and it then asks
/// no more. One of 0.10.0 goes on asking.
pub(crate) fn refusal(request: RequestId, is_for_payload: bool) -> ToDevice {
    match is_for_payload {
        true => ToDevice::Payload(PayloadMessage::Missing { request }),
        false => ToDevice::Later { request, after_ms: 500 },
    }
}

/// The size of the content in an answer.
pub(crate) fn answer_bytes(answer: &ToDevice) -> usize {
    match answer {
        ToDevice::Pulled { batch, .. } => batch.len(),
        ToDevice::Payload(PayloadMessage::Part { bytes, .. }) => bytes.len(),
        ToDevice::LookedUp { finding: Finding::Tree { records, .. }, .. } => records.len(),
        _ => 0,
    }
}
