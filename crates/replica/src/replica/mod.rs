//! The replica itself: opening it, and the calls that choose what it keeps and wait for the cluster.

mod agenda;
mod bundles;
mod drive;
mod heal;
mod leave;
mod proposals;
mod reads;
mod relaying;
mod wiping;
mod writes;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use instep_disk::Disk;
use instep_model::{ClusterMap, Selection, SpaceId, TreeId, TypeName, limits::TYPES_PER_SPACE};
use instep_store::device::Store;
use instep_wire::{Now, limits::CHANNELS};
use rand::{Rng, SeedableRng, rngs::StdRng};

pub use self::relaying::Relayed;
use self::{agenda::Agenda, leave::Leaving};
use crate::{
    Barrier, Commit, Config, Error, LargeWrite, Pace, Passage, Result, SyncToken,
    core::{Core, DiskRoom, Reserve},
    meta::{self, Joined, Table, undamaged},
    outbox::{Work, decode_record},
    pouch::Pouch,
    read::LongHistories,
    scrub::Scrub,
    space::Space,
    trees::Log,
    upgrade,
    value::Memos,
};

/// One device. It is `Send` and `Sync`, and reads take `&self`.
#[derive(Debug)]
pub struct Replica {
    core: Core,
    spaces: BTreeMap<SpaceId, Space>,
    /// Those of the spaces in which anything has been shared.
    pouches: BTreeMap<SpaceId, Pouch>,
    long_histories: LongHistories,
    memos: Memos,
    leavings: Vec<Leaving>,
    /// The spaces that have been left, and whose last records wait for disk space to be removed.
    uncleared: BTreeSet<SpaceId>,
    scrub: Scrub,
    wiping: wiping::Wiping,
    agenda: Agenda,
    /// Whether there has been input since the spaces last took their turn.
    stirred: bool,
    /// Whether an inbox has work for the next slice.
    is_applying: bool,
    /// The last space whose inbox had a slice.
    last_served: SpaceId,
    /// Whether the map is the cluster file's, and so may have yet to come into force.
    is_map_from_file: bool,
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
        let reserve = Reserve::open(disk);
        let mut store = Store::open(Arc::new(reserve.clone()), store_config).map_err(|error| match error {
            instep_store::Error::Damaged(_) => Error::Storage(io::Error::other(error)),
            _ => error.into(),
        })?;
        store.trust_writers_to_wait();
        let stored = |key| Ok::<_, Error>(undamaged(store.meta(key))?.flatten());
        if let Some(format) = stored(meta::FORMAT_KEY)?.filter(|format| !meta::is_known_format(format)) {
            return Err(Error::Storage(io::Error::other(format!("the folder has the unknown format {format:?}"))));
        }
        let learnt = stored(meta::MAP_KEY)?.and_then(|map| meta::decode::<ClusterMap>(&map).ok());
        let learnt = learnt.filter(|map| map.updates(&config.map));
        let is_map_from_file = learnt.is_none();
        config.map = learnt.unwrap_or(config.map);
        let lacks_owner = meta::check_owner(&store, config.key.id())?;
        let scrub = Scrub::new(now, config.scrub_pause);
        let mut core = Core::open(reserve, store, config, (seed, rng), now)?;
        if lacks_owner {
            // A full disk must still open. The outbox keeps other authors' writes back even without the mark.
            core.commit_blocking(|core| meta::put_identity(&mut core.store, core.config.key.id())).ok();
        }
        let mut spaces = BTreeMap::new();
        for (id, joined) in joined_spaces(&core.store)? {
            let mut space = Space::new(&core, id, joined);
            undamaged(space.load(&mut core))?;
            spaces.insert(id, space);
        }
        let mut replica = Self {
            pouches: Pouch::open_all(&core),
            core,
            spaces,
            long_histories: LongHistories::default(),
            memos: Memos::default(),
            leavings: Vec::new(),
            uncleared: BTreeSet::new(),
            scrub,
            wiping: Default::default(),
            agenda: Agenda::default(),
            stirred: true,
            is_applying: false,
            last_served: SpaceId::default(),
            is_map_from_file,
        };
        replica.finish_leaving();
        replica.remove_stranded_payloads();
        replica.wipe_earlier_outbox();
        replica.heal();
        Ok(replica)
    }

    /// Makes every commit durable, blocking. For a clean shutdown; dropping the replica without it is a crash.
    pub fn flush(&mut self) -> Result<()> {
        self.stirred = true;
        for space in self.spaces.values_mut() {
            let local = space.local_mut();
            local.store_all_verdicts(&mut self.core);
            while local.trees().has_untold_expiries() && local.tell_of_expiries(&mut self.core).is_ok() {}
        }
        Ok(self.core.store.sync()?)
    }

    /// Whether so much waits in memory for a slow disk that a write should pause until one of the replica's jobs has ended.
    pub fn is_overflowing(&self) -> bool {
        self.core.store.is_overflowing() && self.core.check_disk().is_ok()
    }

    /// Fails while fsyncs hang. Ask before a [`crate::Stager`] is given large content, whose own fsync would hang too.
    /// Keep what it gives until that content is filed, so that a disk which hangs meanwhile is noticed.
    pub fn begin_large_write(&mut self, now: Now) -> Result<LargeWrite> {
        self.stir(now);
        self.core.check_disk_answers()?;
        Ok(self.core.watch_large_write())
    }

    /// Has the next `poll` tell of an fsync that has ended, without the slice of work that a `tick` would do first.
    pub fn collect_fsync(&mut self) {
        self.stirred = true;
    }

    /// Joins a space or changes its selection. No type is on demand afterwards.
    pub fn select(&mut self, space: SpaceId, selection: Selection, now: Now) -> Result<Commit> {
        self.select_with_on_demand(space, selection, BTreeSet::new(), now)
    }

    /// [`Replica::select`], with further types of which only the pinned objects and those with queued writes are kept.
    pub fn select_with_on_demand(
        &mut self,
        space: SpaceId,
        selection: Selection,
        on_demand: BTreeSet<TypeName>,
        now: Now,
    ) -> Result<Commit> {
        self.stir(now);
        if matches!(&selection, Selection::Only(types) if types.len() + on_demand.len() > TYPES_PER_SPACE) {
            return Err(Error::TooLarge(format!("at most {TYPES_PER_SPACE} types can be selected")));
        }
        if let Some(ty) = on_demand.iter().find(|ty| selection.contains(ty)) {
            let advice = "name the types to keep in full, and leave it out";
            return Err(Error::Invalid(format!("the type {ty:?} cannot be both selected and on demand: {advice}")));
        }
        if self.spaces.contains_key(&space) {
            let (space, core) = self.enter(space, now)?;
            return space.select(core, selection, on_demand);
        }
        if self.spaces.len() >= CHANNELS {
            return Err(Error::TooLarge(format!("a device can join at most {CHANNELS} spaces")));
        }
        let joined = Joined { selection, index_complete: false, on_demand };
        let (commit, ()) = self.core.transact(|core| {
            meta::put_identity(&mut core.store, core.config.key.id())?;
            leave::remove_long_tables(&mut core.store, space)?;
            Log::of_device(core).note_joining(&mut core.store, space)?;
            Table::ProvenEra.put(&mut core.store, space, &[], &0u64)?;
            Table::Spaces.put(&mut core.store, space, &[], &joined)
        })?;
        let mut joined = Space::new(&self.core, space, joined);
        // If damage took the space's record, its outbox may still be there.
        joined.load(&mut self.core).ok();
        self.spaces.insert(space, joined);
        self.agenda.stir(space);
        Ok(commit)
    }

    /// How freely the device uses its link.
    pub fn pace(&self) -> Pace {
        self.core.pace
    }

    /// Changes the pace. All connections end, which stops what is on its way. Each space then subscribes with the new beat.
    pub fn set_pace(&mut self, pace: Pace, now: Now) -> Result<Commit> {
        self.stir(now);
        if pace == self.core.pace {
            return Ok(self.core.hurry());
        }
        let (commit, ()) =
            self.core.transact(|core| Ok(core.store.put_meta(meta::PACE_KEY, &instep_wire::encode(&pace))?))?;
        self.core.pace = pace;
        self.core.net().close_all("the pace has changed");
        self.wake_afresh(now);
        Ok(commit)
    }

    /// Keeps, or stops keeping, one object whatever the selection.
    pub fn pin(&mut self, space: SpaceId, object: TreeId, pinned: bool, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(space, now)?;
        if pinned { space.pin(core, object) } else { space.unpin(core, object) }
    }

    /// Whether the object has a pin that a power cut may undo, or that ends once its writes are saved.
    pub fn has_passing_pin(&self, space: SpaceId, object: TreeId) -> Result<bool> {
        let pins = self.space(space)?.local().trees().pins();
        Ok(pins.is_unconfirmed(object, self.durable()) || pins.is_for_writes(object))
    }

    /// Moves a pending object to the front of the queue; [`crate::Event::Changed`] tells when it has come. A skipped
    /// object has to be pinned first. Its large payloads then travel both ways even if the pace is thrifty.
    pub fn want(&mut self, space: SpaceId, object: TreeId, now: Now) -> Result<()> {
        let (space, core) = self.enter(space, now)?;
        space.want(core, object)
    }

    /// Asks a node for a read barrier. Calls that come together share one, and it outlasts reconnections. While the device is
    /// behind, it also fetches the `object` ahead of the feed.
    pub fn ask_barrier(&mut self, space: SpaceId, object: Option<TreeId>, now: Now) -> Result<Barrier> {
        let (space, core) = self.enter(space, now)?;
        Ok(space.ask_barrier(core, object))
    }

    /// Whether an object has passed a barrier. It does not wait for the other types. [`crate::Event::Barrier`] tells when to look again.
    pub fn passage(&self, space: SpaceId, barrier: Barrier, object: TreeId) -> Result<Passage> {
        Ok(self.space(space)?.passage(&self.core, barrier, object))
    }

    /// Whether an object's held history has all these changes, whatever has followed them.
    pub fn holds(&self, space: SpaceId, object: TreeId, changes: &instep_model::Heads) -> Result<bool> {
        self.space(space)?.local().holds(&self.core, object, changes)
    }

    /// Asks for [`crate::Event::ContentSynced`] and [`crate::Event::Synced`]. It outlasts reconnections, and ends while
    /// writes go on.
    pub fn sync(&mut self, space: SpaceId, now: Now) -> Result<SyncToken> {
        let (space, core) = self.enter(space, now)?;
        space.sync(core)
    }

    /// While a sync `is_watched`, nothing is applied past its end, and so no other sync of the space ends later.
    pub fn watch_sync(&mut self, space: SpaceId, token: SyncToken, is_watched: bool, now: Now) -> Result<()> {
        self.enter(space, now)?.0.syncs_mut().watch(token, is_watched);
        Ok(())
    }

    /// While the device `is_closing`, nothing is applied past the end of a sync of the space, but for a further sync.
    pub fn end_on_sync(&mut self, space: SpaceId, is_closing: bool, now: Now) -> Result<()> {
        self.enter(space, now)?.0.syncs_mut().end_on_sync(is_closing);
        Ok(())
    }

    /// Forgets a `sync` that nobody waits for any more.
    pub fn cancel_sync(&mut self, space: SpaceId, token: SyncToken) {
        if let Some(space) = self.spaces.get_mut(&space) {
            space.syncs_mut().cancel(token);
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

    /// The newest cluster map that the replica knows.
    pub fn map(&self) -> &ClusterMap {
        &self.core.config.map
    }

    /// Asks for all commits so far to be fsynced without delay.
    pub fn make_durable(&mut self, now: Now) -> Commit {
        self.stir(now);
        self.core.hurry()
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
    pub fn outbox_work(&self, space: SpaceId) -> Result<Work> {
        Ok(self.space(space)?.local().outbox().work)
    }

    /// How many turns the spaces have taken, for tests that count work.
    #[doc(hidden)]
    pub fn turns(&self) -> u64 {
        self.agenda.turns
    }

    fn stir(&mut self, now: Now) {
        self.core.clock.now = self.core.clock.now.max(now);
        self.stirred = true;
    }

    fn space(&self, id: SpaceId) -> Result<&Space> {
        self.spaces.get(&id).ok_or(Error::NotJoined(id))
    }

    fn enter(&mut self, id: SpaceId, now: Now) -> Result<(&mut Space, &mut Core)> {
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
            spaces.extend(Table::space_of(&key).zip(upgrade::joined(&value).ok()));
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
        spaces.insert(id, Joined { selection, index_complete: false, on_demand: BTreeSet::new() });
    }
    Ok(spaces)
}
