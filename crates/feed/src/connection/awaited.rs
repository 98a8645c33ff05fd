//! Which of a connection's requests its app is waiting for, as in a `fetch`.

use std::collections::VecDeque;

use instep_model::TreeId;
use instep_wire::{LookUp, PayloadKey, RequestId};

use crate::requests::{Rank, Request};

/// A device has no more look-ups under way than this.
const TREES: usize = 32;

/// A request for a payload does not say so itself, but a device that is behind looks the object up first.
#[derive(Debug, Default)]
pub(crate) struct Awaited {
    looked_up: VecDeque<TreeId>,
    /// The last request for a payload of one of those. Earlier ones are in its way.
    last_payload: Option<RequestId>,
}

impl Awaited {
    pub fn note_look_up(&mut self, what: &LookUp) {
        if let LookUp::Tree { tree, .. } = what {
            self.looked_up.retain(|other| other != tree);
            self.looked_up.truncate(TREES - 1);
            self.looked_up.push_front(*tree);
        }
    }

    pub fn note_payload(&mut self, request: RequestId, key: &PayloadKey) {
        if self.looked_up.contains(&key.tree) {
            self.last_payload = Some(request);
        }
    }

    pub fn has(&self, request: &Request) -> bool {
        request.rank == Rank::Awaited || request.is_payload() && Some(request.id) <= self.last_payload
    }
}
