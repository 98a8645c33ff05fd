//! An owner that is far behind takes the heads that it has missed first, while its streams bring the records.
//!
//! Replaying a long absence takes as long as the absence was busy, and the promise of identical digests cannot wait for
//! that. So the node begins a copy that never proceeds past the index, and computes the digest of its own heads with those
//! that come. Until its index has caught up, that digest is only reported: no vote, acknowledgement or answer looks at it, and none of it enters the store.
//!
//! The giver offers the spaces in which it is current, and the taker asks for each of one giver. So it also learns of
//! spaces that were made while it was away.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{NodeIndex, SpaceId};
use instep_store::{Export, Offset, Shown};
use instep_wire::{Now, Position};

use crate::{
    ledger::Ledger,
    links::Follower,
    log::Log,
    map::{Lane, Placement},
    replication::Replication,
};

/// The pause before a giver is tried again. It doubles each time, up to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// How many spaces one turn asks for, since it notes what the index has of each of their types.
const ASKED_AT_ONCE: usize = 32;

/// A stream whose answers take this long counts as far behind, however few bytes it has left.
/// So this is also how long a giver is given to index the changes that its taker has.
pub(super) const LONGEST_LAG: Duration = Duration::from_secs(5);

/// Whether a stream has much left to bring, or the link or the own disk keeps that from getting here in good time.
/// The peer's `Ping`s tell what is left even if no `Ship` has come yet.
fn is_far(ledger: &Ledger, replication: &Replication, follower: &Follower, now: Now) -> bool {
    let Some(link) = follower.link.as_ref().filter(|_| follower.lane == Lane::Kept) else { return false };
    let Some(read) = follower.marks.latest().filter(|read| Some(read.boot) == link.boot) else { return false };
    let durable = ledger.witnessed.get(&follower.peer).filter(|durable| durable.boot == read.boot);
    let left = durable.map_or(0, |durable| durable.offset.saturating_sub(read.offset)).max(follower.behind_bytes());
    let current_at =
        follower.pong.as_ref().map_or(link.began, |pong| replication.round_start(pong.number).max(link.began));
    let is_long_ago = |time: Now| now >= time + LONGEST_LAG;
    left > replication.links().far_behind_bytes
        || left > 0 && is_long_ago(current_at)
        || replication.disk_failing_since().is_some_and(is_long_ago)
}

/// Whether a stream keeps the own log current in a space.
fn has_near_source(ledger: &Ledger, replication: &Replication, place: &Placement, now: Now) -> bool {
    replication
        .links()
        .sources(ledger.me(), place)
        .any(|it| it.can_answer(now, place) && !is_far(ledger, replication, it, now))
}

fn is_behind(ledger: &Ledger, replication: &Replication, place: &Placement, now: Now) -> bool {
    replication.links().sources(ledger.me(), place).any(|it| is_far(ledger, replication, it, now))
        && !has_near_source(ledger, replication, place, now)
}

/// The giver's side: which spaces it has offered, and been asked for.
pub(super) struct Offering {
    taker: NodeIndex,
    offered: Option<BTreeSet<SpaceId>>,
    asked: Vec<SpaceId>,
}

/// What the taker has to be told.
pub(super) enum Offers {
    Unchanged,
    Changed(Vec<SpaceId>),
    /// The node is not current in a space that it was asked for. The other owner may be.
    Broken,
}

impl Offering {
    pub fn new(taker: NodeIndex) -> Self {
        Self { taker, offered: None, asked: Vec::new() }
    }

    pub fn asked(&mut self, spaces: &[SpaceId]) {
        self.asked.extend(spaces);
    }

    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &Replication,
        export: &mut Export,
        beat: bool,
        now: Now,
    ) -> Offers {
        if !beat && self.offered.is_some() && self.asked.is_empty() {
            return Offers::Unchanged;
        }
        let is_current = |space: &SpaceId| {
            let place = ledger.place(*space);
            place.lane(self.taker, ledger.me()) == Some(Lane::Kept)
                && log.has_saved(*space)
                && replication.groups().is_clear(ledger, &place)
                && !is_behind(ledger, replication, &place, now)
        };
        let current: BTreeSet<_> = log.store.spaces().filter(is_current).collect();
        if !self.asked.iter().chain(export.spaces()).all(|space| current.contains(space)) {
            return Offers::Broken;
        }
        for space in self.asked.drain(..) {
            export.add_heads_of(&log.store, space);
        }
        if self.offered.as_ref() == Some(&current) {
            return Offers::Unchanged;
        }
        Offers::Changed(self.offered.insert(current).iter().copied().collect())
    }
}

/// The taker's side: whom it takes heads from, and what they have come to.
#[derive(Default)]
pub(super) struct HeadsFirst {
    /// By the numbers of their transfers.
    givers: BTreeMap<u64, Giver>,
    /// For each far peer whose transfer has ended: when to begin the next, and the pause until then.
    pauses: BTreeMap<NodeIndex, (Now, Duration)>,
    /// The far peers whose changed heads have not added up with the own. They are asked for all of theirs.
    in_full: BTreeSet<NodeIndex>,
    asked: BTreeMap<SpaceId, Asked>,
    has_news: bool,
}

struct Giver {
    peer: NodeIndex,
    since: Option<Position>,
    /// The own log's length at the beginning. Until the giver has that much, its heads may lack some that are here.
    own_end: Offset,
    offered: Vec<SpaceId>,
}

#[derive(Default)]
struct Asked {
    number: u64,
    shown: Option<Shown>,
    /// The own log's length when a stream had caught up. The index takes over once it has that much.
    caught_up_at: Option<Offset>,
    /// Whether it has. The heads go on coming, in case the node falls behind again.
    is_handed_over: bool,
}

/// What to do with transfers.
pub(super) enum Step {
    Begin(NodeIndex),
    Ask(u64, Vec<SpaceId>),
    End(u64),
}

impl HeadsFirst {
    pub fn has(&self, number: u64) -> bool {
        self.givers.contains_key(&number)
    }

    /// If the transfer is of heads: how far the node had indexed its giver's log.
    pub fn since(&self, number: u64) -> Option<Option<Position>> {
        self.givers.get(&number).map(|giver| giver.since)
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.asked.keys().copied()
    }

    pub fn shown(&self, space: SpaceId) -> Option<Shown> {
        self.asked.get(&space).filter(|asked| !asked.is_handed_over).and_then(|asked| asked.shown)
    }

    pub fn began(&mut self, log: &Log, replication: &Replication, peer: NodeIndex, number: u64) {
        let follower = replication.links().followers.get(&(peer, Lane::Kept)).filter(|_| !self.in_full.contains(&peer));
        // The digest starts from the index, which trails the log. Just after a start, no mark may be as old as the index.
        let since = follower.and_then(|it| it.marks.at(log.all_visible_to()).or_else(|| it.marks.at(log.synced())));
        self.givers.insert(number, Giver { peer, since, own_end: log.end(), offered: Vec::new() });
    }

    pub fn offered(&mut self, number: u64, spaces: Vec<SpaceId>) {
        self.givers.entry(number).and_modify(|giver| giver.offered = spaces);
        self.has_news = true;
    }

    pub fn show(&mut self, number: u64, shown: Shown) {
        if let Some(asked) = self.asked.get_mut(&shown.space).filter(|asked| asked.number == number) {
            asked.shown = Some(shown);
        }
    }

    /// Has the next transfer from the same giver rely on nothing that is here.
    pub fn want_every_head(&mut self, number: u64) {
        self.in_full.extend(self.givers.get(&number).map(|giver| giver.peer));
    }

    pub fn ended(&mut self, number: u64, now: Now) {
        let Some(Giver { peer, .. }) = self.givers.remove(&number) else { return };
        let pause = self.pauses.get(&peer).map_or(FIRST_PAUSE, |(_, last)| LONGEST_PAUSE.min(2 * *last));
        self.pauses.insert(peer, (now + pause, pause));
        self.asked.retain(|_, asked| asked.number != number);
        self.has_news = true;
    }

    pub fn plan(&mut self, log: &Log, ledger: &Ledger, replication: &Replication, beat: bool, now: Now) -> Vec<Step> {
        if !std::mem::take(&mut self.has_news) && !beat {
            return Vec::new();
        }
        let far: BTreeSet<_> = replication
            .links()
            .followers
            .values()
            .filter(|it| is_far(ledger, replication, it, now))
            .map(|it| it.peer)
            .collect();
        self.pauses.retain(|peer, _| far.contains(peer));
        self.in_full.retain(|peer| far.contains(peer));
        self.hand_over(log, ledger, replication, now);
        let mut steps = self.ask(ledger, replication, &far, now);
        let is_due = |peer: &NodeIndex| {
            self.givers.values().all(|giver| giver.peer != *peer)
                && self.pauses.get(peer).is_none_or(|(until, _)| now >= *until)
        };
        steps.extend(far.into_iter().filter(is_due).map(Step::Begin));
        steps
    }

    /// Leaves to the index the spaces in which it has caught up.
    fn hand_over(&mut self, log: &Log, ledger: &Ledger, replication: &Replication, now: Now) {
        for (&space, asked) in &mut self.asked {
            let place = ledger.place(space);
            let is_near = has_near_source(ledger, replication, &place, now);
            let is_over = asked.is_handed_over && !is_behind(ledger, replication, &place, now);
            asked.caught_up_at = is_near.then(|| asked.caught_up_at.unwrap_or(log.end()));
            asked.is_handed_over = is_over || asked.caught_up_at.is_some_and(|end| log.visible_to(space) >= end);
        }
    }

    /// Asks for the spaces in which the node is behind, and ends the transfers that are of no more use.
    fn ask(&mut self, ledger: &Ledger, replication: &Replication, far: &BTreeSet<NodeIndex>, now: Now) -> Vec<Step> {
        let mut steps = Vec::new();
        for (&number, giver) in &self.givers {
            let has_own =
                replication.links().shippers.get(&(giver.peer, Lane::Kept)).is_some_and(|it| it.acked >= giver.own_end);
            let is_wanted = |space: &SpaceId| {
                let is_withheld = |it: &Follower| it.withheld.contains(space);
                let place = ledger.place(*space);
                !self.asked.contains_key(space)
                    && place.lane(ledger.me(), giver.peer) == Some(Lane::Kept)
                    && is_behind(ledger, replication, &place, now)
                    && !replication.links().sources(ledger.me(), &place).any(is_withheld)
            };
            let spaces: Vec<_> =
                giver.offered.iter().copied().filter(|_| has_own).filter(is_wanted).take(ASKED_AT_ONCE).collect();
            self.has_news |= spaces.len() == ASKED_AT_ONCE;
            self.asked.extend(spaces.iter().map(|space| (*space, Asked { number, ..Asked::default() })));
            let is_in_use = self.asked.values().any(|asked| asked.number == number && !asked.is_handed_over);
            if !spaces.is_empty() {
                steps.push(Step::Ask(number, spaces));
            } else if !is_in_use && !far.contains(&giver.peer) {
                steps.push(Step::End(number));
            }
        }
        steps
    }
}
