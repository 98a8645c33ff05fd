//! The spaces that wait for a copy, and choosing whom to copy them from.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, SpaceId};
use instep_wire::Now;

use super::rates::Rates;
use crate::{ledger::Ledger, links::LINKS_UP, replication::Replication};

/// A copy starts again if its giver is lost, and a stream does not. So after this many attempts a space is streamed.
const ATTEMPTS: u32 = 4;
/// The pause between them.
const RETRY: Duration = Duration::from_millis(100);
/// Spaces of a like size share a copy, and so one pass over the giver's log. A class ends at each of these numbers of trees.
const CLASSES: [u64; 2] = [1 << 14, 1 << 20];
/// The most spaces in one copy.
const COPY_SPACES: usize = 1024;

/// The number of a class of size, from the smallest.
pub(super) type Class = usize;

#[derive(Default)]
pub(super) struct Sources(BTreeMap<SpaceId, Wanted>);

#[derive(Default)]
struct Wanted {
    trees: u64,
    /// The peers that have listed it, each with whether its copy has been found wanting.
    listers: BTreeMap<NodeIndex, bool>,
    attempts: u32,
    /// When its last copy failed, or it was first listed. `None` while a copy is under way.
    idle_since: Option<Now>,
}

/// What to do about the spaces that no copy is under way for.
#[derive(Default)]
pub(super) struct Plan {
    /// Those with the fewest trees come first.
    pub copies: Vec<((Class, NodeIndex), Vec<SpaceId>)>,
    pub streams: Vec<SpaceId>,
}

impl Sources {
    pub fn listed(&mut self, space: SpaceId, trees: u64, peer: NodeIndex, now: Now) {
        let wanted = self.0.entry(space).or_insert_with(|| Wanted { idle_since: Some(now), ..Wanted::default() });
        wanted.trees = wanted.trees.max(trees);
        wanted.listers.entry(peer).or_default();
    }

    /// A copy has ended early. It `is_refused` if asking the same peer again would be of no use.
    pub fn failed(&mut self, space: SpaceId, peer: NodeIndex, is_refused: bool, now: Now) {
        let Some(wanted) = self.0.get_mut(&space) else { return };
        wanted.attempts += 1;
        wanted.idle_since = Some(now);
        wanted.listers.insert(peer, is_refused);
    }

    /// The other peers in reach that could give a space.
    pub fn others(&self, replication: &Replication, space: SpaceId, peer: NodeIndex, now: Now) -> Vec<NodeIndex> {
        let listers = self.0.get(&space).into_iter().flat_map(|wanted| &wanted.listers);
        let is_heard = |other| replication.links().followers.values().any(|it| it.peer == other && it.is_heard(now));
        let able = listers.filter(|(other, has_refused)| **other != peer && !**has_refused && is_heard(**other));
        able.map(|(other, _)| *other).collect()
    }

    /// A copy has been ended for the sake of a faster one.
    pub fn left(&mut self, space: SpaceId, now: Now) {
        self.0.entry(space).and_modify(|wanted| wanted.idle_since = Some(now));
    }

    pub fn remove(&mut self, space: &SpaceId) {
        self.0.remove(space);
    }

    pub fn plan(&mut self, ledger: &Ledger, replication: &Replication, rates: &Rates, now: Now) -> Plan {
        let (mut classes, mut streams, now) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), now);
        for (space, wanted) in &mut self.0 {
            let Some(since) = wanted.idle_since.filter(|since| wanted.attempts == 0 || now >= *since + RETRY) else {
                continue;
            };
            let shippers = || replication.links().shippers_of(ledger.me(), ledger.place(*space));
            let has_refused = |peer| wanted.listers.get(&peer) == Some(&true);
            let is_source = |peer: &NodeIndex| wanted.listers.get(peer) == Some(&false);
            let linked = || shippers().filter(|it| it.is_heard(now)).map(|follower| follower.peer);
            // Otherwise the old owner whose list comes first would give a new owner all its spaces.
            let is_unlisted = linked().next().is_some_and(|first| !wanted.listers.contains_key(&first))
                || shippers().any(|it| !it.is_heard(now));
            if is_unlisted && now < since + RETRY && !ledger.place(*space).is_owner(ledger.me()) {
                continue;
            }
            let is_stuck = linked().next().is_some() && now >= since + LINKS_UP;
            let is_outrun = |peer| linked().filter(is_source).any(|other| rates.is_outrun(peer, other, 0));
            let source =
                linked().filter(is_source).filter(|peer| !is_outrun(*peer)).cycle().nth(wanted.attempts as usize);
            if let Some(source) = source.filter(|_| wanted.attempts < ATTEMPTS) {
                classes.entry((CLASSES.partition_point(|end| *end <= wanted.trees), source)).or_default().push(*space);
                wanted.idle_since = None;
            } else if wanted.attempts >= ATTEMPTS || is_stuck || shippers().all(|it| has_refused(it.peer)) {
                streams.push(*space);
            } else if linked().next().is_none() {
                wanted.idle_since = Some(since.max(now.saturating_sub(RETRY)));
            }
        }
        let copies = classes.iter().flat_map(|(key, all)| all.chunks(COPY_SPACES).map(|some| (*key, some.to_vec())));
        let mut copies: Vec<_> = copies.collect();
        copies.sort_by_cached_key(|(_, spaces)| {
            spaces.iter().map(|space| self.0[space].trees).fold(0, u64::saturating_add)
        });
        Plan { copies, streams }
    }
}
