//! What a group may look at: what the links and the log show, and what the node still has to fetch or salvage.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Boot, Facts, Side};
use instep_store::Offset;
use instep_wire::BootId;

use crate::{
    ledger::Ledger,
    links::Links,
    log::Log,
    map::{Lane, Pair},
};

/// Which of the log's large payloads are here.
pub(crate) trait PayloadsHeld {
    /// Whether every record has its own, whatever the pair.
    fn is_complete(&self) -> bool;

    /// Whether the records before `end` have theirs, in the spaces shared with `pair`.
    fn has_all(&self, ledger: &Ledger, pair: Pair, end: Offset) -> bool;

    /// Whether the unsaved records have theirs, in the spaces shared with `pair`.
    fn has_all_unsaved(&self, log: &Log, ledger: &Ledger, pair: Pair) -> bool;
}

/// How far a node has got with the logs that it has set apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Salvaged {
    /// Its first pass is not over, or could not read what a peer may need.
    NotYet,
    /// It has all that fitted its log when that was this long.
    AsOf(Offset),
    /// Nothing is left, or nothing was set apart.
    All,
}

/// What the node has yet to get besides the peers' logs.
#[derive(Clone, Copy)]
pub(crate) struct Backlog<'a> {
    pub payloads: &'a dyn PayloadsHeld,
    pub salvaged: Salvaged,
}

/// The peers that have been read on all lanes of some stage since the start, and so since any loss of the disk.
#[derive(Default)]
pub(super) struct Reads {
    peers: BTreeSet<NodeIndex>,
    /// Those of them whose streams have so far left out these spaces.
    without: BTreeMap<NodeIndex, BTreeSet<SpaceId>>,
}

impl Reads {
    /// Notes that a peer has been read, but for the `withheld` spaces. Returns whether that is news.
    pub fn note_read(&mut self, peer: NodeIndex, withheld: &BTreeSet<SpaceId>) -> bool {
        let is_first = self.peers.insert(peer);
        let before = if is_first { withheld.clone() } else { self.without.remove(&peer).unwrap_or_default() };
        let unread = &before & withheld;
        let is_news = is_first || unread.len() < before.len();
        self.without.extend((!unread.is_empty()).then_some((peer, unread)));
        is_news
    }

    pub fn has_read(&self, peer: NodeIndex) -> bool {
        self.peers.contains(&peer)
    }

    /// Whether the peer has been read only without this space.
    pub fn has_read_without(&self, peer: NodeIndex, space: &SpaceId) -> bool {
        self.without.get(&peer).is_some_and(|unread| unread.contains(space))
    }

    /// Those that have been read only without some spaces.
    pub fn partly_read(&self) -> impl Iterator<Item = NodeIndex> {
        self.without.keys().copied()
    }
}

pub(super) struct Evidence<'a> {
    pub log: &'a Log,
    pub ledger: &'a Ledger,
    pub links: &'a Links,
    pub reads: &'a Reads,
    pub backlog: Backlog<'a>,
    pub peer_may_have_lost_data: bool,
}

/// The evidence, as the pact with one pair sees it.
pub(super) struct Beside<'a> {
    pub pair: Pair,
    pub has_late_spaces: bool,
    pub evidence: &'a Evidence<'a>,
}

impl Facts for Beside<'_> {
    type Mark = Offset;

    fn boot(&self) -> Boot {
        Boot(self.evidence.ledger.boot().0)
    }

    fn hears_no_other_boot(&self, side: Side, Boot(boot): Boot) -> bool {
        let lanes = || [Lane::Kept, Lane::Copy, Lane::Moving].map(|lane| (self.pair.on(side), lane)).into_iter();
        let followed = lanes().filter_map(|lane| Some(self.evidence.links.followers.get(&lane)?.link.as_ref()?.boot));
        let following = lanes().filter_map(|lane| Some(Some(self.evidence.links.shippers.get(&lane)?.need.boot)));
        followed.chain(following).all(|heard| heard == Some(BootId(boot)))
    }

    fn log_end(&self) -> Offset {
        self.evidence.log.end()
    }

    fn is_linked(&self, side: Side) -> bool {
        self.evidence.links.is_linked(self.pair.on(side))
    }

    fn has_read(&self, side: Side) -> bool {
        self.evidence.reads.has_read(self.pair.on(side))
    }

    fn is_acknowledged(&self, side: Side, end: Offset) -> bool {
        let (peer, third) = (self.pair.on(side), self.pair.on(side.other()));
        self.evidence.ledger.topology().voting_lanes(peer).all(|lane| {
            self.evidence
                .links
                .shippers
                .get(&(peer, lane))
                .is_some_and(|it| it.is_counted() && it.acked >= end && !it.barred.contains(&third))
        })
    }

    fn has_payloads(&self, end: Offset) -> bool {
        self.evidence.backlog.payloads.has_all(self.evidence.ledger, self.pair, end)
    }

    fn has_unsaved_payloads(&self) -> bool {
        self.evidence.backlog.payloads.has_all_unsaved(self.evidence.log, self.evidence.ledger, self.pair)
    }

    /// Only beside a peer that has lost data can the old log have the last copy of a change.
    fn awaits_salvage(&self, end: Option<Offset>) -> bool {
        let salvaged = self.evidence.backlog.salvaged;
        end.map_or(salvaged == Salvaged::NotYet, |end| salvaged < Salvaged::AsOf(end))
            && self.evidence.peer_may_have_lost_data
    }

    fn has_late_spaces(&self) -> bool {
        self.has_late_spaces
    }
}
