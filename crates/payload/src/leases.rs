//! Who may remove a payload's file, and when.
//!
//! A write files its payloads before any record names them, and a clean-up runs for a while after it has worked out what is
//! needed. So a write holds a [`Lease`] on each file until its record is stored, and every removal goes through a [`Sweep`],
//! which spares whatever has been leased, filed or found here since it began.
//!
//! A crash can part a file from its record too. So a device notes each lease in a file under `leases/`, for the next opening.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::Disk;
use instep_model::{SpaceId, TreeId, TypeName};
use instep_wire::PayloadKey;

use crate::{
    Files,
    files::{partial_path, path, type_folder},
};

const NOTES: &str = "leases";
/// A file of notes goes with the last of its leases, so it takes only this many: overlapping writes may never all end.
const LEASES_PER_FILE: usize = 1024;

/// A file that names some leased payloads, one to a line. It is removed when it is dropped.
#[derive(Debug)]
pub struct Notes {
    disk: Arc<dyn Disk>,
    path: String,
    is_name_durable: AtomicBool,
}

impl Drop for Notes {
    fn drop(&mut self) {
        // If this fails, the next opening finds that its payloads are needed, or gone.
        let _ = self.disk.remove(&self.path);
    }
}

/// The file that the next note goes to.
#[derive(Debug, Default)]
struct Noting {
    notes: Weak<Notes>,
    lines: usize,
    bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Leases {
    noting: Mutex<Noting>,
    state: Mutex<State>,
    removal_ended: Condvar,
}

#[derive(Debug, Default)]
struct State {
    /// How many leases each path has.
    held: BTreeMap<String, usize>,
    /// The paths that each sweep has to spare.
    sweeps: BTreeMap<u64, BTreeSet<String>>,
    sweeps_begun: u64,
    /// The starts of the paths that are being removed. An unlink can be slow, so the mutex is not held for it.
    removing: Vec<String>,
    abandoned: Vec<PayloadKey>,
}

impl State {
    fn is_removing(&self, path: &str) -> bool {
        self.removing.iter().any(|start| path.starts_with(start))
    }

    fn spare(&mut self, path: &str) {
        for spared in self.sweeps.values_mut() {
            _ = spared.insert(path.to_owned());
        }
    }
}

impl Leases {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has the running sweeps spare a file. False if it is too late for that.
    pub fn spare(&self, path: &str) -> bool {
        let mut state = self.state();
        state.spare(path);
        !state.is_removing(path)
    }
}

/// Keeps a payload's file from being removed, until the change that names it is stored or has failed.
///
/// If it is dropped without [`Lease::hand_over`], the write has failed, and its file is given up.
#[derive(Debug)]
#[must_use = "dropping a lease gives up its payload"]
pub struct Lease {
    files: Files,
    key: PayloadKey,
    on_drop: Ending,
    notes: Option<Arc<Notes>>,
}

#[derive(Debug, PartialEq, Eq)]
enum Ending {
    Keep,
    Remove,
    /// Another change may have the same file, which only the store's owner can tell.
    Abandon,
}

impl Lease {
    /// Leases a name that is about to be given, after any removal of it that is under way.
    pub(crate) fn take(files: &Files, key: PayloadKey) -> Self {
        let (leases, path) = (&files.leases, path(&key));
        let state = leases.removal_ended.wait_while(leases.state(), |state| state.is_removing(&path));
        let mut state = state.unwrap_or_else(PoisonError::into_inner);
        state.spare(&path);
        *state.held.entry(path).or_default() += 1;
        Self { files: files.clone(), key, on_drop: Ending::Abandon, notes: None }
    }

    /// Notes it for the next opening. The path of its `draft` gives a name that no other opening uses.
    pub(crate) fn noted(mut self, draft: &str) -> Self {
        self.notes = self.files.note_lease(draft.rsplit('/').next().unwrap_or_default(), &self.key);
        self
    }

    /// The payload.
    pub fn key(&self) -> &PayloadKey {
        &self.key
    }

    /// What lets the next opening find the file. Keep that until the change is durable.
    pub fn notes(&self) -> Option<Arc<Notes>> {
        self.notes.clone()
    }

    /// Says that no stored change can have this payload, because its tree is new. A failure then frees the file at once.
    pub fn of_new_tree(mut self) -> Self {
        self.on_drop = Ending::Remove;
        self
    }

    /// Leaves the file to the change that names it. Call it once any later [`Sweep`] would be told to keep that.
    pub fn hand_over(mut self) {
        self.on_drop = Ending::Keep;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (path, mut state) = (path(&self.key), self.files.leases.state());
        let others = state.held.remove(&path).unwrap_or(1) - 1;
        state.held.extend((others > 0).then_some((path, others)));
        drop(state);
        if self.on_drop == Ending::Abandon || self.on_drop == Ending::Remove && self.files.remove(&self.key).is_err() {
            self.files.leases.state().abandoned.push(self.key.clone());
        }
    }
}

/// Removes payloads. Begin it at the moment at which what is needed is worked out; it can then run later, on any thread.
#[derive(Debug)]
pub struct Sweep {
    files: Files,
    number: u64,
}

impl Sweep {
    /// Runs `removal`, unless a path with this `start` is spared. Says whether it ran.
    fn unless_spared(&self, start: String, removal: impl FnOnce() -> io::Result<()>) -> io::Result<bool> {
        let leases = &self.files.leases;
        let mut state = leases.state();
        let next = state.sweeps.get(&self.number).and_then(|spared| spared.range(start.clone()..).next());
        if next.is_some_and(|path| path.starts_with(&start)) {
            return Ok(false);
        }
        state.removing.push(start.clone());
        drop(state);
        let result = removal();
        let mut state = leases.state();
        let place = state.removing.iter().position(|other| *other == start);
        if let Some(at) = place {
            drop(state.removing.swap_remove(at));
        }
        leases.removal_ended.notify_all();
        result.map(|()| true)
    }

    /// Removes a payload, or what has arrived of it.
    pub fn remove(&self, key: &PayloadKey) -> io::Result<()> {
        let disk = &self.files.disk;
        self.unless_spared(path(key), || disk.remove(&path(key)).and_then(|()| disk.remove(&partial_path(key))))
            .map(drop)
    }

    /// Removes a type's payloads, whole or not, except those to `keep`.
    pub fn remove_type(&self, space: SpaceId, ty: &TypeName, keep: impl Fn(&PayloadKey) -> bool) -> io::Result<()> {
        let mut outcome = Ok(());
        for key in self.files.keys_of(space, ty)?.into_iter().filter(|key| !keep(key)) {
            match self.remove(&key) {
                // That one stays until the file system is repaired, and the others need not wait for it.
                Err(error) if instep_disk::is_damaged_file(&error) => outcome = Err(error),
                other => other?,
            }
        }
        outcome
    }

    /// Removes all payloads of a type that is dead, and its folder.
    pub fn remove_dead_type(&self, space: SpaceId, ty: &TypeName) -> io::Result<()> {
        let folder = type_folder(space, ty);
        match self.unless_spared(format!("{folder}/"), || self.files.remove_folder(&folder))? {
            true => Ok(()),
            false => self.remove_type(space, ty, |_| false),
        }
    }

    /// Durably removes the payloads of a type's chosen trees, whole or not. Says whether it has met any.
    pub fn remove_trees(&self, space: SpaceId, ty: &TypeName, is_chosen: impl Fn(TreeId) -> bool) -> io::Result<bool> {
        let has_met_any = Cell::new(false);
        let removal = self.remove_type(space, ty, |key| {
            let is_chosen = is_chosen(key.tree);
            has_met_any.set(has_met_any.get() || is_chosen);
            !is_chosen
        });
        // Some may have been removed before, for another reason and without an fsync.
        match self.files.disk.sync_dir(&type_folder(space, ty)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => removal.map(|()| has_met_any.get()),
        }
    }

    /// Removes all of a space's payloads, durably.
    pub fn remove_space(&self, space: SpaceId) -> io::Result<()> {
        let (disk, folder) = (&self.files.disk, format!("payloads/{space}"));
        if !self.files.spaces()?.contains(&space) {
            return Ok(());
        }
        if self.unless_spared(format!("{folder}/"), || self.files.remove_folder(&folder))? {
            return disk.sync_dir("payloads");
        }
        self.files.types(space)?.iter().try_for_each(|ty| {
            self.remove_type(space, ty, |_| false).and_then(|()| disk.sync_dir(&type_folder(space, ty)))
        })
    }
}

impl Drop for Sweep {
    fn drop(&mut self) {
        self.files.leases.state().sweeps.remove(&self.number);
    }
}

impl Files {
    /// Begins a removal.
    pub fn sweep(&self) -> Sweep {
        self.sweep_under("")
    }

    /// A sweep of only the paths with this `start`, which need not copy the other leases.
    fn sweep_under(&self, start: &str) -> Sweep {
        let mut state = self.leases.state();
        state.sweeps_begun += 1;
        let leased = state.held.range(start.to_owned()..).map(|(path, _)| path);
        let (number, leased) = (state.sweeps_begun, leased.take_while(|it| it.starts_with(start)).cloned().collect());
        state.sweeps.insert(number, leased);
        Sweep { files: self.clone(), number }
    }

    /// [`Sweep::remove`], now.
    pub fn remove(&self, key: &PayloadKey) -> io::Result<()> {
        self.sweep_under(&path(key)).remove(key)
    }

    /// Removes payloads, durably.
    pub fn remove_all(&self, keys: &[PayloadKey]) -> io::Result<()> {
        keys.iter().try_for_each(|key| self.remove(key))?;
        let folders = BTreeSet::from_iter(keys.iter().map(|key| type_folder(key.space, &key.ty)));
        folders.iter().try_for_each(|folder| self.disk.sync_dir(folder))
    }

    /// [`Sweep::remove_space`], now.
    pub fn remove_space(&self, space: SpaceId) -> io::Result<()> {
        self.sweep().remove_space(space)
    }

    /// The note is durable before the payload has its name. It may fail: without it a crash only wastes room.
    fn note_lease(&self, name: &str, key: &PayloadKey) -> Option<Arc<Notes>> {
        let mut noting = self.leases.noting.lock().unwrap_or_else(PoisonError::into_inner);
        let notes = noting.notes.upgrade().filter(|_| noting.lines < LEASES_PER_FILE).unwrap_or_else(|| {
            let (disk, path) = (self.disk.clone(), format!("{NOTES}/{name}"));
            let notes = Arc::new(Notes { disk, path, is_name_durable: false.into() });
            *noting = Noting { notes: Arc::downgrade(&notes), lines: 0, bytes: 0 };
            notes
        });
        let (line, at) = (hex::encode(instep_wire::encode(key)) + "\n", noting.bytes);
        noting.lines += 1;
        noting.bytes = at + line.len() as u64;
        let file = self.disk.open_or_create(&notes.path).ok()?;
        file.write_at(at, line.as_bytes()).ok()?;
        drop(noting);
        if file.sync().is_ok() && !notes.is_name_durable.load(Ordering::Acquire) {
            notes.is_name_durable.store(self.disk.sync_dir(NOTES).is_ok(), Ordering::Release);
        }
        Some(notes)
    }

    /// Removes the payloads that earlier openings had leased when they ended, except those to `keep`. Call it before any write.
    pub fn remove_stranded(&self, keep: impl Fn(&PayloadKey) -> bool) -> io::Result<()> {
        for path in self.disk.list(NOTES)?.iter().map(|name| format!("{NOTES}/{name}")) {
            let lines = self.disk.read(&path)?.unwrap_or_default();
            let keys =
                lines.split(|byte| *byte == b'\n').filter_map(|it| instep_wire::decode(&hex::decode(it).ok()?).ok());
            keys.filter(|key| !keep(key)).try_for_each(|key| self.remove(&key))?;
            self.disk.remove(&path)?;
        }
        Ok(())
    }

    /// The payloads that failed writes have left since the last call. Remove those that no change has.
    pub fn take_abandoned(&self) -> Vec<PayloadKey> {
        std::mem::take(&mut self.leases.state().abandoned)
    }
}
