//! Bringing back an edit of the membership whose author has since ceased to be an admin.
//!
//! A restored cluster takes such an edit only if a present admin's descends from it. So the device shows the node all the
//! lost edits, newest first. If the edit is refused even then, the device believes that, and goes by the cluster's members.

use instep_wire::{ConnId, ToNode, encode};

use super::{Io, Uploader};
use crate::{
    Result,
    outbox::{Outbox, Seq},
};

impl Uploader {
    /// Takes a refusal on `conn`. Returns whether it is of a lost edit that nothing held here can bring back.
    pub(super) fn is_lost_edit_disowned(
        &mut self,
        io: &mut impl Io,
        outbox: &Outbox,
        conn: ConnId,
        seq: Seq,
    ) -> Result<bool> {
        let lost = Vec::from_iter(outbox.lost_member_edits());
        // Any but the first may be refused for lack of an earlier one.
        let Some(sent) = self.offers.sent_on(seq, conn).filter(|_| lost.first() == Some(&seq)) else {
            return Ok(false);
        };
        if let Some((_, shown_at)) = self.vouched.filter(|(shown_on, _)| *shown_on == conn) {
            return Ok(sent.at > shown_at);
        }
        for later in lost.into_iter().skip(1).rev() {
            let records = io.record(later)?.into();
            io.send(conn, encode(&ToNode::Offer { space: io.space(), standing: None, records }));
        }
        self.vouched = Some((conn, io.now()));
        Ok(false)
    }
}
