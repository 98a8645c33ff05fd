//! Carrying the pacts' words between two nodes, so that a late one changes nothing.
//!
//! Each message has all that its sender has to say, and replaces the last. It also names the last one that its sender
//! has acted on, which shows whether it is an answer.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::NodeIndex;
use instep_rules::Word;
use instep_store::Offset;
use instep_wire::{BootId, ConnId};
use serde::{Deserialize, Serialize};

use super::LaneOf;
use crate::{layout::Lane, standing::Firmness};

/// Names one [`Words`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    boot: BootId,
    serial: u64,
}

/// The message.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Words {
    /// It stays the same if only the echo changes.
    stamp: Stamp,
    /// The last of the receiver's that the sender has acted on.
    echo: Stamp,
    pub(super) said: Said,
}

impl Words {
    /// The third owners that the sender's pledges to the receiver leave out.
    pub fn left_out(&self) -> impl Iterator<Item = NodeIndex> {
        self.said.beside.iter().filter(|(_, word)| word.pledge.is_some()).map(|(third, _)| *third)
    }

    /// Whether they have a pledge that earns a note, beside a third owner for which none `is_noted` yet.
    pub fn asks_for_note(&self, is_noted: impl Fn(NodeIndex) -> bool) -> bool {
        self.said
            .beside
            .iter()
            .any(|(third, word)| word.pledge == Some(instep_rules::Pledged::Whole) && !is_noted(*third))
    }
}

/// All that one node has to tell another about voting.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Said {
    /// The word of each pact that has any, by its third owner.
    pub beside: BTreeMap<NodeIndex, Word>,
    /// The nodes that it has no stream from.
    pub misses: BTreeSet<NodeIndex>,
    pub given_up: BTreeSet<NodeIndex>,
    pub firmness: Firmness,
    /// After a seal: the third owners beside which its own does not count for the receiver.
    pub barred: Vec<NodeIndex>,
}

impl Said {
    pub fn word(&self, third: NodeIndex) -> Word {
        self.beside.get(&third).copied().unwrap_or_default()
    }
}

struct Heard {
    words: Words,
    /// Whether the link that they came on still stands.
    is_current: bool,
    is_at_stage: bool,
}

/// The last `Pong` of a lane behind which all is durable.
struct Read {
    after: Stamp,
    log_end: Offset,
}

#[derive(Default)]
pub(super) struct Exchange {
    heard: BTreeMap<NodeIndex, Heard>,
    told: BTreeMap<NodeIndex, (ConnId, Words)>,
    reads: BTreeMap<LaneOf, Read>,
    serial: u64,
}

impl Exchange {
    /// Forgets all, as a start does.
    pub fn start_over(&mut self) {
        *self = Self { serial: self.serial, ..Self::default() };
    }

    pub fn leave_stage(&mut self) {
        self.heard.values_mut().for_each(|heard| heard.is_at_stage = false);
    }

    pub fn lose_link(&mut self, (peer, lane): LaneOf) {
        self.reads.remove(&(peer, lane));
        self.heard.entry(peer).and_modify(|heard| heard.is_current &= lane != Lane::Kept);
    }

    /// Takes a peer's words. Gives what they say, and what it was last told if they answer that.
    pub fn hear(&mut self, peer: NodeIndex, words: Words) -> (&Said, Option<&Said>) {
        let answered = self.told.get(&peer).map(|(_, told)| told).filter(|told| told.stamp == words.echo);
        let heard =
            self.heard.entry(peer).or_insert(Heard { words: Words::default(), is_current: true, is_at_stage: true });
        *heard = Heard { words, is_current: true, is_at_stage: true };
        (&heard.words.said, answered.map(|told| &told.said))
    }

    /// Gives the message for a peer, unless it would be the same as the last on that link.
    pub fn tell(&mut self, (peer, conn): (NodeIndex, ConnId), boot: BootId, said: Said) -> Option<Words> {
        let echo = self.heard.get(&peer).filter(|heard| heard.is_current).map(|it| it.words.stamp).unwrap_or_default();
        let last = self.told.get(&peer).filter(|(told_on, last)| *told_on == conn && last.said == said);
        let stamp = match last {
            Some((_, last)) if last.echo == echo => return None,
            Some((_, last)) => last.stamp,
            None => {
                self.serial += 1;
                Stamp { boot, serial: self.serial }
            }
        };
        let words = Words { stamp, echo, said };
        self.told.insert(peer, (conn, words.clone()));
        Some(words)
    }

    /// Names what the peer was last told.
    pub fn stamp(&self, peer: NodeIndex) -> Stamp {
        self.told.get(&peer).map(|(_, words)| words.stamp).unwrap_or_default()
    }

    /// Notes a `Pong` that was made `after` some words. Once all `lanes` have had one, gives where the own log ended by
    /// then, and what the peer has said last, if each was made after that.
    pub fn note_read(
        &mut self,
        (peer, lane): LaneOf,
        (after, log_end): (Stamp, Offset),
        mut lanes: impl Iterator<Item = Lane>,
    ) -> Option<(Offset, Option<&Said>)> {
        self.reads.insert((peer, lane), Read { after, log_end });
        let last = self.heard.get(&peer).filter(|heard| heard.is_current).map(|heard| &heard.words);
        let (end, last) = lanes.try_fold((0, last), |(end, last), lane| {
            let read = self.reads.get(&(peer, lane))?;
            Some((read.log_end.max(end), last.filter(|words| words.stamp == read.after)))
        })?;
        Some((end, last.map(|words| &words.said)))
    }

    /// What the peer has said last since this node started.
    pub fn last(&self, peer: NodeIndex) -> Option<&Said> {
        self.heard.get(&peer).map(|heard| &heard.words.said)
    }

    /// The same, if its link still stands.
    pub fn current(&self, peer: NodeIndex) -> Option<&Said> {
        self.heard.get(&peer).filter(|heard| heard.is_current).map(|heard| &heard.words.said)
    }

    /// The same, if it was said at the present stage of the map.
    pub fn at_stage(&self, peer: NodeIndex) -> Option<&Said> {
        self.heard.get(&peer).filter(|heard| heard.is_at_stage).map(|heard| &heard.words.said)
    }

    pub fn firmness(&self, peer: NodeIndex) -> &Firmness {
        self.at_stage(peer).map_or(&Firmness::Nowhere, |said| &said.firmness)
    }
}
