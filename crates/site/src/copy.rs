//! Keeping a space's served store at the replica's latest cut.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, Job};
use instep_feed::{Notice, Recorder};
use instep_model::{Deletion, Prefix, TypeName};
use instep_replica::Relayed;
use instep_rules::Cause;
use instep_store::{Error, Listed, Result};
use instep_wire::{Now, SignedCut};

use crate::{
    carriage::{Carriage, Mode},
    config::Config,
    copying::{Copying, Slice, Task},
    lacking,
    served::Served,
};

/// What all spaces share.
#[derive(Debug)]
pub(crate) struct Means {
    pub config: Config,
    pub disk: Arc<dyn Disk>,
    pub seed: u64,
    /// The time of day at the start of the driver's clock, since 1970.
    pub started: Duration,
    pub recorder: Recorder,
    pub notices: Vec<Notice>,
    pub jobs: VecDeque<Job>,
}

/// A disk that has held the copy up for this long is in trouble.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Copy {
    pub served: Served,
    /// Whether the feed may read it. It is closed while a change is copied that must not be seen in part.
    is_open: bool,
    /// The types that differ from the replica's in more than its hints say.
    unsure: BTreeSet<TypeName>,
    /// The way to the next cut, with the types that are searched in full on it, and the slice that waits for its fsync.
    copying: Option<(Copying, BTreeSet<TypeName>)>,
    slice: Option<Slice>,
    /// When that was logged.
    logged_at: Now,
    /// Where the search goes on for trees whose histories have yet to be attached.
    fills_from: Prefix,
}

impl Copy {
    pub fn new(served: Served, relayed: &Relayed<'_>) -> Self {
        let (is_open, id, source) = (served.cut().is_some(), served.id, relayed.store());
        let types = source.types(id).map(|(ty, _)| ty);
        let unsure = types.filter(|ty| source.digest(id, ty) != served.store.digest(id, ty)).cloned().collect();
        Self { served, is_open, unsure, copying: None, slice: None, logged_at: Now::ZERO, fills_from: Prefix::MIN }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Ends its sessions, and begins none before its next cut.
    pub fn close(&mut self, means: &mut Means) {
        if std::mem::take(&mut self.is_open) {
            means.notices.push(Notice::Reset(vec![self.served.id]));
        }
    }

    /// Whether it can go on without waiting for the replica or a job.
    pub fn has_work(&self) -> bool {
        let store = &self.served.store;
        match self.slice {
            Some(_) => store.log_synced() == store.log_end(),
            None => self.copying.is_some() && !store.is_backlogged(),
        }
    }

    /// When a slice will have waited so long for its fsync that the disk may hang.
    pub fn stalled_at(&self) -> Option<Now> {
        self.slice.as_ref().map(|_| self.logged_at + STALLED_AFTER)
    }

    /// Takes one step towards the replica's cut, and says whether it has come to that.
    pub fn go_on(&mut self, relayed: &mut Relayed<'_>, means: &mut Means, now: Now) -> Result<bool> {
        let has_slice = self.slice.is_some();
        let is_at_cut = has_slice && self.index_slice(means, now)?;
        if is_at_cut && self.served.carriage().is_filling() {
            // A quiet space would otherwise be filled by one slice at each beat.
            relayed.offer_cut_again();
        }
        if self.copying.is_none() {
            self.begin(relayed, means)?;
        }
        if !has_slice && !self.served.store.is_backlogged() {
            self.log_slice(relayed, means)?;
            self.logged_at = now;
        }
        Ok(is_at_cut)
    }

    /// Sets out for the replica's cut, if it is at one and has its content.
    fn begin(&mut self, relayed: &mut Relayed<'_>, means: &mut Means) -> Result<()> {
        let Some(cut) = relayed.hold_cut() else { return Ok(()) };
        if self.served.last_cut().is_some_and(|last| last.seal().word.era != cut.seal().word.era) {
            return Err(Error::Invalid("the cluster has been restored"));
        }
        if !relayed.selection().covers(&self.served.carriage().kept) {
            return Err(Error::Invalid("fewer types are kept than before"));
        }
        let differing = BTreeSet::from_iter(self.served.differing(&cut).cloned());
        if !self.choose_carriage(relayed, &cut, &differing, means)? {
            relayed.release_cut();
            relayed.hold_cut();
            return Ok(());
        }
        let (mut changed, mut searched, mut tasks) = (relayed.take_changed(), BTreeSet::new(), Vec::new());
        let mut unfilled = self.served.carriage().unfilled(&self.served.store, self.served.id).cloned();
        for ty in differing {
            let mut trees = changed.take(&ty).filter(|_| !self.unsure.contains(&ty));
            searched.extend(trees.is_none().then(|| ty.clone()));
            // No tree may come twice in a slice.
            if let Some((ty, trees)) = unfilled.take_if(|it| *it == ty).zip(trees.as_mut()) {
                trees.extend(self.next_to_fill(&ty, means)?);
                trees.sort_unstable();
                trees.dedup();
            }
            tasks.push(Task::new(ty, trees));
        }
        if let Some(ty) = unfilled {
            tasks.push(Task::new(ty.clone(), Some(self.next_to_fill(&ty, means)?)));
        }
        self.copying = Some((Copying::new(cut, tasks), searched));
        Ok(())
    }

    /// Begins to keep the types that the replica has come to have. Says false if that lacks content which the `cut` needs.
    fn choose_carriage(
        &mut self,
        relayed: &Relayed<'_>,
        cut: &SignedCut,
        differing: &BTreeSet<TypeName>,
        means: &mut Means,
    ) -> Result<bool> {
        let (forbidden, readable): (Vec<_>, Vec<_>) = cut.types().keys().partition(|ty| relayed.forbids(ty));
        let lacking = Vec::from_iter(readable.into_iter().filter(|ty| !relayed.has_all_changes(ty)));
        let is_new = self.served.store.log_end() == 0;
        let mut carriage =
            if is_new { Carriage::new(relayed.selection().clone()) } else { self.served.carriage().clone() };
        carriage.forbidden = forbidden.into_iter().map(TypeName::plain).collect();
        let (Served { store, id, .. }, before) = (&self.served, self.served.carriage());
        let is_in_use = |ty: &&TypeName| cut.types().contains_key(*ty) && store.summary(*id, ty).trees > 0;
        let has_moved = |ty: &TypeName| (carriage.mode(ty) == Mode::Heads) != (before.mode(ty) == Mode::Heads);
        if store.types(*id).map(|(ty, _)| ty).filter(is_in_use).any(has_moved) {
            return Err(Error::Invalid("the box may read other private types than before"));
        }
        // A session that may read a new one must not be sent only its heads.
        if !carriage.forbidden.is_subset(&before.forbidden) {
            self.close(means);
        }
        if lacking.iter().any(|ty| carriage.kept.contains(ty) && differing.contains(*ty)) {
            return Ok(false);
        }
        carriage.widen(relayed.selection(), &lacking);
        if is_new || carriage != *self.served.carriage() {
            self.served.set_carriage(carriage)?;
        }
        Ok(true)
    }

    fn next_to_fill(&mut self, ty: &TypeName, means: &Means) -> Result<Vec<instep_model::TreeId>> {
        let trees;
        (trees, self.fills_from) =
            lacking::unfilled_trees(&self.served, ty, self.fills_from, means.config.slice_items.div_ceil(4))?;
        Ok(trees)
    }

    fn log_slice(&mut self, relayed: &mut Relayed<'_>, means: &mut Means) -> Result<()> {
        let Some((copying, _)) = &mut self.copying else { return Ok(()) };
        self.slice = Some(copying.log_slice(relayed, &mut self.served, means.config.slice_items)?);
        means.jobs.extend(self.served.store.log_sync_job());
        if !copying.has_more() {
            relayed.release_cut();
        }
        let members = TypeName::members();
        let are_members_due = self.served.store.digest(self.served.id, &members) != copying.cut.state(&members).digest;
        // Otherwise a revoked device could fetch what was written after its revocation.
        if are_members_due && (copying.has_more() || copying.has_fallen_short) {
            self.close(means);
        }
        Ok(())
    }

    /// Indexes the slice once it is durable, and says whether the store has then come to the cut.
    fn index_slice(&mut self, means: &mut Means, now: Now) -> Result<bool> {
        let store = &mut self.served.store;
        // The job may have been started before the slice was logged.
        means.jobs.extend(store.log_sync_job());
        let Some(slice) = self.slice.take_if(|_| store.log_synced() == store.log_end()) else { return Ok(false) };
        let deletions = store.deletion_count();
        slice.index(&mut self.served, &mut means.recorder, &mut means.notices)?;
        let ended = self.copying.take_if(|(copying, _)| !copying.has_more());
        let is_at_cut = self.served.commit(ended.as_ref().map(|(copying, _)| &copying.cut), means.started + now)?;
        for Listed { space, cause, .. } in self.served.store.deletions_from(deletions) {
            if let Cause::Signed(Deletion::Cutoff { ty, end_ms }) = cause {
                means.notices.push(Notice::CutOff { space, ty, end_ms });
            }
        }
        let Some((copying, searched)) = ended else { return Ok(false) };
        let differing = BTreeSet::from_iter(self.served.differing(&copying.cut).cloned());
        if !copying.has_fallen_short && !differing.is_disjoint(&searched) {
            return Err(Error::Invalid("it has changes that the cluster lacks"));
        }
        self.unsure = differing;
        if is_at_cut {
            self.finish_filling(means)?;
            self.is_open = true;
        }
        Ok(is_at_cut)
    }

    fn finish_filling(&mut self, means: &mut Means) -> Result<()> {
        let (Served { store, id, .. }, carriage) = (&self.served, self.served.carriage());
        if !carriage.is_filling() || carriage.unfilled(store, *id).is_some() {
            return Ok(());
        }
        let mut carriage = carriage.clone();
        // The feed's histories of those types have no content, so they begin anew.
        if carriage.finish_filling(store, *id) {
            self.close(means);
        }
        self.served.set_carriage(carriage)
    }
}
