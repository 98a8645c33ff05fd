//! A look-up that has been sent. Its answer is lost with the session, or if a relay changes its owner, and it is then sent again.

use std::time::Duration;

use instep_wire::{Channel, LookUp, Now, RequestId, ToNode};

use crate::{
    core::Core,
    stream::{Stream, channel_of},
};

#[derive(Debug, Clone, Copy)]
pub(super) struct SentLookUp {
    pub request: RequestId,
    at: Now,
}

impl SentLookUp {
    /// Gives `None` if there is no subscription, or if no node would take it.
    pub fn send(core: &mut Core, stream: &mut Stream, what: LookUp, patience: Duration) -> Option<Self> {
        let request = stream.next_request().filter(|_| what.is_within_limits())?;
        stream.send(core, &ToNode::LookUp { channel: channel_of(request), request, what });
        core.clock.wake(core.clock.now + patience);
        Some(Self { request, at: core.clock.now })
    }

    pub fn is_on(self, channel: Channel) -> bool {
        channel_of(self.request) == channel
    }

    pub fn is_overdue(self, core: &mut Core, patience: Duration) -> bool {
        core.clock.due(self.at + patience)
    }
}
