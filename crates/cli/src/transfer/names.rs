//! Gives each file of an export a name of its own.
//!
//! Only a file system knows which names it refuses, and which it takes for the same: it may ignore case, accents' spelling
//! or final dots. So each name is *claimed* first, by making an empty entry of that name in a hidden folder beside its place.
//! The place itself cannot tell, since a file that is there already may be an old one, which is to be replaced.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    io::{self, ErrorKind},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cap_std::fs::{Dir, OpenOptions};
use instep_api::Code;
use instep_device::TreeId;

use super::{
    id_paths::SHORT_ID_DIGITS,
    leftovers::{self, Mark},
};
use crate::exit::failure;

/// The longest name that common file systems take, and one that leaves room for a suffix on the others.
const NAME_BYTES: usize = 255;
const PORTABLE_BYTES: usize = 64;
/// The longest path that is kept. Longer ones could not be opened by other programs.
const PATH_BYTES: usize = 3500;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    File,
    Folder,
}

/// The names that one export has used.
pub struct Names {
    root: Dir,
    /// The name of the hidden folders.
    mark: Mark,
    /// The folders that have one.
    folders: BTreeSet<PathBuf>,
}

impl Drop for Names {
    fn drop(&mut self) {
        self.release();
    }
}

impl Names {
    /// Starts with all names below `root` free.
    pub fn new(root: Dir, mark: Mark) -> Self {
        Self { root, mark, folders: BTreeSet::new() }
    }

    /// A name beside `path` for its draft, which differs for each `number`.
    pub fn draft(&self, id: TreeId, path: &Path, number: usize) -> PathBuf {
        path.with_file_name(self.mark.draft(id, number))
    }

    /// Keeps files out of `path`, however they spell it.
    pub fn reserve(&mut self, path: &Path) -> io::Result<()> {
        let mut folder = PathBuf::new();
        for name in path {
            self.claim(&folder, name, if folder.join(name) == path { Kind::File } else { Kind::Folder })?;
            folder.push(name);
        }
        Ok(())
    }

    /// Picks a path near `wanted` for object `id`, and makes its folders.
    pub fn pick(&mut self, id: TreeId, wanted: &Path) -> Result<PathBuf> {
        let wanted = wanted.as_os_str().as_bytes();
        let mut names: Vec<_> =
            wanted.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(ordinary).collect();
        if names.is_empty() || wanted.len() > PATH_BYTES {
            names = vec![id.to_string().into()];
        }
        let (mut path, last) = (PathBuf::new(), names.len() - 1);
        for (index, name) in names.iter().enumerate() {
            let kind = if index == last { Kind::File } else { Kind::Folder };
            path = first_free(name, id, |name| self.claim(&path, name, kind).map(|won| won.then(|| path.join(name))))?;
            if kind == Kind::Folder && !self.folders.contains(&path) {
                self.make_folder(&path)?;
            }
        }
        Ok(path)
    }

    /// Removes the claims, and returns the folders in which any were made.
    pub fn release(&mut self) -> Vec<PathBuf> {
        let folders = std::mem::take(&mut self.folders);
        for folder in &folders {
            drop(leftovers::remove_all(&self.root, &folder.join(&self.mark.name)));
        }
        folders.iter().map(|folder| Path::new(".").join(folder)).collect()
    }

    /// Whether `name` in `folder` was free. A folder's name may be claimed any number of times.
    fn claim(&mut self, folder: &Path, name: &OsStr, kind: Kind) -> io::Result<bool> {
        let claims = folder.join(&self.mark.name);
        if !self.folders.contains(folder) {
            self.mark.clear_away(&self.root, folder);
            // It exists if the folder has been used under another spelling.
            self.root.create_dir_all(&claims)?;
            self.folders.insert(folder.into());
        }
        let claim = claims.join(name);
        let made = match kind {
            Kind::File => self.root.open_with(&claim, OpenOptions::new().write(true).create_new(true)).map(drop),
            Kind::Folder if self.folders.contains(&folder.join(name)) => Ok(()),
            Kind::Folder => self.root.create_dir(&claim),
        };
        match made {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Ok(kind == Kind::Folder && self.root.is_dir(claim))
            }
            made => made.map(|()| true),
        }
    }

    fn make_folder(&self, path: &Path) -> Result<()> {
        // Another export may be making it too, so the look comes second.
        let Err(error) = self.root.create_dir(path) else { return Ok(()) };
        match self.root.symlink_metadata(path) {
            Ok(old) if old.is_dir() => Ok(()),
            Ok(_) => {
                Err(failure(Code::Invalid, format!("{path:?} is in the way: it is a link or a file, not a folder")))
            }
            Err(_) => Err(error.into()),
        }
    }
}

/// What `claim` gives for the first variant of `name` that is free. One that is taken gets `id` added, and one that the
/// file system refuses is made portable.
fn first_free<T>(name: &[u8], id: TreeId, mut claim: impl FnMut(&OsStr) -> io::Result<Option<T>>) -> io::Result<T> {
    let mut attempt = |name: &[u8]| {
        let suffixes = [String::new(), format!("~{id:.SHORT_ID_DIGITS$}")]
            .into_iter()
            .chain((0u64..).map(|n| format!("~{id}-{n}")));
        let variant = |suffix: String| [&name[..name.len().min(NAME_BYTES - suffix.len())], suffix.as_bytes()].concat();
        suffixes.map(variant).find_map(|name| claim(OsStr::from_bytes(&name)).transpose()).expect("they never end")
    };
    attempt(name).or_else(|refusal| {
        let name = portable(name);
        // Windows keeps some plain names for its devices, such as `con` and `aux.c`.
        let unreserved = [format!("%{:02X}", name[0]).as_bytes(), &name[1..]].concat();
        attempt(&name).or_else(|_| attempt(&unreserved)).map_err(|_| refusal)
    })
}

/// A name with no special meaning. `.` and `..`, the dot of what looks like a draft, and the zero byte are spelled as
/// in a URL.
fn ordinary(name: &[u8]) -> Vec<u8> {
    match name {
        b"." | b".." => b"%2E".repeat(name.len()),
        _ if leftovers::is_temporary(OsStr::from_bytes(name)) => [b"%2E", &name[1..]].concat(),
        _ => name.split(|&byte| byte == 0).collect::<Vec<_>>().join(&b"%00"[..]),
    }
}

/// A short name of plain ASCII, spelled as in a URL. It keeps the end of a long one, for the extension.
fn portable(name: &[u8]) -> Vec<u8> {
    let spell = |(at, &byte): (usize, &u8)| match byte {
        b'.' if at + 1 < name.len() => vec![byte],
        _ if byte.is_ascii_alphanumeric() || b"-_%".contains(&byte) => vec![byte],
        _ => format!("%{byte:02X}").into(),
    };
    let spelled: Vec<u8> = name.iter().enumerate().flat_map(spell).collect();
    spelled[spelled.len().saturating_sub(PORTABLE_BYTES)..].into()
}

#[test]
fn the_file_system_says_which_names_are_the_same_and_which_it_refuses() {
    let mut taken = BTreeSet::new();
    let is_allowed = |name: &&str| !name.contains(':') && name.len() < 144 && !name.starts_with("aux.");
    let mut like_fat = |name: &OsStr| match name.to_str().filter(is_allowed) {
        Some(name) => Ok(taken.insert(name.trim_end_matches('.').to_lowercase()).then(|| name.to_string())),
        None => Err(ErrorKind::InvalidInput.into()),
    };
    let (long, cut) = (format!("{}.md", "x".repeat(200)), format!("{}.md", "x".repeat(61)));
    let cases: [(&[u8], &str); 8] = [
        (b"Bridge.jpg", "Bridge.jpg"),
        (b"bridge.jpg", "bridge.jpg~01010101"),
        (b"bridge.jpg.", "bridge.jpg.~02020202"),
        (b"10:30.txt", "10%3A30.txt"),
        (b"10:30.TXT", "10%3A30.TXT~04040404"),
        (b"caf\xe9.", "caf%E9%2E"),
        (long.as_bytes(), &cut),
        (b"aux.c", "%61ux.c"),
    ];
    for (id, (name, expected)) in (0..).zip(cases) {
        assert_eq!(first_free(name, TreeId([id; 32]), &mut like_fat).unwrap(), expected);
    }
}

#[test]
fn exports_at_once_share_their_folders() {
    let folder = tempfile::tempdir().unwrap();
    let export = || {
        let root = Dir::open_ambient_dir(folder.path(), cap_std::ambient_authority()).unwrap();
        let names = Names::new(root, Mark::new(folder.path()).unwrap());
        for number in 0..5000 {
            names.make_folder(Path::new(&number.to_string())).unwrap();
        }
    };
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(export))));
}
