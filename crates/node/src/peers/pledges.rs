//! Pledges and notes, which let an owner restart while another is dead.
//!
//! Two owners that both miss the third *pledge* to work with each other alone. Each then reads all that the other has,
//! and keeps a *note* of that. From there on a note's holder has all that the pledger confirms, so a pledger that
//! starts need read nobody else. When the third is back, the note is erased first and the pledge after it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::NodeIndex;
use instep_store::Offset;
use instep_wire::{BootId, ConnId};
use serde::{Deserialize, Serialize};

use super::{LaneOf, Peers, Source};
use crate::{
    layout::Lane,
    message::{Message, Pong},
    payloads::Lacking,
    shared::Shared,
    standing::{Pair, Vote},
};

/// How long it takes for a link to come up, if it can.
pub(crate) const LINKS_UP: Duration = Duration::from_secs(2);

/// A pledger, and the third owner that its pledge leaves out.
type Note = (NodeIndex, NodeIndex);

/// What the ledger keeps. No peer hears of a change to it before that is durable.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledges {
    /// The one of each pair that the node is pledged to.
    pub given: BTreeMap<Pair, NodeIndex>,
    pub notes: BTreeSet<Note>,
    /// The nodes that an operator is retiring although they may be the only holders of a saved change.
    pub given_up: BTreeSet<NodeIndex>,
}

/// Names one [`Word`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    boot: BootId,
    serial: u64,
}

/// All that one node has to tell another about pledges. Each replaces the last.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Word {
    /// It stays the same if only the echo changes.
    stamp: Stamp,
    /// The last word of the receiver's that the sender has acted on.
    echo: Stamp,
    /// The third owners of its pledges to the receiver, each with whether the sender is whole there.
    pledged: BTreeMap<NodeIndex, bool>,
    /// The third owners of the notes that it holds for the receiver.
    notes: BTreeSet<NodeIndex>,
    /// The nodes that it has no stream from.
    misses: BTreeSet<NodeIndex>,
    given_up: BTreeSet<NodeIndex>,
    has_firm_seal: bool,
    /// After a seal: the third owners beside which its own does not count for the receiver.
    barred: Vec<NodeIndex>,
    source: Source,
}

struct Heard {
    word: Word,
    conn: ConnId,
    is_at_stage: bool,
}

/// The last `Pong` of a lane behind which all is durable.
struct Read {
    after: Stamp,
    log_end: Offset,
}

/// The way to a note.
enum Noting {
    /// The pledger's log is read, as far as it reached after this word.
    Reading(Stamp),
    Fetching(Offset),
}

/// The way out of a pledge.
enum Release {
    /// The third owner's log is read. A payload in it may have had its other copy on a disk that is lost since.
    Fetching(Offset),
    /// The partner is no longer told of the pledge, and so erases its note. The pledge ends once the partner has
    /// withdrawn its own too.
    Withdrawn,
}

#[derive(Default)]
pub(super) struct Pledging {
    heard: BTreeMap<NodeIndex, Heard>,
    told: BTreeMap<NodeIndex, (ConnId, Word)>,
    serial: u64,
    reads: BTreeMap<LaneOf, Read>,
    noting: BTreeMap<Note, Noting>,
    /// The notes found on the disk, which may be an old one, until the pledger has been read again.
    doubted: BTreeSet<Note>,
    releases: BTreeMap<Pair, Release>,
    /// The pledges to this node that it found at its start, when nobody held its note. It may have had a pledge in
    /// return, and lost that with its disk. So it leaves the third owner out until they are withdrawn.
    pub heeded: BTreeSet<Note>,
    pub has_news: bool,
    is_stopping: bool,
}

impl Pledging {
    pub fn start_over(&mut self, shared: &Shared) {
        *self = Self { doubted: shared.ledger.pledges.notes.clone(), serial: self.serial, ..Self::default() };
    }

    pub fn leave_stage(&mut self) {
        self.heard.values_mut().for_each(|heard| heard.is_at_stage = false);
        self.reads.clear();
        self.has_news = true;
    }

    /// Whether the peer has sealed, and could not come back from an old disk by way of `third` alone.
    pub fn has_sealed(&self, peer: NodeIndex, third: NodeIndex) -> bool {
        self.heard.get(&peer).is_some_and(|heard| heard.is_at_stage && !heard.word.barred.contains(&third))
    }

    pub fn has_firm_seal(&self, peer: NodeIndex) -> bool {
        self.heard.get(&peer).is_some_and(|heard| heard.is_at_stage && heard.word.has_firm_seal)
    }

    /// Whether a step waits for payloads, which any turn may bring.
    pub fn is_moving(&self) -> bool {
        self.noting.values().any(|step| matches!(step, Noting::Fetching(_)))
            || self.releases.values().any(|step| matches!(step, Release::Fetching(_)))
    }

    /// The last word sent to `peer`.
    pub fn stamp(&self, peer: NodeIndex) -> Stamp {
        self.told.get(&peer).map(|(_, word)| word.stamp).unwrap_or_default()
    }

    pub fn note_read(&mut self, shared: &Shared, lane: LaneOf, pong: &Pong) {
        let read = Read { after: pong.after, log_end: shared.log.end() };
        let is_first = self.reads.insert(lane, read).is_none();
        self.has_news |= is_first || self.noting.keys().any(|(pledger, _)| *pledger == lane.0);
    }

    /// Where the own log ended once it had all of the peer's, by answers that are good `enough`.
    fn read_to(&self, shared: &Shared, peer: NodeIndex, enough: impl Fn(&Read) -> bool) -> Option<Offset> {
        let end = |lane| self.reads.get(&(peer, lane)).filter(|read| enough(read)).map(|read| read.log_end);
        shared.ledger.layout.voting_lanes().try_fold(0, |latest, lane| Some(end(lane)?.max(latest)))
    }
}

impl Peers {
    pub fn hear_word(&mut self, conn: ConnId, peer: NodeIndex, word: Word) {
        let is_same_link = self.pledging.heard.get(&peer).is_some_and(|heard| heard.conn == conn);
        self.pledging.noting.retain(|(of, third), _| *of != peer || is_same_link && word.pledged.contains_key(third));
        self.pledging.heeded.retain(|(of, third)| *of != peer || word.pledged.contains_key(third));
        self.pledging.heard.insert(peer, Heard { word, conn, is_at_stage: true });
        self.pledging.has_news = true;
    }

    pub(super) fn is_linked(&self, peer: NodeIndex) -> bool {
        self.stream_from(peer).is_some()
    }

    fn stream_from(&self, peer: NodeIndex) -> Option<ConnId> {
        self.followers.get(&(peer, Lane::Kept))?.conn()
    }

    /// The peer's last word, if its link still stands.
    fn word_of(&self, peer: NodeIndex) -> Option<&Word> {
        self.pledging.heard.get(&peer).filter(|heard| self.stream_from(peer) == Some(heard.conn)).map(|it| &it.word)
    }

    pub(super) fn source_of(&self, peer: NodeIndex) -> Option<Source> {
        self.word_of(peer).map(|word| word.source)
    }

    /// That word and this node's last, if the one answers the other.
    fn exchange(&self, peer: NodeIndex) -> Option<(&Word, &Word)> {
        let ((_, told), answer) = (self.pledging.told.get(&peer)?, self.word_of(peer)?);
        (answer.echo == told.stamp).then_some((told, answer))
    }

    /// Whether an operator has given the peer up, and it is indeed out of reach.
    pub fn is_gone(&self, shared: &Shared, peer: NodeIndex) -> bool {
        shared.ledger.pledges.given_up.contains(&peer) && self.absence(peer, shared.now) >= LINKS_UP
    }

    /// Learns whom an operator has given up, for as long as they are being retired. Returns those that are gone.
    pub(super) fn update_given_up(&self, shared: &mut Shared) -> Vec<NodeIndex> {
        let heard = self.pledging.heard.values().filter(|heard| heard.is_at_stage);
        let mut given_up = std::mem::take(&mut shared.ledger.pledges.given_up);
        given_up.extend(heard.flat_map(|heard| &heard.word.given_up));
        given_up.retain(|node| shared.ledger.is_being_retired(*node));
        shared.ledger.pledges.given_up = given_up;
        shared.ledger.pledges.given_up.iter().copied().filter(|node| self.is_gone(shared, *node)).collect()
    }

    /// Finds out, after a start, which of the pair holds this node's note, if any does, and takes up that pledge.
    ///
    /// A note that is at odds with a pledge on the disk proves nothing. Its holder erases it on hearing that.
    pub(super) fn learn_pledge(&mut self, shared: &mut Shared, pair: Pair) -> Option<Option<NodeIndex>> {
        let holds_note = |(peer, third): Note| match self.is_gone(shared, peer) {
            true => Some(false),
            false => self.pledging.heard.get(&peer).map(|heard| heard.word.notes.contains(&third)),
        };
        let (answers, given) = (pair.sides().map(holds_note), &mut shared.ledger.pledges.given);
        for (holder, _) in pair.0.into_iter().zip(answers).filter(|(_, answer)| *answer == Some(true)) {
            if *given.entry(pair).or_insert(holder) == holder {
                return Some(Some(holder));
            }
        }
        if answers != [Some(false); 2] {
            return None;
        }
        for (peer, third) in pair.sides() {
            if self.pledging.heard.get(&peer).is_some_and(|heard| heard.word.pledged.contains_key(&third)) {
                self.pledging.heeded.extend((!self.is_gone(shared, peer)).then_some((peer, third)));
            }
        }
        Some(None)
    }

    /// Erases the pair's doubted notes that cannot be confirmed now. Returns whether none is left in doubt.
    pub(super) fn settle_doubted_notes(&mut self, shared: &mut Shared, pair: Pair) -> bool {
        for note in pair.sides() {
            if !self.is_linked(note.0) && self.pledging.doubted.remove(&note) {
                shared.ledger.pledges.notes.remove(&note);
            }
        }
        pair.sides().iter().all(|note| !self.pledging.doubted.contains(note))
    }

    /// Erases the notes whose pledges are withdrawn, and works towards a note for each pledge that is heard of.
    pub(super) fn keep_notes(&mut self, shared: &mut Shared, lacking: &Lacking) {
        shared.ledger.pledges.notes.retain(|(pledger, third)| {
            let exchange = self.exchange(*pledger);
            exchange.is_none_or(|(told, answer)| !told.notes.contains(third) || answer.pledged.contains_key(third))
        });
        self.pledging.doubted.retain(|note| shared.ledger.pledges.notes.contains(note));
        let mut earlier = std::mem::take(&mut self.pledging.noting);
        let words = self.pledging.heard.keys().filter_map(|peer| Some((*peer, self.word_of(*peer)?)));
        let pledges = words.flat_map(|(peer, word)| {
            word.pledged.iter().map(move |(third, is_whole)| ((peer, *third), *is_whole, word.stamp))
        });
        for (note, is_whole, stamp) in pledges.collect::<Vec<_>>() {
            let (pair, pledges) = (Pair::new(note.0, note.1), &shared.ledger.pledges);
            let is_mutual = pledges.given.get(&pair) == Some(&note.0) && !self.pledging.releases.contains_key(&pair);
            let is_new = !pledges.notes.contains(&note) && is_whole && is_mutual && self.votes.is_whole_beside(pair);
            if !is_new && !self.pledging.doubted.contains(&note) {
                continue;
            }
            let mut step = earlier.remove(&note).unwrap_or(Noting::Reading(stamp));
            if let Noting::Reading(since) = step {
                let is_later = |it: &Read| it.after.boot == since.boot && it.after.serial >= since.serial;
                step = self.pledging.read_to(shared, note.0, is_later).map_or(step, Noting::Fetching);
            }
            match step {
                // The node's own vote waits for the payloads.
                Noting::Fetching(_) if !is_new => _ = self.pledging.doubted.remove(&note),
                Noting::Fetching(end) if lacking.has_all(shared, pair, end) => {
                    shared.ledger.pledges.notes.insert(note);
                }
                step => _ = self.pledging.noting.insert(note, step),
            }
        }
    }

    /// The partners that miss a third owner as this node does, where it is whole.
    fn partners(&self, shared: &Shared) -> Vec<(NodeIndex, NodeIndex)> {
        let (layout, me) = (&shared.ledger.layout, shared.me());
        let is_in_use = |pair: Pair| pair.is_under(layout.origin(), me) || pair.is_under(&layout.map, me);
        let words = self.pledging.heard.keys().filter_map(|peer| Some((*peer, self.word_of(*peer)?)));
        let missed = words.flat_map(|(peer, word)| word.misses.iter().map(move |third| (peer, *third)));
        let is_open = |&(partner, third): &Note| {
            let pair = Pair::new(partner, third);
            third != me && !self.is_linked(third) && is_in_use(pair) && self.votes.is_whole_beside(pair)
        };
        missed.filter(is_open).collect()
    }

    pub(super) fn make_pledges(&mut self, shared: &mut Shared) {
        for (partner, third) in self.partners(shared) {
            let is_due = self.pledging.is_stopping
                || self.absence(third, shared.now) >= shared.config.pledge_after
                || self.word_of(partner).is_some_and(|word| word.pledged.get(&third) == Some(&true));
            if is_due {
                shared.ledger.pledges.given.entry(Pair::new(partner, third)).or_insert(partner);
            }
        }
    }

    pub(super) fn release_pledges(&mut self, shared: &mut Shared, lacking: &Lacking) {
        let reads = std::mem::take(&mut self.pledging.reads);
        self.pledging.reads = reads.into_iter().filter(|((peer, _), _)| self.is_linked(*peer)).collect();
        let mut earlier = std::mem::take(&mut self.pledging.releases);
        for (pair, partner) in shared.ledger.pledges.given.clone() {
            let third = pair.other(partner);
            let read = self.pledging.read_to(shared, third, |_| true).filter(|_| self.votes.of(pair) != Vote::Asking);
            let is_erased = |(told, answer): (&Word, &Word)| {
                !told.pledged.contains_key(&third)
                    && !answer.notes.contains(&third)
                    && !answer.pledged.contains_key(&third)
            };
            let step = match earlier.remove(&pair).or(read.map(Release::Fetching)) {
                Some(Release::Withdrawn) if self.exchange(partner).is_some_and(is_erased) => {
                    shared.ledger.pledges.given.remove(&pair);
                    continue;
                }
                Some(Release::Withdrawn) => Release::Withdrawn,
                Some(Release::Fetching(_)) if read.is_none() => continue,
                Some(Release::Fetching(end)) if lacking.has_all(shared, pair, end) => Release::Withdrawn,
                Some(step) => step,
                None => continue,
            };
            self.pledging.releases.insert(pair, step);
        }
    }

    /// Tells each follower what has changed.
    pub(super) fn send_words(&mut self, shared: &mut Shared) {
        let misses: BTreeSet<_> = shared.ledger.peers().filter(|peer| !self.is_linked(*peer)).collect();
        let kept = self.shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept);
        for (peer, conn) in kept.map(|((peer, _), shipper)| (*peer, shipper.conn)).collect::<Vec<_>>() {
            let pledges = &shared.ledger.pledges;
            let is_told = |(pair, partner): &(&Pair, &NodeIndex)| {
                **partner == peer && !matches!(self.pledging.releases.get(pair), Some(Release::Withdrawn))
            };
            let pledged = pledges.given.iter().filter(is_told);
            let last = self.pledging.told.get(&peer).filter(|(told_on, _)| *told_on == conn).map(|(_, word)| word);
            let mut word = Word {
                pledged: pledged.map(|(pair, _)| (pair.other(peer), self.votes.is_whole_beside(*pair))).collect(),
                notes: pledges.notes.range((peer, 0)..=(peer, NodeIndex::MAX)).map(|(_, third)| *third).collect(),
                misses: misses.clone(),
                given_up: pledges.given_up.clone(),
                has_firm_seal: self.standing.seal.is_firm,
                barred: if shared.ledger.layout.is_sealed() {
                    self.votes.acks_barred(peer).to_vec()
                } else {
                    Vec::new()
                },
                source: shared.ledger.restore.towards(peer),
                ..last.cloned().unwrap_or_default()
            };
            if last != Some(&word) {
                self.pledging.serial += 1;
                word.stamp = Stamp { boot: shared.boot(), serial: self.pledging.serial };
            }
            word.echo = self.word_of(peer).map(|theirs| theirs.stamp).unwrap_or_default();
            if last != Some(&word) {
                shared.send(conn, &Message::Word(Box::new(word.clone())));
                self.pledging.told.insert(peer, (conn, word));
            }
        }
    }

    /// The third owners for which every other peer holds this node's note.
    pub fn noted_absentees(&self, shared: &Shared) -> Vec<NodeIndex> {
        let (ledger, map) = (&shared.ledger, &shared.ledger.layout.map);
        let is_noted = |third: &NodeIndex| {
            let mut others = ledger.peers().filter(|peer| peer != third && map.node(*peer).is_some());
            others.all(|peer| self.pledging.heard.get(&peer).is_some_and(|heard| heard.word.notes.contains(third)))
        };
        ledger.peers().filter(is_noted).collect()
    }

    /// Has the node pledge at once wherever a third owner is missing.
    pub fn prepare_to_stop(&mut self) {
        (self.pledging.is_stopping, self.pledging.has_news) = (true, true);
    }

    /// Whether no exchange is under way that a stop would leave a peer waiting for.
    pub fn may_stop(&self, shared: &Shared) -> bool {
        let pledges = &shared.ledger.pledges;
        let is_noted = |&(partner, third): &Note| {
            pledges.notes.contains(&(partner, third))
                && self.word_of(partner).is_some_and(|it| it.notes.contains(&third))
        };
        let is_needless = |(pledger, third): &Note| self.is_linked(*pledger) && self.is_linked(*third);
        self.partners(shared).iter().all(is_noted) && !pledges.notes.iter().any(is_needless)
    }
}
