//! Which spaces may subscribe now.
//!
//! A subscription and its first round cost a few kilobytes, and a cut wastes those that are not through. If many spaces began
//! together on a thin link that is cut often, none might ever get through. So after two such cuts in a row they take
//! turns until all are through. The one that has waited longest goes first, and each turn that ends lets two more begin.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_wire::{ConnId, Now};

use super::Links;
use crate::{core::Core, space::Space};

/// A space that is far behind makes way once it has been sent this much, and one whose node is slow after this long and
/// two lags. It stays subscribed.
const TURN_BYTES: u64 = 16 << 10;
const LONGEST_TURN: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy)]
struct Turn {
    conn: ConnId,
    /// When the subscription was sent, and what the space had received by then.
    began: Option<(Now, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// How many turns there may be at a time. Mostly there is no limit.
    room: Option<usize>,
    /// When a cut first met a turn, since all spaces were last through.
    first_cut_at: Option<Now>,
    turns: BTreeMap<SpaceId, Turn>,
    /// The spaces that have a connection and no turn, by when each last had one.
    waiting: BTreeMap<(Now, SpaceId), ConnId>,
    served_at: BTreeMap<SpaceId, Now>,
    /// When the connections last came back, how many turns have been of use since, and whether one has ended since.
    back_at: Now,
    served: usize,
    is_cut: bool,
}

impl Openings {
    pub fn wait(&mut self, space: SpaceId, conn: ConnId) {
        self.waiting.insert(self.place(space), conn);
    }

    /// Forgets a space whose session has ended.
    pub fn leave(&mut self, space: SpaceId, now: Now) {
        self.waiting.remove(&self.place(space));
        self.end_turn(space, now);
    }

    /// Whether the space has its turn. It gets one at once if all that wait can.
    pub fn admits(&mut self, space: SpaceId, now: Now) -> bool {
        if self.waiting.len() <= self.free() {
            self.begin_turn(self.place(space), now);
        }
        self.turns.contains_key(&space)
    }

    /// Takes in that a connection has ended.
    pub(super) fn note_cut(&mut self, conn: ConnId, now: Now) {
        self.is_cut = true;
        let cut = Vec::from_iter(self.turns.extract_if(.., |_, turn| turn.conn == conn).map(|(space, _)| space));
        let Some((_, first)) = cut.into_iter().map(|space| self.place(space)).min() else { return };
        if *self.first_cut_at.get_or_insert(now) < self.back_at {
            self.room = Some((self.served / 2).max(1));
        }
        // The others keep their places, but one that needs more than a whole connection must not keep them out.
        if self.served == 0 {
            self.served_at.insert(first, now);
        }
    }

    fn place(&self, space: SpaceId) -> (Now, SpaceId) {
        (self.served_at.get(&space).copied().unwrap_or_default(), space)
    }

    fn free(&self) -> usize {
        self.room.map_or(usize::MAX, |room| room.saturating_sub(self.turns.len()))
    }

    fn begin_turn(&mut self, place: (Now, SpaceId), now: Now) {
        let Some(conn) = self.waiting.remove(&place) else { return };
        self.turns.insert(place.1, Turn { conn, began: None });
        if std::mem::take(&mut self.is_cut) {
            (self.back_at, self.served) = (now, 0);
        }
    }

    fn end_turn(&mut self, space: SpaceId, now: Now) {
        if self.turns.remove(&space).is_some() {
            self.served_at.insert(space, now);
            self.room = self.room.map(|room| room + 1);
            if self.turns.is_empty() && self.waiting.is_empty() {
                (self.room, self.first_cut_at) = (None, None);
            }
        }
    }
}

impl Links {
    /// Gives out the turns that are free, and names the spaces that have got them.
    pub fn give_turns(&mut self, now: Now) -> BTreeSet<SpaceId> {
        let Self { openings, open, .. } = self;
        let ready = openings.waiting.iter().filter(|(_, conn)| open.get(conn).is_some_and(|link| link.up));
        let places = Vec::from_iter(ready.map(|(place, _)| *place).take(openings.room.map_or(0, |_| openings.free())));
        places.into_iter().inspect(|place| openings.begin_turn(*place, now)).map(|(_, space)| space).collect()
    }
}

impl Space {
    /// Ends the space's turn, if it has had enough.
    pub fn review_opening(&mut self, core: &mut Core) {
        let (now, patience, openings) = (core.clock.now, LONGEST_TURN + 2 * core.links.lag(), &mut core.links.openings);
        let session = self.session.as_ref().filter(|session| session.subscribed);
        let Some((session, turn)) = session.zip(openings.turns.get_mut(&self.id)) else { return };
        let (began_at, before) = *turn.began.get_or_insert((now, self.meter.received));
        let is_served = session.covers(0) && !session.awaits_content() || self.meter.received >= before + TURN_BYTES;
        if is_served || core.clock.due(began_at + patience) {
            openings.served += usize::from(is_served);
            openings.end_turn(self.id, now);
            if !openings.waiting.is_empty() {
                core.clock.again();
            }
        }
    }
}
