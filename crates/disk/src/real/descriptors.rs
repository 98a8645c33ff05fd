//! Any number of files on a few descriptors: those that were not used lately are closed, and opened again on demand.
//!
//! The system may forget a failed write-back once a file's last descriptor is closed. So a file with unsynced writes
//! stays open even if nobody has it, and is fsynced before it gives up its descriptor. If that fails, so does its next
//! sync. A file that is removed or replaced keeps its descriptor for as long as somebody has it.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use super::identity::{Identity, Likeness, gone};

/// Half of the lowest limit that systems set, which leaves the rest to sockets and the app.
pub(crate) const USUAL_OPEN_FILES: usize = 128;

/// The files of one disk.
#[derive(Debug)]
pub(crate) struct Descriptors {
    /// How a file is opened again.
    options: fs::OpenOptions,
    most: usize,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The files that somebody has, or whose writes no sync has answered for.
    named: BTreeMap<PathBuf, Arc<Entry>>,
    /// Those of them that are open, in the order in which they are considered for closing.
    open: VecDeque<Arc<Entry>>,
}

/// One file, which all its handles share.
#[derive(Debug)]
struct Entry {
    slot: Mutex<Slot>,
    /// Held for an fsync, so that none succeeds while another has yet to note its failure.
    syncing: Mutex<()>,
}

#[derive(Debug, Default)]
struct Slot {
    identity: Identity,
    closed_as: Option<Likeness>,
    /// `None` once this disk has removed or replaced the file.
    path: Option<PathBuf>,
    /// It is not closed while a call has a clone.
    file: Option<Arc<fs::File>>,
    handles: usize,
    is_used: bool,
    is_dirty: bool,
    /// Of an fsync that no caller has been told of.
    failure: Option<io::Error>,
}

/// One file, open or not.
#[derive(Debug)]
pub(crate) struct Handle {
    descriptors: Arc<Descriptors>,
    entry: Arc<Entry>,
}

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Descriptors {
    pub fn new(is_writable: bool, most: usize) -> Arc<Self> {
        let options = fs::File::options().read(true).write(is_writable).clone();
        Arc::new(Self { options, most, state: Mutex::default() })
    }

    /// Runs `open`, which needs a descriptor. If the process has none left, it tries again with fewer files open.
    pub fn making_room<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match open() {
            Err(error) if crate::sys::is_out_of_descriptors(&error) => {
                let half = locked(&self.state).open.len() / 2;
                self.close_down_to(half);
                open()
            }
            other => other,
        }
    }

    pub fn open(self: &Arc<Self>, path: PathBuf, options: &fs::OpenOptions) -> io::Result<Arc<Handle>> {
        let file = self.making_room(|| options.open(&path))?;
        let identity = Identity::of(&file)?;
        self.close_down_to(self.most - 1);
        let mut state = locked(&self.state);
        let entry = match state.named.get(&path).cloned() {
            Some(entry) if locked(&entry.slot).recognize(identity, &file) => entry,
            // Another thread has replaced it since it was opened.
            Some(_) if identity.confirm_at(&path).is_err() => Entry::new(identity, None),
            other => {
                other.inspect(|replaced| state.forget(&path, replaced));
                state.named.entry(path.clone()).or_insert(Entry::new(identity, Some(path))).clone()
            }
        };
        let mut slot = locked(&entry.slot);
        slot.handles += 1;
        if slot.file.is_none() {
            slot.file = Some(file.into());
            state.open.extend(slot.path.is_some().then(|| entry.clone()));
        }
        drop(slot);
        Ok(Arc::new(Handle { descriptors: self.clone(), entry }))
    }

    /// Keeps the files at or below `path` open for their users, because they are about to lose their names.
    pub fn pin(&self, path: &Path) {
        let entries = locked(&self.state).below(path);
        for (path, entry) in entries {
            let mut state = locked(&self.state);
            if locked(&entry.slot).handles > 0 {
                // One that cannot be opened fails when it is next used.
                let _ = self.reopen(&mut state, &entry);
            }
            state.forget(&path, &entry);
            locked(&entry.slot).path = None;
        }
    }

    /// Renames a file or folder, and lets its users follow.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.pin(to);
        let mut state = locked(&self.state);
        fs::rename(from, to)?;
        for (path, entry) in state.below(from) {
            let moved: PathBuf = to.components().chain(path.components().skip(from.components().count())).collect();
            locked(&entry.slot).path = Some(moved.clone());
            state.named.remove(&path);
            state.named.insert(moved, entry);
        }
        Ok(())
    }

    /// Whether somebody has a file below `folder`.
    pub fn is_in_use(&self, folder: &Path) -> bool {
        locked(&self.state).below(folder).iter().any(|(_, entry)| locked(&entry.slot).handles > 0)
    }

    fn close_down_to(&self, most: usize) {
        // One that is written again while it is fsynced stays open, so the tries need a bound.
        for _ in 0..=self.most {
            let Some((entry, file)) = locked(&self.state).close_clean_down_to(most) else { return };
            entry.flush(&file);
        }
    }

    fn reopen(&self, state: &mut State, entry: &Arc<Entry>) -> io::Result<Arc<fs::File>> {
        let mut slot = locked(&entry.slot);
        if let Some(file) = &slot.file {
            return Ok(file.clone());
        }
        let path = &slot.path.clone().ok_or(ErrorKind::NotFound)?;
        let file = Arc::new(self.options.open(path).or_else(|error| slot.identity.confirm_at(path).and(Err(error)))?);
        if !slot.recognize(Identity::of(&file)?, &file) {
            return Err(gone(path));
        }
        slot.file = Some(file.clone());
        state.open.push_back(entry.clone());
        Ok(file)
    }
}

/// Closes, when it is dropped, the files that are open only because nobody has fsynced them. An app keeps the handle of a
/// closed device, and so its disk. Those files would keep their room after the next opening has removed them.
#[derive(Debug)]
pub(crate) struct Closing(pub Arc<Descriptors>);

impl Drop for Closing {
    fn drop(&mut self) {
        let mut state = locked(&self.0.state);
        for (path, entry) in state.named.clone() {
            let mut slot = locked(&entry.slot);
            // One that still has a handle closes with that.
            slot.is_dirty = false;
            if slot.is_done() {
                state.forget(&path, &entry);
            }
        }
    }
}

impl State {
    fn below(&self, path: &Path) -> Vec<(PathBuf, Arc<Entry>)> {
        let entries = self.named.range(path.to_owned()..).take_while(|(other, _)| other.starts_with(path));
        entries.map(|(path, entry)| (path.clone(), entry.clone())).collect()
    }

    fn forget(&mut self, path: &Path, entry: &Arc<Entry>) {
        if self.named.get(path).is_some_and(|named| Arc::ptr_eq(named, entry)) {
            self.named.remove(path);
        }
        // A file that is opened for one call is at the back.
        self.open.iter().rposition(|other| Arc::ptr_eq(other, entry)).map(|place| self.open.remove(place));
    }

    /// Stops at a file that has to be fsynced first, and returns it. One that was used since it was last considered gets
    /// another turn.
    fn close_clean_down_to(&mut self, most: usize) -> Option<(Arc<Entry>, Arc<fs::File>)> {
        for _ in 0..2 * self.open.len() {
            if self.open.len() <= most {
                break;
            }
            let entry = self.open.pop_front()?;
            let mut slot = locked(&entry.slot);
            if std::mem::take(&mut slot.is_used) || slot.file.as_ref().is_some_and(|it| Arc::strong_count(it) > 1) {
                self.open.push_back(entry.clone());
            } else if slot.is_dirty {
                self.open.push_front(entry.clone());
                return Some((entry.clone(), slot.file.clone()?));
            } else {
                slot.closed_as = slot.file.take().and_then(|file| Likeness::of(&file));
                for path in slot.path.iter().filter(|_| slot.is_done()) {
                    self.forget(path, &entry);
                }
            }
        }
        None
    }
}

impl Slot {
    /// Whether `file`, which has just been opened at its path, is this one.
    fn recognize(&mut self, identity: Identity, file: &fs::File) -> bool {
        if self.identity != identity
            && self.file.is_none()
            && self.closed_as.is_some_and(|it| Likeness::of(file) == Some(it))
        {
            self.identity = identity;
        }
        self.identity == identity
    }

    fn is_done(&self) -> bool {
        let is_in_call = self.file.as_ref().is_some_and(|file| Arc::strong_count(file) > 1);
        self.handles == 0 && !self.is_dirty && !is_in_call && self.failure.is_none()
    }
}

impl Entry {
    fn new(identity: Identity, path: Option<PathBuf>) -> Arc<Self> {
        Arc::new(Self { slot: Slot { identity, path, ..Slot::default() }.into(), syncing: Mutex::default() })
    }

    /// Fsyncs, and keeps any failure for the next caller.
    fn flush(&self, file: &fs::File) {
        let _syncing = locked(&self.syncing);
        locked(&self.slot).is_dirty = false;
        if let Err(error) = file.sync_data() {
            locked(&self.slot).failure = Some(error);
        }
    }
}

impl Handle {
    /// The descriptor, for one call that changes nothing.
    pub fn file(&self) -> io::Result<Arc<fs::File>> {
        let Self { descriptors, entry } = self;
        let mut slot = locked(&entry.slot);
        slot.is_used = true;
        if let Some(file) = &slot.file {
            return Ok(file.clone());
        }
        drop(slot);
        descriptors.close_down_to(descriptors.most - 1);
        descriptors.making_room(|| descriptors.reopen(&mut locked(&descriptors.state), entry))
    }

    /// Runs one call that changes the file.
    pub fn change(&self, call: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let file = self.file()?;
        let outcome = call(&file);
        locked(&self.entry.slot).is_dirty = true;
        outcome
    }

    /// Fsyncs all that was written through any handle, and confirms that the file still has its name.
    pub fn sync(&self) -> io::Result<()> {
        let (file, _syncing) = (self.file()?, locked(&self.entry.syncing));
        let earlier = {
            let mut slot = locked(&self.entry.slot);
            slot.is_dirty = false;
            slot.failure.take()
        };
        earlier.map_or_else(|| file.sync_data(), Err)?;
        let confirm = || {
            let (identity, path) = {
                let slot = locked(&self.entry.slot);
                (slot.identity, slot.path.clone())
            };
            path.map_or(Ok(()), |path| identity.confirm_at(&path))
        };
        // The second look cannot fall in the middle of a rename.
        confirm().or_else(|_| (locked(&self.descriptors.state), confirm()).1)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let (mut state, mut slot) = (locked(&self.descriptors.state), locked(&self.entry.slot));
        slot.handles -= 1;
        for path in slot.path.iter().filter(|_| slot.is_done()) {
            state.forget(path, &self.entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Disk, RealDisk};

    use super::*;

    fn open_now(disk: &RealDisk) -> usize {
        locked(&disk.descriptors.state).open.len()
    }

    #[test]
    #[cfg_attr(windows, ignore = "Windows renames no folder that has open files, which only nodes need")]
    fn many_files_share_a_few_descriptors_through_renames_and_removals() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap().keeping_open(8);
        let files: Vec<_> = (0..200).map(|number| disk.create(&format!("{}/{number}", number % 50)).unwrap()).collect();
        for (number, file) in (0..).zip(&files) {
            file.write_at(0, &[number as u8]).unwrap();
        }
        assert_eq!(open_now(&disk), 8);
        disk.remove("0/0").unwrap();
        disk.create("0/0").unwrap().sync().unwrap();
        disk.rename("1/1", "2/2").unwrap();
        disk.rename("3", "elsewhere/3").unwrap();
        disk.remove_dir("4").unwrap();
        for (number, file) in (0..).zip(&files).chain((0..).zip(&files)) {
            let mut byte = [0];
            file.sync().and_then(|()| file.read_at(0, &mut byte)).unwrap();
            assert_eq!((byte, open_now(&disk) <= 8), ([number as u8], true));
        }
        drop(files);
        assert!(open_now(&disk) == 0 && locked(&disk.descriptors.state).named.is_empty());
    }

    #[test]
    fn a_closed_file_is_known_under_a_new_inode_number_and_another_file_is_not() {
        for is_same in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let (disk, path) = (RealDisk::open(folder.path()).unwrap().keeping_open(2), folder.path().join("file"));
            let file = disk.create("file").unwrap();
            file.write_at(0, b"data").unwrap();
            let _others = Vec::from_iter((0..8).map(|number| disk.create(&number.to_string()).unwrap()));
            let copy = tempfile::NamedTempFile::new_in(folder.path()).unwrap();
            fs::copy(&path, &copy).unwrap();
            let modified = path.metadata().unwrap().modified().unwrap();
            copy.as_file().set_modified(if is_same { modified } else { std::time::UNIX_EPOCH }).unwrap();
            copy.persist(&path).unwrap();
            let used = file.read_at(0, &mut [0; 4]).and_then(|()| file.sync());
            assert_eq!(used.err().map(|error| error.kind()), (!is_same).then_some(crate::GONE));
        }
    }

    #[test]
    fn without_the_lock_an_unsynced_file_is_open_only_while_it_is_used() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap();
        let lock = disk.lock().unwrap();
        disk.create("written").unwrap().write_at(0, b"data").unwrap();
        let used = disk.create("used").unwrap();
        assert_eq!(open_now(&disk), 2);
        drop(lock);
        drop(used);
        assert!(open_now(&disk) == 0 && locked(&disk.descriptors.state).named.is_empty());
    }

    /// Leaves a failed write-back with the descriptor that is open now: its fsync fails, and that of a new one succeeds.
    #[cfg(unix)]
    fn fail_write_back(disk: &RealDisk, path: &str) {
        if let Some(entry) = locked(&disk.descriptors.state).named.get(&disk.root().join(path)) {
            locked(&entry.slot).file = Some(fs::File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().0)).into());
        }
    }

    #[test]
    #[cfg(unix)]
    fn a_failed_write_back_outlasts_the_descriptor_and_the_handle() {
        for (is_dropped, is_crowded_out) in [(false, true), (true, false), (true, true)] {
            let folder = tempfile::tempdir().unwrap();
            let disk = RealDisk::open(folder.path()).unwrap().keeping_open(4);
            let file = disk.create("written").unwrap();
            file.write_at(0, b"data").unwrap();
            let kept = (!is_dropped).then_some(file);
            fail_write_back(&disk, "written");
            let others = (0..20).filter(|_| is_crowded_out).map(|number| disk.create(&number.to_string()).unwrap());
            let _others = Vec::from_iter(others);
            assert!(open_now(&disk) <= 4);
            disk.rename("written", "moved").unwrap();
            let file = kept.unwrap_or_else(|| disk.open("moved").unwrap());
            assert!(file.sync().is_err(), "dropped: {is_dropped}, crowded out: {is_crowded_out}");
        }
    }
}
