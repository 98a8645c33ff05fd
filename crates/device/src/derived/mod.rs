//! What a crate above this one derives from a space, such as SQL tables. It is kept in the device's folder, closes before
//! that is unlocked, and goes when the space is left.

mod erasure;

use std::{
    any::Any,
    collections::{HashMap, VecDeque, hash_map::Entry},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use instep_calls::Host;
use instep_disk::{durable, fs};
use instep_model::{SpaceId, TreeId};

use crate::{ChangedCursor, Error, Result, Space, driver::locked};

const FOLDER: &str = "derived";
/// Only the spaces that were used last keep their files open.
const SPACES_AWAKE: usize = 8;

/// The open files of what is derived from one space.
pub trait Derived: Any + Send + Sync {
    /// Ends all work in its folder, for good. It may wait for calls on the device.
    fn close(&self);

    /// Closes its files until its next use, and says whether it has. It does not while it is in use.
    fn rest(&self) -> bool;

    /// Returns once none of its files has anything of the objects that were erased before the call.
    ///
    /// While nothing is open, the files whose names begin with `rows.` are removed instead. No others may have content.
    fn wipe(&self, space: &Space) -> Result<()>;
}

/// Those of all spaces.
#[derive(Default)]
pub(crate) struct Derivations {
    folder: PathBuf,
    wiper: erasure::Wiper,
    /// `None` once the device is closing.
    open: Mutex<Option<HashMap<SpaceId, Arc<dyn Derived>>>>,
    /// Those that may have open files. The last was used last.
    awake: Mutex<VecDeque<Arc<dyn Derived>>>,
}

impl Derivations {
    /// The folder's path must not depend on the working directory.
    pub fn new(device_folder: &Path) -> Self {
        Self { folder: device_folder.join(FOLDER), open: Mutex::new(Some(HashMap::new())), ..Self::default() }
    }

    fn folder_of(&self, space: SpaceId) -> PathBuf {
        self.folder.join(space.to_string())
    }

    /// SQLite makes files that any user can read, so their folder keeps other users out.
    fn make_private_folder(&self) -> io::Result<()> {
        durable::make_folder(&self.folder)?;
        self.shut_others_out();
        Ok(())
    }

    fn shut_others_out(&self) {
        // This fails if there is no folder, or if its file system has no modes. Then the store's files have none either.
        #[cfg(unix)]
        fs::set_permissions(&self.folder, std::os::unix::fs::PermissionsExt::from_mode(0o700)).ok();
    }

    fn note_use(&self, used: &Arc<dyn Derived>) {
        let mut awake = locked(&self.awake);
        awake.retain(|other| !Arc::ptr_eq(other, used));
        awake.push_back(used.clone());
        let surplus = awake.len().saturating_sub(SPACES_AWAKE);
        let oldest = Vec::from_iter(awake.drain(..surplus));
        drop(awake);
        for busy in oldest.into_iter().filter(|derived| !derived.rest()) {
            locked(&self.awake).push_front(busy);
        }
    }

    /// Finishes for the spaces whose leaving a crash has cut short. The folder may have been copied with another mode.
    pub fn keep_only(&self, joined: &[SpaceId]) -> io::Result<()> {
        self.shut_others_out();
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if let Ok(space) = entry.file_name().to_string_lossy().parse()
                && !joined.contains(&space)
            {
                self.remove(space)?;
            }
        }
        Ok(())
    }

    pub fn remove(&self, space: SpaceId) -> io::Result<()> {
        let mut open = locked(&self.open);
        if let Some(derived) = open.as_mut().and_then(|open| open.remove(&space)) {
            derived.close();
        }
        match fs::remove_dir_all(self.folder_of(space)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    pub fn close(&self) {
        let open = locked(&self.open).take();
        for derived in open.unwrap_or_default().values() {
            derived.close();
        }
    }
}

#[doc(hidden)]
impl Space {
    /// What is derived from this space. At its first use, `open` is given its folder, which may not exist yet.
    pub fn derived<T: Derived>(&self, open: impl FnOnce(PathBuf) -> T) -> Result<Arc<T>> {
        self.driver.ensure_writable()?;
        let derivations = &self.driver.derivations;
        let mut guard = locked(&derivations.open);
        let all = guard.as_mut().ok_or(Error::Closed)?;
        if let Entry::Vacant(entry) = all.entry(self.id()) {
            let last_erasure = self.driver.read(|replica| replica.last_erasure(self.id()))?;
            derivations.make_private_folder()?;
            derivations.prepare(self.id(), last_erasure)?;
            entry.insert(Arc::new(open(derivations.folder_of(self.id()))));
        }
        let derived = all[&self.id()].clone();
        drop(guard);
        derivations.note_use(&derived);
        let derived: Arc<dyn Any + Send + Sync> = derived;
        Ok(derived.downcast().expect("only one kind of thing is derived"))
    }

    /// A cursor from which [`Space::changed`] lists only what changes after this call.
    pub fn latest_changed_cursor(&self) -> Result<ChangedCursor> {
        let first = self.driver.update(|access, now| Ok(access.replica.first_changed_cursor(self.id(), now)?))?;
        self.driver.make_durable()?;
        Ok(first.without_listing())
    }

    /// Waits until all that has been read outlasts a power cut. Call it before storing anything that was derived from that.
    pub fn make_durable(&self) -> Result<()> {
        self.driver.make_durable()
    }

    /// Whether an object has a change that waits to be saved. [`Space::changed`] does not tell when that ends.
    pub fn has_unsaved(&self, object: TreeId) -> Result<bool> {
        self.driver.read(|replica| replica.has_unsaved(self.id(), object))
    }

    /// How many changes, of all spaces, have been saved since the device was opened.
    pub fn saves(&self) -> Result<u64> {
        self.driver.read(|replica| Ok(replica.saves()))
    }
}
