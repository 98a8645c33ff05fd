//! One space's store, as the feed reads it, and the cut that it is at.
//!
//! It has the changes of the *carried* types in its log, and only the heads of the others. All of it is a copy of what the replica
//! has, so after any failure it is thrown away and made again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, Job};
use instep_model::{Selection, SpaceId, TreeId, TypeName};
use instep_store::{Entry, Error, Offset, Result, Store};
use instep_wire::{Now, SignedCut};

use crate::{carriage::Carriage, config::Config, marks::Marks, packing::Packing};

const CUT_KEY: &[u8] = b"c";
const CARRIAGE_KEY: &[u8] = b"t";
const FRONTIER_KEY: &[u8] = b"f";
/// With a tree's id: the log has records of it that no history leads to, and they end by this offset.
const STRAY_KEY: &[u8] = b"x";
/// A power cut takes the store back by this long at most. The replica's own commits are fsynced as often.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// A cut that stays the latest is stored again this often, with the time.
const HEARD_EVERY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct Served {
    pub id: SpaceId,
    pub store: Store,
    /// The last cut that it has been at, and about the time of day at which that was last known to be the latest.
    last: Option<(Arc<SignedCut>, Duration)>,
    is_at_cut: bool,
    /// All that the index has lies before it.
    frontier: Offset,
    carriage: Carriage,
    pub marks: Marks,
    packing: Packing,
    synced_at: Now,
}

impl Served {
    /// Opens or makes the one in `folder`.
    pub fn open(folder: Arc<dyn Disk>, id: SpaceId, config: &Config, seed: u64) -> Result<Self> {
        let settings = instep_store::Config { overlay_bytes: config.overlay_bytes, ..instep_store::Config::node(seed) };
        let mut store = Store::open(folder, settings)?;
        store.trust_writers_to_wait();
        let carriage = store.meta(CARRIAGE_KEY)?.map(|value| instep_wire::decode(&value)).transpose()?;
        if carriage.is_none() && store.log_end() > 0 || store.has_lost_a_deletion() {
            return Err(Error::Damaged("the index does not describe the log"));
        }
        let last = store.meta(CUT_KEY)?.map(|value| instep_wire::decode(&value)).transpose()?;
        let mut served = Self {
            id,
            last: last.map(|(cut, heard_at)| (Arc::new(cut), heard_at)),
            is_at_cut: false,
            frontier: store.log_synced(),
            carriage: carriage.unwrap_or_else(|| Carriage::new(Selection::from_iter([]))),
            marks: Marks::load(&store)?,
            packing: Packing::default(),
            synced_at: Now::ZERO,
            store,
        };
        served.is_at_cut = served.last_cut().is_some_and(|cut| served.differing(cut).next().is_none());
        served.note_strays()?;
        Ok(served)
    }

    /// A crash can leave changes in the log that never came into the index. They are logged again, and an erasure has to find both.
    fn note_strays(&mut self) -> Result<()> {
        let indexed = self.number(FRONTIER_KEY)?.unwrap_or(0);
        let mut strays = BTreeSet::new();
        for record in self.store.read_log(indexed) {
            if let Entry::Change(logged, _) = record?.entry {
                strays.insert(logged.tree);
            }
        }
        for tree in strays {
            self.store.put_meta(&[STRAY_KEY, &tree.0].concat(), &instep_wire::encode(&self.frontier))?;
        }
        Ok(())
    }

    fn number(&self, key: &[u8]) -> Result<Option<Offset>> {
        Ok(self.store.meta(key)?.map(|value| instep_wire::decode(&value)).transpose()?)
    }

    /// Sees to it that all of a tree that is about to be erased leaves the disk.
    pub fn note_erased(&mut self, tree: TreeId) -> Result<()> {
        if let Some(end) = self.number(&[STRAY_KEY, &tree.0].concat())? {
            self.store.search_for_dead(self.id, end);
        }
        Ok(())
    }

    pub fn last_cut(&self) -> Option<&Arc<SignedCut>> {
        self.last.as_ref().map(|(cut, _)| cut)
    }

    pub fn heard_at(&self) -> Option<Duration> {
        self.last.as_ref().map(|(_, heard_at)| *heard_at)
    }

    /// The cut that the index is at, unless it is between two.
    pub fn cut(&self) -> Option<&Arc<SignedCut>> {
        self.last_cut().filter(|_| self.is_at_cut)
    }

    pub fn frontier(&self) -> Offset {
        self.frontier
    }

    pub fn carriage(&self) -> &Carriage {
        &self.carriage
    }

    pub fn carried(&self) -> &Selection {
        &self.carriage.carried
    }

    /// The types that are not as they are at `cut`. One may come twice.
    pub fn differing<'a>(&'a self, cut: &'a SignedCut) -> impl Iterator<Item = &'a TypeName> {
        let types = cut.types().keys().chain(self.store.types(self.id).map(|(ty, _)| ty));
        types.filter(|ty| self.store.digest(self.id, ty) != cut.state(ty).digest)
    }

    pub fn set_carriage(&mut self, carriage: Carriage) -> Result<()> {
        self.store.put_meta(CARRIAGE_KEY, &instep_wire::encode(&carriage))?;
        self.carriage = carriage;
        self.store.commit_written()
    }

    /// [`instep_feed::last_changes`].
    pub fn last_changes(&self) -> Vec<(TypeName, Offset)> {
        let mut types = instep_feed::last_changes(&self.store, self.id);
        for (ty, changed) in &mut types {
            *changed = self.carriage.filled_at.get(ty).map_or(*changed, |filled_at| *filled_at.max(changed));
        }
        types
    }

    /// Commits what has been indexed, which is all of the log. Says whether the index is then at `cut`.
    pub fn commit(&mut self, cut: Option<&Arc<SignedCut>>, time_of_day: Duration) -> Result<bool> {
        if std::mem::replace(&mut self.frontier, self.store.log_end()) != self.frontier {
            self.store.put_meta(FRONTIER_KEY, &instep_wire::encode(&self.frontier))?;
        }
        let cut = cut.filter(|cut| self.differing(cut).next().is_none());
        let is_stored = |cut: &&Arc<SignedCut>| {
            self.last
                .as_ref()
                .is_some_and(|(last, at)| Arc::ptr_eq(last, cut) && time_of_day.abs_diff(*at) < HEARD_EVERY)
        };
        if let Some(cut) = cut.filter(|cut| !is_stored(cut)) {
            self.marks.add(&mut self.store, self.frontier, &cut.seal().cut, cut.seal().time_ms)?;
            self.store.put_meta(CUT_KEY, &instep_wire::encode(&(&**cut, time_of_day)))?;
            self.last = Some((cut.clone(), time_of_day));
        }
        self.is_at_cut = cut.is_some();
        self.store.commit_written().map(|()| self.is_at_cut)
    }

    /// Takes in the jobs that have ended, and starts the next.
    pub fn tend(&mut self, config: &Config, jobs: &mut VecDeque<Job>, now: Now) -> Result<()> {
        if let Some(error) = self.store.take_job_error().or_else(|| self.store.take_sync_error()) {
            return Err(error);
        }
        if self.store.needs_scrub() {
            return Err(Error::Damaged("a read has failed its check"));
        }
        if self.sync_at().is_some_and(|at| at <= now) {
            jobs.extend(self.store.sync_job());
            self.synced_at = now;
        }
        jobs.extend(self.packing.next_job(&mut self.store, config.unpacked_bytes, now)?);
        jobs.extend(std::iter::from_fn(|| self.store.next_job()));
        Ok(())
    }

    /// When its commits are next to be fsynced.
    pub fn sync_at(&self) -> Option<Now> {
        (self.store.synced() < self.store.committed()).then_some(self.synced_at + SYNC_EVERY)
    }
}
