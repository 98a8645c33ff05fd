//! Names the hidden files that an export works with, and clears away those of exports that were killed.
//!
//! All of one export's begin with its *mark*. It locks a file of that name in the folder that it was given, so a mark
//! without such a lock, here or in a folder above, is a dead export's.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use cap_std::fs::Dir;
use instep_device::TreeId;

const PREFIX: &str = ".instep-";
const LOCK_SUFFIX: &str = ".lock";
/// ntfs-3g leaves some entries out of a listing that is read in small pieces, so emptying a folder can take several passes.
const MOST_PASSES: usize = 64;

/// One export's claim to its hidden files.
pub struct Mark {
    /// No writer can foresee it.
    pub name: String,
    root: PathBuf,
    _lock: File,
}

impl Mark {
    /// For an export to `root`, which has no link in it.
    pub fn new(root: &Path) -> io::Result<Self> {
        loop {
            let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
            let path = root.join(format!("{name}{LOCK_SUFFIX}"));
            let lock = File::create_new(&path)?;
            // Where there are no locks, no export is taken for dead either.
            drop(lock.lock());
            // Until then it looked dead, so another export may have removed it.
            if path.try_exists()? {
                return Ok(Self { name, root: root.into(), _lock: lock });
            }
        }
    }

    /// The name of a draft. It differs for each `id` and `number`.
    pub fn draft(&self, id: TreeId, number: usize) -> String {
        format!("{}-{id:.16}-{number}", self.name)
    }

    /// Removes what dead exports have left in `folder`, below `root`. What cannot be removed does no harm.
    pub fn clear_away(&self, root: &Dir, folder: &Path) {
        for entry in root.read_dir(Path::new(".").join(folder)).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let mark = mark_of(&name).filter(|mark| *mark != self.name);
            if let Some(_locks) = mark.and_then(|mark| self.lock_if_dead(mark, folder)) {
                drop(remove_all(root, &folder.join(name)));
            }
        }
    }

    /// The locks keep an export that is just beginning from taking up the mark while it is removed.
    fn lock_if_dead(&self, mark: &str, folder: &Path) -> Option<Vec<File>> {
        let lock_in = |above: &Path| match File::open(above.join(format!("{mark}{LOCK_SUFFIX}"))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            lock => Some(lock.ok().filter(|lock| lock.try_lock_shared().is_ok())),
        };
        self.root.join(folder).ancestors().filter_map(lock_in).collect()
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        drop(fs::remove_file(self.root.join(format!("{}{LOCK_SUFFIX}", self.name))));
    }
}

/// Removes a file, or a folder with all that is in it.
pub fn remove_all(root: &Dir, path: &Path) -> io::Result<()> {
    let mut outcome = root.remove_file(path).or_else(|_| root.remove_dir_all(path));
    for _ in 0..MOST_PASSES {
        if !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty) {
            break;
        }
        outcome = root.remove_dir_all(path);
    }
    outcome
}

/// Whether this is the name of a hidden file or folder of an export.
pub fn is_temporary(name: &OsStr) -> bool {
    mark_of(name).is_some()
}

/// A name is a mark, its lock, or a draft: a mark, the start of an id and a number. Up to 0.7.0 a draft had a process
/// id for its mark.
fn mark_of(name: &OsStr) -> Option<&str> {
    let name = name.to_str()?;
    let is_random = |part: &str| part.len() == 16 && part.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_number = |part: &str| part.parse::<u32>().is_ok();
    let rest = name.strip_prefix(PREFIX)?;
    let mark = match Vec::from_iter(rest.strip_suffix(LOCK_SUFFIX).unwrap_or(rest).split('-'))[..] {
        [mark] if is_random(mark) => mark,
        [mark, id, number] if (is_random(mark) || is_number(mark)) && is_random(id) && is_number(number) => mark,
        _ => return None,
    };
    Some(&name[..PREFIX.len() + mark.len()])
}

#[test]
fn exports_that_begin_at_once_do_not_take_each_other_for_dead() {
    let folder = tempfile::tempdir().unwrap();
    let root = Dir::open_ambient_dir(folder.path(), cap_std::ambient_authority()).unwrap();
    let export = || {
        let mark = Mark::new(folder.path()).unwrap();
        mark.clear_away(&root, Path::new(""));
        assert!(root.exists(format!("{}{LOCK_SUFFIX}", mark.name)), "a live mark has been removed");
    };
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| (0..2000).for_each(|_| export())))));
}
