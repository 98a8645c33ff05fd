//! Bringing back an edit of the membership whose author has since ceased to be an admin.
//!
//! A restored cluster takes such an edit only if a present admin's descends from it. So the device shows the node all the
//! lost edits, newest first. If the edit is refused even then, the device believes that, and goes by the cluster's members.

use instep_wire::{ConnId, ToNode};

use super::{Seq, read_encoded};
use crate::{Result, core::Core, outbox::Lane, outbox::Local};

impl Local {
    /// Takes a refusal on `conn`. Returns whether it is of a lost edit that nothing held here can bring back.
    pub(super) fn is_lost_edit_disowned(&mut self, core: &mut Core, conn: ConnId, seq: Seq) -> Result<bool> {
        let lost = Vec::from_iter(self.outbox.unsaved.range(..self.outbox.next_seq(Lane::LostMembers)).copied());
        // Any but the first may be refused for lack of an earlier one.
        let sent = self.offers.sent.get(&seq).filter(|sent| sent.conn == conn && lost.first() == Some(&seq));
        let Some(sent_at) = sent.map(|sent| sent.at) else { return Ok(false) };
        if let Some((_, shown_at)) = self.offers.vouched.filter(|(shown_on, _)| *shown_on == conn) {
            return Ok(sent_at > shown_at);
        }
        for later in lost.into_iter().skip(1).rev() {
            let records = read_encoded(&core.store, self.id, later)?.to_vec().into();
            self.sent_bytes += core.send(conn, &ToNode::Offer { space: self.id, standing: None, records });
        }
        self.offers.vouched = Some((conn, core.clock.now));
        Ok(false)
    }
}
