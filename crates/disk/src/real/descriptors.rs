//! Any number of files on a few descriptors: those that were not used lately are closed, and opened again on demand.
//!
//! A file that is removed or replaced keeps its descriptor for as long as somebody has it. An fsync covers all that was
//! written to a file, through whichever descriptor.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use rustix::io::Errno;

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
    /// The files that can be opened again, by path and number, and the path of each.
    named: BTreeMap<(PathBuf, u64), Weak<Handle>>,
    paths: BTreeMap<u64, PathBuf>,
    /// Those of them that are open, in the order in which they are considered for closing.
    open: VecDeque<(u64, Arc<Mutex<Slot>>)>,
    last: u64,
}

#[derive(Debug, Default)]
struct Slot {
    file: Option<Arc<fs::File>>,
    is_used: bool,
    /// The inode that it had when it was closed.
    inode: u64,
}

/// One file, open or not.
#[derive(Debug)]
pub(crate) struct Handle {
    descriptors: Arc<Descriptors>,
    number: u64,
    slot: Arc<Mutex<Slot>>,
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
            Err(error) if is_out_of_descriptors(&error) => {
                locked(&self.state).close_half();
                open()
            }
            other => other,
        }
    }

    pub fn open(self: &Arc<Self>, path: PathBuf, options: &fs::OpenOptions) -> io::Result<Arc<Handle>> {
        let file = Some(self.making_room(|| options.open(&path))?.into());
        let mut state = locked(&self.state);
        state.close_down_to(self.most - 1);
        state.last += 1;
        let (number, slot) = (state.last, Arc::new(Mutex::new(Slot { file, ..Slot::default() })));
        state.open.push_back((number, slot.clone()));
        let handle = Arc::new(Handle { descriptors: self.clone(), number, slot });
        state.named.insert((path.clone(), number), Arc::downgrade(&handle));
        state.paths.insert(number, path);
        Ok(handle)
    }

    /// Keeps the files at or below `path` open for good, because they are about to lose their names.
    pub fn pin(&self, path: &Path) {
        let handles: Vec<_> = locked(&self.state).below(path).filter_map(|(_, handle)| handle.upgrade()).collect();
        for handle in &handles {
            let mut state = locked(&self.state);
            // One that cannot be opened fails when it is next used.
            let _ = handle.reopen(&mut state);
            state.forget(handle.number);
        }
    }

    /// Renames a file or folder, and lets its users follow.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.pin(to);
        let mut state = locked(&self.state);
        fs::rename(from, to)?;
        for (path, number) in Vec::from_iter(state.below(from).map(|(key, _)| key.clone())) {
            let moved: PathBuf = to.components().chain(path.components().skip(from.components().count())).collect();
            let handle = state.named.remove(&(path, number)).unwrap_or_default();
            state.named.insert((moved.clone(), number), handle);
            state.paths.insert(number, moved);
        }
        Ok(())
    }
}

fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

impl State {
    fn below<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a (PathBuf, u64), &'a Weak<Handle>)> {
        self.named.range((path.to_owned(), 0)..).take_while(move |((other, _), _)| other.starts_with(path))
    }

    fn forget(&mut self, number: u64) {
        if let Some(path) = self.paths.remove(&number) {
            self.named.remove(&(path, number));
            // A file that is opened for one call is at the back.
            self.open.iter().rposition(|(other, _)| *other == number).map(|place| self.open.remove(place));
        }
    }

    fn close_half(&mut self) {
        self.close_down_to(self.open.len() / 2);
    }

    /// A file that was used since it was last considered gets another turn.
    fn close_down_to(&mut self, most: usize) {
        let mut turns = self.open.len();
        while self.open.len() > most
            && let Some((number, shared)) = self.open.pop_front()
        {
            let mut slot = locked(&shared);
            if std::mem::take(&mut slot.is_used) && turns > 0 {
                turns -= 1;
                self.open.push_back((number, shared.clone()));
            } else if let Some(file) = slot.file.take() {
                slot.inode = file.metadata().map_or(0, |metadata| metadata.ino());
            }
        }
    }
}

impl Handle {
    pub fn file(&self) -> io::Result<Arc<fs::File>> {
        let open = {
            let mut slot = locked(&self.slot);
            slot.is_used = true;
            slot.file.clone()
        };
        open.map_or_else(|| self.descriptors.making_room(|| self.reopen(&mut locked(&self.descriptors.state))), Ok)
    }

    fn reopen(&self, state: &mut State) -> io::Result<Arc<fs::File>> {
        if let Some(file) = locked(&self.slot).file.clone() {
            return Ok(file);
        }
        state.close_down_to(self.descriptors.most - 1);
        let path = state.paths.get(&self.number).ok_or(ErrorKind::NotFound)?;
        let (file, mut slot) = (Arc::new(self.descriptors.options.open(path)?), locked(&self.slot));
        if file.metadata()?.ino() != slot.inode {
            return Err(io::Error::other(format!("{} was replaced while it was in use", path.display())));
        }
        slot.file = Some(file.clone());
        state.open.push_back((self.number, self.slot.clone()));
        Ok(file)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        locked(&self.descriptors.state).forget(self.number);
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
    fn many_files_share_a_few_descriptors_through_renames_and_removals() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap().keeping_open(8);
        let files: Vec<_> = (0..200).map(|number| disk.create(&format!("{}/{number}", number % 50)).unwrap()).collect();
        (0..).zip(&files).for_each(|(number, file)| file.write_at(0, &[number as u8]).unwrap());
        assert_eq!(open_now(&disk), 8);
        disk.remove("0/0").unwrap();
        disk.create("0/0").unwrap();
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
}
