//! Every record whose large payload is known not to be here, and what that holds up.
//!
//! There can be millions, so each is kept as its offset alone.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
};

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Finding, Holders};
use instep_store::Offset;
use instep_wire::PayloadKey;

use super::deposits::Lack;
use crate::{
    groups::PayloadsHeld,
    ledger::Ledger,
    log::Log,
    map::{Owners, Pair, Placement},
};

/// The `chosen` ones among the nodes that keep a space.
pub(super) fn holders(place: &Placement, chosen: impl Fn(NodeIndex) -> bool) -> Holders {
    place.holders().enumerate().filter(|(_, node)| chosen(*node)).map(|(at, _)| at).collect()
}

#[derive(Default)]
pub(super) struct Lacks {
    /// No map or set in here is empty.
    spaces: BTreeMap<SpaceId, BTreeMap<Finding, BTreeSet<Offset>>>,
    /// For each of those spaces, a short name for the set of its records.
    marks: BTreeMap<SpaceId, u64>,
    /// How many have been found lost so far.
    pub losses: u64,
}

impl Lacks {
    pub fn finding(&self, space: SpaceId, start: Offset) -> Option<Finding> {
        self.spaces.get(&space)?.iter().find(|(_, starts)| starts.contains(&start)).map(|(finding, _)| *finding)
    }

    pub fn set(&mut self, space: SpaceId, start: Offset, finding: Finding) {
        if self.finding(space, start) != Some(finding) {
            self.remove(space, start);
            self.spaces.entry(space).or_default().entry(finding).or_default().insert(start);
            self.toggle_mark(space, start);
            self.losses += u64::from(finding == Finding::Lost);
        }
    }

    pub fn remove(&mut self, space: SpaceId, start: Offset) {
        if self.finding(space, start).is_some() {
            self.toggle_mark(space, start);
        }
        let Some(findings) = self.spaces.get_mut(&space) else { return };
        findings.retain(|_, starts| !(starts.remove(&start) && starts.is_empty()));
        if findings.is_empty() {
            self.spaces.remove(&space);
            self.marks.remove(&space);
        }
    }

    fn toggle_mark(&mut self, space: SpaceId, start: Offset) {
        *self.marks.entry(space).or_default() ^= xxhash_rust::xxh3::xxh3_64(&start.to_le_bytes());
    }

    pub fn mark(&self, space: SpaceId) -> u64 {
        self.marks.get(&space).copied().unwrap_or(0)
    }

    /// Forgets all findings, and all but the `kept` spaces.
    pub fn start_over(&mut self, kept: impl Fn(SpaceId) -> bool) {
        self.spaces.retain(|space, _| kept(*space));
        self.marks.retain(|space, _| kept(*space));
        for findings in self.spaces.values_mut() {
            *findings = BTreeMap::from([(Finding::Owed, std::mem::take(findings).into_values().flatten().collect())]);
        }
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.spaces.keys().copied()
    }

    /// A space's records with this finding, `from` an offset on.
    pub fn with(&self, space: SpaceId, finding: Finding, from: Offset) -> impl Iterator<Item = Offset> {
        let starts = self.spaces.get(&space).and_then(|findings| findings.get(&finding));
        starts.into_iter().flat_map(move |starts| starts.range(from..).copied())
    }

    pub fn count(&self, space: SpaceId, finding: Finding) -> usize {
        self.spaces.get(&space).and_then(|findings| findings.get(&finding)).map_or(0, BTreeSet::len)
    }

    /// Those that any of a space's records have.
    pub fn findings(&self, space: SpaceId) -> impl Iterator<Item = Finding> {
        self.spaces.get(&space).into_iter().flat_map(BTreeMap::keys).copied()
    }

    fn all(&self) -> impl Iterator<Item = &BTreeSet<Offset>> {
        self.spaces.values().flat_map(BTreeMap::values)
    }

    pub fn first(&self) -> Option<Offset> {
        self.all().filter_map(|starts| starts.first().copied()).min()
    }

    pub fn len(&self) -> usize {
        self.all().map(BTreeSet::len).sum()
    }

    /// It counts from the end, since few records are later than that.
    pub fn count_before(&self, end: Offset) -> usize {
        if end == 0 { 0 } else { self.all().map(|starts| starts.len() - starts.range(end..).count()).sum() }
    }

    /// The first and the last record of a space that this node, as one of the `owners`, may not go on without.
    fn owed(&self, me: NodeIndex, place: &Placement, owners: Owners) -> Option<(Pair, Offset, Offset)> {
        let pair = Pair::among(owners, me)?;
        let co_owners = holders(place, |node| pair.0.contains(&node));
        let owed = self.spaces.get(&place.space)?.iter().filter(|(finding, _)| !finding.excuses(co_owners));
        let spans = owed.filter_map(|(_, starts)| Some((pair, *starts.first()?, *starts.last()?)));
        spans.reduce(|(_, first, last), (_, other_first, other_last)| {
            (pair, first.min(other_first), last.max(other_last))
        })
    }
}

/// The payloads that the node may not go on without, by the co-owners of their spaces.
pub(crate) struct Lacking<'a> {
    lacks: &'a Lacks,
    deposits: &'a BTreeMap<PayloadKey, Lack>,
    /// The first record that has yet to be looked at.
    unknown_from: Option<Offset>,
    /// Where the first change that lacks one starts.
    firsts: OnceCell<BTreeMap<Pair, Offset>>,
    /// Where an unsaved change lacks one.
    unsaved: OnceCell<BTreeSet<Pair>>,
}

impl<'a> Lacking<'a> {
    pub(super) fn new(
        lacks: &'a Lacks,
        deposits: &'a BTreeMap<PayloadKey, Lack>,
        unknown_from: Option<Offset>,
    ) -> Self {
        Self { lacks, deposits, unknown_from, firsts: OnceCell::new(), unsaved: OnceCell::new() }
    }

    /// What is known of the payloads which a space's records before `end` lack, if they lack any. An operator can accept
    /// that some are lost, so that never hides the others.
    pub fn worst(&self, space: SpaceId, end: Offset) -> Option<Finding> {
        let findings = self.lacks.spaces.get(&space).into_iter().flatten();
        let known = findings.filter(|(_, starts)| starts.first().is_some_and(|first| *first < end));
        let unknown = self.unknown_from.filter(|from| *from < end).map(|_| Finding::Owed);
        known.map(|(finding, _)| *finding).chain(unknown).max_by_key(|finding| (*finding != Finding::Lost, *finding))
    }

    fn places(&self, ledger: &Ledger) -> impl Iterator<Item = Placement> {
        self.lacks.spaces().map(|space| ledger.place(space))
    }

    /// Where each record or deposit starts that is among the first which the node may not go on without, as one of the `owners`.
    fn owed(&self, ledger: &Ledger, owners: fn(&Placement) -> Owners) -> impl Iterator<Item = (Pair, Offset)> {
        let me = ledger.me();
        let records = self.places(ledger).filter_map(move |place| self.lacks.owed(me, &place, owners(&place)));
        let deposits = self.deposits.iter().filter_map(move |(key, lack)| {
            let place = ledger.place(key.space);
            let pair = Pair::among(owners(&place), me)?;
            (!lack.finding.excuses(holders(&place, |node| pair.0.contains(&node)))).then_some((pair, lack.start))
        });
        records.map(|(pair, first, _)| (pair, first)).chain(deposits)
    }

    /// Whether all records and deposits before `end` have theirs in the spaces that this node owns under the map that is being entered.
    pub fn has_all_under_next_map(&self, ledger: &Ledger, end: Offset) -> bool {
        let owed = self.owed(ledger, |place| place.new).map(|(_, start)| start);
        self.unknown_from.into_iter().chain(owed).all(|start| start >= end)
    }
}

impl PayloadsHeld for Lacking<'_> {
    fn is_complete(&self) -> bool {
        self.lacks.spaces.is_empty() && self.deposits.is_empty() && self.unknown_from.is_none()
    }

    fn has_all(&self, ledger: &Ledger, pair: Pair, end: Offset) -> bool {
        let firsts = || {
            let mut firsts = BTreeMap::new();
            for (pair, start) in self.owed(ledger, |place| place.old).chain(self.owed(ledger, |place| place.new)) {
                let first = firsts.entry(pair).or_insert(start);
                *first = start.min(*first);
            }
            firsts
        };
        self.unknown_from.is_none_or(|from| from >= end)
            && self.firsts.get_or_init(firsts).get(&pair).is_none_or(|first| *first >= end)
    }

    fn has_all_unsaved(&self, log: &Log, ledger: &Ledger, pair: Pair) -> bool {
        let unsaved = |place: Placement| {
            let (pair, _, last) = self.lacks.owed(ledger.me(), &place, place.owners())?;
            (last >= log.visible_to(place.space)).then_some(pair)
        };
        !self.unsaved.get_or_init(|| self.places(ledger).filter_map(unsaved).collect()).contains(&pair)
    }
}
