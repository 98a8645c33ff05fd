//! Going back to an owner that has turned away a long batch, and still has more of it than any other.
//!
//! An owner that is cut off turns a batch away however much it has, since it may never be in touch again. The batch then
//! starts again at the next owner. But the links between the owners may only have blinked, so the first is asked now and
//! then, until the other has overtaken it.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::{ConnId, Now};

use super::{Io, Sent, Uploader, parts::Parts};
use crate::outbox::{Outbox, Seq};

/// The pause before each question, besides a lag.
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct HeadStart {
    pub last: Seq,
    node: NodeIndex,
    /// About how much of the batch the node has.
    bytes: usize,
    ask_at: Now,
    /// Until it is asked, what the node says may be older than its verdict, which overtakes other answers.
    is_asked: bool,
}

impl Uploader {
    /// Remembers the owner that is turning a batch away, unless another has more.
    pub(super) fn note_head_start(&mut self, io: &impl Io, last: Seq) {
        let Some(sent) = self.offers.sent(last) else { return };
        let Some(bytes) = sent.parts().and_then(Parts::unfinished_bytes) else { return };
        let Some(link) = io.links().open.get(&sent.conn) else { return };
        if bytes > self.head_start.as_ref().map_or(0, |it| it.bytes) {
            let ask_at = io.now() + ASK_EVERY + io.links().lag();
            self.head_start = Some(HeadStart { last, node: link.node, bytes, ask_at, is_asked: false });
        }
    }

    /// Takes in that the node on `conn` has so many `bytes` of a batch, and is in touch with the others.
    pub(super) fn weigh_head_start(&mut self, io: &mut impl Io, conn: ConnId, last: Seq, bytes: usize) {
        let Some(start) = self.head_start.as_ref().filter(|it| it.last == last) else { return };
        let (node, sent) = (start.node, self.offers.sent(last));
        let is_from_it = io.links().open.get(&conn).is_some_and(|link| link.node == node);
        if sent.is_some_and(|sent| sent.conn == conn) {
            self.head_start.take_if(|start| is_from_it || bytes >= start.bytes);
        } else if is_from_it && start.is_asked {
            self.head_start = None;
            let elsewhere = sent.and_then(Sent::parts).map_or(Some(0), Parts::unfinished_bytes);
            if elsewhere.is_some_and(|elsewhere| bytes > elsewhere) {
                self.take_back_one(io, last);
                self.offers.note_begun(last, node);
                self.hedging.keep_to(node);
                io.clock().again();
            }
        }
    }

    /// Asks the owner with the head start how far it is, if that is due. It answers only once it is in touch again.
    pub(super) fn ask_after_head_start(&mut self, io: &mut impl Io, outbox: &Outbox) {
        let Some(start) = self.head_start.as_mut().filter(|it| io.clock().due(it.ask_at)) else { return };
        start.ask_at = io.now() + ASK_EVERY + io.links().lag();
        io.clock().wake(start.ask_at);
        let (last, current) = (start.last, self.offers.sent(start.last).map(|sent| sent.conn));
        let conn = io.dial(start.node).filter(|conn| io.using(*conn) == Some(true) && Some(*conn) != current);
        if let Some(conn) = conn.filter(|_| outbox.changes.contains_key(&last)) {
            start.is_asked = true;
            let question = self.question_about(io, outbox, last);
            io.send(conn, question);
        }
    }
}
