//! Answering a request for a payload, and a relay's passing requests on to its owner.

use instep_model::{DeviceId, SpaceId};
use instep_wire::{ConnId, End, Fetch, PayloadMessage, ToDevice};

use super::request::{Request, Want, soon};
use crate::{
    failure::Failure,
    origin::Origin,
    relay::{Asked, Forwarded, Mirror},
};

impl Request {
    /// The answer to a request that takes no job here, or `None` if it has been passed on.
    pub fn answer(
        self,
        (conn, device): (ConnId, DeviceId),
        origin: &mut Origin<'_>,
        space: SpaceId,
    ) -> Result<Option<ToDevice>, Failure> {
        let Self { channel, id: request, want, .. } = self;
        let forwarded = Forwarded { conn, channel, request, is_payload: matches!(want, Want::Payload(..)) };
        Ok(match (want, origin.relays.get(space)) {
            (Want::Answered(answer), _) => Some(*answer),
            (Want::Payload(key, part), None) => {
                let found = origin.node.payload_part(&key, part).map(|bytes| PayloadMessage::Part { request, bytes });
                Some(ToDevice::Payload(found.unwrap_or(PayloadMessage::Missing { request })))
            }
            (Want::Payload(key, part), Some(_)) => {
                let is_asked = origin.relays.forward(space, forwarded, Asked::Payload(key, part));
                (!is_asked).then_some(ToDevice::Payload(PayloadMessage::Missing { request }))
            }
            (Want::Fetch(ty, Fetch::Pull { trees, urgent }), Some(_)) => {
                let asked = Asked::Pull { ty, trees, is_urgent: urgent };
                (!origin.relays.forward(space, forwarded, asked)).then(|| soon(request))
            }
            // Only an owner compares.
            (Want::Fetch(..), mirror) => {
                let why = mirror.map_or(End::Unavailable, Mirror::to_owner);
                origin.relays.send_back(space, device);
                return Err(why.into());
            }
        })
    }
}
