//! Where a backup is kept: in a folder, or in a bucket.
//!
//! It asks only for what both can do. A file is written once, from front to back, and only the catalog is ever replaced.

mod folder;

use std::{
    fmt::Debug,
    io,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use bytes::Bytes;
use instep_disk::Disk;
use instep_model::SpaceId;
use instep_node::{OnDisk, WholeFiles};
use instep_wire::{PayloadKey, PayloadPart};

/// A backup's files. A missing one is [`io::ErrorKind::NotFound`], and nothing else is.
pub trait Storage: WholeFiles {
    /// The disk of a folder. A bucket has none, so it never fills up, and its lock is only a lease.
    fn disk(&self) -> Option<&dyn Disk>;

    /// How many requests are worth making side by side.
    fn at_once(&self) -> usize;

    /// Keeps other writers out until the result is dropped, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock(&self) -> io::Result<Box<dyn Debug + Send + Sync>>;

    /// Fails unless the lock has been held all the time since it was taken.
    fn confirm_lock(&self) -> io::Result<()>;

    /// Whether a writer may have the lock.
    fn may_have_a_writer(&self) -> bool;

    /// Opens a file to read parts of it.
    fn open(&self, path: &str) -> io::Result<Box<dyn StoredFile>>;

    /// Keeps a file in memory, where [`Self::open`] finds it even after a writer has removed it. Returns its length.
    fn hold(&self, path: &str) -> io::Result<u64>;

    /// The length of each of these files, or `None` if it is missing.
    fn lengths(&self, paths: &[String]) -> io::Result<Vec<Option<u64>>>;

    /// Begins a file.
    fn create(&self, path: &str) -> io::Result<Box<dyn FileDraft>>;

    /// Removes some files of one folder, durably.
    fn remove_all(&self, folder: &str, names: &[String]) -> io::Result<()>;

    /// [`WholeFiles::read`], with what [`Self::swap`] needs.
    fn read_version(&self, path: &str) -> io::Result<(Option<Vec<u8>>, FileVersion)>;

    /// [`WholeFiles::replace`], unless another writer has replaced the file since it had this version.
    fn swap(&self, path: &str, bytes: &[u8], version: &FileVersion) -> io::Result<FileVersion>;

    /// The large payloads. A writer takes the lock first.
    fn payloads(&self) -> io::Result<Arc<dyn PayloadStore>>;
}

/// What tells one content of a file from another. A missing file has none, and a folder needs none.
pub type FileVersion = Option<String>;

/// An open file.
pub trait StoredFile: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// A file that is being written. A segment has its name only once it is whole.
pub trait FileDraft: Send {
    /// Adds bytes at its end.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes it durable, under its name.
    fn finish(self: Box<Self>) -> io::Result<()>;
}

/// Large payloads. An error means that it cannot tell.
pub trait PayloadStore: Send + Sync {
    /// See [`Storage::at_once`].
    fn at_once(&self) -> usize;

    /// Whether a payload is durably here. It does not read the bytes.
    fn has(&self, key: &PayloadKey) -> io::Result<bool>;

    /// Whether it is known not to be here. This is for a reader, which asks about many.
    fn lacks(&self, key: &PayloadKey) -> io::Result<bool>;

    /// Whether it is here, and all of its bytes are right.
    fn is_sound(&self, key: &PayloadKey) -> io::Result<bool>;

    /// Whether the bytes can go wrong unnoticed, so that they have to be read from time to time.
    fn needs_scrubbing(&self) -> bool;

    /// A part's bytes, checked. A missing payload is [`io::ErrorKind::NotFound`], and a damaged one [`io::ErrorKind::InvalidData`].
    fn read(&self, key: &PayloadKey, part: PayloadPart) -> io::Result<Bytes>;

    /// Begins to store a payload.
    fn begin(&self, key: &PayloadKey) -> io::Result<Box<dyn PayloadDraft>>;

    /// Durably removes the dead payloads, all of which are in these spaces. Returns how many there were.
    fn remove_dead(&self, spaces: &[SpaceId], is_dead: &dyn Fn(&PayloadKey) -> bool) -> io::Result<u64>;
}

/// A payload on its way in. Dropping it may leave the whole payload, but no part.
pub trait PayloadDraft: Send {
    /// Takes the next chunk. It waits for no network.
    fn append(&mut self, chunk: Bytes) -> io::Result<()>;

    /// Takes the word that all chunks have come.
    fn end(&mut self);

    /// How much it holds in memory until a bucket has taken it.
    fn unsent_bytes(&self) -> u64;

    /// Begins to make an ended payload durable, unless that is under way.
    fn begin_syncing(&mut self);

    /// After that, whether it is durable, or else had the wrong bytes. It waits for a disk, but is `None` until a bucket has answered.
    fn outcome(&mut self) -> Option<io::Result<bool>>;
}

/// A [`Storage`] that can be shared. Any disk converts into one.
#[derive(Clone)]
pub struct Place(pub Arc<dyn Storage>);

impl Deref for Place {
    type Target = dyn Storage;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

impl From<Arc<dyn Disk>> for Place {
    fn from(disk: Arc<dyn Disk>) -> Self {
        Self(Arc::new(OnDisk(disk)))
    }
}

impl<D: Disk + 'static> From<Arc<D>> for Place {
    fn from(disk: Arc<D>) -> Self {
        Self(Arc::new(OnDisk(disk)))
    }
}

/// What `work` makes of each item, in their order, with up to `at_once` threads. The first error ends it.
pub(crate) fn side_by_side<T: Sync, R: Send, E: Send>(
    at_once: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let threads = at_once.min(items.len());
    if threads <= 1 {
        return items.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let mut done = Vec::new();
        loop {
            let place = next.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(place) else { return Ok(done) };
            done.push((place, work(item).inspect_err(|_| next.store(items.len(), Ordering::Relaxed))?));
        }
    };
    let shares = thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(take_turns)));
        let join = |thread: thread::ScopedJoinHandle<'_, _>| thread.join().expect("a request does not panic");
        threads.into_iter().map(join).collect::<Result<Vec<_>, E>>()
    })?;
    let mut done = Vec::from_iter(shares.into_iter().flatten());
    done.sort_unstable_by_key(|(place, _)| *place);
    Ok(done.into_iter().map(|(_, outcome)| outcome).collect())
}

#[test]
fn work_side_by_side_keeps_its_order_and_ends_with_an_error() {
    let items = Vec::from_iter(0..1000);
    assert_eq!(side_by_side(8, &items, |item| Ok::<_, ()>(*item)), Ok(items.clone()));
    assert_eq!(side_by_side(8, &items, |item| if *item == 700 { Err("no") } else { Ok(()) }), Err("no"));
}
