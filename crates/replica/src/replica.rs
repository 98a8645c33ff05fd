//! The replica itself: opening it, and the calls with which an application changes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use instep_disk::Disk;
use instep_model::{ChangeId, ClusterMap, Selection, SpaceId, TreeId, limits::TYPES_PER_SPACE};
use instep_payload::{Fetcher, Files};
use instep_store::device::Store;
use instep_wire::{Now, limits::CHANNELS};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    Commit, Config, Edit, Error, LongWrite, Result, Stager, Stored, SyncToken, Written,
    agenda::Agenda,
    core::{Clock, Core, DiskRoom},
    heal::Scrub,
    leave::Leaving,
    meta::{self, Joined, Table, undamaged},
    outbox::decode_record,
    space::Space,
};

/// One device. It is `Send` and `Sync`, and reads take `&self`.
#[derive(Debug)]
pub struct Replica {
    pub(crate) core: Core,
    pub(crate) spaces: BTreeMap<SpaceId, Space>,
    pub(crate) leavings: Vec<Leaving>,
    pub(crate) scrub: Scrub,
    pub(crate) agenda: Agenda,
    /// Whether there has been input since the spaces last took their turn.
    pub(crate) stirred: bool,
    /// Whether an inbox has work for the next slice.
    pub(crate) is_applying: bool,
    /// The last space whose inbox had a slice.
    pub(crate) last_served: SpaceId,
}

impl Replica {
    /// Opens or makes the replica on `disk`, and takes its lock. `seed` must be fresh and random for each call.
    pub fn open(disk: Arc<dyn Disk>, mut config: Config, seed: u64, now: Now) -> Result<Self> {
        // No node can be told of a longer one, and sums with it must not overflow.
        config.beat = config.beat.min(Duration::from_millis(u32::MAX.into()));
        crate::rebuild::check_finished(&*disk)?;
        let mut rng = StdRng::seed_from_u64(seed);
        let mut store_config = instep_store::Config::device(rng.random());
        let usual = store_config.overlay_bytes.min(DiskRoom::most_overlay_bytes(disk.room()));
        store_config.overlay_bytes = config.overlay_bytes.unwrap_or(usual);
        let mut store = Store::open(disk.clone(), store_config).map_err(|error| match error {
            instep_store::Error::Damaged(_) => Error::Storage(io::Error::other(error)),
            _ => error.into(),
        })?;
        store.trust_writers_to_wait();
        let stored = |key| Ok::<_, Error>(undamaged(store.meta(key))?.flatten());
        if let Some(format) = stored(meta::FORMAT_KEY)?.filter(|format| !meta::is_known_format(format)) {
            return Err(Error::Storage(io::Error::other(format!("the folder has the unknown format {format:?}"))));
        }
        if let Some(map) = stored(meta::MAP_KEY)?.and_then(|map| meta::decode::<ClusterMap>(&map).ok())
            && map.version > config.map.version
            && map.is_signed_by(&config.map.admin)
        {
            config.map = map;
        }
        meta::claim(&mut store, config.key.id())?;
        let room = DiskRoom::new(disk.clone(), config.reserve_bytes);
        let files = Files::open_on_device(disk, seed)?;
        let scrub = Scrub::new(now, config.scrub_pause);
        let nonces = Arc::new(StdRng::from_rng(&mut rng).into());
        let mut core = Core {
            stager: Stager { files: files.clone(), key: config.key.clone(), nonces },
            config,
            store,
            fetcher: Fetcher::new(files.clone()),
            files,
            lost_payloads: Default::default(),
            lately_saved: Default::default(),
            long_histories: Default::default(),
            checkpoints: Default::default(),
            waists: Default::default(),
            links: Default::default(),
            clock: Clock { now, wake_at: Some(now) },
            salt: rng.random(),
            rng,
            channels: BTreeMap::new(),
            last_channel: 0,
            durability: Default::default(),
            room,
            catching_up_until: Now::ZERO,
            outputs: Default::default(),
        };
        let mut spaces = BTreeMap::new();
        for (id, joined) in joined_spaces(&core.store)? {
            let mut space = Space::new(&core, id, joined);
            space.must_reload = undamaged(space.load(&mut core))?.is_none();
            spaces.insert(id, space);
        }
        let mut replica = Self {
            core,
            spaces,
            leavings: Vec::new(),
            scrub,
            agenda: Agenda::default(),
            stirred: true,
            is_applying: false,
            last_served: SpaceId::default(),
        };
        replica.finish_leaving();
        replica.remove_stranded_payloads();
        replica.heal();
        Ok(replica)
    }

    /// Makes every commit durable, blocking. For a clean shutdown; dropping the replica without it is a crash.
    pub fn flush(&mut self) -> Result<()> {
        self.stirred = true;
        self.spaces.values_mut().for_each(|space| space.store_all_verdicts(&mut self.core));
        Ok(self.core.store.sync()?)
    }

    /// Whether so much waits in memory for a slow disk that a write should pause until one of the replica's jobs has ended.
    pub fn is_overflowing(&self) -> bool {
        self.core.store.is_overflowing() && self.core.check_disk().is_ok()
    }

    /// Fails while fsyncs hang. Ask before a [`Stager`] is given large content, whose own fsync would hang too.
    pub fn check_disk_answers(&self) -> Result<()> {
        self.core.check_disk_answers()
    }

    /// Has the next `poll` tell of an fsync that has ended, without the slice of work that a `tick` would do first.
    pub fn collect_fsync(&mut self) {
        self.stirred = true;
    }

    /// Joins a space or changes its selection.
    pub fn select(&mut self, space: SpaceId, selection: Selection, now: Now) -> Result<Commit> {
        self.stir(now);
        if matches!(&selection, Selection::Only(types) if types.len() > TYPES_PER_SPACE) {
            return Err(Error::TooLarge(format!("at most {TYPES_PER_SPACE} types can be selected")));
        }
        if self.spaces.contains_key(&space) {
            let (space, core) = self.enter(space, now)?;
            return space.select(core, selection);
        }
        if self.spaces.len() >= CHANNELS {
            return Err(Error::TooLarge(format!("a device can join at most {CHANNELS} spaces")));
        }
        let joined = Joined { selection, index_complete: false };
        let (commit, ()) = self.core.transact(|core| {
            meta::put_identity(&mut core.store, core.config.key.id())?;
            Table::ProvenEra.put(&mut core.store, space, &[], &0u64)?;
            Table::Spaces.put(&mut core.store, space, &[], &joined)
        })?;
        let mut joined = Space::new(&self.core, space, joined);
        // If damage took the space's record, its outbox may still be there.
        joined.must_reload = joined.load(&mut self.core).is_err();
        self.spaces.insert(space, joined);
        self.agenda.stir(space);
        Ok(commit)
    }

    /// Makes all of these changes, or none, and has the cluster save them as one batch. They are readable at once, and offered once the commit is durable.
    /// `time_ms` is the wall clock, which is recorded and decides nothing.
    pub fn write(
        &mut self,
        space: SpaceId,
        edits: Vec<Edit>,
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, core) = self.enter(space, now)?;
        space.write(core, edits, time_ms)
    }

    /// Begins a write that is too long for one call of [`Replica::write`]. Add to it, call [`Replica::store_slice`]
    /// until all is stored, and repeat that as needed; then call [`Replica::finish_write`].
    pub fn begin_write(&mut self, space: SpaceId, now: Now) -> Result<LongWrite> {
        let (space, core) = self.enter(space, now)?;
        space.begin_write(core)
    }

    /// Stores a little of what has been added to `write`.
    pub fn store_slice(&mut self, write: &mut LongWrite, now: Now) -> Result<Stored> {
        let (space, core) = self.enter(write.space, now)?;
        space.store_slice(core, write)
    }

    /// [`Replica::write`], of `edits` and all of `write` together. It returns the changes for `edits`.
    pub fn finish_write(
        &mut self,
        write: LongWrite,
        edits: Vec<Edit>,
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, core) = self.enter(write.space, now)?;
        space.finish_write(core, write, edits, time_ms)
    }

    /// Keeps, or stops keeping, one object whatever the selection.
    pub fn pin(&mut self, space: SpaceId, object: TreeId, pinned: bool, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(space, now)?;
        if pinned { space.pin(core, object) } else { space.unpin(core, object) }
    }

    /// Whether the object has a pin that a power cut may undo.
    pub fn has_unconfirmed_pin(&self, space: SpaceId, object: TreeId) -> Result<bool> {
        let is_its_own = |&(pinned, commit): &_| pinned == object && commit > self.durable();
        self.space(space).map(|space| space.pins.has(object) && space.latest_pins.iter().any(is_its_own))
    }

    /// Moves a pending object to the front of the queue; [`crate::Event::Changed`] tells when it has come. A skipped
    /// object has to be pinned, which does this too.
    pub fn want(&mut self, space: SpaceId, object: TreeId, now: Now) -> Result<()> {
        let (space, core) = self.enter(space, now)?;
        let (ty, stub) = space.locate(core, object)?;
        if !space.wants(&ty, object) {
            return Err(Error::NotHeld("the object's type is not selected: select the type, or pin the object"));
        }
        if stub.is_some_and(|stub| !stub.is_present()) {
            space.want(core, &ty, object);
        }
        Ok(())
    }

    /// Asks for [`crate::Event::ContentSynced`] and [`crate::Event::Synced`]. It outlasts reconnections, and ends while
    /// writes go on.
    pub fn sync(&mut self, space: SpaceId, now: Now) -> Result<SyncToken> {
        let (space, core) = self.enter(space, now)?;
        space.sync(core)
    }

    /// While a sync `is_watched`, nothing is applied past its end, and so no other sync of the space ends later.
    pub fn watch_sync(&mut self, space: SpaceId, token: SyncToken, is_watched: bool, now: Now) -> Result<()> {
        let watched = &mut self.enter(space, now)?.0.syncs.aftermath.watched;
        if is_watched {
            watched.insert(token)
        } else {
            watched.remove(&token)
        };
        Ok(())
    }

    /// While the device `is_closing`, nothing is applied past the end of a sync of the space, but for a further sync.
    pub fn end_on_sync(&mut self, space: SpaceId, is_closing: bool, now: Now) -> Result<()> {
        self.enter(space, now)?.0.syncs.aftermath.is_final = is_closing;
        Ok(())
    }

    /// Forgets a `sync` that nobody waits for any more.
    pub fn cancel_sync(&mut self, space: SpaceId, token: SyncToken) {
        if let Some(space) = self.spaces.get_mut(&space) {
            space.syncs.cancel(token);
            // The feed may have been paused for it.
            self.core.clock.again();
        }
    }

    /// Drops every cursor and subscribes anew, so that the index is compared with a node's.
    pub fn forget_cursors(&mut self, now: Now) -> Result<Commit> {
        self.stir(now);
        self.agenda.stir_all();
        let forget = |core: &mut Core| self.spaces.values_mut().try_for_each(|space| space.forget_cursors(core));
        Ok(self.core.transact(forget)?.0)
    }

    /// Takes a refused change off the list, and frees its payload.
    pub fn discard_refused(&mut self, space: SpaceId, change: ChangeId) -> Result<Commit> {
        let (space, core) = self.enter(space, self.core.clock.now)?;
        space.discard_refused(core, change)
    }

    /// What prepares content for `write`.
    pub fn stager(&self) -> Stager {
        self.core.stager.clone()
    }

    /// The newest cluster map that the replica knows.
    pub fn map(&self) -> &ClusterMap {
        &self.core.config.map
    }

    /// The last commit that is durable.
    pub fn durable(&self) -> Commit {
        Commit(self.core.store.synced())
    }

    /// The store, for tests that harm it on purpose.
    #[doc(hidden)]
    pub fn store_mut(&mut self) -> &mut Store {
        self.stirred = true;
        self.agenda.stir_all();
        &mut self.core.store
    }

    /// What a space's outbox has done, for tests that count work.
    #[doc(hidden)]
    pub fn outbox_work(&self, space: SpaceId) -> Result<crate::outbox::Work> {
        Ok(self.space(space)?.outbox.work)
    }

    /// How many turns the spaces have taken, for tests that count work.
    #[doc(hidden)]
    pub fn turns(&self) -> u64 {
        self.agenda.turns
    }

    pub(crate) fn stir(&mut self, now: Now) {
        self.core.clock.now = self.core.clock.now.max(now);
        self.stirred = true;
    }

    pub(crate) fn space(&self, id: SpaceId) -> Result<&Space> {
        self.spaces.get(&id).ok_or(Error::NotJoined(id))
    }

    pub(crate) fn enter(&mut self, id: SpaceId, now: Now) -> Result<(&mut Space, &mut Core)> {
        self.stir(now);
        let space = self.spaces.get_mut(&id).ok_or(Error::NotJoined(id))?;
        self.agenda.keep_awake(id, self.core.clock.now);
        Ok((space, &mut self.core))
    }
}

/// The joined spaces. One whose record is lost to damage goes on with the types that it holds content or writes of.
fn joined_spaces(store: &Store) -> Result<BTreeMap<SpaceId, Joined>> {
    let mut spaces = BTreeMap::new();
    let prefix = [Table::Spaces as u8];
    for entry in store.scan_meta(&prefix, &prefix) {
        if let Some((key, value)) = undamaged(entry)? {
            spaces.extend(Table::space_of(&key).zip(meta::decode(&value).ok()));
        }
    }
    let mut ids = BTreeSet::from_iter(store.spaces());
    for table in [Table::Outbox, Table::Refused] {
        ids.extend(table.spaces(store)?);
    }
    for id in ids.into_iter().filter(|id| !spaces.contains_key(id)).collect::<Vec<_>>() {
        let held = store.types(id).filter(|(_, summary)| summary.present > 0);
        let mut types = BTreeSet::from_iter(held.map(|(ty, _)| ty.clone()));
        for entry in Table::Outbox.scan(store, id) {
            types.extend(decode_record(&entry?.1, id).map(|record| record.ty));
        }
        let selection = types.into_iter().filter(|ty| !ty.is_members()).collect();
        spaces.insert(id, Joined { selection, index_complete: false });
    }
    Ok(spaces)
}
