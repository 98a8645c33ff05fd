//! Offering an upload again to an owner that has turned it away when it had all of it.
//!
//! That owner was cut off, and may stay so. The upload therefore goes on at another. But while that one takes it in, the first
//! is offered the batch too, now and then. Once it is in touch again it saves that with no further byte, and only this verdict counts.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::Now;

use super::{Io, Uploader, choosing::may_send, head_start::ASK_EVERY, probing::BYTES_PER_S, sending::add_batch};
use crate::{
    Result,
    outbox::{Outbox, Seq},
};

#[derive(Debug, Clone, Copy)]
pub(super) struct Holder {
    node: NodeIndex,
    ask_at: Now,
}

impl Uploader {
    /// Remembers the owner that is turning an upload away, if it has been sent all of that.
    pub(super) fn note_holder(&mut self, io: &impl Io, last: Seq) {
        let sent = self.offers.sent(last).filter(|sent| sent.progress.is_whole());
        if let Some(link) = sent.and_then(|sent| io.links().open.get(&sent.conn)) {
            self.offers.past_mut(last).holder = Some(Holder { node: link.node, ask_at: io.now() });
        }
    }

    pub(super) fn ask_holders(&mut self, io: &mut impl Io, outbox: &mut Outbox) -> Result<()> {
        for last in Vec::from_iter(self.offers.places().placed()) {
            let Some(Holder { node, ask_at }) = self.offers.past(last).and_then(|past| past.holder) else { continue };
            let Some(sent) = self.offers.sent(last).filter(|_| outbox.changes.contains_key(&last)) else { continue };
            let other = io.links().open.get(&sent.conn).filter(|link| link.node != node);
            if !other.is_some_and(|link| link.uploaded > sent.at) || !io.clock().due(ask_at) {
                continue;
            }
            let Some(conn) = io.dial(node).filter(|conn| io.using(*conn) == Some(true)) else { continue };
            if !may_send(io.links().open[&conn].capabilities, outbox, last) {
                continue;
            }
            let frame = if sent.parts().is_some() {
                self.question_about(io, outbox, last)
            } else {
                let mut records = Vec::new();
                add_batch(io, outbox, last, &mut records)?;
                self.offer_frame(io, outbox, records, &[last])
            };
            let pause = ASK_EVERY + io.links().lag() + Duration::from_secs_f64(frame.len() as f64 / BYTES_PER_S);
            let ask_at = io.now() + pause;
            io.send(conn, frame);
            io.clock().wake(ask_at);
            self.offers.past_mut(last).holder = Some(Holder { node, ask_at });
        }
        Ok(())
    }
}
