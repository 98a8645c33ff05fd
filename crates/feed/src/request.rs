//! A device's request, from waiting for its turn to its answer.

use instep_compare::StoredType;
use instep_model::{DeviceId, Since, SpaceId, TypeName};
use instep_wire::{Channel, ConnId, End, Fetch, Now, PayloadKey, PayloadMessage, PayloadPart, RequestId, ToDevice};

use crate::{
    Totals,
    connection::Shared,
    content::{self, PartSource},
    origin::Origin,
    paging::Asker,
    relay::{Asked, Forwarded, Mirror},
};

/// A request that waits for its turn.
#[derive(Debug)]
pub(crate) struct Request {
    pub channel: Channel,
    pub id: RequestId,
    pub want: Want,
}

#[derive(Debug)]
pub(crate) enum Want {
    Fetch(TypeName, Fetch),
    Payload(PayloadKey, PayloadPart),
    /// On a relay, one that the owner has answered.
    Answered(Box<ToDevice>),
}

impl Request {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        256 + match &self.want {
            Want::Fetch(_, Fetch::Compare(ask)) => ask.len(),
            Want::Fetch(_, Fetch::Pull { trees, .. }) => {
                let named = |since: &Since| if let Since::Heads(held) = since { held.len() } else { 0 };
                trees.iter().map(|(_, since)| 48 + 32 * named(since)).sum()
            }
            Want::Answered(answer) => answer_bytes(answer),
            _ => 0,
        }
    }

    /// Lower goes first: what the app waits for, then heads, then content.
    pub fn rank(&self) -> u8 {
        match &self.want {
            Want::Fetch(_, Fetch::Pull { urgent: true, .. }) => 0,
            Want::Fetch(_, Fetch::Compare(_)) => 1,
            _ => 2,
        }
    }

    pub fn is_payload(&self) -> bool {
        match &self.want {
            Want::Answered(answer) => matches!(**answer, ToDevice::Payload(_)),
            want => matches!(want, Want::Payload(..)),
        }
    }

    pub fn is_comparison(&self) -> bool {
        matches!(self.want, Want::Fetch(_, Fetch::Compare(_)))
    }

    pub fn is_ordinary_pull(&self) -> bool {
        matches!(self.want, Want::Fetch(_, Fetch::Pull { urgent: false, .. }))
    }

    /// What a job needs, if this is a pull that an owner answers in one.
    pub fn part(&self, origin: &Origin<'_>, space: SpaceId) -> Option<PartSource> {
        let Want::Fetch(ty, Fetch::Pull { trees, urgent: false }) = &self.want else { return None };
        let store = origin.node.store(space).ok().filter(|_| origin.relays.get(space).is_none())?;
        PartSource::new(StoredType { store, space, ty }, trees)
    }

    /// The answer, if it is made already.
    pub fn answer_at_hand(&self, shared: &mut Shared, space: SpaceId, now: Now) -> Option<ToDevice> {
        match &self.want {
            Want::Answered(answer) => Some((**answer).clone()),
            Want::Fetch(ty, what) => {
                shared.pages.tidy(shared.config.page_cache_bytes, now);
                shared.pages.cached(space, ty, what, self.id, &mut shared.totals)
            }
            Want::Payload(..) => None,
        }
    }

    /// The answer, or `None` if the request has been passed on: to a job, or by a relay to the owner.
    pub fn answer(
        self,
        (conn, device): (ConnId, DeviceId),
        origin: &mut Origin<'_>,
        shared: &mut Shared,
        (space, most_bytes): (SpaceId, usize),
    ) -> Result<Option<ToDevice>, Failure> {
        let Shared { config, paging, totals, .. } = shared;
        let Self { channel, id: request, want } = self;
        let mut forwarded =
            Forwarded { conn, channel, request, is_payload: matches!(want, Want::Payload(..)), page: None };
        if let Want::Fetch(ty, page @ Fetch::Page { .. }) = &want {
            forwarded.page = Some((ty.clone(), page.clone()));
        }
        match (want, origin.relays.get(space)) {
            (Want::Answered(answer), _) => return Ok(Some(*answer)),
            (Want::Payload(key, part), None) => {
                let found = origin.node.payload_part(&key, part).map(|bytes| PayloadMessage::Part { request, bytes });
                return Ok(Some(ToDevice::Payload(found.unwrap_or(PayloadMessage::Missing { request }))));
            }
            (Want::Fetch(ty, Fetch::Page { first, last }), None) => {
                if paging.is_crowded() {
                    return Ok(Some(later(request, totals)));
                }
                paging.wait((space, ty, first, last), Asker::Device(forwarded));
            }
            (Want::Fetch(ty, Fetch::Pull { trees, .. }), None) => {
                let index = StoredType { store: origin.node.store(space)?, space, ty: &ty };
                return Ok(Some(content::pull(index, request, &trees, config.page_bytes.min(most_bytes), totals)?));
            }
            // An owner answers those in jobs.
            (Want::Fetch(_, Fetch::Compare(_)), mirror) => {
                let why = mirror.map_or(End::Unavailable, Mirror::to_owner);
                origin.relays.send_back(space, device);
                return Err(why.into());
            }
            (Want::Fetch(ty, what), Some(_)) => {
                return Ok((!origin.relays.forward(space, forwarded, Asked::Fetch(ty, what))).then(|| soon(request)));
            }
            (Want::Payload(key, part), Some(_)) => {
                let is_asked = origin.relays.forward(space, forwarded, Asked::Payload(key, part));
                return Ok((!is_asked).then_some(ToDevice::Payload(PayloadMessage::Missing { request })));
            }
        }
        Ok(None)
    }
}

/// The size of the content in an answer.
pub(crate) fn answer_bytes(answer: &ToDevice) -> usize {
    match answer {
        ToDevice::Page { batch, .. } | ToDevice::Pulled { batch, .. } => batch.len(),
        ToDevice::Payload(PayloadMessage::Part { bytes, .. }) => bytes.len(),
        _ => 0,
    }
}

/// Tells a device to ask again in a moment, when its relay has changed owners.
pub(crate) fn soon(request: RequestId) -> ToDevice {
    ToDevice::Later { request, after_ms: 100 }
}

/// Tells a device to ask again. The delays are spread over a second, so that a crowd does not come back at once.
pub(crate) fn later(request: RequestId, totals: &mut Totals) -> ToDevice {
    totals.deferred += 1;
    ToDevice::Later { request, after_ms: 250 + (totals.deferred * 397 % 1000) as u32 }
}

/// Why a session cannot go on.
#[derive(Debug)]
pub(crate) enum Failure {
    Ended(End),
    Stop(Stop),
}

/// Why a connection has no frame.
#[derive(Debug)]
pub(crate) enum Stop {
    /// It is to be closed.
    Protocol(&'static str),
    /// The same step is to be taken again in a visit.
    NeedsNode,
}

impl Failure {
    pub fn protocol(reason: &'static str) -> Self {
        Self::Stop(Stop::Protocol(reason))
    }
}

impl From<End> for Failure {
    fn from(why: End) -> Self {
        Self::Ended(why)
    }
}

impl From<instep_store::Error> for Failure {
    fn from(error: instep_store::Error) -> Self {
        tracing::warn!(%error, "cannot read the index; sending the device to another node");
        Self::Ended(End::Unavailable)
    }
}

impl From<instep_compare::Error> for Failure {
    fn from(error: instep_compare::Error) -> Self {
        match error {
            instep_compare::Error::Malformed(error) => Self::protocol(error.0),
            instep_compare::Error::Store(error) => error.into(),
        }
    }
}
