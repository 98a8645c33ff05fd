//! The histories of the spaces that devices follow, within one memory budget.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::Now;

use super::followed::Space;
use crate::{
    history::{Entry, History},
    seam::{Recorder, Source},
};

/// How long a space's history is kept up after its last device has left, for when they return.
const LINGER: Duration = Duration::from_secs(20 * 60);
/// Histories that nobody has followed here get one part in this many of the budget. A device goes back to the node that it
/// left, so they serve those whose own node has failed. The store has the rest, if someone does want it.
const UNFOLLOWED_SHARE: usize = 6;

#[derive(Debug, Default)]
pub(crate) struct Spaces {
    spaces: BTreeMap<SpaceId, Space>,
    /// The followed spaces that have changed since a flush last took a cut in them.
    changed: BTreeSet<SpaceId>,
    /// As of the last [`Spaces::tidy`].
    pub memory_bytes: usize,
    /// The large spaces whose histories the next visit begins.
    pub large: BTreeSet<SpaceId>,
    /// Those that have been begun or forgotten since the recorder was told.
    untold: BTreeSet<SpaceId>,
}

impl Spaces {
    pub fn get(&mut self, id: SpaceId) -> Option<&mut Space> {
        self.spaces.get_mut(&id)
    }

    pub fn peek(&self, id: SpaceId) -> Option<&Space> {
        self.spaces.get(&id)
    }

    pub fn follow(&mut self, types: impl Fn(SpaceId) -> Vec<(TypeName, Offset)>, id: SpaceId, now: Now) -> &mut Space {
        let space = self.begin(types, id, now);
        space.note_followed(now);
        space
    }

    fn begin(&mut self, types: impl Fn(SpaceId) -> Vec<(TypeName, Offset)>, id: SpaceId, now: Now) -> &mut Space {
        self.spaces.entry(id).or_insert_with(|| {
            let mut space = Space::new(id, now);
            for (ty, changed) in types(id) {
                space.history(&ty, changed);
            }
            self.untold.insert(id);
            space
        })
    }

    pub fn begin_large(&mut self, types: impl Fn(SpaceId) -> Vec<(TypeName, Offset)>, now: Now) {
        for id in std::mem::take(&mut self.large) {
            _ = self.begin(&types, id, now);
        }
    }

    /// Has the node record the changes of exactly the spaces that are here. A visit ends with this.
    pub fn tell(&mut self, recorder: &mut Recorder) {
        for id in std::mem::take(&mut self.untold) {
            let recorded = std::sync::Arc::make_mut(&mut recorder.spaces);
            _ = if self.spaces.contains_key(&id) { recorded.insert(id) } else { recorded.remove(&id) };
        }
    }

    /// [`Spaces::follow`], on a relay.
    pub fn follow_copy(&mut self, id: SpaceId, now: Now) -> &mut Space {
        let space = self.spaces.entry(id).or_insert_with(|| {
            self.untold.insert(id);
            Space::new(id, now)
        });
        space.note_followed(now);
        space
    }

    pub fn forget(&mut self, id: SpaceId) {
        self.large.remove(&id);
        self.untold.extend(self.spaces.remove(&id).map(|_| id));
    }

    /// Adds a change to its type's history. A space has had all its types since it was begun, so one that it lacks is new.
    pub fn record(&mut self, id: SpaceId, ty: &TypeName, entry: Entry, now: Now) {
        let Some(space) = self.spaces.get_mut(&id) else { return };
        space.changed_at = now;
        space.history(ty, 0).push(entry);
        if space.followed_types > 0 {
            self.changed.insert(id);
        }
    }

    /// Takes a cut in each space that devices follow, if it has changed.
    pub fn take_cuts(&mut self, source: &dyn Source, now: Now) {
        // A node that may not answer now may again before any session has noticed.
        self.changed.retain(|id| self.spaces.get_mut(id).is_some_and(|space| space.take_cut(source, now).is_err()));
    }

    /// The spaces that nobody has followed for a while.
    pub fn abandoned(&self, now: Now) -> Vec<SpaceId> {
        self.spaces.values().filter(|space| now >= space.followed_at + LINGER).map(|space| space.id).collect()
    }

    /// Shrinks the largest histories until all fit.
    pub fn tidy(&mut self, budget_bytes: usize, now: Now) {
        for space in self.spaces.values_mut() {
            space.cuts.sweep(now);
            let oldest_cut = space.cuts.oldest().map_or(0, |mark| mark.offset);
            for history in &mut space.types {
                history.sweep(oldest_cut);
            }
        }
        let unfollowed = self.spaces.values_mut().flat_map(|space| &mut space.types[space.followed_types..]);
        fit(unfollowed.collect(), budget_bytes / UNFOLLOWED_SHARE);
        self.memory_bytes = fit(self.spaces.values_mut().flat_map(|space| &mut space.types).collect(), budget_bytes);
    }
}

/// Shrinks the largest of these histories until all fit, and gives the memory that they then take.
fn fit(mut histories: Vec<&mut History>, budget_bytes: usize) -> usize {
    let mut memory_bytes = histories.iter().map(|history| history.memory_bytes()).sum();
    while memory_bytes > budget_bytes {
        let Some(largest) = histories.iter_mut().max_by_key(|history| history.memory_bytes()) else { break };
        if largest.is_copy && largest.span().is_some() {
            let space = largest.space;
            shrink_by_age(histories.iter_mut().filter(|it| it.space == space).collect());
        } else {
            largest.shrink();
        }
        memory_bytes = histories.iter().map(|history| history.memory_bytes()).sum();
    }
    memory_bytes
}

/// Drops the oldest eighth of a relay's copy of a space. A relay cannot build history again, so a device that lacks one
/// type there has to go to an owner, however far back the others reach.
fn shrink_by_age(histories: Vec<&mut &mut History>) {
    let spans = histories.iter().filter_map(|history| history.span());
    let (oldest, newest) =
        spans.fold((Offset::MAX, 0), |(oldest, newest), (from, to)| (oldest.min(from), newest.max(to)));
    let through = oldest.saturating_add(newest.saturating_sub(oldest) / 8);
    for history in histories {
        history.drop_through(through);
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{ChangeId, DeviceId, Heads, Root};
    use instep_store::{Config, Logged, Store, Tip};

    use super::*;
    use crate::{
        Notice,
        history::{Detail, Tips},
        last_changes,
        seam::LARGE_TYPE_TREES,
    };

    /// Passes a change through the recorder, and makes a visit.
    fn show(spaces: &mut Spaces, recorder: &mut Recorder, store: &Store, logged: &Logged) {
        spaces.tell(recorder);
        recorder.showing(store, logged);
        if let Some(Notice::Shown(shown)) = recorder.take() {
            for (id, ty, entry) in shown.entries {
                spaces.record(id, &ty, entry, Now::ZERO);
            }
            spaces.large.extend(shown.large);
        }
        spaces.begin_large(|id| last_changes(store, id), Now::ZERO);
    }

    /// A store with a large type, and a change to that.
    fn large_type() -> (Store, Logged) {
        let mut store = Store::open(instep_disk::SimDisk::new(0).shared(), Config::node(0)).unwrap();
        let (space, ty, id) = (SpaceId::default(), TypeName::new("reading").unwrap(), ChangeId::default());
        let root =
            |at: u64| Root { space, ty: ty.clone(), author: DeviceId::default(), nonce: u128::from(at).to_le_bytes() };
        for at in 0..LARGE_TYPE_TREES {
            _ = store.insert(&root(at), Heads::one(id)).unwrap();
        }
        let tip = Tip { last: Some(0), heads: Heads::one(id), ..Tip::default() };
        let logged = Logged {
            space,
            ty: ty.clone(),
            tree: root(0).id(),
            id,
            root: None,
            tip,
            previous: None,
            end: 1,
            tag: 0,
            ties: Default::default(),
            has_large_payload: false,
            is_extension: false,
        };
        (store, logged)
    }

    #[test]
    fn a_history_that_nobody_has_followed_gets_only_a_part_of_the_budget() {
        let ((store, logged), budget_bytes) = (large_type(), 600_000);
        let before_the_type = Store::open(instep_disk::SimDisk::new(0).shared(), Config::node(0)).unwrap();
        let (part, all) = (80_000..=100_000, 500_000..=600_000);
        for (followed, expected) in [(None, &part), (Some(&before_the_type), &part), (Some(&store), &all)] {
            let mut spaces = Spaces::default();
            if let Some(store) = followed {
                _ = spaces.follow(|id| last_changes(store, id), logged.space, Now::ZERO);
            }
            let recorder = &mut Recorder::default();
            for end in 1..10_000 {
                show(&mut spaces, recorder, &store, &Logged { end, ..logged.clone() });
            }
            spaces.tidy(budget_bytes, LINGER / 2);
            assert!(expected.contains(&spaces.memory_bytes), "{}", spaces.memory_bytes);
        }
    }

    #[test]
    fn a_relay_that_is_short_of_memory_reaches_equally_far_back_in_its_busy_and_its_quiet_types() {
        let (mut spaces, id) = (Spaces::default(), SpaceId::default());
        let types = ["busy", "quiet"].map(|name| TypeName::new(name).unwrap());
        for end in 1..=10_000 {
            let entry = Entry::new(Default::default(), (None, end), Tips::One(ChangeId::default()), false);
            spaces.follow_copy(id, Now::ZERO).copy_of(&types[usize::from(end % 4 == 0)], 0).push(entry);
        }
        spaces.tidy(usize::MAX, Now::ZERO);
        spaces.tidy(spaces.memory_bytes / 2, Now::ZERO);
        for ty in &types {
            let history = spaces.get(id).unwrap().copy_of(ty, 0);
            assert!(history.reaches(5_700, Detail::Content) && !history.reaches(4_900, Detail::Heads), "{ty}");
        }
    }

    #[test]
    fn old_changes_start_no_history_but_go_into_one_that_a_device_has_started() {
        let (store, logged) = large_type();
        let (space, ty) = (logged.space, logged.ty.clone());
        for (is_far_behind, is_followed, is_kept) in [(false, false, true), (true, false, false), (true, true, true)] {
            let (mut spaces, mut recorder) = (Spaces::default(), Recorder::default());
            recorder.is_far_behind = is_far_behind;
            if is_followed {
                spaces.follow(|id| last_changes(&store, id), space, Now::ZERO);
            }
            for end in [1, 2] {
                show(&mut spaces, &mut recorder, &store, &Logged { end, ..logged.clone() });
            }
            assert_eq!(spaces.get(space).map(|space| space.history(&ty, 0).count(1, 2)), is_kept.then_some(1));
        }
    }
}
