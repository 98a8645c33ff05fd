//! Answering a request, or passing it on: to a job, or from a relay to its owner.

use instep_compare::StoredType;
use instep_model::{DeviceId, SpaceId};
use instep_wire::{ConnId, End, Fetch, Now, PayloadMessage, ToDevice};

use super::{
    desk::Desk,
    paging::Asker,
    pulls::PartSource,
    request::{Request, Want, soon},
};
use crate::{
    config::Config,
    failure::Failure,
    origin::Origin,
    relay::{Asked, Forwarded, Mirror},
};

impl Request {
    /// What a job needs, if this is a pull that an owner answers in one.
    pub fn part(&self, origin: &Origin<'_>, space: SpaceId) -> Option<PartSource> {
        let Want::Fetch(ty, Fetch::Pull { trees, urgent: false }) = &self.want else { return None };
        let store = origin.node.store(space).ok().filter(|_| origin.relays.get(space).is_none())?;
        PartSource::new(StoredType { store, space, ty }, trees)
    }

    /// The answer, if it is made already.
    pub fn answer_at_hand(&self, (desk, config): (&mut Desk, &Config), space: SpaceId, now: Now) -> Option<ToDevice> {
        match &self.want {
            Want::Answered(answer) => Some((**answer).clone()),
            Want::Fetch(ty, what) => desk.cached_page((space, ty), what, self.id, config, now),
            Want::Payload(..) => None,
        }
    }

    /// The answer, or `None` if the request has been passed on: to a job, or by a relay to the owner.
    pub fn answer(
        self,
        (conn, device): (ConnId, DeviceId),
        origin: &mut Origin<'_>,
        (desk, config): (&mut Desk, &Config),
        (space, most_bytes): (SpaceId, usize),
    ) -> Result<Option<ToDevice>, Failure> {
        let Self { channel, id: request, want } = self;
        let mut forwarded =
            Forwarded { conn, channel, request, is_payload: matches!(want, Want::Payload(..)), page: None };
        if let Want::Fetch(ty, page @ Fetch::Page { .. }) = &want {
            forwarded.page = Some((ty.clone(), page.clone()));
        }
        Ok(match (want, origin.relays.get(space)) {
            (Want::Answered(answer), _) => Some(*answer),
            (Want::Payload(key, part), None) => {
                let found = origin.node.payload_part(&key, part).map(|bytes| PayloadMessage::Part { request, bytes });
                Some(ToDevice::Payload(found.unwrap_or(PayloadMessage::Missing { request })))
            }
            (Want::Fetch(ty, Fetch::Page { first, last }), None) => {
                desk.await_page((space, ty, first, last), Asker::Device(forwarded), request)
            }
            (Want::Fetch(ty, Fetch::Pull { trees, .. }), None) => {
                let index = StoredType { store: origin.node.store(space)?, space, ty: &ty };
                Some(desk.pull(index, request, &trees, config.page_bytes.min(most_bytes))?)
            }
            // An owner answers those in jobs.
            (Want::Fetch(_, Fetch::Compare(_)), mirror) => {
                let why = mirror.map_or(End::Unavailable, Mirror::to_owner);
                origin.relays.send_back(space, device);
                return Err(why.into());
            }
            (Want::Fetch(ty, what), Some(_)) => {
                (!origin.relays.forward(space, forwarded, Asked::Fetch(ty, what))).then(|| soon(request))
            }
            (Want::Payload(key, part), Some(_)) => {
                let is_asked = origin.relays.forward(space, forwarded, Asked::Payload(key, part));
                (!is_asked).then_some(ToDevice::Payload(PayloadMessage::Missing { request }))
            }
        })
    }
}
