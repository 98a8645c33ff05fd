//! When a node may go on without a large payload of its log.
//!
//! A start, a pledge and a change of map each wait until the node has its payloads, since it may be their second copy.
//! Two things excuse it, and both rest on what the other holders say of their own disks. A fetch that fails, however
//! often and for however long, excuses nothing.

use serde::{Deserialize, Serialize};

/// Some of the nodes that keep a space, by their places among all that do: three owners, or up to six while it moves.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Holders(u8);

impl Holders {
    /// Whether all of `others` are among these.
    pub fn covers(self, others: Self) -> bool {
        others.0 & !self.0 == 0
    }

    /// Whether any of `others` is among these.
    pub fn meets(self, others: Self) -> bool {
        others.0 & self.0 != 0
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    fn set(&mut self, holders: Self, is_in: bool) {
        self.0 = if is_in { self.0 | holders.0 } else { self.0 & !holders.0 };
    }
}

impl FromIterator<usize> for Holders {
    fn from_iter<I: IntoIterator<Item = usize>>(places: I) -> Self {
        Self(places.into_iter().fold(0, |bits, place| bits | 1 << place))
    }
}

/// What a holder says of a payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It is there, whole and fsynced.
    Has,
    /// It is not.
    Lacks,
    /// The holder is a *witness*: it has found the payload lost under this map, and has not had it since.
    Lost,
    /// It is a witness, and holds the asker's note, which it gave only after such a finding. The asker has saved nothing
    /// without it since, so that makes the asker a witness too, whatever it has forgotten.
    LostForBoth,
}

/// What is known of a payload that the node lacks. It holds for one boot, and for one stage of the map.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Finding {
    /// Nothing that excuses the node.
    #[default]
    Owed,
    /// The node has no room for it, and these others have it.
    Elsewhere(Holders),
    /// There was an instant at which no holder had it. It has not been saved since, as far as the node knows.
    Lost,
}

impl Finding {
    /// Whether the node may go on without the payload beside these two `co_owners`.
    ///
    /// Lack of room alone is no excuse: if just one of them has the payload, this node may have been the other copy.
    pub fn excuses(self, co_owners: Holders) -> bool {
        match self {
            Self::Owed => false,
            Self::Elsewhere(holders) => holders.covers(co_owners),
            Self::Lost => true,
        }
    }
}

/// Asking the other holders, in rounds, whether they have one payload.
///
/// Their answers are made at different times, and meanwhile the payload may pass from one that has yet to answer to one
/// that has said no. So it counts as lost only after two rounds in which every holder has said no, each on one link
/// and without having had it in between. None of them had it, then, when the second round began.
///
/// That finding would be out of reach for as long as one holder is dead. But saving the payload anew takes two owners, so
/// two witnesses among the three show that it still stands.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Search {
    pub(crate) awaited: Holders,
    has: Holders,
    lacks: Holders,
    /// Those that said no in the round before.
    pub(crate) lacked: Holders,
    /// The witnesses of this round, and whether one has spoken for this node too.
    witnesses: Holders,
    is_vouched_for: bool,
    finding: Finding,
}

impl Search {
    /// One that goes on from an earlier finding.
    pub fn after(finding: Finding) -> Self {
        let has = if let Finding::Elsewhere(holders) = finding { holders } else { Holders::default() };
        Self { finding, has, ..Self::default() }
    }

    /// Begins a round in which these are `asked`. The last must have ended.
    pub fn begin_round(&mut self, asked: Holders) {
        assert!(!self.is_asking(), "an answer to the last round could pass for one to this");
        self.awaited = asked;
        self.lacked = std::mem::take(&mut self.lacks);
        (self.witnesses, self.is_vouched_for) = Default::default();
    }

    /// Takes one `holder`'s answer.
    pub fn hear(&mut self, holder: Holders, holding: Holding) {
        if self.awaited.covers(holder) {
            self.awaited.set(holder, false);
            self.has.set(holder, holding == Holding::Has);
            self.lacks.set(holder, holding != Holding::Has);
            self.witnesses.set(holder, matches!(holding, Holding::Lost | Holding::LostForBoth));
            self.is_vouched_for |= holding == Holding::LostForBoth;
        }
    }

    /// The `holder` has got the payload, which takes back its "no". It says so ahead of any later answer.
    pub fn hear_of_arrival(&mut self, holder: Holders) {
        self.lacks.set(holder, false);
        self.lacked.set(holder, false);
    }

    /// No answer will come from the `holder`: its link has ended, or its disk cannot tell. It may be back with another disk.
    pub fn pass_over(&mut self, holder: Holders) {
        self.awaited.set(holder, false);
        self.hear_of_arrival(holder);
    }

    /// Whether an answer is still to come.
    pub fn is_asking(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Takes a round that has ended for proof of a loss, if each set of `owners` that may have saved anything under this map
    /// has two witnesses. `me` is this node, and it may be one by itself. Call this before [`Search::conclude`].
    pub fn count_witnesses(&mut self, me: Holders, is_witness: bool, mut owners: impl Iterator<Item = Holders>) {
        self.witnesses.set(me, is_witness || self.is_vouched_for);
        if owners.all(|owners| (owners.0 & self.witnesses.0).count_ones() >= 2) {
            self.finding = Finding::Lost;
        }
    }

    /// Has a loss proved again, by answers that are still to come.
    pub fn doubt_loss(&mut self) {
        (self.lacks, self.lacked, self.witnesses, self.is_vouched_for) = Default::default();
        if self.finding == Finding::Lost {
            self.finding = Finding::Owed;
        }
    }

    /// Draws the conclusion from a round that has ended. `others` are all holders but this node and any that an operator
    /// has given up.
    pub fn conclude(&mut self, others: Holders, lacks_room: bool) -> Finding {
        self.has.0 &= others.0;
        self.finding = match self.has.is_empty() {
            true if self.finding == Finding::Lost || self.lacks.covers(others) && self.lacked.covers(others) => {
                Finding::Lost
            }
            false if lacks_room => Finding::Elsewhere(self.has),
            _ => Finding::Owed,
        };
        self.finding
    }

    /// The last conclusion.
    pub fn finding(&self) -> Finding {
        self.finding
    }

    /// Whether all `others` have just said no for the first time, so that one more round may settle it.
    pub fn wants_second_round(&self, others: Holders) -> bool {
        self.finding != Finding::Lost && self.lacks.covers(others)
    }

    /// Whether any of these holders has the payload, by its last word.
    pub fn is_held_by_any(&self, holders: Holders) -> bool {
        self.has.meets(holders)
    }
}
