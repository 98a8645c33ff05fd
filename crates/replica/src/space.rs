//! One joined space: what is kept of it in memory, and the order in which its parts take their turn.
//!
//! Sync code changes memory and the store together. If anything fails before the commit, both go back to the last commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{Change, ChangeId, Heads, Members, SpaceId, TreeId, TypeName};
use instep_store::{Damage, Stub};
use instep_wire::{Cursor, Cut, Goal};

use crate::{
    Commit, Error, Event, Result, State,
    changed::ChangedLog,
    core::Core,
    meta::{self, Joined, Table, undamaged},
    outbox::{Marks, Offers, Outbox, RefusedList, Seq, Unconfirmed},
    read::{Bookmarks, LikelyTypes},
    reclaim::Reclaim,
    route::{Backoff, Route},
    selection::{Pins, Untold},
    status::Meter,
    stream::{Denial, Guesses, Lacking, Session, Stash},
    syncs::Syncs,
};

/// A failure of the store this long after the last rest has nothing to do with the one before.
const RECOVERED_AFTER: Duration = Duration::from_secs(5);

/// What is to be told once the store's open writes are committed.
#[derive(Debug, Default)]
pub(crate) struct Uncommitted {
    changed: BTreeMap<TypeName, Vec<TreeId>>,
    /// These also wait for the fsync.
    pub events: Vec<Event>,
    /// Whether the writes show something from the cluster, which the death of the process must not take back.
    pub is_received: bool,
}

impl Uncommitted {
    pub fn changed(&mut self, ty: &TypeName, tree: TreeId) {
        match self.changed.get_mut(ty) {
            Some(trees) if trees.last() == Some(&tree) => {}
            Some(trees) => trees.push(tree),
            None => drop(self.changed.insert(ty.clone(), vec![tree])),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Space {
    pub id: SpaceId,
    pub joined: Joined,
    pub cursors: BTreeMap<TypeName, Cursor>,
    /// The cluster's era when all digests last matched, if that is known. See [`Space::may_set_back`].
    pub proven_era: Option<u64>,
    /// Where the round that was last begun ends, while it is unfinished and nothing later has been shown.
    pub goal: Option<Goal>,
    pub pins: Pins,
    /// The latest pins, which may not be durable yet, with their commits.
    pub latest_pins: Vec<(TreeId, Commit)>,
    pub members: Members,
    pub stored_name: Option<String>,
    pub outbox: Outbox,
    pub marks: Marks,
    pub refused: RefusedList,
    pub likely_types: LikelyTypes,
    pub bookmarks: Bookmarks,
    pub changed_log: ChangedLog,
    pub untold: Untold,

    pub route: Route,
    pub session: Option<Session>,
    pub denied: Option<Denial>,
    pub offers: Offers,
    /// The latest writes, which may not be durable yet.
    pub unconfirmed: Vec<Unconfirmed>,
    /// The changes that leave the outbox as saved in the open commit, and whether each was known to be saved before.
    pub retired: Vec<(Seq, ChangeId, bool)>,
    pub stash: Stash,
    pub guesses: Guesses,
    pub lacked: Lacking,
    /// Pending trees that the application is waiting for.
    pub wanted: BTreeMap<TreeId, TypeName>,
    pub syncs: Syncs,
    pub reclaim: Reclaim,
    pub meter: Meter,
    pub uncommitted: Uncommitted,
    /// Syncing rests after the store has failed.
    pub rest: Backoff,
    /// Memory does not match the store, and reading it again has failed.
    pub must_reload: bool,
    pub unheeded: BTreeSet<Damage>,
    /// See [`crate::trust`].
    pub is_outdated: bool,
}

impl Space {
    pub fn new(core: &Core, id: SpaceId, joined: Joined) -> Self {
        Self {
            id,
            joined,
            cursors: BTreeMap::new(),
            proven_era: None,
            goal: None,
            pins: Pins::default(),
            latest_pins: Vec::new(),
            members: Members::new(id, core.config.map.admin),
            stored_name: None,
            outbox: Outbox::default(),
            marks: Marks::default(),
            refused: RefusedList::default(),
            likely_types: LikelyTypes::default(),
            bookmarks: Bookmarks::default(),
            changed_log: ChangedLog::open(core, id),
            untold: Untold::default(),
            route: Route::new(core, id),
            session: None,
            denied: None,
            offers: Offers::default(),
            unconfirmed: Vec::new(),
            retired: Vec::new(),
            guesses: Guesses::default(),
            stash: Stash::new(core.config.stash_bytes),
            lacked: Lacking::default(),
            wanted: BTreeMap::new(),
            syncs: Syncs::default(),
            reclaim: Reclaim::default(),
            meter: Meter::default(),
            uncommitted: Uncommitted::default(),
            rest: Backoff::default(),
            must_reload: false,
            unheeded: BTreeSet::new(),
            is_outdated: false,
        }
    }

    /// Reads from the store all that memory mirrors. It writes nothing that has to last, so it works on a full disk.
    pub fn load(&mut self, core: &mut Core) -> Result<()> {
        let (store, id) = (&core.store, self.id);
        if let Some(value) = undamaged(Table::Spaces.get(store, id, &[]))? {
            self.joined = meta::decode(&value)?;
        }
        self.load_outdated(store)?;
        self.stored_name = undamaged(Table::Names.get(store, id, &[]).and_then(|name| meta::decode(&name)))?;
        self.cursors.clear();
        for entry in Table::Cursors.scan(store, id) {
            let (name, value) = entry?;
            let ty = str::from_utf8(&name).ok().and_then(|name| TypeName::stored(name).ok());
            // Up to 0.5.0, a cursor was a cut alone.
            let cursor = meta::decode(&value).or_else(|_| meta::decode::<Cut>(&value).map(Cursor::from));
            self.cursors.extend(ty.zip(cursor.ok()));
        }
        let era = undamaged(store.meta(&Table::ProvenEra.key(id, &[])))?.flatten();
        self.proven_era = era.and_then(|era| meta::decode(&era).ok());
        self.cursors.values().next_back().into_iter().for_each(|cursor| self.route.resume_from(&cursor.heads));
        self.pins = Pins::load(store, id)?;
        let members = TypeName::members();
        if let Some(stub) = undamaged(store.stub(id, &members, self.members.tree()))?.flatten() {
            self.held_records(core, &members, &stub)?.iter().for_each(|record| self.members.apply(&record.change));
        }
        self.load_outbox(core)?;
        self.load_dropped_payloads(core)?;
        core.room.note_claim(id, self.outbox.claim);
        store.types(id).for_each(|(ty, _)| self.reclaim.note(ty, !self.joined.selection.contains(ty)));
        self.meter.moved = true;
        self.refresh_overlays(core, false)
    }

    /// Does all that is due, and commits.
    pub fn take_turn(&mut self, core: &mut Core) {
        if core.clock.due(self.rest.until) {
            if self.must_reload {
                self.reload(core);
            }
            self.guarded(core, |space, core| {
                space.heed_damage(core)?;
                if space.is_seeking_node() {
                    // Ahead of the subscription, so that the verdicts do not queue behind what the device has missed.
                    space.offer(core)?;
                }
                space.keep_session(core);
                space.fetch(core)?;
                space.offer(core)?;
                space.clear_unfinished(core)?;
                space.drop_receipts(core)?;
                space.advance_syncs(core)
            });
        }
        core.room.note_claim(self.id, self.outbox.claim);
        core.tend_backlog_reserve(self.is_draining(core));
        self.store_verdicts(core);
        self.forget_confirmed(core);
        self.reclaim_payloads(core);
        self.tell_untold(core);
        self.report_barriers(core);
        self.report_progress(core);
    }

    /// Runs `work` and commits. If that fails the space goes back to its last commit, and subscribes anew after a pause.
    pub fn guarded(&mut self, core: &mut Core, work: impl FnOnce(&mut Self, &mut Core) -> Result<()>) {
        if self.must_reload {
            return;
        }
        let Err(error) = work(self, core).and_then(|()| self.commit(core)) else { return };
        tracing::warn!(space = ?self.id, %error, "syncing has to pause");
        core.roll_back(&error);
        if core.clock.now > self.rest.until + RECOVERED_AFTER {
            self.rest = Backoff::default();
        }
        self.meter.storage_full = matches!(error, Error::StorageFull);
        self.meter.lag.storage_failure = Some(error.to_string());
        self.reload(core);
    }

    pub fn reload(&mut self, core: &mut Core) {
        self.syncs.roll_back(&std::mem::take(&mut self.uncommitted).events);
        self.end_session(core);
        self.drop_stashed(core, |_, _| true);
        self.must_reload = self.load(core).is_err();
        self.rest.pause(core);
    }

    pub fn commit(&mut self, core: &mut Core) -> Result<()> {
        self.refresh_overlays(core, true)?;
        // A folder of 0.7.0 lacks it, and on a full disk that can wait.
        if let Some(name) = self.members.name().filter(|_| self.stored_name.is_none() && !core.is_blocked()) {
            Table::Names.put(&mut core.store, self.id, &[], &name)?;
            self.stored_name = Some(name.to_owned());
        }
        self.uncommitted.changed.iter().try_for_each(|(ty, objects)| self.log_changed(core, ty, objects))?;
        let before = core.store.committed();
        if self.uncommitted.is_received {
            core.store.commit_written()?;
        } else {
            core.store.commit()?;
        }
        if core.store.committed() > before {
            (self.meter.moved, self.meter.storage_full, self.meter.lag.storage_failure) = (true, false, None);
        }
        self.syncs.commit();
        self.retired = Vec::new();
        let Uncommitted { changed, events, .. } = std::mem::take(&mut self.uncommitted);
        changed.into_iter().for_each(|(ty, objects)| core.tell(Event::Changed { space: self.id, ty, objects }));
        events.into_iter().for_each(|event| core.tell_durably(event));
        Ok(())
    }

    /// Whether the tree's content is kept.
    pub fn wants(&self, ty: &TypeName, tree: TreeId) -> bool {
        self.joined.selection.contains(ty) || self.pins.has(tree)
    }

    pub fn state_of(&self, ty: &TypeName, tree: TreeId, heads: &Heads, held: &Heads) -> State {
        match self.wants(ty, tree) {
            false => State::Skipped,
            true if heads == held => State::Present,
            true => State::Pending,
        }
    }

    /// How many of a type's trees in the index are pending.
    pub fn pending(&self, core: &Core, ty: &TypeName) -> u64 {
        if !self.joined.selection.contains(ty) {
            return self.pins.pending(ty).len() as u64;
        }
        let summary = core.store.summary(self.id, ty);
        summary.trees.saturating_sub(summary.present)
    }

    /// Whether the membership tree is held up to its known heads.
    pub fn has_members(&self, core: &Core) -> bool {
        core.store.summary(self.id, &TypeName::members()).present > 0
    }

    /// Adds a change that fits to a tree's held content. Store the stub afterwards.
    pub fn store_change(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub, change: &Change) -> Result<()> {
        core.store.append(self.id, ty, &mut stub.held, change)?;
        if ty.is_members() {
            self.members.apply(change);
        }
        self.outbox.note_stored(stub.id, &change.id());
        self.pardon(core, change.id())
    }

    /// Stores a stub that has changed.
    pub fn update(&mut self, core: &mut Core, ty: &TypeName, stub: &Stub) -> Result<()> {
        core.store.update(self.id, ty, stub)?;
        self.note_entry(core, ty, stub.id, Some(stub))
    }

    /// Brings all that depends on a tree's entry up to date with it. `None` means that it is gone.
    pub fn note_entry(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<()> {
        self.uncommitted.changed(ty, tree);
        // A note of its whole type may still be unread, and would no longer find it.
        self.changed_log.add_objects(&mut core.store, ty, stub.is_none().then_some(tree))?;
        self.outbox.note_entry(tree);
        self.pins.note(tree, stub);
        if stub.is_none_or(Stub::is_present) {
            self.wanted.remove(&tree);
            self.needs_nothing(core, ty, tree, stub.is_none());
        }
        let mut heads = stub.filter(|_| self.refused.has_tree(tree)).into_iter().flat_map(|stub| stub.known.iter());
        heads.try_for_each(|head| self.pardon(core, *head))
    }

    pub fn set_index_complete(&mut self, core: &mut Core, complete: bool) -> Result<()> {
        if complete {
            self.set_outdated(&mut core.store, false)?;
        }
        if std::mem::replace(&mut self.joined.index_complete, complete) != complete {
            Table::Spaces.put(&mut core.store, self.id, &[], &self.joined)?;
        }
        Ok(())
    }

    pub fn forget_cursors(&mut self, core: &mut Core) -> Result<()> {
        self.end_session(core);
        let cursors = std::mem::take(&mut self.cursors);
        cursors.keys().try_for_each(|ty| Table::Cursors.remove(&mut core.store, self.id, ty.as_str().as_bytes()))
    }
}
