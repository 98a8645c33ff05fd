//! What somebody lacks of a tree, a bounded part at a time.
//!
//! A walk back from the tip settles most cases. For somebody far behind in a long history, it starts at the latest
//! change that they hold instead, and ends at a milestone whose heads they hold. What is later is read forwards.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use instep_model::{ChangeId, Guess, Heads, Since, SpaceId, TreeId, TypeName};

use crate::{
    Error, Offset, Result, Side, StoreOf, StoredChange, Tip,
    history::{Visited, Walk},
    places::{Milestone, Place, PlaceIndex, Places},
    record::Link,
};

/// How far back a search goes, in lengths of the shortest long history: from the tip, and from a held change.
const REACH_FROM_TIP: u64 = 2;
pub(crate) const REACH_FROM_HELD: u64 = 8;

/// What somebody lacks of a tree.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lacking {
    /// The oldest of the changes, in stored order, so parents first.
    pub changes: Vec<StoredChange>,
    /// Whether there are others.
    pub is_cut: bool,
    /// In a long history, what to ask with for those. What that brings may include changes that are held.
    pub rest: Option<Since>,
    /// The ids that were named and are not in this history.
    pub unknown: Vec<ChangeId>,
}

/// The oldest of the lacking changes that have been met: at least one, and otherwise no more than `max_bytes`.
struct Part {
    /// Each with its ordinal.
    oldest: VecDeque<(u64, Visited)>,
    bytes: usize,
    max_bytes: usize,
    is_cut: bool,
}

impl Part {
    fn new(max_bytes: usize) -> Self {
        Self { oldest: VecDeque::new(), bytes: 0, max_bytes, is_cut: false }
    }

    fn add_older(&mut self, ordinal: u64, visited: Visited) {
        self.bytes += visited.bytes();
        while self.bytes > self.max_bytes
            && let Some((_, newest)) = self.oldest.pop_back()
        {
            self.bytes -= newest.bytes();
            self.is_cut = true;
        }
        self.oldest.push_front((ordinal, visited));
    }

    fn add_newer(&mut self, ordinal: u64, visited: Visited) {
        self.bytes += visited.bytes();
        self.is_cut |= self.bytes > self.max_bytes && !self.oldest.is_empty();
        self.oldest.extend((!self.is_cut).then_some((ordinal, visited)));
    }

    /// Adds the changes with these ordinals, while they fit. `walk` reads so many records back from one of the `ends`.
    fn read_on(
        &mut self,
        Range { start: mut next, end: stop }: Range<u64>,
        mut ends: impl Iterator<Item = Result<Place>>,
        mut walk: impl FnMut(Offset, usize) -> Result<Vec<Visited>>,
    ) -> Result<()> {
        while !self.is_cut && next < stop {
            let Some(end) = ends.next().transpose()? else {
                self.is_cut = true;
                break;
            };
            let stretch = walk(end.offset, (end.ordinal + 1 - next) as usize)?;
            for (ordinal, it) in (next..stop).zip(stretch.into_iter().rev()) {
                self.add_newer(ordinal, it);
            }
            next = end.ordinal + 1;
        }
        Ok(())
    }

    /// `end` is the ordinal after the last that was sought, if the history has an index.
    fn load(self, walk: &Walk<'_>, end: Option<u64>, unknown: Vec<ChangeId>) -> Result<Lacking> {
        let is_cut = self.is_cut;
        let rest = self.oldest.back().zip(end).filter(|_| is_cut).map(|((last, _), end)| Since::Changes(last + 1..end));
        let changes = self.oldest.iter().map(|(_, visited)| walk.load(visited)).collect::<Result<_>>()?;
        Ok(Lacking { changes, is_cut, rest, unknown })
    }
}

/// Those of the ordinals that a history has.
pub(crate) fn within(ordinals: &Range<u64>, tip: &Tip) -> Range<u64> {
    ordinals.start.clamp(1, tip.length + 1)..ordinals.end.min(tip.length + 1)
}

impl<S: Side> StoreOf<S> {
    /// The oldest changes that somebody lacks. Loads at least one, and otherwise no more than `max_bytes`, unless it
    /// has only got on with finding where they start.
    pub fn changes_since(
        &self,
        (space, ty, tree): (SpaceId, &TypeName, TreeId),
        tip: &Tip,
        since: &Since,
        max_bytes: usize,
    ) -> Result<Lacking> {
        self.seeker(space, ty, tree, tip).changes_since(since, max_bytes)
    }

    /// [`StoreOf::changes_since`], for somebody who asks again with their heads, and so must be given only what they
    /// lack. It reads all that they hold after the first of that.
    pub fn changes_after(
        &self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
        held: &Heads,
        max_bytes: usize,
    ) -> Result<Lacking> {
        self.seeker(space, ty, tree, tip).uncovered(held, max_bytes, u64::MAX)
    }

    fn seeker<'a>(&'a self, space: SpaceId, ty: &'a TypeName, tree: TreeId, tip: &'a Tip) -> Seeker<'a, Places<'a>> {
        let tree = self.tree(space, ty, tree);
        Seeker {
            history: tree.walk(None),
            tip,
            places: Places::of(tree, tip),
            long_history: self.index.folder.long_history(),
        }
    }
}

/// A history, as far as one of its tips, in a store or on another thread.
pub(crate) struct Seeker<'a, P> {
    pub history: Walk<'a>,
    pub tip: &'a Tip,
    /// `None` if it has no index.
    pub places: Option<P>,
    /// The length of the shortest long history.
    pub long_history: u64,
}

impl<P: PlaceIndex> Seeker<'_, P> {
    /// See [`StoreOf::changes_since`].
    pub fn changes_since(&self, since: &Since, max_bytes: usize) -> Result<Lacking> {
        let is_erased = self.tip.length == 1 && self.tip.heads.has_purge_of(TreeId(self.history.root().0));
        match since {
            // A purge stands in for whatever the asker holds, so none of that is unknown.
            _ if is_erased && *since != Since::Heads(self.tip.heads.clone()) => {
                self.uncovered(&Heads::default(), max_bytes, REACH_FROM_HELD * self.long_history)
            }
            Since::Heads(held) => self.uncovered(held, max_bytes, REACH_FROM_HELD * self.long_history),
            Since::Changes(ordinals) => self.stored(ordinals, max_bytes),
            Since::Guess(guess) => {
                Ok(Lacking { unknown: self.unknown(&guess.replaced)?, ..self.guessed(guess, max_bytes)? })
            }
        }
    }

    /// Those of `ids` that are not in the history.
    fn unknown(&self, ids: &[ChangeId]) -> Result<Vec<ChangeId>> {
        let mut unknown = Vec::new();
        for &id in ids.iter().filter(|id| !self.tip.heads.has(id) && **id != self.history.root()) {
            if self.places.as_ref().map_or(Ok(None), |places| places.find(id))?.is_none() {
                unknown.push(id);
            }
        }
        if self.places.is_none() {
            self.history.starting_at(self.tip.last).strike_off(&mut unknown, None)?;
        }
        Ok(unknown)
    }

    fn uncovered(&self, held: &Heads, max_bytes: usize, reach: u64) -> Result<Lacking> {
        let (tip, places) = (self.tip, self.places.as_ref());
        let near = match places {
            Some(_) if held.is_empty() => 0,
            Some(_) => REACH_FROM_TIP * self.long_history,
            None => u64::MAX,
        };
        if let Some(lacking) = self.uncovered_near_tip(held, max_bytes, near)? {
            return Ok(lacking);
        }
        let places = places.ok_or(Error::Damaged("a history has no end"))?;
        let (mut covered, mut unknown, mut latest) = (BTreeSet::new(), Vec::new(), None);
        for &id in held.iter().filter(|id| **id != self.history.root()) {
            let place = places.find(id)?;
            if place.is_some() {
                _ = covered.insert(id)
            } else {
                unknown.push(id)
            }
            latest = latest.max(place);
        }
        let mut part = Part::new(max_bytes);
        if !latest.map_or(Ok(true), |latest| self.uncovered_up_to(places, latest, &mut covered, reach, &mut part))? {
            let rest = Some(Since::Heads(covered.into_iter().collect()));
            return Ok(Lacking { changes: Vec::new(), is_cut: true, rest, unknown });
        }
        self.read_on(places, latest.map_or(0, |latest| latest.ordinal) + 1..tip.length + 1, &mut part)?;
        part.load(&self.history, Some(tip.length + 1), unknown)
    }

    /// `None` if it takes more than `steps` steps back from the tip.
    fn uncovered_near_tip(&self, held: &Heads, max_bytes: usize, mut steps: u64) -> Result<Option<Lacking>> {
        if steps == 0 {
            return Ok(None);
        }
        let tip = self.tip;
        let mut ordinal = tip.length + 1;
        // Among the changes not yet visited: those that the other side has, and those that it may lack.
        let (mut covered, mut wanted) = (held.clone(), tip.heads.difference(held).collect::<BTreeSet<_>>());
        let mut unseen: Heads = held.difference(&tip.heads).filter(|id| *id != self.history.root()).collect();
        covered.insert(self.history.root());
        let (mut part, mut walk) = (Part::new(max_bytes), self.history.starting_at(tip.last));
        while !(wanted.is_empty() && unseen.is_empty())
            && let Some(visited) = walk.next()
        {
            let Some(left) = steps.checked_sub(1) else { return Ok(None) };
            steps = left;
            ordinal = ordinal.saturating_sub(1);
            let visited = visited?;
            let Link { id, parents, .. } = &visited.link;
            for parent in parents.iter() {
                unseen.remove(parent);
            }
            if covered.has(id) {
                for parent in parents.iter() {
                    covered.insert(*parent);
                    wanted.remove(parent);
                }
            } else {
                wanted.remove(id);
                wanted.extend(parents.iter().filter(|parent| !covered.has(parent)));
                part.add_older(ordinal, visited);
            }
        }
        if !wanted.is_empty() {
            return self.history.damaged("a history lacks a change");
        }
        part.load(&self.history, tip.edition.map(|_| tip.length + 1), unseen.iter().copied().collect()).map(Some)
    }

    /// Adds what `covered` does not cover of the changes up to `latest`, and says whether that was all found within
    /// `reach`. If not, `covered` is left with the heads of what is held further back.
    fn uncovered_up_to(
        &self,
        places: &P,
        latest: Place,
        covered: &mut BTreeSet<ChangeId>,
        reach: u64,
        part: &mut Part,
    ) -> Result<bool> {
        let (mut walk, mut milestones) = (self.history.starting_at(Some(latest.offset)), Vec::new());
        let mut listed_from = latest.ordinal + 1;
        for ordinal in (latest.ordinal.saturating_sub(reach) + 1..=latest.ordinal).rev() {
            if ordinal < listed_from {
                listed_from = listed_from.saturating_sub(self.long_history);
                let is_later = |found: &Result<Milestone>| found.as_ref().is_ok_and(|it| it.place.ordinal > ordinal);
                milestones =
                    places.milestones(listed_from).take_while(|found| !is_later(found)).collect::<Result<_>>()?;
            }
            if let Some(milestone) = milestones.pop_if(|milestone: &mut Milestone| milestone.place.ordinal == ordinal)
                && milestone.heads().is_some_and(|heads| heads.iter().all(|head| covered.contains(head)))
            {
                return Ok(true);
            }
            let Some(visited) = walk.next().transpose()? else { break };
            if covered.remove(&visited.link.id) {
                covered.extend(visited.link.parents.iter().filter(|parent| **parent != self.history.root()));
            } else {
                part.add_older(ordinal, visited);
            }
        }
        Ok(walk.next.is_none())
    }

    /// Adds the changes with these ordinals, while they fit.
    fn read_on(&self, places: &P, ordinals: Range<u64>, part: &mut Part) -> Result<()> {
        let (ends, mut before) = (places.ends(ordinals.start), None);
        part.read_on(ordinals, ends, |end, count| {
            let mut walk = self.history.starting_at(Some(end));
            let stretch = walk.by_ref().take(count).collect::<Result<_>>()?;
            match before.replace(end) {
                Some(before) if walk.next != Some(before) => self.history.damaged("a history does not fit its index"),
                _ => Ok(stretch),
            }
        })
    }

    /// It ends at one of the asker's heads, which is how the asker knows that those cover all of it. A history without an
    /// index gives nothing: a short one cannot have so many heads, and a long one gets its index back.
    fn guessed(&self, guess: &Guess, max_bytes: usize) -> Result<Lacking> {
        let Some(places) = &self.places else { return Ok(Lacking::default()) };
        let lacked = guess.lacked.iter().filter_map(|id| places.find(*id).transpose());
        let lacked = lacked.collect::<Result<BTreeSet<_>>>()?;
        let Some((first, last)) = lacked.first().zip(lacked.last()) else { return Ok(Lacking::default()) };
        self.stored(&(first.ordinal.min(guess.skipped.saturating_add(1))..last.ordinal + 1), max_bytes)
    }

    /// A history that has lost its index meanwhile is not counted any more, so the answer is only that there is more.
    fn stored(&self, ordinals: &Range<u64>, max_bytes: usize) -> Result<Lacking> {
        let Some(places) = &self.places else { return Ok(Lacking { is_cut: true, ..Lacking::default() }) };
        let (mut part, ordinals) = (Part::new(max_bytes), within(ordinals, self.tip));
        self.read_on(places, ordinals.clone(), &mut part)?;
        part.load(&self.history, Some(ordinals.end), Vec::new())
    }
}
