//! Offering the outbox to the owners, until each batch has its verdict.
//!
//! A batch is known here by its last number, and a change that stands alone is a batch of one. `offers` has the state of
//! each. `choosing` picks the next, `hedging` its owner, `sending` makes the frames, and `verdicts` takes the answers.
//!
//! All of this is in memory. It reads the outbox and follows its notices, and reaches anything else through [`Io`].

mod aside;
mod choosing;
mod doubts;
mod head_start;
mod hedging;
mod io;
mod lingering;
mod offers;
mod parts;
mod places;
mod probing;
mod releases;
mod save_proofs;
mod sending;
#[cfg(test)]
mod tests;
mod turns;
mod verdicts;
mod vouching;
mod waiting;
mod window;

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::{ConnId, Now, PayloadKey, RequestId, Standing};

use self::{
    aside::Aside,
    doubts::Doubts,
    head_start::HeadStart,
    hedging::Hedging,
    lingering::Lingering,
    offers::{OfferState, Offers, Sent},
    probing::Probing,
    releases::Releases,
    save_proofs::Proving,
    waiting::Waiting,
    window::Window,
};
pub(crate) use self::{
    io::{Facts, Io},
    verdicts::Outcome,
};
use crate::{
    outage::Outage,
    outbox::{Notice, Outbox, Seq},
};

/// The pause of the batches that are [`OfferState::Resting`].
#[derive(Debug, Default)]
struct Rest {
    /// The size of the batches that were contested in this pause.
    contested_bytes: usize,
    outage: Outage,
    has_begun: bool,
}

impl Rest {
    /// A seal or a claim can stand for an hour, and each try sends all its batches again. So their size adds to the pause,
    /// by at most half of the wait so far.
    fn until(&self) -> Now {
        let for_bytes = Duration::from_secs_f64(self.contested_bytes as f64 / probing::BYTES_PER_S);
        self.outage.until + for_bytes.min(self.outage.length(self.outage.until) / 2)
    }
}

/// One space's offers.
#[derive(Debug, Default)]
pub(crate) struct Uploader {
    offers: Offers,
    /// The first unsaved change that has yet to be given a state.
    fresh: Seq,
    rest: Rest,
    doubts: Doubts,
    releases: Releases,

    window: Window,
    waiting: Waiting,
    /// When its last frame left.
    offered_at: Now,
    /// No offer goes before this.
    gathered_at: Now,
    last_request: RequestId,

    hedging: Hedging,
    lingering: Lingering,
    head_start: Option<HeadStart>,
    /// These two outlast connections, since a cluster that cannot save mostly ends its streams too.
    probing: Probing,
    aside: Aside,
    /// The first owner that has had no room for a write without large payloads, since any was last decided.
    full_owner: Option<NodeIndex>,

    /// The connection on which the lost membership has been shown newest first, and when.
    vouched: Option<(ConnId, Now)>,
    proving: Proving,
    /// The standing that a node has told of, after the one that the held membership gave then.
    told_standing: Option<(Standing, Standing)>,
    /// Whether the last refusal has decided nothing, because the membership may have been out of date.
    awaits_members: bool,
}

impl Uploader {
    /// Takes in what has happened to the outbox since the last call.
    pub fn follow(&mut self, outbox: &mut Outbox) {
        for notice in outbox.take_notices() {
            match notice {
                // A cluster that could not save is no likelier to for that.
                Notice::Reloaded => *self = Self { probing: std::mem::take(&mut self.probing), ..Self::default() },
                Notice::Inserted(seq) => self.fresh = self.fresh.min(seq),
                Notice::NeedsVerdict(seq) => self.offer_again(seq),
                Notice::NeedsNoVerdict(last) => drop(self.offers.take_sent(last)),
                Notice::AwaitsParents(last) => self.put_to_rest(last),
                Notice::Saved { seq, at } => {
                    self.note_saved(seq);
                    // The feed may be ahead of the verdict, which then finds nothing queued. So this too shows that saving works.
                    self.probing.note_decided();
                    self.hedging.note_saved();
                    self.hedging.note_answer(at);
                }
                Notice::SavedEarlier(seq) => self.doubts.doubt(seq),
                Notice::Gone(seq) => {
                    self.doubts.note_gone(seq);
                    self.releases.note_gone(seq);
                    self.note_decided(seq);
                }
            }
        }
    }

    /// Starts over with the first change, for a new subscription. What is on its way over a live connection stays there.
    pub fn restart(&mut self, outbox: &mut Outbox) {
        self.follow(outbox);
        outbox.forget_unmarked();
        self.fresh = 0;
        self.rest = Rest::default();
        self.window = Window::default();
        self.hedging.restart();
        self.doubts.restart();
        self.offers.forget_waiting();
    }

    /// When its last frame left. Spaces share the link, so the one that has waited longest goes first.
    pub fn offered_at(&self) -> Now {
        self.offered_at
    }

    /// The length of a payload that no owner has room for.
    pub fn lacks_room_for(&self) -> Option<u64> {
        self.aside.lacks_room_for()
    }

    /// An owner whose full disk is why writes wait.
    pub fn full_owner(&self) -> Option<NodeIndex> {
        self.full_owner
    }

    /// Whether a change with this payload waits for its verdict on `conn`.
    pub fn is_uploading(&self, outbox: &Outbox, key: &PayloadKey, conn: ConnId) -> bool {
        let mut sent = outbox.with_payload(key).filter_map(|seq| self.offers.sent(outbox.last_of(seq)));
        sent.any(|sent| sent.conn == conn)
    }

    /// Whether a node has turned down a batch for a reason that the feed has yet to bring.
    pub fn is_resting(&self) -> bool {
        self.offers.is_any_resting()
    }

    /// Whether an upload waits because of the pace.
    pub fn holds_payloads(&self) -> bool {
        self.offers.is_any_held()
    }

    pub fn awaits_members(&self) -> bool {
        self.awaits_members
    }

    /// Offers the resting batches at once, because what they waited for may have come.
    pub fn end_rest(&mut self) {
        self.rest = Rest { has_begun: self.offers.is_any_resting(), ..Rest::default() };
    }

    fn put_to_rest(&mut self, last: Seq) {
        self.rest.has_begun &= self.offers.is_any_resting();
        self.offers.set(last, OfferState::Resting);
    }

    /// Has a batch that is not on its way lined up again.
    fn offer_again(&mut self, seq: Seq) {
        if !matches!(self.offers.state(seq), Some(OfferState::Sent | OfferState::Unanswered | OfferState::InTurn)) {
            self.offers.set(seq, if self.aside.holds(seq) { OfferState::Aside } else { OfferState::Due });
        }
    }

    fn note_sent(&mut self, last: Seq, sent: Sent) {
        self.hedging.note_sent(&sent, self.offers.small_batches() == 0);
        if !sent.is_upload() {
            self.probing.note_sent(&sent);
        }
        self.offers.send(last, sent);
    }

    /// Takes back the chosen batches that are on their way.
    fn take_back(&mut self, io: &impl Io, mut chosen: impl FnMut(&Sent) -> bool) {
        let lasts = Vec::from_iter(self.offers.all_sent().filter(|(_, sent)| chosen(sent)).map(|(last, _)| last));
        for last in lasts {
            self.take_back_one(io, last);
        }
    }

    fn take_back_one(&mut self, io: &impl Io, last: Seq) {
        match self.offers.take_sent(last) {
            Some(sent) if sent.is_ignored(io.links()) => self.probing.note_failed(&sent),
            Some(sent) => self.probing.note_lost(&sent),
            None => {}
        }
        self.offers.set(last, OfferState::Unanswered);
    }

    fn note_saved(&mut self, seq: Seq) {
        self.doubts.note_saved(seq);
        self.note_decided(seq);
    }

    fn note_decided(&mut self, seq: Seq) {
        let was_any_begun = self.offers.is_any_begun();
        self.offers.remove(seq);
        if was_any_begun && !self.offers.is_any_begun() {
            self.hedging.release();
        }
        self.head_start.take_if(|it| it.last == seq);
        self.full_owner = None;
        for freed in self.aside.note_decided(seq) {
            self.offer_again(freed);
        }
    }
}
