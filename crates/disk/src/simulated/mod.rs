//! A disk in memory that loses, tears and corrupts on demand, the same way for the same seed.

mod content;
mod misread;

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, ErrorKind},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{Disk, File, Lock, Room, folder_of};
use content::Content;
pub use misread::Misread;
use misread::WeakSpot;

/// A file apart from its names. It lives as long as a name or a handle refers to it.
type Inode = Arc<Mutex<Content>>;
type Names = BTreeMap<String, Inode>;
/// Names set or removed in one atomic step.
type Renaming = Vec<(String, Option<Inode>)>;

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A simulated [`Disk`]. Clones are the same disk: keep one to inject faults with.
///
/// To crash a program, drop it and call [`SimDisk::power_loss`] or [`SimDisk::kill`], then open it again. To crash it in
/// the middle of an operation, call [`SimDisk::crash_after`] first.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

struct State {
    random: SmallRng,
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<Renaming>,
    /// Counts restarts. A handle from before the last one is dead.
    life: u64,
    lock: Weak<()>,
    reads: u64,
    writes: u64,
    written_bytes: u64,
    syncs: u64,
    /// The count of `writes` at which the disk stops answering.
    crash_at: Option<u64>,
    crashed: bool,
    syncs_to_fail: u32,
    refuses_truncation: bool,
    refuses_writes: bool,
    denied_prefix: Option<&'static str>,
    ruined_path: Option<String>,
    capacity_bytes: Option<u64>,
    /// Whether the capacity does not show in [`Disk::room`].
    is_quota: bool,
    copies_on_write: bool,
}

impl SimDisk {
    /// An empty disk whose faults follow from `seed`.
    pub fn new(seed: u64) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(State {
            random: SmallRng::seed_from_u64(seed),
            names: Names::new(),
            durable_names: Names::new(),
            unsynced_names: Vec::new(),
            life: 0,
            lock: Weak::new(),
            reads: 0,
            writes: 0,
            written_bytes: 0,
            syncs: 0,
            crash_at: None,
            crashed: false,
            syncs_to_fail: 0,
            refuses_truncation: false,
            refuses_writes: false,
            denied_prefix: None,
            ruined_path: None,
            capacity_bytes: None,
            is_quota: false,
            copies_on_write: false,
        })))
    }

    /// This disk as the trait object that programs take.
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// How many reads of files there have been.
    pub fn reads(&self) -> u64 {
        locked(&self.0).reads
    }

    /// How many changing operations (writes, syncs, creations, renames, removals) there have been.
    pub fn writes(&self) -> u64 {
        locked(&self.0).writes
    }

    /// How many of them were syncs of a file or a folder.
    pub fn syncs(&self) -> u64 {
        locked(&self.0).syncs
    }

    /// How many bytes have been written.
    pub fn written_bytes(&self) -> u64 {
        locked(&self.0).written_bytes
    }

    /// Lets `writes` more changing operations succeed. The next one fails, as does all else until a restart.
    pub fn crash_after(&self, writes: u64) {
        let mut state = locked(&self.0);
        state.crash_at = Some(state.writes + writes);
    }

    /// Whether the point set by [`SimDisk::crash_after`] was reached.
    pub fn has_crashed(&self) -> bool {
        locked(&self.0).crashed
    }

    /// Restarts as after `kill -9`: handles and the lock are gone; unsynced writes stay, and stay unsynced.
    pub fn kill(&self) {
        let mut state = locked(&self.0);
        state.life += 1;
        state.lock = Weak::new();
        state.crash_at = None;
        state.crashed = false;
    }

    /// Restarts as after a power cut: each unsynced write and name is kept, lost or torn at random.
    pub fn power_loss(&self) {
        self.lose_power(true);
    }

    /// Restarts as after a power cut that loses everything unsynced.
    pub fn lose_unsynced(&self) {
        self.lose_power(false);
    }

    fn lose_power(&self, keep_some: bool) {
        self.kill();
        let state = &mut *locked(&self.0);
        for renaming in std::mem::take(&mut state.unsynced_names) {
            if keep_some && state.random.random() {
                apply(&mut state.durable_names, &renaming);
            }
        }
        // A file may have survived under two names. They must not stay one file.
        for inode in state.durable_names.values_mut() {
            let mut content = locked(inode).clone();
            if keep_some {
                content.sync_partly(&mut state.random);
            }
            content.revert();
            *inode = Arc::new(Mutex::new(content));
        }
        state.names = state.durable_names.clone();
    }

    /// Fails the next `count` syncs of files. What they should have saved stays readable, but may not outlive a power cut.
    pub fn fail_syncs(&self, count: u32) {
        locked(&self.0).syncs_to_fail = count;
    }

    /// Has every truncation find the disk full, as btrfs does at a quota, or ends that.
    pub fn refuse_truncation(&self, refuses: bool) {
        locked(&self.0).refuses_truncation = refuses;
    }

    /// Fails every write to a file from now on, as on flash that has worn out. Reads and syncs go on.
    pub fn wear_out(&self) {
        locked(&self.0).refuses_writes = true;
    }

    /// Lets no file be made or moved under this prefix, as in a folder of another user, or ends that.
    pub fn deny_new_names(&self, prefix: Option<&'static str>) {
        locked(&self.0).denied_prefix = prefix;
    }

    /// Lets a file be neither opened, replaced nor removed, as when its inode is damaged.
    pub fn ruin_inode(&self, path: &str) {
        locked(&self.0).ruined_path = Some(path.to_owned());
    }

    /// Limits the sum of the files' lengths, or lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        let mut state = locked(&self.0);
        state.capacity_bytes = bytes;
        state.is_quota = false;
    }

    /// [`SimDisk::set_capacity`], with a limit that only a failed write reveals.
    pub fn set_quota(&self, bytes: u64) {
        let mut state = locked(&self.0);
        state.capacity_bytes = Some(bytes);
        state.is_quota = true;
    }

    /// Has a write need room for the bytes that it overwrites too, as on ZFS.
    pub fn copy_on_write(&self) {
        locked(&self.0).copies_on_write = true;
    }

    /// Whether it has a capacity or a quota.
    pub fn is_limited(&self) -> bool {
        locked(&self.0).capacity_bytes.is_some()
    }

    /// The sum of the files' lengths.
    pub fn used_bytes(&self) -> u64 {
        locked(&self.0).used_bytes()
    }

    /// Every file's path and length, in order.
    pub fn files(&self) -> Vec<(String, u64)> {
        locked(&self.0).names.iter().map(|(path, inode)| (path.clone(), locked(inode).visible.len() as u64)).collect()
    }

    /// Whether `test` accepts the path and bytes of some file, as the worst power cut would leave them.
    pub fn any_durable(&self, mut test: impl FnMut(&str, &[u8]) -> bool) -> bool {
        locked(&self.0).durable_names.iter().any(|(path, inode)| test(path, &locked(inode).durable))
    }

    /// Corrupts one byte, if the file has it.
    pub fn flip_byte(&self, path: &str, offset: u64) {
        let state = &mut *locked(&self.0);
        if let Some(inode) = state.names.get(path) {
            locked(inode).flip(offset as usize, state.random.random_range(1..=u8::MAX));
        }
    }

    /// Whether this `byte` was at `offset` before [`SimDisk::flip_byte`] changed it.
    pub fn was_flipped_from(&self, path: &str, offset: u64, byte: u8) -> bool {
        locked(&self.0).names.get(path).is_some_and(|inode| locked(inode).flipped.contains(&(offset as usize, byte)))
    }

    /// Makes some reads of these bytes give wrong ones, although the file keeps the right ones. That outlasts restarts,
    /// and ends when the bytes are cut off.
    pub fn misread(&self, path: &str, bytes: Range<u64>, when: Misread) {
        if let Some(inode) = locked(&self.0).names.get(path) {
            locked(inode).weak_spots.push(WeakSpot { bytes, when });
        }
    }

    /// Makes every read that takes in some of these bytes fail with `EIO`, until one write covers them all.
    pub fn fail_reads(&self, path: &str, bytes: Range<u64>) {
        if let Some(inode) = locked(&self.0).names.get(path) {
            locked(inode).unreadable.push(bytes.start as usize..bytes.end as usize);
        }
    }

    /// Makes the page at `offset` a bad sector. The system reads a page before it changes a part of it, so that fails too.
    pub fn ruin_page(&self, path: &str, offset: u64) {
        let start = offset - offset % crate::PAGE_BYTES;
        self.fail_reads(path, start..start + crate::PAGE_BYTES);
        locked(&self.0).names.get(path).inspect(|inode| locked(inode).needs_whole_writes = true);
    }

    /// Ends every [`SimDisk::misread`], and every [`SimDisk::fail_reads`] too.
    pub fn end_read_faults(&self) {
        self.end_misreads();
        for inode in locked(&self.0).names.values() {
            locked(inode).unreadable.clear();
        }
    }

    /// Ends every [`SimDisk::misread`].
    pub fn end_misreads(&self) {
        let state = locked(&self.0);
        for inode in state.names.values().chain(state.durable_names.values()) {
            locked(inode).weak_spots.clear();
        }
    }

    /// An independent, fully durable copy of all that is readable now, as a backup would take it.
    pub fn snapshot(&self) -> SimDisk {
        let copy = SimDisk::new(locked(&self.0).random.random());
        copy.rewind(self);
        copy
    }

    /// Restarts with the content of `snapshot`. Rewinding to a new disk wipes this one.
    pub fn rewind(&self, snapshot: &SimDisk) {
        let copy = |(path, inode): (&String, &Inode)| (path.clone(), Arc::new(Mutex::new(locked(inode).snapshot())));
        let names: Names = locked(&snapshot.0).names.iter().map(copy).collect();
        self.kill();
        let mut state = locked(&self.0);
        state.unsynced_names.clear();
        state.durable_names = names.clone();
        state.names = names;
    }

    fn handle(&self, state: &State, inode: Inode) -> Arc<dyn File> {
        Arc::new(SimFile { disk: self.clone(), life: state.life, inode })
    }
}

fn apply(names: &mut Names, renaming: &Renaming) {
    for (path, inode) in renaming {
        match inode {
            Some(inode) => names.insert(path.clone(), inode.clone()),
            None => names.remove(path),
        };
    }
}

/// The rest of `path`, if it lies somewhere under `dir`.
fn under<'a>(dir: &str, path: &'a str) -> Option<&'a str> {
    if dir.is_empty() { Some(path) } else { path.strip_prefix(dir)?.strip_prefix('/') }
}

fn not_found(path: &str) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("{path}: no such file"))
}

impl State {
    fn check_new_name(&self, path: &str) -> io::Result<()> {
        match self.denied_prefix {
            Some(prefix) if path.starts_with(prefix) => Err(io::ErrorKind::PermissionDenied.into()),
            _ => Ok(()),
        }
    }

    fn check_inode(&self, path: &str) -> io::Result<()> {
        if self.ruined_path.as_deref() == Some(path) { Err(crate::forgiving::bad_sector()) } else { Ok(()) }
    }

    fn check_alive(&self) -> io::Result<()> {
        if self.crashed { Err(io::Error::other("the simulated machine has crashed")) } else { Ok(()) }
    }

    fn count_write(&mut self) -> io::Result<()> {
        self.crashed |= self.crash_at == Some(self.writes);
        self.check_alive()?;
        self.writes += 1;
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| locked(inode).taken_bytes()).sum()
    }

    fn change_names(&mut self, renaming: Renaming) {
        apply(&mut self.names, &renaming);
        self.unsynced_names.push(renaming);
    }
}

impl Disk for SimDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let state = locked(&self.0);
        state.check_alive()?;
        state.check_inode(path)?;
        let inode = state.names.get(path).ok_or_else(|| not_found(path))?;
        Ok(self.handle(&state, inode.clone()))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = locked(&self.0);
        state.count_write()?;
        state.check_inode(path)?;
        if let Some(inode) = state.names.get(path) {
            locked(inode).truncate(0);
            return Ok(self.handle(&state, inode.clone()));
        }
        state.check_new_name(path)?;
        let inode = Inode::default();
        state.change_names(vec![(path.to_owned(), Some(inode.clone()))]);
        Ok(self.handle(&state, inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = locked(&self.0);
        state.count_write()?;
        state.check_inode(from).and(state.check_inode(to))?;
        state.check_new_name(to)?;
        let inode = state.names.get(from).ok_or_else(|| not_found(from))?.clone();
        state.change_names(vec![(from.to_owned(), None), (to.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = locked(&self.0);
        state.count_write()?;
        state.check_inode(path)?;
        state.change_names(vec![(path.to_owned(), None)]);
        Ok(())
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let paths: Vec<_> = locked(&self.0).names.keys().filter(|path| under(dir, path).is_some()).cloned().collect();
        paths.iter().try_for_each(|path| self.remove(path))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let state = locked(&self.0);
        state.check_alive()?;
        let inside = state.names.keys().filter_map(|path| under(dir, path)?.split('/').next());
        let mut names: Vec<_> = inside.map(str::to_owned).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let state = &mut *locked(&self.0);
        state.count_write()?;
        state.syncs += 1;
        // Folders exist only through their files here, so the end of an emptied folder counts as a name in its parent.
        let (names, durable) = (&state.names, &mut state.durable_names);
        let is_covered = |path: &str| {
            under(dir, path).is_some_and(|rest| {
                let child = &path[..path.len() - rest.len() + rest.find('/').unwrap_or(rest.len())];
                folder_of(path) == dir || !names.keys().any(|name| under(child, name).is_some())
            })
        };
        state.unsynced_names.retain_mut(|renaming| {
            apply(durable, &renaming.extract_if(.., |(path, _)| is_covered(path)).collect());
            !renaming.is_empty()
        });
        Ok(())
    }

    fn room(&self) -> Room {
        let state = locked(&self.0);
        let room = |total_bytes: u64| Room { free_bytes: total_bytes.saturating_sub(state.used_bytes()), total_bytes };
        state.capacity_bytes.filter(|_| !state.is_quota).map_or(Room::UNKNOWN, room)
    }

    fn lock(&self) -> io::Result<Lock> {
        let mut state = locked(&self.0);
        state.check_alive()?;
        if state.lock.strong_count() > 0 {
            return Err(io::Error::new(ErrorKind::WouldBlock, "the simulated disk is in use"));
        }
        let guard = Arc::new(());
        state.lock = Arc::downgrade(&guard);
        Ok(Lock { _guard: Box::new(guard) })
    }
}

impl fmt::Debug for SimDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SimDisk")
    }
}

struct SimFile {
    disk: SimDisk,
    life: u64,
    inode: Inode,
}

impl SimFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = locked(&self.disk.0);
        state.check_alive()?;
        if state.life == self.life { Ok(state) } else { Err(io::Error::other("the file was opened before a restart")) }
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state()?;
        state.reads += 1;
        let mut content = locked(&self.inode);
        let bytes = content.visible.get(offset as usize..).unwrap_or_default().get(..buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        let end = offset as usize + buffer.len();
        if content.unreadable.iter().any(|bad| bad.start < end && (offset as usize) < bad.end) {
            buffer.fill(0xee);
            return Err(crate::forgiving::bad_sector());
        }
        for spot in &mut content.weak_spots {
            spot.garble(offset, buffer, &mut state.random);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state()?;
        state.count_write()?;
        if state.refuses_writes {
            return Err(io::Error::new(ErrorKind::ReadOnlyFilesystem, "the simulated disk takes no writes"));
        }
        let free = state.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(state.used_bytes()));
        let mut content = locked(&self.inode);
        let mut ends = [offset as usize, offset as usize + bytes.len()].into_iter().filter(|_| !bytes.is_empty());
        if content.needs_whole_writes
            && ends.any(|end| content.unreadable.iter().any(|bad| bad.start < end && end < bad.end))
        {
            return Err(crate::forgiving::bad_sector());
        }
        let room = (content.visible.len() as u64).saturating_add(free).saturating_sub(offset);
        let room = if state.copies_on_write { room.min(free) } else { room };
        let fits = room.min(bytes.len() as u64) as usize;
        content.write(offset as usize, &bytes[..fits]);
        state.written_bytes += fits as u64;
        if fits < bytes.len() {
            return Err(io::Error::new(ErrorKind::StorageFull, "the simulated disk is full"));
        }
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        let _state = self.state()?;
        Ok(locked(&self.inode).visible.len() as u64)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let mut state = self.state()?;
        state.count_write()?;
        if state.refuses_truncation {
            return Err(io::Error::new(ErrorKind::StorageFull, "the simulated quota allows no truncation"));
        }
        locked(&self.inode).truncate(len as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state()?;
        state.count_write()?;
        state.syncs += 1;
        if state.syncs_to_fail > 0 {
            state.syncs_to_fail -= 1;
            locked(&self.inode).sync_partly(&mut state.random);
            return Err(io::Error::other("the simulated disk failed to sync"));
        }
        locked(&self.inode).sync();
        Ok(())
    }
}

impl fmt::Debug for SimFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SimFile")
    }
}
