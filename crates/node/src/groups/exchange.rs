//! Carrying the pacts' words between two nodes, so that a late one changes nothing.
//!
//! Each message has all that its sender has to say, and replaces the last. It also names the last one that its sender
//! has acted on, which shows whether it is an answer.

use std::collections::BTreeMap;

use instep_model::NodeIndex;
use instep_store::Offset;
use instep_wire::{BootId, ConnId};

use crate::{
    map::{Lane, LaneOf, Scope, StageNumber},
    protocol::{Said, Stamp, Words},
};

struct Heard {
    words: Words,
    /// Whether the link that they came on still stands.
    is_current: bool,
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
    stage: StageNumber,
}

impl Exchange {
    /// Forgets all, as a start does.
    pub fn start_over(&mut self) {
        *self = Self { serial: self.serial, ..Self::default() };
    }

    pub fn enter_stage(&mut self, stage: StageNumber) {
        self.stage = stage;
    }

    pub fn lose_link(&mut self, (peer, lane): LaneOf) {
        self.reads.remove(&(peer, lane));
        self.heard.entry(peer).and_modify(|heard| heard.is_current &= lane != Lane::Kept);
    }

    /// Takes a peer's words. Gives what they say, and what it was last told if they answer that.
    pub fn hear(&mut self, peer: NodeIndex, words: Words) -> (&Said, Option<&Said>) {
        let answered = self.told.get(&peer).map(|(_, told)| told).filter(|told| told.stamp == words.echo);
        let heard = self.heard.entry(peer).or_insert(Heard { words: Words::default(), is_current: true });
        *heard = Heard { words, is_current: true };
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
        self.last(peer).filter(|said| said.stage == self.stage)
    }

    pub fn firmness(&self, peer: NodeIndex) -> &Scope {
        self.at_stage(peer).map_or(&Scope::Nowhere, |said| &said.firmness)
    }
}
