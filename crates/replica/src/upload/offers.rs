//! The state of each batch, and the indexes that follow from it.
//!
//! A batch has one [`OfferState`], or none if it is decided or has not been looked at yet. Only [`Offers::set`] changes that,
//! and it keeps the indexes, so no batch is in two queues.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, TypeName};
use instep_payload::Share;
use instep_wire::{ConnId, Now, RequestId, limits::BATCH_PAYLOADS};

use super::{lingering::Progress, parts::Parts, places::Places, turns::Turns};
use crate::outbox::{Seq, Size};

/// What a batch waits for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum OfferState {
    /// To be lined up.
    Due,
    /// For this commit to be durable. A long write has lower numbers than writes that it outlasts.
    Unsynced(u64),
    /// The same, on a disk that hangs or fails. Later batches that are durable must not wait behind it.
    Stranded,
    /// For its type's turn.
    InTurn,
    /// For this batch, which it follows, to be saved or ahead of it on the link.
    Blocked(Seq),
    /// For a `sync`, a `fetch` or another pace, since it has a large payload.
    Held,
    /// For a place among the uploads.
    Unplaced(Box<Share>),
    /// For its verdict. [`Offers::sent`] tells more.
    Sent,
    /// For a node to be asked about it: it was sent and has had no verdict, so it may be saved.
    Unanswered,
    /// For the end of a pause, since a node lacks what the feed or another device may bring.
    Resting,
    /// For its next try, since every owner has turned it away.
    Aside,
}

#[derive(Debug)]
pub(super) enum Stage {
    Offered,
    InParts(Box<Parts>),
    /// The node has been asked whether it is saved already.
    Recalled(RequestId),
}

#[derive(Debug)]
pub(super) struct Sent {
    pub conn: ConnId,
    /// When its last frame left, and where that ends on the link.
    pub at: Now,
    pub place: u64,
    pub size: Size,
    pub stage: Stage,
    pub progress: Progress,
    /// See [`Facts::membership_agreed`](super::Facts::membership_agreed).
    pub membership_agreed: bool,
}

impl Sent {
    pub fn is_upload(&self) -> bool {
        self.size.payload.is_some()
    }

    /// The most of its payloads that the node asks for at a time.
    fn payloads(&self) -> usize {
        self.size.changes.min(BATCH_PAYLOADS)
    }

    pub fn parts(&self) -> Option<&Parts> {
        if let Stage::InParts(parts) = &self.stage { Some(parts) } else { None }
    }

    /// Whether the node will log it ahead of what is sent on `conn` now.
    pub fn is_ahead_on(&self, conn: ConnId) -> bool {
        let is_all_sent = match &self.stage {
            Stage::Offered => true,
            Stage::InParts(parts) => parts.is_all_sent(),
            Stage::Recalled(_) => false,
        };
        self.conn == conn && is_all_sent && !self.is_upload()
    }
}

/// What earlier offers of a batch have shown. It outlasts states and connections, until the batch is decided.
#[derive(Debug, Default)]
pub(super) struct Past {
    /// The node that was last sent some of its parts.
    begun_at: Option<NodeIndex>,
    /// When a node first and last lacked a parent of it that this device cannot give.
    pub orphaned: Option<(Now, Now)>,
    /// How often its upload has been taken from a node that was slow over it.
    pub moves: u32,
}

#[derive(Debug, Default)]
pub(super) struct Offers {
    states: BTreeMap<Seq, OfferState>,
    pasts: BTreeMap<Seq, Past>,
    /// How many of those have begun to go in parts.
    begun: usize,

    due: BTreeSet<Seq>,
    unsynced: BTreeSet<(u64, Seq)>,
    stranded: BTreeSet<Seq>,
    held: BTreeSet<Seq>,
    /// Also has the batches in `unfinished`, which take a turn for each part.
    turns: Turns,
    in_turn: usize,
    /// By the batch that they wait for.
    blocked: BTreeSet<(Seq, Seq)>,
    places: Places,
    sent: BTreeMap<Seq, Sent>,
    /// The size of those that are no uploads.
    sent_bytes: usize,
    /// Those that have parts to send now.
    unfinished: BTreeSet<Seq>,
    unanswered: BTreeSet<Seq>,
    resting: BTreeSet<Seq>,
}

impl Offers {
    pub fn state(&self, last: Seq) -> Option<&OfferState> {
        self.states.get(&last)
    }

    /// Moves a batch to a state. `InTurn` and `Sent` need more, and are for [`Offers::line_up`] and [`Offers::send`].
    pub fn set(&mut self, last: Seq, state: OfferState) {
        self.take(last);
        match &state {
            OfferState::Due => _ = self.due.insert(last),
            OfferState::Unsynced(commit) => _ = self.unsynced.insert((*commit, last)),
            OfferState::Stranded => _ = self.stranded.insert(last),
            OfferState::Held => _ = self.held.insert(last),
            OfferState::InTurn => self.in_turn += 1,
            OfferState::Blocked(parent) => _ = self.blocked.insert((*parent, last)),
            OfferState::Unplaced(share) => self.places.wait(share, last),
            OfferState::Unanswered => _ = self.unanswered.insert(last),
            OfferState::Resting => _ = self.resting.insert(last),
            OfferState::Sent | OfferState::Aside => {}
        }
        self.states.insert(last, state);
    }

    /// Leaves a batch with no state. If it was on its way, tells how.
    pub fn take(&mut self, last: Seq) -> Option<Sent> {
        match self.states.remove(&last)? {
            OfferState::Due => _ = self.due.remove(&last),
            OfferState::Unsynced(commit) => _ = self.unsynced.remove(&(commit, last)),
            OfferState::Stranded => _ = self.stranded.remove(&last),
            OfferState::Held => _ = self.held.remove(&last),
            OfferState::InTurn => self.in_turn -= 1,
            OfferState::Blocked(parent) => _ = self.blocked.remove(&(parent, last)),
            OfferState::Unplaced(share) => self.places.stop_waiting(&share, last),
            OfferState::Unanswered => _ = self.unanswered.remove(&last),
            OfferState::Resting => _ = self.resting.remove(&last),
            OfferState::Aside => {}
            OfferState::Sent => {
                let sent = self.sent.remove(&last).expect("a batch is called sent only by `send`");
                if sent.is_upload() {
                    self.places.note_ended(last, sent.payloads());
                } else {
                    self.sent_bytes -= sent.size.bytes;
                }
                self.unfinished.remove(&last);
                return Some(sent);
            }
        }
        None
    }

    /// Stops waiting for a batch's verdict, if it is on its way.
    pub fn take_sent(&mut self, last: Seq) -> Option<Sent> {
        if self.sent.contains_key(&last) { self.take(last) } else { None }
    }

    /// Forgets a batch that is decided, and lets those go that have waited for it.
    pub fn remove(&mut self, last: Seq) {
        self.take(last);
        if self.pasts.remove(&last).is_some_and(|past| past.begun_at.is_some()) {
            self.begun -= 1;
        }
        self.unblock(last);
    }

    /// Takes their state from all batches that no node may know of or has turned away.
    pub fn forget_waiting(&mut self) {
        let is_kept =
            |state: &OfferState| matches!(state, OfferState::Sent | OfferState::Unanswered | OfferState::Aside);
        for last in Vec::from_iter(self.states.iter().filter(|(_, state)| !is_kept(state)).map(|(last, _)| *last)) {
            self.take(last);
        }
        self.turns = Turns::default();
        for last in self.unfinished.clone() {
            self.review_parts(last);
        }
    }

    /// Whether any batch waits only for room on a link, or for an fsync.
    pub fn has_any_to_send(&self) -> bool {
        [&self.due, &self.unfinished, &self.unanswered].iter().any(|lasts| !lasts.is_empty())
            || self.in_turn > 0
            || !self.unsynced.is_empty()
            || self.places.is_any_waiting()
    }

    /// Takes out the next batch that is to be lined up.
    pub fn take_due(&mut self, durable: u64) -> Option<Seq> {
        let synced = self.unsynced.first().filter(|(commit, _)| *commit <= durable).map(|(_, last)| last);
        let last = *synced.or(self.due.first())?;
        self.take(last);
        Some(last)
    }

    pub fn take_unanswered(&mut self) -> Option<Seq> {
        let last = *self.unanswered.first()?;
        self.take(last);
        Some(last)
    }

    pub fn is_any_in_turn(&self) -> bool {
        self.in_turn > 0
    }

    pub fn is_any_resting(&self) -> bool {
        !self.resting.is_empty()
    }

    pub fn wake_resting(&mut self) {
        while let Some(&last) = self.resting.first() {
            self.set(last, OfferState::Due);
        }
    }

    pub fn wake_stranded(&mut self) {
        while let Some(&last) = self.stranded.first() {
            self.set(last, OfferState::Due);
        }
    }

    pub fn is_any_held(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn wake_if_held(&mut self, last: Seq) {
        if self.held.contains(&last) {
            self.set(last, OfferState::Due);
        }
    }

    pub fn wake_held(&mut self) {
        while let Some(&last) = self.held.first() {
            self.set(last, OfferState::Due);
        }
    }

    fn unblock(&mut self, parent: Seq) {
        while let Some(&(_, last)) = self.blocked.range((parent, 0)..=(parent, Seq::MAX)).next() {
            self.set(last, OfferState::Due);
        }
    }

    /// Has a batch wait for a turn of `ty`.
    pub fn line_up(&mut self, ty: &TypeName, last: Seq) {
        self.set(last, OfferState::InTurn);
        self.turns.add(ty, last);
    }

    /// Lets a batch that waits for a turn take those of `ty` too.
    pub fn share_turns(&mut self, ty: &TypeName, last: Seq) {
        if self.state(last) == Some(&OfferState::InTurn) || self.is_unfinished(last) {
            self.turns.add(ty, last);
        }
    }

    /// The batch whose turn it is and the type that it goes for, which is charged its `bytes`.
    pub fn next_in_turn(&mut self, bytes: impl Fn(Seq) -> usize) -> Option<(Seq, TypeName)> {
        let is_waiting = |last| self.states.get(&last) == Some(&OfferState::InTurn) || self.unfinished.contains(&last);
        let (last, ty) = self.turns.next(is_waiting, bytes)?;
        if !self.is_unfinished(last) {
            self.take(last);
        }
        Some((last, ty))
    }

    /// Takes out the next batch that waits for a turn of the members.
    pub fn next_of_members(&mut self) -> Option<Seq> {
        let last =
            self.turns.waiting(&TypeName::members()).find(|last| self.state(*last) == Some(&OfferState::InTurn))?;
        self.take(last);
        Some(last)
    }

    pub fn places(&self) -> &Places {
        &self.places
    }

    /// Takes out the upload that is next to get a place, if there is one for it.
    pub fn take_unplaced(&mut self) -> Option<Seq> {
        let last = self.places.next()?;
        self.take(last);
        Some(last)
    }

    /// Gives an upload a place. It has to be sent next.
    pub fn place(&mut self, last: Seq, share: Share) {
        self.places.give(last, share);
    }

    pub fn send(&mut self, last: Seq, sent: Sent) {
        self.set(last, OfferState::Sent);
        if sent.is_upload() {
            self.places.note_sent(sent.payloads());
        } else {
            self.sent_bytes += sent.size.bytes;
        }
        self.sent.insert(last, sent);
        self.review_parts(last);
    }

    /// Brings what follows from how much of a batch is sent up to date.
    fn review_parts(&mut self, last: Seq) {
        let Some(sent) = self.sent.get(&last) else { return };
        match sent.parts().filter(|parts| parts.has_more_to_send()) {
            Some(parts) => {
                self.unfinished.insert(last);
                self.turns.add(&parts.turn, last);
            }
            None => _ = self.unfinished.remove(&last),
        }
        if sent.is_ahead_on(sent.conn) {
            self.unblock(last);
        }
    }

    /// Changes how far a batch in parts is.
    pub fn update_parts(&mut self, last: Seq, update: impl FnOnce(&mut Parts)) {
        if let Some(Sent { stage: Stage::InParts(parts), .. }) = self.sent.get_mut(&last) {
            update(parts);
            self.review_parts(last);
        }
    }

    /// Notes that a frame of a batch has left, which ends at `place` on its link.
    pub fn note_frame(&mut self, last: Seq, place: u64, now: Now) {
        if let Some(sent) = self.sent.get_mut(&last) {
            sent.at = now;
            sent.place = place;
        }
    }

    pub fn progress_mut(&mut self, last: Seq) -> Option<&mut Progress> {
        self.sent.get_mut(&last).map(|sent| &mut sent.progress)
    }

    pub fn sent(&self, last: Seq) -> Option<&Sent> {
        self.sent.get(&last)
    }

    pub fn sent_on(&self, last: Seq, conn: ConnId) -> Option<&Sent> {
        self.sent(last).filter(|sent| sent.conn == conn)
    }

    /// The batches on their way, in order.
    pub fn all_sent(&self) -> impl ExactSizeIterator<Item = (Seq, &Sent)> {
        self.sent.iter().map(|(last, sent)| (*last, sent))
    }

    pub fn oldest_sent(&self, is_such: impl Fn(&Sent) -> bool) -> Option<&Sent> {
        self.sent.values().find(|sent| is_such(sent))
    }

    /// How many of the batches on their way are no uploads.
    pub fn small_batches(&self) -> usize {
        self.sent.len() - self.places.uploads()
    }

    pub fn sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub fn is_unfinished(&self, last: Seq) -> bool {
        self.unfinished.contains(&last)
    }

    pub fn unfinished(&self) -> impl Iterator<Item = (Seq, &Sent)> {
        self.unfinished.iter().map(|last| (*last, &self.sent[last]))
    }

    pub fn past(&self, last: Seq) -> Option<&Past> {
        self.pasts.get(&last)
    }

    pub fn past_mut(&mut self, last: Seq) -> &mut Past {
        self.pasts.entry(last).or_default()
    }

    /// The node that was last sent some parts of a batch.
    pub fn begun_at(&self, last: Seq) -> Option<NodeIndex> {
        self.past(last)?.begun_at
    }

    pub fn note_begun(&mut self, last: Seq, node: NodeIndex) {
        if self.past_mut(last).begun_at.replace(node).is_none() {
            self.begun += 1;
        }
    }

    pub fn is_any_begun(&self) -> bool {
        self.begun > 0
    }
}
