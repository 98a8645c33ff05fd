//! The *reserve*: disk space that the device holds in files, and that only its store can get at.
//!
//! None of it is ever set free in advance, where another program or a download could take it. A write of the store that finds
//! the disk full *draws* just what it lacks, and tries again. That needs no figure for the free space, so it works under a quota too.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use instep_disk::{Disk, File, Lock, PAGE_BYTES, Room};
use instep_store::is_of_commit_log;
use rand::{RngCore, SeedableRng, rngs::StdRng};

const PATH: &str = "reserve";
/// The files, each with its greatest length. The last is drawn first. A quota can refuse to truncate a file, and then all of
/// it has to go. So one ends at each floor, and no write can take what is kept for a more urgent one.
const FILES: [(&str, u64); 3] = [("reserve-1", 128 << 10), ("reserve-2", 384 << 10), (PATH, u64::MAX)];
const LAST: usize = FILES.len() - 1;
/// A file grows by this much at a time.
const PIECE_BYTES: u64 = 64 << 10;

/// The disk as the store sees it.
#[derive(Debug, Clone)]
pub(crate) struct Reserve {
    disk: Arc<dyn Disk>,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    /// Of the [`FILES`].
    lens: [u64; FILES.len()],
    /// What has been drawn and not yet put back.
    owed_bytes: u64,
    /// No write draws it below this.
    floor_bytes: u64,
    /// One to the commit log may draw it down to this all the same.
    log_floor_bytes: u64,
}

impl State {
    fn bytes(&self) -> u64 {
        self.lens.iter().sum()
    }
}

fn is_full<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::StorageFull)
}

impl Reserve {
    /// Takes what an earlier opening has left. Nothing is drawn before [`Self::set_floor`].
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let lens = FILES.map(|(path, _)| disk.open(path).and_then(|file| file.len()).unwrap_or(0));
        Self {
            disk,
            state: Arc::new(State { lens, owed_bytes: 0, floor_bytes: u64::MAX, log_floor_bytes: u64::MAX }.into()),
        }
    }

    /// The disk for all that has no claim to the reserve.
    pub fn plain_disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Takes over the room of another file that only holds some.
    pub fn absorb(&self, path: &str) {
        let Ok(bytes) = self.disk.open(path).and_then(|file| file.len()) else { return };
        let mut state = self.state();
        let freed = if bytes > state.lens[LAST] { self.disk.rename(path, PATH) } else { self.disk.remove(path) };
        if freed.is_ok() {
            state.owed_bytes += bytes.min(state.lens[LAST]);
            state.lens[LAST] = bytes.max(state.lens[LAST]);
        }
    }

    /// Fills the first files, if an earlier release has left all in the last. What is then too much goes with [`Self::limit_to`].
    pub fn split(&self) {
        let mut state = self.state();
        let lacking: u64 = FILES[..LAST].iter().zip(state.lens).map(|((_, most), len)| most.saturating_sub(len)).sum();
        if state.lens[LAST] > 0 {
            let bytes = state.bytes() + lacking;
            self.grow(&mut state, bytes).ok();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn bytes(&self) -> u64 {
        self.state().bytes()
    }

    pub fn owed_bytes(&self) -> u64 {
        self.state().owed_bytes
    }

    pub fn set_floor(&self, bytes: u64) {
        self.state().floor_bytes = bytes;
    }

    /// Lets the commit log draw this far too, until [`Self::raise_log_floor`].
    pub fn lower_log_floor(&self, bytes: u64) {
        let mut state = self.state();
        state.log_floor_bytes = bytes.min(state.log_floor_bytes);
    }

    /// Gives the floor that it had.
    pub fn raise_log_floor(&self) -> u64 {
        std::mem::replace(&mut self.state().log_floor_bytes, u64::MAX)
    }

    /// Keeps as much as the disk takes, even if it fails.
    pub fn grow_to(&self, bytes: u64) -> io::Result<()> {
        self.grow(&mut self.state(), bytes)
    }

    /// Gives up for good what it has, or is owed, beyond so many `bytes`.
    pub fn limit_to(&self, bytes: u64) {
        let mut state = self.state();
        self.shrink(&mut state, bytes);
        state.owed_bytes = state.owed_bytes.min(bytes.saturating_sub(state.bytes()));
    }

    /// Fills the first files up to so many `bytes` in all. They are noise, which takes its full length on a disk that compresses too.
    fn grow(&self, state: &mut State, bytes: u64) -> io::Result<()> {
        for (part, (path, most)) in FILES.into_iter().enumerate() {
            let wanted = (state.lens[part] + bytes.saturating_sub(state.bytes())).min(most);
            if state.lens[part] >= wanted {
                continue;
            }
            let file = self.disk.open_or_create(path)?;
            while state.lens[part] < wanted {
                let len = state.lens[part];
                let mut noise = vec![0; (wanted - len).min(PIECE_BYTES) as usize];
                StdRng::seed_from_u64(state.bytes()).fill_bytes(&mut noise);
                let written = file.write_at(len, &noise);
                state.lens[part] = if written.is_ok() { len + noise.len() as u64 } else { file.len()? };
                state.owed_bytes = state.owed_bytes.saturating_sub(state.lens[part].saturating_sub(len));
                written?;
            }
        }
        Ok(())
    }

    fn shrink(&self, state: &mut State, bytes: u64) {
        for (part, (path, _)) in FILES.into_iter().enumerate().rev() {
            let left = state.lens[part].saturating_sub(state.bytes().saturating_sub(bytes));
            if left == state.lens[part] {
                continue;
            }
            if self.disk.open(path).and_then(|file| file.truncate(left)).is_ok() {
                state.lens[part] = left;
            } else if self.disk.remove(path).is_ok() {
                state.lens[part] = 0;
                state.owed_bytes += left;
            }
        }
    }

    /// Frees up to so many `bytes`, and says whether it has freed any.
    fn draw(&self, bytes: u64, is_for_log: bool) -> bool {
        let mut state = self.state();
        let floor_bytes = if is_for_log { state.floor_bytes.min(state.log_floor_bytes) } else { state.floor_bytes };
        let (before, left) = (state.bytes(), state.bytes().saturating_sub(bytes).max(floor_bytes));
        self.shrink(&mut state, left);
        let has_drawn = state.bytes() < before;
        if has_drawn {
            state.owed_bytes += before - left;
        }
        has_drawn
    }

    /// Draws for a step that takes about so many `bytes`, for as long as it finds the disk full.
    fn drawing<T>(&self, bytes: usize, is_for_log: bool, step: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut drawn_bytes = (bytes as u64).max(1).next_multiple_of(PAGE_BYTES);
        loop {
            let outcome = step();
            if !is_full(&outcome) || !self.draw(drawn_bytes, is_for_log) {
                return outcome;
            }
            // A file system may need more for itself.
            drawn_bytes *= 2;
        }
    }

    fn wrap(&self, path: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(DrawingFile { file, reserve: self.clone(), is_of_log: is_of_commit_log(path) })
    }
}

impl Disk for Reserve {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(path, self.disk.open(path)?))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(path, self.drawing(0, is_of_commit_log(path), || self.disk.create(path))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.drawing(0, false, || self.disk.rename(from, to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.remove_dir(dir)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn lock(&self) -> io::Result<Lock> {
        self.disk.lock()
    }

    fn room(&self) -> Room {
        self.disk.room()
    }

    fn sync_all(&self) -> io::Result<()> {
        self.disk.sync_all()
    }
}

#[derive(Debug)]
struct DrawingFile {
    file: Arc<dyn File>,
    reserve: Reserve,
    is_of_log: bool,
}

impl File for DrawingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.reserve.drawing(bytes.len(), self.is_of_log, || self.file.write_at(offset, bytes))
    }

    fn len(&self) -> io::Result<u64> {
        self.file.len()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.truncate(len)
    }

    /// A failed fsync may have lost writes, so the store has to make those again before the next.
    fn sync(&self) -> io::Result<()> {
        let outcome = self.file.sync();
        if is_full(&outcome) {
            self.reserve.draw(PIECE_BYTES, self.is_of_log);
        }
        outcome
    }
}
