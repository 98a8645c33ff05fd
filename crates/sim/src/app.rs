//! The app on a device: what it does with its replica, and what it is entitled to remember from that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Selection, SpaceId, TreeId, TypeName};
use instep_replica::{
    Commit, Content, Edit, Entry, Event, Filter, Replica, Result, State, Status, SyncToken, Target, Written,
};
use rand::{Rng, RngCore};

use crate::{Host, Link, World, fetches::FetchCall, machine::Kind, secs};

/// One device in one space.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tablet {
    /// The device.
    pub host: Host,
    /// The space.
    pub space: SpaceId,
}

impl From<Tablet> for Host {
    fn from(tablet: Tablet) -> Host {
        tablet.host
    }
}

#[derive(Debug, Default)]
pub(crate) struct App {
    /// The last selection known to be durable, if any, then those made since.
    pub(crate) selections: Vec<(Option<Commit>, Chosen)>,
    /// Selections whose calls failed with the machine or an fsync, so that a restart may still find them.
    in_doubt: Vec<Chosen>,
    /// How many changes were saved when it first joined.
    pub(crate) saved_at_join: usize,
    /// Writes not yet reported durable.
    unsynced: Vec<(Commit, ChangeId)>,
    /// The saved changes that each object's heads have covered since the last power cut.
    pub(crate) seen: BTreeMap<TreeId, BTreeSet<ChangeId>>,
    /// The last edit of the members that it has shown since then.
    pub(crate) last_member_edit: Option<ChangeId>,
    /// The objects whose cutoffs it knew when it went down, and that it has not listed since.
    pub(crate) expired: BTreeSet<TreeId>,
    /// The objects that events have named, once a test listens.
    told: Option<BTreeSet<TreeId>>,
    /// Calls of `sync` that have not ended.
    syncs: BTreeMap<SyncToken, SyncCall>,
    /// The object that a sync has last been told to be stuck on.
    stuck_on: Option<TreeId>,
    pub(crate) fetches: Vec<FetchCall>,
    /// How many changes were saved at the latest `sync` that has ended. No crash may take their heads away.
    pub(crate) synced: usize,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Chosen {
    pub(crate) types: Selection,
    pub(crate) on_demand: BTreeSet<TypeName>,
}

#[derive(Debug)]
struct SyncCall {
    /// How many changes were saved at the call.
    saved: usize,
    /// The tablet's own durable writes that were not.
    unsaved: Vec<ChangeId>,
    same_selection: bool,
}

impl App {
    pub(crate) fn selection(&self) -> Option<&Selection> {
        self.chosen().map(|chosen| &chosen.types)
    }

    pub(crate) fn chosen(&self) -> Option<&Chosen> {
        self.selections.last().map(|(_, chosen)| chosen)
    }

    pub(crate) fn is_on_demand(&self, ty: &TypeName) -> bool {
        self.chosen().is_some_and(|chosen| chosen.on_demand.contains(&ty.plain()))
    }

    pub(crate) fn may_create(&self, ty: &TypeName) -> bool {
        self.selection().is_some_and(|types| types.contains(ty)) || self.is_on_demand(ty)
    }
}

/// What to write.
#[derive(Debug, Clone)]
pub(crate) enum Body {
    Patch(Bytes),
    Opaque(Bytes),
    Tombstone,
}

impl Body {
    /// The content, and its payload.
    pub(crate) fn stage(self, replica: &Replica) -> Result<(Content, Bytes)> {
        Ok(match self {
            Self::Patch(json) => (replica.stager().patch(json.clone())?, json),
            Self::Opaque(bytes) => (replica.stager().bytes(bytes.clone())?, bytes),
            Self::Tombstone => (Content::tombstone(), Bytes::new()),
        })
    }
}

pub(crate) fn type_name(name: &str) -> TypeName {
    TypeName::new(name).expect("a type name")
}

impl World {
    /// Starts a new device, which has no role in `space` and has not joined it.
    pub fn add_device(&mut self, space: SpaceId) -> Tablet {
        let name = format!("tablet{}", self.machines.len() - self.nodes.len() - self.boxes().len() - 1);
        let host = self.add_machine(
            name,
            Kind::Device { first_map: self.maps.len() - 1, beat: secs(1), longest_beat: secs(1) },
            Link::WIFI,
        );
        self.start(host);
        Tablet { host, space }
    }

    /// Sets the beat that the device asks for from its next start on.
    pub fn set_beat(&mut self, host: impl Into<Host>, new_beat: std::time::Duration) {
        if let Kind::Device { beat, longest_beat, .. } = &mut self.machines[host.into().0].kind {
            *beat = new_beat;
            *longest_beat = new_beat.max(*longest_beat);
        }
    }

    /// Joins the tablet's space, or changes its selection.
    #[track_caller]
    pub fn select(&mut self, tablet: Tablet, types: &[&str]) {
        self.try_select(tablet, types.iter().map(|name| type_name(name)).collect()).expect("the selection is taken");
    }

    /// [`World::select`], for any selection and a disk that may fail.
    pub fn try_select(&mut self, tablet: Tablet, selection: Selection) -> Result<()> {
        self.try_choose(tablet, Chosen { types: selection, on_demand: BTreeSet::new() })
    }

    /// [`World::select`], with further types on demand.
    #[track_caller]
    pub fn select_with_on_demand(&mut self, tablet: Tablet, types: &[&str], on_demand: &[&str]) {
        let [types, on_demand] = [types, on_demand].map(|names| names.iter().map(|name| type_name(name)));
        let chosen = Chosen { types: types.collect(), on_demand: on_demand.collect() };
        self.try_choose(tablet, chosen).expect("the selection is taken");
    }

    pub(crate) fn try_choose(&mut self, tablet: Tablet, selection: Chosen) -> Result<()> {
        let Chosen { types, on_demand } = selection.clone();
        let result =
            self.call(tablet, |replica, now| replica.select_with_on_demand(tablet.space, types, on_demand, now));
        self.trace(tablet.host, format_args!("SELECT in {:?} {selection:?}: {result:?}", tablet.space));
        let machine = &self.machines[tablet.host.0];
        if result.is_err() && (machine.fails_syncs || machine.disk.has_crashed()) {
            self.apps.entry(tablet).and_modify(|app| app.in_doubt.push(selection.clone()));
        }
        let commit = result?;
        let saved_at_join = self.record.saved.len();
        let app = self.apps.entry(tablet).or_insert_with(|| App { saved_at_join, ..App::default() });
        app.selections.push((Some(commit), selection));
        for call in app.syncs.values_mut() {
            call.same_selection = false;
        }
        self.check_device_now(tablet);
        Ok(())
    }

    /// Creates an object with a small JSON value.
    #[track_caller]
    pub fn create(&mut self, tablet: Tablet, ty: &str) -> Written {
        self.try_create(tablet, ty, None).expect("the write is taken")
    }

    /// Creates an object of so many opaque bytes, or else with a small JSON value.
    pub fn try_create(&mut self, tablet: Tablet, ty: &str, bytes: Option<usize>) -> Result<Written> {
        let body = self.invent(bytes);
        self.write(tablet, Target::Create(type_name(ty)), body)
    }

    /// Patches an object at its held heads.
    #[track_caller]
    pub fn edit(&mut self, tablet: Tablet, object: TreeId) -> ChangeId {
        let body = self.invent(None);
        self.write(tablet, Target::Append { object, parents: None }, body).expect("the write is taken").change
    }

    /// Gives an object this merge patch, at one `parent` or else at its held heads.
    #[track_caller]
    pub fn patch(&mut self, tablet: Tablet, object: TreeId, parent: Option<ChangeId>, json: String) -> ChangeId {
        self.patch_on(tablet, object, parent.map(Heads::one), json).change
    }

    /// [`World::patch`], with any number of parents.
    #[track_caller]
    pub fn patch_on(&mut self, tablet: Tablet, object: TreeId, parents: Option<Heads>, json: String) -> Written {
        self.write(tablet, Target::Append { object, parents }, Body::Patch(json.into())).expect("the write is taken")
    }

    /// Writes a patch, or without one a tombstone, where that may fail.
    pub fn try_patch(&mut self, tablet: Tablet, target: Target, json: Option<String>) -> Result<Written> {
        self.write(tablet, target, json.map_or(Body::Tombstone, |json| Body::Patch(json.into())))
    }

    /// Gives an object the opaque payload of an `earlier` change again.
    #[track_caller]
    pub fn repeat(&mut self, tablet: Tablet, earlier: &Written) -> ChangeId {
        let body = Body::Opaque(self.record.changes[&earlier.change].payload.clone().unwrap_or_default());
        let target = Target::Append { object: earlier.object, parents: None };
        self.write(tablet, target, body).expect("the write is taken").change
    }

    /// Makes a change whose one parent is `earlier`, whatever the object's heads are.
    #[track_caller]
    pub fn fork(&mut self, tablet: Tablet, earlier: &Written) -> ChangeId {
        let (body, parents) = (self.invent(None), Some(Heads::one(earlier.change)));
        self.write(tablet, Target::Append { object: earlier.object, parents }, body).expect("the write is taken").change
    }

    /// Content that no other change has.
    pub(crate) fn invent(&mut self, opaque_bytes: Option<usize>) -> Body {
        let Some(len) = opaque_bytes else {
            let (field, value) = (self.random.random_range(0..3), self.random.next_u64());
            return Body::Patch(format!(r#"{{"field{field}":"{value:x}"}}"#).into());
        };
        let mut bytes = vec![0; len];
        self.random.fill_bytes(&mut bytes);
        Body::Opaque(bytes.into())
    }

    pub(crate) fn write(&mut self, tablet: Tablet, target: Target, body: Body) -> Result<Written> {
        let ty = match &target {
            Target::Create(ty) => ty.clone(),
            Target::Append { object, .. } => self.record.trees[object].ty.clone(),
            Target::After(_) => panic!("one edit at a time"),
        };
        let time_ms = self.time_ms(tablet);
        let result = self.call(tablet, |replica, now| {
            let (content, payload) = body.stage(replica)?;
            let is_skipped = matches!(target, Target::Append { object, .. }
                if replica.entry(tablet.space, object).is_ok_and(|entry| entry.state == State::Skipped));
            let (commit, mut written) = replica.write(tablet.space, vec![Edit { target, content }], time_ms, now)?;
            assert!(!is_skipped, "a write to a skipped object was taken: {written:?}");
            Ok((commit, written.pop().expect("one change for one edit"), payload))
        });
        self.note_write(tablet, &ty, result)
    }

    /// What the wall clock of a machine says.
    pub fn time_ms(&self, host: impl Into<Host>) -> u64 {
        self.machines[host.into().0].wall_clock_ms + self.now.as_millis() as u64
    }

    pub(crate) fn note_write(
        &mut self,
        tablet: Tablet,
        ty: &TypeName,
        made: Result<(Commit, Written, Bytes)>,
    ) -> Result<Written> {
        let outcome = made.as_ref().map(|(commit, written, payload)| (commit, written, payload.len()));
        self.trace(tablet.host, format_args!("WRITE {ty:?} in {:?}: {outcome:?}", tablet.space));
        let (commit, written, payload) = made?;
        let app = self.apps.get_mut(&tablet).expect("only a device that has joined can write");
        assert!(app.may_create(ty), "a write to the unselected {ty:?} was taken");
        app.unsynced.push((commit, written.change));
        self.record.add(tablet, ty, (written.object, written.change, written.parents.clone()), Some(payload));
        if let Some(Ok(entry)) = self.try_replica(tablet.host).map(|it| it.entry(tablet.space, written.object)) {
            self.record.note_period(written.object, &entry.period);
        }
        Ok(written)
    }

    /// Whether some node has called the change saved, or shown it.
    pub fn is_saved(&self, change: ChangeId) -> bool {
        self.record.changes[&change].saved.is_some()
    }

    /// Runs until a change is saved, and returns how long that took.
    #[track_caller]
    pub fn wait_saved(&mut self, change: ChangeId) -> std::time::Duration {
        self.wait_until(&format!("{change:?} is saved"), secs(60), |world| world.is_saved(change))
    }

    /// Calls `sync`. What it promises is checked when it ends.
    pub fn start_sync(&mut self, tablet: Tablet) -> Result<SyncToken> {
        let token = self.call(tablet, |replica, now| replica.sync(tablet.space, now))?;
        self.note_sync(tablet, token);
        Ok(token)
    }

    /// Has a sync checked when it ends, against what is saved now. One that is known already stays as it is.
    pub(crate) fn note_sync(&mut self, tablet: Tablet, token: SyncToken) {
        self.trace(tablet.host, format_args!("SYNC in {:?}: {token:?}", tablet.space));
        let unsaved = self.record.owed().filter(|(_, change)| change.author == tablet).map(|(id, _)| *id).collect();
        let call = SyncCall { saved: self.record.saved.len(), unsaved, same_selection: true };
        self.apps.entry(tablet).and_modify(|app| _ = app.syncs.entry(token).or_insert(call));
    }

    /// Whether a `sync` has ended.
    pub fn has_synced(&self, tablet: Tablet, token: SyncToken) -> bool {
        !self.apps[&tablet].syncs.contains_key(&token)
    }

    /// The object whose lost payload has last held up a `sync` of the tablet's.
    pub fn sync_stuck_on(&self, tablet: Tablet) -> Option<TreeId> {
        self.apps[&tablet].stuck_on
    }

    /// Calls `sync`, and returns how long it took to end, if that was within `limit`.
    pub fn try_sync(&mut self, tablet: Tablet, limit: std::time::Duration) -> Option<std::time::Duration> {
        let token = self.start_sync(tablet).expect("the tablet has joined");
        self.run_until(limit, |world| world.has_synced(tablet, token))
    }

    /// Calls `sync`, and returns how long it took to end.
    #[track_caller]
    pub fn sync(&mut self, tablet: Tablet) -> std::time::Duration {
        let took = self.try_sync(tablet, secs(120));
        assert!(took.is_some(), "the sync of {} did not end\n{}", self.name(tablet), self.describe());
        took.unwrap_or_default()
    }

    /// A tablet's status.
    #[track_caller]
    pub fn status(&self, tablet: Tablet) -> Status {
        self.replica(tablet).status(tablet.space, self.clock(tablet)).expect("the tablet has joined")
    }

    /// The known heads of an object on a tablet; empty if it has no entry.
    pub fn heads(&self, tablet: Tablet, object: TreeId) -> Heads {
        self.replica(tablet).entry(tablet.space, object).map(|entry| entry.heads).unwrap_or_default()
    }

    /// Every object that a tablet lists.
    pub fn list(&self, tablet: Tablet) -> Result<Vec<Entry>> {
        let (mut entries, mut after) = (Vec::new(), None);
        loop {
            let page = self.replica(tablet).list(tablet.space, &Filter::default(), after, 1000)?;
            entries.extend(page.items);
            after = page.next;
            if after.is_none() {
                return Ok(entries);
            }
        }
    }

    pub(crate) fn tablets_on(&self, host: Host) -> Vec<Tablet> {
        self.spaces
            .iter()
            .map(|&space| Tablet { host, space })
            .filter(|tablet| self.apps.contains_key(tablet))
            .collect()
    }

    /// Finds out what a device kept through a restart, and checks that it kept what it had to.
    pub(crate) fn restart_apps(&mut self, host: Host) {
        for tablet in self.tablets_on(host) {
            let kept = self.replica(host).status(tablet.space, self.clock(host)).ok();
            let kept = kept.map(|status| Chosen { types: status.selection, on_demand: status.on_demand });
            let durable = self.replica(host).durable();
            let app = self.apps.get_mut(&tablet).expect("it was just listed");
            let allowed = match &kept {
                Some(kept) if app.in_doubt.contains(kept) => true,
                // After a restore from a copy, there is nothing to go by.
                Some(kept) => app.selections.is_empty() || app.selections.iter().any(|(_, made)| made == kept),
                None => app.selections.iter().all(|(commit, _)| commit.is_some()),
            };
            let machine = &self.machines[host.0];
            assert!(allowed || machine.is_corrupted(), "{} has the selection {kept:?} after {app:?}", machine.name);
            // Opening makes all that it finds durable, unless that fsync fails too.
            let place = app.selections.iter().rposition(|(_, made)| Some(made) == kept.as_ref());
            let selections = match place.filter(|at| machine.fails_syncs && app.selections[*at].0 > Some(durable)) {
                Some(unsynced) => app.selections[..=unsynced].to_vec(),
                None => Vec::from_iter(kept.map(|selection| (None, selection))),
            };
            let App { saved_at_join, synced, last_member_edit, .. } = *app;
            let seen = std::mem::take(&mut app.seen);
            let expired = std::mem::take(&mut app.expired);
            *app = App { selections, saved_at_join, synced, seen, last_member_edit, expired, ..App::default() };
            self.check_has_saved(tablet, synced, false, "a sync that ended before its restart");
            self.check_device_now(tablet);
        }
    }

    /// The objects that events have named since the last call. `None` at the first call after the tablet's start.
    pub fn take_changed(&mut self, tablet: Tablet) -> Option<BTreeSet<TreeId>> {
        self.apps.get_mut(&tablet)?.told.replace(BTreeSet::new())
    }

    /// A waiting `sync` owes nothing more for changes that have been refused, even if a retry makes them unsaved again.
    pub(crate) fn release_syncs_from(&mut self, tablet: Tablet, refused: &[ChangeId]) {
        let calls = self.apps.get_mut(&tablet).into_iter().flat_map(|app| app.syncs.values_mut());
        for call in calls {
            call.unsaved.retain(|change| !refused.contains(change));
        }
    }

    pub(crate) fn tell_app(&mut self, host: Host, event: Event) {
        match event {
            Event::Progress { space } => self.check_no_mismatch(Tablet { host, space }),
            _ => self.trace(host, format_args!("{event:?}")),
        }
        if let Event::Changed { space, objects, .. } = &event {
            let app = self.apps.get_mut(&Tablet { host, space: *space });
            if let Some(told) = app.and_then(|app| app.told.as_mut()) {
                told.extend(objects);
            }
        }
        match event {
            Event::Durable(durable) => {
                for tablet in self.tablets_on(host) {
                    self.note_durable(tablet, durable);
                }
            }
            Event::Changed { space, objects, .. } if self.options.check_each_step => {
                for object in objects {
                    self.check_object(Tablet { host, space }, object);
                }
            }
            Event::Saved { change, .. } => self.note_saved(change, host),
            Event::ContentSynced { space, token } => {
                let tablet = Tablet { host, space };
                let call = &self.apps[&tablet].syncs[&token];
                let open = call.unsaved.iter().find(|change| !self.is_decided(**change));
                assert!(open.is_none(), "a sync on {} ended before its own {open:?} was saved", self.name(host));
                if call.same_selection {
                    self.check_has_saved(tablet, call.saved, true, "a sync that has ended");
                }
            }
            Event::Synced { space, token } | Event::SyncDenied { space, token, .. } => {
                let tablet = Tablet { host, space };
                let sync = self.apps.get_mut(&tablet).and_then(|app| app.syncs.remove(&token));
                let SyncCall { saved, .. } = sync.expect("a sync ends once");
                if matches!(event, Event::Synced { .. }) {
                    self.check_has_saved(tablet, saved, false, "a sync that has ended");
                    self.check_batches_on(tablet);
                    self.apps.entry(tablet).and_modify(|app| app.synced = app.synced.max(saved));
                } else {
                    self.check_denial(tablet);
                }
            }
            Event::SyncStuck { space, object, .. } => {
                self.apps.entry(Tablet { host, space }).and_modify(|app| app.stuck_on = Some(object));
            }
            Event::EmptyPut { space, commit, object, change, parents } => {
                self.note_empty_put(Tablet { host, space }, commit, Written { object, change, parents });
            }
            Event::Barrier { space } => self.check_fetches(Tablet { host, space }),
            Event::Refused { space, change, .. } => {
                // Its lost parent can have come back, and put it in the outbox again, before the sync's end is durable.
                if self.record.is_restored() {
                    self.release_syncs_from(Tablet { host, space }, &[change]);
                }
                self.note_refused(change);
            }
            Event::Dropped { object, .. } => self.note_saved(object.erased_head(), host),
            Event::StorageFailed { .. }
            | Event::Erasure { .. }
            | Event::Proposals { .. }
            | Event::Changed { .. }
            | Event::Progress { .. }
            | Event::Left { .. } => {}
        }
    }

    fn note_durable(&mut self, tablet: Tablet, durable: Commit) {
        let Some(app) = self.apps.get_mut(&tablet) else { return };
        for (_, change) in app.unsynced.extract_if(.., |(commit, _)| *commit <= durable) {
            self.record.changes.entry(change).and_modify(|change| change.required = true);
        }
        if let Some(last) = app.selections.iter().rposition(|(commit, _)| *commit <= Some(durable)) {
            app.selections.drain(..last);
            app.selections[0].0 = None;
        }
    }
}
