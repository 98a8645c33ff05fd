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

use super::{Links, Net};

/// The turn of a space that is far behind ends once it has been sent this much. It stays subscribed.
const TURN_BYTES: u64 = 16 << 10;
/// The first space keeps its place through this many cuts, which is enough for the longest change on the thinnest link. What
/// it has of that change might be dropped while all the others take their turns.
const TRIES: u32 = 4;
/// After this long and two lags it may be the node that is slow, so another turn begins beside it.
const OVERDUE_AFTER: Duration = Duration::from_secs(4);
/// One cut ends several connections, and spaces may turn from one to the next within this time.
const ONE_CUT: Duration = Duration::from_millis(250);
/// A space that waits on a connection as old as this holds the next cut against no node.
const PROVEN_AFTER: Duration = Duration::from_secs(2);
/// On any link, thousands of spaces at once would keep each other from starting in time, and all begin again elsewhere.
const MOST_TURNS: usize = 256;

#[derive(Debug, Clone, Copy)]
struct Turn {
    conn: ConnId,
    /// When the subscription was sent, and what the space had received by then.
    began: Option<(Now, u64)>,
}

#[derive(Debug, Default)]
pub(crate) struct Openings {
    /// How many turns there may be at a time, if cuts have lowered that.
    room: Option<usize>,
    /// When a cut first met a turn, since all spaces were last through.
    first_cut_at: Option<Now>,
    turns: BTreeMap<SpaceId, Turn>,
    /// Those of them that do not count against the limit.
    overdue: BTreeSet<SpaceId>,
    /// The spaces that have a connection and no turn, by when each last had one.
    waiting: BTreeMap<(Now, SpaceId), ConnId>,
    served_at: BTreeMap<SpaceId, Now>,
    /// When the connections last came back, how many turns have been of use since, and whether one has ended since.
    back_at: Now,
    served: usize,
    is_cut: bool,
    /// How often they have come back since a turn was last of use, or the first space lost its place.
    tries: u32,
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
        self.overdue.retain(|space| self.turns.contains_key(space));
        let first = cut.into_iter().map(|space| self.place(space)).min();
        let Some((_, first)) = first.filter(|_| now >= self.back_at + ONE_CUT) else { return };
        if *self.first_cut_at.get_or_insert(now) < self.back_at {
            self.room = Some((self.served / 2).max(1));
        }
        // The others keep their places, but one that needs more than a whole connection must not keep them out.
        if self.served == 0 && self.tries >= TRIES {
            self.tries = 0;
            self.served_at.insert(first, now);
        }
    }

    fn place(&self, space: SpaceId) -> (Now, SpaceId) {
        (self.served_at.get(&space).copied().unwrap_or_default(), space)
    }

    fn free(&self) -> usize {
        let room = self.room.map_or(MOST_TURNS, |room| room.min(MOST_TURNS));
        (room + self.overdue.len()).saturating_sub(self.turns.len())
    }

    fn begin_turn(&mut self, place: (Now, SpaceId), now: Now) {
        let Some(conn) = self.waiting.remove(&place) else { return };
        self.turns.insert(place.1, Turn { conn, began: None });
        if std::mem::take(&mut self.is_cut) {
            self.tries = if self.served == 0 { self.tries + 1 } else { 1 };
            self.back_at = now;
            self.served = 0;
        }
    }

    fn end_turn(&mut self, space: SpaceId, now: Now) {
        if self.turns.remove(&space).is_some() {
            self.overdue.remove(&space);
            self.served_at.insert(space, now);
            self.room = self.room.map(|room| room + 1);
            if self.turns.is_empty() && self.waiting.is_empty() {
                self.room = None;
                self.first_cut_at = None;
            }
        }
    }
}

impl Links {
    /// Gives out the turns that are free, and names the spaces that have got them.
    pub fn give_turns(&mut self, now: Now) -> BTreeSet<SpaceId> {
        let Self { openings, open, .. } = self;
        let ready = openings.waiting.iter().filter(|(_, conn)| open.get(conn).is_some_and(|link| link.up));
        let places = Vec::from_iter(ready.map(|(place, _)| *place).take(openings.free()));
        places.into_iter().inspect(|place| openings.begin_turn(*place, now)).map(|(_, space)| space).collect()
    }
}

impl Net<'_> {
    /// Whether `conn`, on which a space waits for its turn, is so old that its next cut is held against no node.
    pub fn has_lasted(&mut self, conn: ConnId) -> bool {
        let link = self.links.open.get(&conn).filter(|link| link.up);
        link.is_some_and(|link| self.clock.due(link.dialled_at + PROVEN_AFTER))
    }

    /// Ends the turn of a space that has subscribed, if it `is_through` or has had enough. It has `received` so many bytes.
    pub fn review_opening(&mut self, space: SpaceId, received: u64, is_through: impl FnOnce() -> bool) {
        let (now, patience) = (self.clock.now, OVERDUE_AFTER + 2 * self.links.lag());
        let openings = &mut self.links.openings;
        let Some(turn) = openings.turns.get_mut(&space) else { return };
        let (began_at, before) = *turn.began.get_or_insert((now, received));
        let free = openings.free();
        if is_through() || received >= before + TURN_BYTES {
            openings.served += 1;
            openings.end_turn(space, now);
        } else if self.clock.due(began_at + patience) {
            openings.overdue.insert(space);
        }
        if openings.free() > free {
            self.clock.again();
        }
    }
}

#[test]
fn thousands_of_spaces_do_not_subscribe_all_at_once() {
    let mut openings = Openings::default();
    let spaces = (0..4096_u32).map(|number| SpaceId(std::array::from_fn(|at| number.to_le_bytes()[at % 4])));
    let admitted = spaces.filter(|space| {
        openings.wait(*space, ConnId(0));
        openings.admits(*space, Now::ZERO)
    });
    assert_eq!(admitted.count(), MOST_TURNS);
}
