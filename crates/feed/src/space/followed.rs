//! One space that devices follow: its types' histories, and its cuts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use instep_model::{DigestSum, SetHash, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Cut, End, Now, Position, Seal, SignedCut, Signer, TypeState};

use super::{
    cuts::{Cuts, Mark},
    log::{LogId, SourceLog},
    sum::Sum,
};
use crate::{
    history::History,
    seam::{Cuts as Whose, Source},
};

/// A cut of a quiet space is taken anew after this time, so that cursors name the owners as they are.
const CUT_LIFE: Duration = Duration::from_secs(1);

/// The place of the membership type in [`Space::types`].
pub(crate) const MEMBERS: usize = 0;

/// Names one assignment of a space's types to places.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Layout(u64);

#[derive(Debug)]
pub(crate) struct Space {
    pub id: SpaceId,
    /// A type keeps its place, so sessions refer to types by number. A period that expires leaves its place vacant, with an
    /// empty history, until a new type takes it.
    pub types: Vec<History>,
    places: BTreeMap<TypeName, usize>,
    vacant: BTreeSet<usize>,
    /// It grows whenever a place is taken or left. Each place has the value that it then got.
    layout: Layout,
    changed_in: Vec<Layout>,
    pub cuts: Cuts,
    sum: Sum,
    /// The places that boxes have presented since the last cut. The next includes them.
    presented: Vec<Position>,
    /// Whether its cuts come signed, as on a box.
    pub has_signed_source: bool,
    /// As of the newest cut.
    pub log: SourceLog,
    /// The types that have changed since the last cut, and when one last did.
    unstated: Vec<usize>,
    pub changed_at: Now,
    /// The last flush at which its boxes began their rounds.
    pub lockstep_at: Now,
    /// Until when it may be served without asking the node again.
    pub ready_until: Now,
    pub(super) followed_at: Now,
    /// How many types it had when it was last followed. This node has given nobody a cursor for the later ones.
    pub(super) followed_types: usize,
    /// On a relay, the first cut in the order of the owner that now answers its requests.
    pub reordered_at: Offset,
}

impl Space {
    pub fn new(id: SpaceId, now: Now) -> Self {
        let (types, places, cuts, unstated, reordered_at, ready_until) = Default::default();
        Self {
            id,
            types,
            places,
            vacant: BTreeSet::new(),
            layout: Layout::default(),
            changed_in: Vec::new(),
            cuts,
            sum: Sum::default(),
            presented: Vec::new(),
            has_signed_source: false,
            log: SourceLog::default(),
            unstated,
            changed_at: now,
            lockstep_at: Now::ZERO,
            ready_until,
            followed_at: now,
            followed_types: 0,
            reordered_at,
        }
    }

    /// How long ago the heads at `mark` are known to have been all that was saved. Only a barrier shows that: a node
    /// that is cut off, paused or late takes its next cut long after the next change was saved.
    pub fn age_of_heads(&self, mark: &Mark, now: Now) -> Duration {
        now.saturating_sub(self.cuts.current_at(mark.offset))
    }

    /// Takes in that the histories have all that was saved before `time`. So has the newest cut, unless a change follows it.
    pub fn vouch(&mut self, time: Now) {
        if self.unstated.is_empty() {
            self.cuts.vouch_for_newest(time);
        }
    }

    /// On an owner, sees to it that the newest cut has all the changes shown so far.
    pub fn take_cut(&mut self, source: &dyn Source, now: Now) -> Result<(), End> {
        let (store, offset) = (source.store(self.id)?, source.frontier(self.id));
        let signed = match source.cuts(self.id) {
            Whose::Own => None,
            Whose::Relayed(Some(signed)) => Some(signed.clone()),
            // Devices get the last cut until the box has come to the next.
            Whose::Relayed(None) => return Ok(()),
        };
        let is_current = |last: &Arc<Mark>| match &signed {
            Some(signed) => last.signed.get().is_some_and(|last| last.seal().word == signed.seal().word),
            None => self.presented.is_empty() && (last.taken_at + CUT_LIFE > now || last.offset >= offset),
        };
        if self.unstated.is_empty() && self.cuts.newest().is_some_and(is_current) {
            return Ok(());
        }
        for place in std::mem::take(&mut self.unstated) {
            let ty = &self.types[place].ty;
            let state = TypeState { digest: store.digest(self.id, ty), trees: store.summary(self.id, ty).trees };
            self.note_state(place, state);
        }
        let cut = source.cut(self.id, offset);
        if let Some(own) = cut.position(source.me()) {
            self.log.id = LogId { node: own.node, boot: own.boot };
        }
        let presented = std::mem::take(&mut self.presented);
        let before = self.cuts.newest().into_iter().flat_map(|last| last.cut.0.iter().chain(&last.earlier));
        let earlier = Seal::earlier_of(&cut, presented.iter().chain(before));
        self.has_signed_source = signed.is_some();
        self.cuts.push(Mark {
            offset,
            cut,
            taken_at: now,
            earlier,
            signed: signed.map_or_else(OnceLock::new, Into::into),
            ..Mark::default()
        });
        self.vouch(source.current_at(self.id).unwrap_or(now));
        Ok(())
    }

    /// Has the next cut include a `seal` that has been checked. A barrier that began after it came must have passed.
    pub fn present(&mut self, seal: &Seal) {
        self.presented = Seal::earlier_of(&Cut::default(), seal.positions().chain(&self.presented));
    }

    /// Signs the states of all types at a cut.
    pub fn sign(&self, mark: &Mark, signer: Signer<'_>, time_ms: u64) -> Result<SignedCut, End> {
        let state = |(ty, place): (&TypeName, &usize)| Some((ty.clone(), self.types[*place].state_at(mark.offset)?));
        let types: Vec<_> = self.places.iter().map(state).collect::<Option<_>>().ok_or(End::Unavailable)?;
        Ok(SignedCut::sign(signer, self.id, (mark.cut.clone(), mark.earlier.clone()), time_ms, types))
    }

    /// Notes a type's state with all its entries so far.
    pub fn note_state(&mut self, place: usize, state: TypeState) {
        if !self.is_vacant(place) {
            let history = &mut self.types[place];
            history.note_state(state);
            self.sum.set(place, history.changed, DigestSum::of(&history.ty, &state.digest));
        }
    }

    /// The sum of all types' digests at a cut, without the periods that have expired since.
    pub fn sum_at(&self, cut: Offset) -> Result<DigestSum, End> {
        let mut sum = self.sum.total();
        for (place, newest) in self.sum.changed_since(cut) {
            sum += self.types[place].term_at(cut)? - newest;
        }
        Ok(sum)
    }

    /// The places of the types that have another state at a later cut than this.
    pub fn changed_since(&self, cut: Offset) -> impl Iterator<Item = usize> {
        self.sum.changed_since(cut).map(|(place, _)| place)
    }

    /// On a relay, takes over a cut of the owner's. All types have their states there.
    pub fn add_cut(&mut self, offset: Offset, cut: Cut, now: Now) {
        if self.types.iter().any(|history| self.cuts.newest().is_none_or(|last| history.changed > last.offset)) {
            self.changed_at = now;
        }
        self.cuts.push(Mark { offset, cut, taken_at: now, ..Mark::default() });
    }

    /// How many changes it had had at `offset`, from any start.
    pub fn count_to(&self, offset: Offset) -> i64 {
        self.types.iter().map(|history| history.serial(offset)).sum()
    }

    pub fn count(&self) -> i64 {
        self.count_to(Offset::MAX)
    }

    pub fn note_followed(&mut self, now: Now) {
        self.followed_at = now;
        self.followed_types = self.types.len();
    }

    pub fn place(&self, ty: &TypeName) -> Option<usize> {
        self.places.get(ty).copied()
    }

    /// The histories of all periods of a type.
    pub fn periods(&self, ty: &TypeName) -> impl Iterator<Item = (usize, &History)> {
        self.places.range(ty.periods()).map(|(_, place)| (*place, &self.types[*place]))
    }

    pub fn is_vacant(&self, place: usize) -> bool {
        self.vacant.contains(&place)
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The places that have been taken or left since an `earlier` layout, in order.
    pub fn places_changed_since(&self, earlier: Layout) -> impl Iterator<Item = usize> {
        let places = if earlier == self.layout { 0 } else { self.types.len() };
        (0..places).filter(move |place| self.changed_in[*place] > earlier)
    }

    /// Drops the chosen types, and gives the places that they leave.
    pub fn vacate(&mut self, is_chosen: impl Fn(&TypeName) -> bool) -> Vec<usize> {
        let left = Vec::from_iter(self.places.extract_if(.., |ty, _| is_chosen(ty)).map(|(_, place)| place));
        for &place in &left {
            let History { ty, is_copy, .. } = &self.types[place];
            self.put(place, History::new(self.id, ty.clone(), 0, *is_copy));
        }
        self.vacant.extend(&left);
        left
    }

    /// A type's history, whose state is to be noted at the next cut. A new one starts at `from`.
    pub(super) fn history(&mut self, ty: &TypeName, from: Offset) -> &mut History {
        let (id, types) = (self.id, self.types.len());
        let place = self.place_or(ty, || History::new(id, ty.clone(), from, false));
        if place == types || self.types[place].is_stated() {
            self.unstated.push(place);
        }
        &mut self.types[place]
    }

    /// On a relay, a type's history, which is about to get entries. A new one starts at `from`.
    pub fn copy_of(&mut self, ty: &TypeName, from: Offset) -> &mut History {
        let id = self.id;
        let place = self.place_or(ty, || History::new(id, ty.clone(), from, true));
        self.followed_types = self.types.len();
        &mut self.types[place]
    }

    fn place_or(&mut self, ty: &TypeName, new: impl FnOnce() -> History) -> usize {
        self.place(ty).unwrap_or_else(|| {
            let place = self.vacant.pop_first().unwrap_or(self.types.len());
            self.places.insert(ty.clone(), place);
            self.put(place, new());
            place
        })
    }

    fn put(&mut self, place: usize, mut history: History) {
        if history.changed == 0 {
            history.note_state(TypeState { digest: SetHash::default().digest(), trees: 0 });
        }
        self.sum.set(place, 0, DigestSum::default());
        self.layout.0 += 1;
        if place < self.types.len() {
            self.types[place] = history;
            self.changed_in[place] = self.layout;
        } else {
            self.types.push(history);
            self.changed_in.push(self.layout);
        }
    }
}
