//! Going back to an owner that has turned away a long batch, and still has more of it than any other.
//!
//! An owner that is cut off turns a batch away however much it has, since it may never be in touch again. The batch then
//! starts again at the next owner. But the links between the owners may only have blinked, so the first is asked now and
//! then, until the other has overtaken it.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::{ConnId, Now};

use super::{Offers, Sent, Seq, Stage};
use crate::{core::Core, outbox::Local};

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

impl Offers {
    /// Remembers the owner that is turning a batch away, unless another has more.
    pub(super) fn note_head_start(&mut self, core: &Core, last: Seq) {
        let Some(Sent { conn, stage: Stage::InParts(parts), .. }) = self.sent.get(&last) else { return };
        let Some((link, bytes)) = core.links.open.get(conn).zip(parts.unfinished_bytes()) else { return };
        if bytes > self.head_start.as_ref().map_or(0, |it| it.bytes) {
            let ask_at = core.clock.now + ASK_EVERY + core.links.lag();
            self.head_start = Some(HeadStart { last, node: link.node, bytes, ask_at, is_asked: false });
        }
    }

    /// Takes in that the node on `conn` has so many `bytes` of a batch, and is in touch with the others.
    pub(super) fn weigh_head_start(&mut self, core: &mut Core, conn: ConnId, last: Seq, bytes: usize) {
        let Some(start) = self.head_start.as_ref().filter(|it| it.last == last) else { return };
        let (node, sent) = (start.node, self.sent.get(&last));
        let is_from_it = core.links.open.get(&conn).is_some_and(|link| link.node == node);
        if sent.is_some_and(|sent| sent.conn == conn) {
            self.head_start.take_if(|start| is_from_it || bytes >= start.bytes);
        } else if is_from_it && start.is_asked {
            self.head_start = None;
            let elsewhere = match sent.map(|sent| &sent.stage) {
                Some(Stage::InParts(parts)) => parts.unfinished_bytes(),
                _ => Some(0),
            };
            if elsewhere.is_some_and(|elsewhere| bytes > elsewhere) {
                self.take_back_one(core, last);
                self.begun.insert(last, node);
                self.hedging.keep_to(node);
                core.clock.again();
            }
        }
    }
}

impl Local {
    /// Asks the owner with the head start how far it is, if that is due. It answers only once it is in touch again.
    pub(super) fn ask_after_head_start(&mut self, core: &mut Core) {
        let Some(start) = self.offers.head_start.as_mut().filter(|it| core.clock.due(it.ask_at)) else { return };
        start.ask_at = core.clock.now + ASK_EVERY + core.links.lag();
        core.clock.wake(start.ask_at);
        let (last, current) = (start.last, self.offers.sent.get(&start.last).map(|sent| sent.conn));
        let conn = core.dial(start.node).filter(|conn| core.using(*conn) == Some(true) && Some(*conn) != current);
        if let Some(conn) = conn.filter(|_| self.outbox.changes.contains_key(&last)) {
            start.is_asked = true;
            let question = self.question_about(core, last);
            self.sent_bytes += core.send(conn, &question);
        }
    }
}
