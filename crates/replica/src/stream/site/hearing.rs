//! What is taken from each kind of message that a box can send. Anything that is not named here is dropped.

use instep_wire::{ConnId, Departure, End, SiteSign, ToDevice};

use crate::{
    core::Core,
    outbox::Local,
    stream::{Phase, Stream, channel_of},
};

/// A box could make up types and codebooks, which take memory before anything is proven. An honest one reaches these numbers only
/// through new periods, in a subscription of months.
const NAMED_TYPES: usize = 16_384;
const CODEBOOKS: usize = 512;

/// A message from a box. Only [`Stream::hear_box`] can open it.
#[derive(Debug)]
pub(crate) struct Hearsay(ToDevice);

impl Hearsay {
    pub fn new(message: ToDevice) -> Self {
        Self(message)
    }

    /// The subscription that it claims to be for.
    pub fn channel(&self) -> Option<instep_wire::Channel> {
        match &self.0 {
            ToDevice::Page { request, .. } | ToDevice::Pulled { request, .. } | ToDevice::Later { request, .. } => {
                Some(channel_of(*request))
            }
            message => message.channel(),
        }
    }
}

impl Stream {
    /// Takes in a message that came in a frame of `bytes`, and says whether it answers a fetch of content. What it claims is
    /// still to come is `shown`, for the status alone.
    pub fn hear_box(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        (conn, hearsay, bytes): (ConnId, Hearsay, usize),
        shown: impl FnOnce(&ToDevice),
    ) -> bool {
        let (now, is_beating) = (core.clock.now, !self.is_behind(core));
        // An owner's pulls are in another order than the heads from the box, and so count for no more than the box's.
        let is_aside = self.attends_on(conn, hearsay.channel());
        let is_opening = matches!(self.phase, Phase::Opening(_));
        let Some(subscription) = self.phase.subscription_mut() else { return false };
        let is_its = hearsay.channel() == Some(subscription.line.channel) && conn == subscription.line.conn || is_aside;
        let Some(site) = subscription.site.as_mut().filter(|_| is_its) else { return false };
        let choice = &mut self.visits.choice;
        match hearsay.0 {
            // Its list of types could leave some out. Signed cuts have them all.
            message @ ToDevice::Started { .. } if is_opening => {
                shown(&message);
                let own = core.store.types(self.space).map(|(ty, summary)| (ty.clone(), summary.trees)).collect();
                self.start(core, local, own);
            }
            message @ (ToDevice::Signed { .. } | ToDevice::Feed { .. } | ToDevice::Beat { .. }) => {
                if let ToDevice::Feed { ty, .. } = &message
                    && !site.named_types.contains(ty)
                {
                    site.named_types.insert(ty.clone());
                }
                if site.named_types.len() > NAMED_TYPES || site.heard.has_codebooks_over(CODEBOOKS) {
                    self.leave_box(core, Departure::Lost, "it has named too many types");
                    return false;
                }
                shown(&message);
                if matches!(message, ToDevice::Feed { .. }) && !is_beating {
                    choice.note(SiteSign::Work(0), now);
                }
                site.heard.receive(message, bytes, now);
            }
            ToDevice::Answer { answer, .. } if is_aside => site.attendance.note_attending(core, answer.place.boot),
            ToDevice::Answer { request, answer, path, .. } => {
                match site.freshness.take_answer(core, self.space, request, (&answer, &path)) {
                    Ok(true) => self.note_answered(core),
                    Ok(false) => {}
                    Err(why) => self.reject(core, why.into()),
                }
            }
            // These move no heads, and only the ancestors of proven heads are stored. That the cluster has lost content is not believed.
            ToDevice::Pulled { request, batch, answered, .. } => {
                let pulled = ToDevice::Pulled { request, batch, answered, diverged: Vec::new(), rest: None };
                return self.receive(pulled, bytes, now);
            }
            message @ ToDevice::Page { .. } => return self.receive(message, bytes, now),
            message @ ToDevice::Later { .. } => {
                choice.note(SiteSign::Work(0), now);
                self.receive(message, bytes, now);
            }
            message @ (ToDevice::Gated { .. } | ToDevice::Lacked { .. } | ToDevice::Withheld { .. }) => {
                shown(&message);
                if !matches!(message, ToDevice::Withheld { .. }) {
                    choice.note(SiteSign::Work(0), now);
                }
            }
            ToDevice::Ended { why: End::Unavailable, .. } => {
                self.leave_box(core, Departure::Lost, "it cannot serve the space");
            }
            ToDevice::Ended { .. } => self.leave_box(core, Departure::Failed, "it has turned this device away"),
            _ => {}
        }
        false
    }
}
