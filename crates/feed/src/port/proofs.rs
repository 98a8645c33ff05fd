//! The signed cuts that one subscription has been sent. It goes with the session from its cursors to a ring's seat, and back.

use std::sync::Arc;

use instep_wire::{Channel, SignedCut, ToDevice};

#[derive(Debug, Clone, Default)]
pub(crate) struct Proofs {
    last: Option<Arc<SignedCut>>,
}

impl Proofs {
    /// What has to go ahead of a frame that this `cut` proves, if anything.
    pub fn ahead_of(&mut self, channel: Channel, cut: &Arc<SignedCut>) -> Option<ToDevice> {
        if self.last.as_ref().is_some_and(|last| Arc::ptr_eq(last, cut)) {
            return None;
        }
        let update = cut.update_from(self.last.as_deref());
        self.last = Some(cut.clone());
        Some(ToDevice::Signed { channel, cut: Box::new(update) })
    }
}
