//! Dropping the periods that a cutoff has deleted, and telling the application of their objects.
//!
//! One commit drops a period, however large. Its objects are then named a slice at a time, from a view of the index as it was.
//! A crash loses that view. The log of changed objects is then ended, so that its cursors fail and none misses an object.

use std::collections::VecDeque;

use instep_model::{Prefix, SpaceId, TreeId, TypeName};
use instep_store::{StubRange, device::Store};

use super::{Remains, Trees};
use crate::{
    Event, Result,
    core::{Core, Purpose},
    meta::{Table, undamaged},
};

const SLICE_OBJECTS: usize = 1024;

/// A dropped period with objects that have yet to be named.
#[derive(Debug)]
struct Untold {
    period: TypeName,
    stubs: StubRange,
    last_told: Option<TreeId>,
    /// Whether they belong in the log of changed objects.
    are_logged: bool,
}

#[derive(Debug, Default)]
pub(super) struct Expiry {
    /// Whether the members may have cut off a period that is still here.
    is_due: bool,
    untold: VecDeque<Untold>,
    /// Whether the log of changed objects lacks some that can no longer be named.
    has_lost_objects: bool,
}

impl Expiry {
    pub fn load(&mut self, store: &Store, space: SpaceId) -> Result<()> {
        // Those whose dropping has been rolled back are dropped again.
        self.untold.retain(|untold| store.summary(space, &untold.period).trees == 0);
        self.has_lost_objects = false;
        for record in Table::Expired.scan(store, space) {
            let (name, _) = record?;
            self.has_lost_objects |=
                !name.is_empty() && self.untold.iter().all(|it| it.period.as_str().as_bytes() != name);
        }
        Ok(())
    }
}

impl Trees {
    /// Whether a cutoff has deleted this period.
    pub fn has_expired(&self, ty: &TypeName) -> bool {
        self.members.has_expired(ty)
    }

    /// Whether such a period has left the store too. The commit that drops it can fail, and its objects are shown until one fits.
    pub fn is_dropped(&self, core: &Core, ty: &TypeName) -> bool {
        self.has_expired(ty) && core.store.summary(self.space, ty).trees == 0
    }

    /// Follows a change in what the members say of retention.
    pub(super) fn note_retention(&mut self, core: &Core) {
        core.stager.periods.follow(self.space, Some(&self.members));
        self.expiry.is_due = self.members.retentions().values().any(|it| it.cutoff_ms().is_some());
    }

    /// Drops in the open commit what has expired, and gives those periods. Gives `None` if no cutoff has come since the last call.
    pub fn drop_expired(&mut self, core: &mut Core) -> Result<Option<Vec<TypeName>>> {
        if !std::mem::take(&mut self.expiry.is_due) {
            return Ok(None);
        }
        let types = core.store.types(self.space).map(|(ty, _)| ty);
        let expired = Vec::from_iter(types.filter(|ty| self.has_expired(ty)).cloned());
        // Tables may have rows of an erased object whose purge has expired unheard.
        if expired.iter().any(|period| self.keeps_any(period) || core.store.has_strays(self.space, period)) {
            self.note_erasure(core)?;
        }
        for period in Vec::from_iter(self.pins.types().filter(|ty| self.has_expired(ty)).cloned()) {
            let pinned = self.pins.remove_type(&period);
            self.changed_log.add_objects(&mut core.store, &period, pinned.iter().copied())?;
            for tree in pinned {
                Table::Pins.remove(&mut core.store, self.space, &tree.0)?;
            }
        }
        for period in &expired {
            self.drop_period(core, period)?;
        }
        // Their purges expire with them, so the device cannot tell whether any of their objects was erased.
        if !expired.is_empty() {
            core.store.wipe_former_types()?;
        }
        Ok(Some(expired))
    }

    fn drop_period(&mut self, core: &mut Core, period: &TypeName) -> Result<()> {
        let stubs = core.store.stub_range(self.space, period, (Prefix::MIN, Prefix::MAX));
        let are_logged = self.changed_log.takes_expired(&mut core.store, period, self.selects(period))?;
        if are_logged {
            Table::Expired.put(&mut core.store, self.space, period.as_str().as_bytes(), &())?;
        }
        self.expiry.untold.push_back(Untold { period: period.clone(), stubs, last_told: None, are_logged });
        core.store.remove_type(self.space, period);
        // Nothing of the period is freed before this commit, so it may draw what a flush has to leave.
        core.txn.set_purpose(Purpose::Releasing);
        core.txn.write_at_once();
        if self.remains.has(period) {
            Remains::store(&mut core.store, self.space, period, None)?;
            self.remains.set(period, None);
        }
        self.downloads.reconsider(core, period, |_| false);
        core.clock.again();
        Ok(())
    }

    /// Whether the log of changed objects has yet to get objects that have expired.
    pub fn has_untold_expiries(&self) -> bool {
        self.expiry.has_lost_objects || self.expiry.untold.iter().any(|untold| untold.are_logged)
    }

    /// Names the next slice of the objects that have expired, in a commit of its own.
    pub fn tell_of_expiries(&mut self, core: &mut Core) -> Result<()> {
        let (space, log) = (self.space, self.changed_log);
        if self.expiry.has_lost_objects {
            return self.end_changed_log(core);
        }
        let Some(Untold { period, stubs, last_told, are_logged }) = self.expiry.untold.front_mut() else {
            return Ok(());
        };
        let ids = stubs.scan(last_told.map_or(Prefix::MIN, |id| id.prefix())).map(|stub| stub.map(|stub| stub.id));
        let ids = ids.skip_while(|id| id.as_ref().is_ok_and(|id| Some(*id) <= *last_told)).take(SLICE_OBJECTS);
        let Some(objects) = undamaged(ids.collect::<Result<Vec<_>, _>>())? else {
            self.expiry.has_lost_objects = *are_logged;
            self.expiry.untold.pop_front();
            return self.tell_of_expiries(core);
        };
        let last = objects.last().copied().filter(|_| objects.len() == SLICE_OBJECTS);
        if *are_logged {
            core.commit(|core| {
                if last.is_none() {
                    Table::Expired.remove(&mut core.store, space, period.as_str().as_bytes())?;
                }
                log.add_objects(&mut core.store, period, objects.iter().copied())
            })?;
        }
        if !objects.is_empty() {
            core.tell(Event::Changed { space, ty: period.clone(), objects });
        }
        *last_told = last;
        self.expiry.untold.pop_front_if(|_| last.is_none());
        core.clock.again();
        Ok(())
    }

    fn end_changed_log(&mut self, core: &mut Core) -> Result<()> {
        core.commit(|core| {
            let records = Table::Expired.scan(&core.store, self.space).collect::<Result<Vec<_>>>()?;
            for (period, _) in records.iter().filter(|(name, _)| !name.is_empty()) {
                Table::Expired.remove(&mut core.store, self.space, period)?;
            }
            self.changed_log.discard(&mut core.store)
        })?;
        self.expiry.has_lost_objects = false;
        core.clock.again();
        Ok(())
    }
}
