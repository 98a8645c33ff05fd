//! A ring's recent slots, with what it takes to bring a session onto them or off them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_store::Offset;
use instep_wire::Now;

use crate::{
    port::{Audience, Piece, Seat, Slot},
    space::Mark,
    stream::Track,
};

/// A slot that no seat needs is kept this long, for sessions that come a few flushes late.
const LINGER: Duration = Duration::from_secs(1);

/// How a ring stands between two flushes. A session can join there.
#[derive(Debug, Clone)]
pub(super) struct Stop {
    /// The cut of the selected types.
    pub content: Arc<Mark>,
    /// The goal of the last round that has begun, and its number.
    pub heads: Arc<Mark>,
    pub round: u64,
    pub next_round: Now,
}

/// What a piece leaves a session with.
#[derive(Debug, Clone)]
pub(crate) enum Effect {
    /// The type at this place has got as far as this track.
    Track(usize, Box<Track>),
    /// A round has ended.
    Beat { goal: Offset, next_round: Now },
}

impl Effect {
    /// Of the effects with one key, only the last matters.
    fn key(&self) -> Option<(usize, bool)> {
        if let Self::Track(place, track) = self { Some((*place, track.is_selected())) } else { None }
    }
}

#[derive(Debug)]
struct Kept {
    slot: Arc<Slot>,
    /// One for each piece.
    effects: Vec<Effect>,
    /// How the ring stood after it, unless that was in the middle of a flush.
    stop: Option<Stop>,
}

#[derive(Debug)]
pub(super) struct Trail {
    /// Oldest first, and never empty. Every seat is in one of them.
    kept: VecDeque<Kept>,
    /// The last effect of each kind in the slots that are gone, with its piece's number and audience.
    earlier: BTreeMap<Option<(usize, bool)>, (u64, Audience, Effect)>,
}

impl Trail {
    pub fn new(stop: Stop, now: Now) -> Self {
        let first = Kept { slot: Slot::new(0, Vec::new(), now), effects: Vec::new(), stop: Some(stop) };
        Self { kept: VecDeque::from([first]), earlier: BTreeMap::new() }
    }

    /// The number of the next piece.
    pub fn end(&self) -> u64 {
        self.kept[self.kept.len() - 1].slot.end()
    }

    /// The places at which a session can join, the latest first.
    pub fn stops(&self) -> impl Iterator<Item = (&Arc<Slot>, &Stop)> {
        self.kept.iter().rev().filter_map(|kept| Some((&kept.slot, kept.stop.as_ref()?)))
    }

    /// Lets the seats have these `pieces`, which take the ring to `stop`.
    pub fn publish(&mut self, pieces: Vec<((Audience, Piece), Effect)>, stop: Option<Stop>, now: Now) {
        let newest = self.kept.back_mut().expect("it is never empty");
        if pieces.is_empty() {
            newest.stop = stop.or(newest.stop.take());
            return;
        }
        let (pieces, effects) = pieces.into_iter().unzip();
        let slot = Slot::new(newest.slot.end(), pieces, now);
        newest.slot.next.set(slot.clone()).expect("only the newest slot has no next");
        self.kept.push_back(Kept { slot, effects, stop });
        self.trim(now);
    }

    /// A seat moves only from one slot to the next, so none can come to an oldest slot that has none.
    fn trim(&mut self, now: Now) {
        let is_over = |kept: &mut Kept| Arc::strong_count(&kept.slot) == 1 && now >= kept.slot.made_at + LINGER;
        while self.kept.len() > 1
            && let Some(Kept { slot, effects, .. }) = self.kept.pop_front_if(is_over)
        {
            for ((number, (audience, _)), effect) in (slot.first..).zip(&slot.pieces).zip(effects) {
                self.earlier.insert(effect.key(), (number, *audience, effect));
            }
        }
    }

    /// The last effect of each kind among the pieces that `seat` was given.
    pub fn effects_on(&self, seat: &Seat) -> impl Iterator<Item = &Effect> {
        let earlier = self.earlier.values().map(|(number, audience, effect)| (*number, *audience, effect));
        let kept = self.kept.iter().flat_map(|Kept { slot, effects, .. }| {
            (slot.first..).zip(&slot.pieces).zip(effects).map(|((number, piece), effect)| (number, piece.0, effect))
        });
        let numbers = seat.pieces();
        let given =
            earlier.chain(kept).filter(|(number, audience, _)| numbers.contains(number) && seat.pass.is_in(*audience));
        BTreeMap::from_iter(given.map(|(.., effect)| (effect.key(), effect))).into_values()
    }
}
