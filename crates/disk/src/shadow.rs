//! A real directory that is only read: whatever is written to it stays in memory.
//!
//! Opening a store finishes interrupted work, and checking one mends it. On this disk both run as ever, and leave no trace.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use crate::{
    Disk, File, Lock, Room,
    lock::{self, Access},
    real::{
        descriptors::{Descriptors, Handle, USUAL_OPEN_FILES, locked},
        missing_is_fine, names_in, naming,
    },
};

const PAGE_BYTES: u64 = 4096;

/// A [`Disk`] that never changes its directory, and needs no right to. Its lock keeps out a [`RealDisk`](crate::RealDisk)'s.
#[derive(Debug)]
pub struct ShadowDisk {
    root: PathBuf,
    changes: Mutex<Changes>,
    descriptors: Arc<Descriptors>,
}

#[derive(Debug, Default)]
struct Changes {
    /// The files that have been opened or made, and as `None` those that were removed.
    files: BTreeMap<String, Option<Arc<Mutex<Content>>>>,
    /// Nothing real shows below these folders. Each ends in a slash.
    removed: BTreeSet<String>,
}

impl Changes {
    fn hides(&self, path: &str) -> bool {
        self.removed.iter().any(|folder| path.starts_with(folder))
    }
}

#[derive(Debug, Default)]
struct Content {
    /// The real file, of which the first `real_len` bytes show where there is no page.
    real: Option<PathBuf>,
    real_len: u64,
    pages: BTreeMap<u64, Box<[u8]>>,
    len: u64,
}

#[derive(Debug)]
struct ShadowFile {
    real: Option<Arc<Handle>>,
    content: Arc<Mutex<Content>>,
}

fn as_prefix(dir: &str) -> String {
    if dir.is_empty() { String::new() } else { format!("{dir}/") }
}

impl ShadowDisk {
    /// Lays a shadow over the directory.
    pub fn over(root: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self {
            root: fs::canonicalize(&root).map_err(|error| naming(root.as_ref(), error))?,
            changes: Mutex::default(),
            descriptors: Descriptors::new(false, USUAL_OPEN_FILES),
        })
    }

    fn find(&self, changes: &mut Changes, path: &str) -> io::Result<Arc<Mutex<Content>>> {
        let real = self.root.join(path);
        if !changes.files.contains_key(path) && !changes.hides(path) {
            let len = fs::metadata(&real).map_err(|error| naming(&real, error))?.len();
            let content = Content { real: Some(real.clone()), real_len: len, pages: BTreeMap::new(), len };
            changes.files.insert(path.into(), Some(Arc::new(content.into())));
        }
        changes.files.get(path).cloned().flatten().ok_or_else(|| naming(&real, ErrorKind::NotFound.into()))
    }
}

impl Disk for ShadowDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let content = self.find(&mut locked(&self.changes), path)?;
        let real = locked(&content).real.clone();
        let open = |real: PathBuf| {
            self.descriptors.open(real.clone(), fs::File::options().read(true)).map_err(|error| naming(&real, error))
        };
        let real = real.map(open).transpose()?;
        Ok(Arc::new(ShadowFile { real, content }))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let content = locked(&self.changes).files.entry(path.into()).or_default().get_or_insert_default().clone();
        *locked(&content) = Content::default();
        Ok(Arc::new(ShadowFile { real: None, content }))
    }

    /// A file that has been neither opened nor written here is read as it is now, since another process may be replacing it.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let changes = locked(&self.changes);
        let content = match changes.files.get(path) {
            Some(content) => content.clone(),
            None if changes.hides(path) => None,
            None => {
                let real = self.root.join(path);
                return missing_is_fine(fs::read(&real).map(Some)).map_err(|error| naming(&real, error));
            }
        };
        drop(changes);
        let Some(content) = content else { return Ok(None) };
        let mut bytes = vec![0; locked(&content).len as usize];
        self.open(path)?.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let changes = &mut *locked(&self.changes);
        let content = self.find(changes, from)?;
        changes.files.extend([(from.into(), None), (to.into(), Some(content))]);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        locked(&self.changes).files.insert(path.into(), None);
        Ok(())
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let (changes, prefix) = (&mut *locked(&self.changes), as_prefix(dir));
        changes.files.retain(|path, _| !path.starts_with(&prefix));
        changes.removed.insert(prefix);
        Ok(())
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let (changes, prefix) = (locked(&self.changes), as_prefix(dir));
        let mut names = BTreeSet::from_iter(names_in(&self.root.join(dir))?);
        names.retain(|name| !changes.hides(&format!("{prefix}{name}/")));
        for (path, content) in changes.files.range(prefix.clone()..) {
            let Some(rest) = path.strip_prefix(&prefix) else { break };
            match content {
                Some(_) => names.insert(rest.split_once('/').map_or(rest, |(folder, _)| folder).into()),
                None => names.remove(rest),
            };
        }
        Ok(names.into_iter().collect())
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn room(&self) -> Room {
        Room::UNKNOWN
    }

    fn lock(&self) -> io::Result<Lock> {
        // Nobody has the directory open if it lacks the file.
        let path = self.root.join(lock::usable_name(&self.root, lock::FILE));
        match missing_is_fine(fs::File::open(&path).map(Some)).map_err(|error| naming(&path, error))? {
            Some(file) => lock::take(file, &self.root, Access::Shared),
            None => Ok(Lock { _guard: Box::new(()) }),
        }
    }
}

impl ShadowFile {
    /// Reads what lies under the pages.
    fn read_real(&self, real_len: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (real, beyond) = buffer.split_at_mut(real_len.saturating_sub(offset).min(buffer.len() as u64) as usize);
        beyond.fill(0);
        self.real.as_ref().map_or(Ok(()), |handle| crate::sys::read_exact_at(&*handle.file()?, real, offset))
    }
}

/// What a page has in common with the bytes from `offset` to `end`: as a range of the page, and of those bytes.
fn overlap(page: u64, offset: u64, end: u64) -> [std::ops::Range<usize>; 2] {
    let start = page * PAGE_BYTES;
    [start, offset].map(|base| (offset.max(start) - base) as usize..(end.min(start + PAGE_BYTES) - base) as usize)
}

impl File for ShadowFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (content, end) = (locked(&self.content), offset.saturating_add(buffer.len() as u64));
        if end > content.len && !buffer.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.read_real(content.real_len, offset, buffer)?;
        for (&page, bytes) in content.pages.range(offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)) {
            let [of_page, of_buffer] = overlap(page, offset, end);
            buffer[of_buffer].copy_from_slice(&bytes[of_page]);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (content, end) = (&mut *locked(&self.content), offset + bytes.len() as u64);
        for page in offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES) {
            let kept = match content.pages.entry(page) {
                Entry::Occupied(kept) => kept.into_mut(),
                Entry::Vacant(place) => {
                    let mut real = vec![0; PAGE_BYTES as usize];
                    self.read_real(content.real_len, page * PAGE_BYTES, &mut real)?;
                    place.insert(real.into())
                }
            };
            let [of_page, of_bytes] = overlap(page, offset, end);
            kept[of_page].copy_from_slice(&bytes[of_bytes]);
        }
        if !bytes.is_empty() {
            content.len = content.len.max(end);
        }
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        Ok(locked(&self.content).len)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let content = &mut *locked(&self.content);
        content.len = len;
        content.real_len = content.real_len.min(len);
        content.pages.split_off(&len.div_ceil(PAGE_BYTES));
        if let Some(last) = content.pages.get_mut(&(len / PAGE_BYTES)) {
            last[(len % PAGE_BYTES) as usize..].fill(0);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
