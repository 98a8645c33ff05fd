//! Offering the outbox to an owner. This file keeps track of where each batch stands.
//!
//! A batch is known here by its last number, and a change that stands alone is a batch of one. `choosing` picks the next
//! batch, `hedging` its owner, `sending` makes the frames, and `verdicts` takes the answers.

mod aside;
mod choosing;
mod confirming;
mod head_start;
mod hedging;
mod lingering;
mod parts;
mod probing;
mod sending;
mod stored_verdicts;
mod turns;
mod uploads;
mod verdicts;
mod vouching;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use aside::Aside;
use confirming::Confirmed;
use head_start::HeadStart;
use hedging::Hedging;
use instep_model::NodeIndex;
use instep_wire::{ConnId, Now, RequestId, Standing, limits::BATCH_PAYLOADS};
use lingering::{Lingering, Progress};
use parts::Parts;
use probing::Probing;
use stored_verdicts::Unstored;
use turns::Turns;
use uploads::Uploads;
use window::Window;

use super::{Outbox, Seq, Size, read_encoded};
use crate::{core::Core, outage::Outage};

/// How many changes one turn looks at for a frame.
const LOOKS: usize = 4096;

#[derive(Debug)]
enum Stage {
    Offered,
    InParts(Box<Parts>),
    /// The node has been asked whether it is saved already.
    Recalled(RequestId),
}

#[derive(Debug)]
struct Sent {
    conn: ConnId,
    /// When its last frame left, and where that ends on the link.
    at: Now,
    place: u64,
    size: Size,
    stage: Stage,
    progress: Progress,
    /// Whether the cluster was known to have all the membership held here. If not, a refusal may come of a lost grant.
    membership_agreed: bool,
}

impl Sent {
    fn is_upload(&self) -> bool {
        self.size.payload.is_some()
    }

    /// The most of its payloads that the node asks for at a time.
    fn payloads(&self) -> usize {
        if self.is_upload() { self.size.changes.min(BATCH_PAYLOADS) } else { 0 }
    }

    /// Whether the node will log it ahead of what is sent on `conn` now.
    fn is_ahead_on(&self, conn: ConnId) -> bool {
        let is_all_sent = match &self.stage {
            Stage::Offered => true,
            Stage::InParts(parts) => parts.is_all_sent(),
            Stage::Recalled(_) => false,
        };
        self.conn == conn && is_all_sent && !self.is_upload()
    }
}

/// Where each queued batch stands. A number whose change has left the outbox is dropped when it is next met.
#[derive(Debug, Default)]
pub(crate) struct Offers {
    /// The first unsaved change that has not been given to `turns`, and earlier ones that are to be given again.
    fresh: Seq,
    again: BTreeSet<Seq>,
    turns: Turns,
    /// Batches that wait for their commits to be durable. A long write has lower numbers than writes that it outlasts.
    unsynced: BTreeSet<(u64, Seq)>,
    /// Batches that wait for `rest`.
    resting: Vec<Seq>,
    rest: Outage,
    /// When the node first and last lacked a parent of each batch that this device cannot give it. This outlasts
    /// connections, which may all be shorter than the wait.
    orphaned: BTreeMap<Seq, (Now, Now)>,
    /// Batches that a disk which hangs or fails has yet to make durable. A long write is numbered ahead of later ones
    /// that are, so they must not wait behind it.
    stranded: BTreeSet<Seq>,
    /// For a batch, those that follow it and wait until it is saved or ahead of them on the link.
    blocked: BTreeMap<Seq, Vec<Seq>>,

    sent: BTreeMap<Seq, Sent>,
    /// The size of those that are no uploads.
    sent_bytes: usize,
    uploads: Uploads,
    lingering: Lingering,
    window: Window,
    /// When its last frame left. Spaces share the link, so the one that has waited longest goes first.
    pub offered_at: Now,
    /// No offer goes before this.
    gathered_at: Now,
    /// Those that have parts left to send.
    unfinished: BTreeSet<Seq>,
    /// Batches that were sent and have had no verdict, so that they may be saved.
    unanswered: BTreeSet<Seq>,
    last_request: RequestId,
    /// For batches that go in parts, the node that was last sent some.
    begun: BTreeMap<Seq, NodeIndex>,
    head_start: Option<HeadStart>,

    confirmed: Confirmed,
    unstored: Unstored,
    /// Changes that were saved since the last subscription.
    saved: BTreeSet<Seq>,
    /// Those saved before it, which a restored cluster may have lost. They are offered again if the feed does not show
    /// them, from `next_doubted` on.
    doubted: BTreeSet<Seq>,
    next_doubted: Seq,
    /// Whether a node has lacked one of them, so that they go first.
    has_seen_loss: bool,

    /// The connection on which the lost membership has been shown newest first, and when.
    vouched: Option<(ConnId, Now)>,

    hedging: Hedging,
    /// These two outlast connections, since a cluster that cannot save mostly ends its streams too.
    probing: Probing,
    aside: Aside,
    /// The standing that a node has told of, after the one that the held membership gave then.
    told_standing: Option<(Standing, Standing)>,
}

impl Offers {
    /// Starts over with the first change, for a new connection. What is on its way over a live one stays there.
    pub fn restart(&mut self) {
        (self.fresh, self.next_doubted, self.has_seen_loss, self.rest, self.window) = Default::default();
        self.hedging.restart();
        self.confirmed = Confirmed::default();
        self.doubted.append(&mut self.saved);
        self.again.clear();
        self.turns = Turns::default();
        self.unsynced.clear();
        self.resting.clear();
        self.uploads.clear_waiting();
        self.blocked.clear();
    }

    /// Starts over for an outbox that is read afresh. A cluster that could not save is no likelier to for that.
    pub(super) fn forget_batches(&mut self) {
        *self = Self { probing: std::mem::take(&mut self.probing), ..Self::default() };
    }

    /// Considers the changes from `seq` on again, since some have been put among them.
    pub(super) fn go_back_to(&mut self, seq: Seq) {
        self.fresh = self.fresh.min(seq);
    }

    /// The length of a payload that no owner has room for.
    pub fn lacks_room_for(&self) -> Option<u64> {
        self.aside.lacks_room_for()
    }

    /// Whether a batch is only tried every few seconds, maybe for days.
    fn is_set_aside(&self, last: Seq) -> bool {
        self.aside.has(last)
    }

    pub fn offer_again(&mut self, seq: Seq) {
        self.again.insert(seq);
    }

    fn note_sent(&mut self, last: Seq, sent: Sent) {
        self.hedging.note_sent(&sent, self.small_batches() == 0);
        if sent.is_upload() {
            self.uploads.load.batches += 1
        } else {
            self.probing.note_sent(&sent);
            self.sent_bytes += sent.size.bytes
        }
        self.uploads.load.payloads += sent.payloads();
        if sent.is_ahead_on(sent.conn) {
            self.unblock(last);
        }
        self.sent.insert(last, sent);
    }

    /// Stops waiting for a batch's verdict.
    pub(super) fn forget(&mut self, last: Seq) {
        if let Some(sent) = self.sent.remove(&last) {
            if sent.is_upload() {
                self.uploads.load.batches -= 1
            } else {
                self.sent_bytes -= sent.size.bytes
            }
            self.uploads.load.payloads -= sent.payloads();
            self.uploads.free(last);
            self.unfinished.remove(&last);
        }
    }

    /// Takes back the chosen batches that are on their way.
    fn take_back(&mut self, core: &Core, mut chosen: impl FnMut(&Sent) -> bool) {
        let lasts: Vec<_> = self.sent.iter().filter(|(_, sent)| chosen(sent)).map(|(last, _)| *last).collect();
        lasts.into_iter().for_each(|last| self.take_back_one(core, last));
    }

    fn take_back_one(&mut self, core: &Core, last: Seq) {
        let is_turned_away = |sent: &&Sent| sent.is_ignored(core) || core.links.shut_out == Some(sent.conn);
        self.sent.get(&last).filter(is_turned_away).inspect(|sent| self.probing.note_failed(sent));
        self.forget(last);
        self.again.insert(last);
        self.unanswered.insert(last);
    }

    /// How many of the batches on their way are no uploads.
    fn small_batches(&self) -> usize {
        self.sent.len() - self.uploads.load.batches
    }

    pub(super) fn note_saved(&mut self, seq: Seq) {
        self.doubted.remove(&seq);
        self.saved.insert(seq);
        self.note_decided(seq);
    }

    /// Notes that a change is leaving the outbox.
    pub(super) fn note_gone(&mut self, seq: Seq) {
        self.saved.remove(&seq);
        // The rest of its batch now stands alone.
        if self.doubted.remove(&seq) {
            self.next_doubted = 0;
        }
        self.note_decided(seq);
    }

    fn note_decided(&mut self, seq: Seq) {
        self.again.remove(&seq);
        self.turns.remove(seq);
        self.again.extend(self.aside.note_decided(seq));
        self.orphaned.remove(&seq);
        self.lingering.note_decided(seq);
        self.unanswered.remove(&seq);
        self.head_start.take_if(|it| it.last == seq);
        if self.begun.remove(&seq).is_some() && self.begun.is_empty() {
            self.hedging.release();
        }
        self.unblock(seq);
    }

    fn unblock(&mut self, last: Seq) {
        self.again.extend(self.blocked.remove(&last).into_iter().flatten());
    }
}
