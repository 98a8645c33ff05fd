//! Makes a directory durable that another program has put in place.
//!
//! `tar`, `cp` and `rsync` leave their files in the system's cache. A power cut would empty them, and take along all that
//! has been confirmed on top of them.
//!
//! To fsync every file at every opening would be slow. So that is noted in the lock file's time of modification, which
//! takes no room. It follows from when a *witness* file last changed, a time that no program can give to a copy.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::{Duration, SystemTime},
};

use crate::{durable, lock};

/// Up to this many files are fsynced one by one, which does not wait for other programs' writes.
const FEW_FILES: usize = 1000;

/// How far the note lies before the witness's time, since `cp` can give both files the same one. It also tells whether the
/// last process has closed the directory, so that any later change is another program's.
const OPENED: Duration = Duration::from_secs(3600);
const CLOSED: Duration = Duration::from_secs(7200);
/// The folders that only the lock's holder writes to.
const OWN_FOLDERS: [&str; 2] = ["store", "payloads"];

/// Lasts as long as the lock, and then notes the closing, if the directory has been made durable.
#[derive(Debug, Default)]
pub(super) struct Note(OnceLock<(File, SystemTime)>);

impl Note {
    pub fn sync_if_copied(&self, root: &Path, witness: &Path) -> io::Result<()> {
        let (lock, witnessed) = (open_lock(root)?, changed(&fs::metadata(witness)?));
        if !is_noted(root, witness)? {
            sync_tree(root)?;
            durable::sync_name(root)?;
        }
        // Without the note, the next opening only does this again.
        lock.set_modified(witnessed - OPENED).ok();
        self.0.get_or_init(|| (lock, witnessed));
        Ok(())
    }
}

impl Drop for Note {
    fn drop(&mut self) {
        self.0.get().inspect(|(lock, witnessed)| drop(lock.set_modified(*witnessed - CLOSED)));
    }
}

pub(super) fn forget_note(root: &Path) -> io::Result<()> {
    open_lock(root)?.set_modified(SystemTime::now())
}

fn open_lock(root: &Path) -> io::Result<File> {
    File::options().write(true).open(root.join(lock::FILE))
}

fn is_noted(root: &Path, witness: &Path) -> io::Result<bool> {
    let lock = fs::metadata(root.join(lock::FILE))?;
    let is_same = match changed(&fs::metadata(witness)?).duration_since(lock.modified()?) {
        Ok(OPENED) => true,
        Ok(CLOSED) => !OWN_FOLDERS.iter().any(|name| has_changed_since(&root.join(name), 2, changed(&lock))),
        _ => false,
    };
    Ok(is_same && !has_copies_since(durable::parent_of(witness), changed(&lock)))
}

/// Payloads lie further down and are many, so their folders' times speak for them.
fn has_changed_since(path: &Path, depth: u32, time: SystemTime) -> bool {
    fs::metadata(path).is_ok_and(|file| changed(&file) > time)
        || depth > 0 && entries(path).any(|path| has_changed_since(&path, depth - 1, time))
}

/// Whether a file was last written before it was made.
pub(super) fn is_backdated(file: &Metadata) -> bool {
    // exFAT rounds both times to hundredths of a second.
    const ROUNDING: Duration = Duration::from_millis(20);
    file.created().ok().zip(file.modified().ok()).is_some_and(|(born, written)| written + ROUNDING < born)
}

fn changed(file: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// `rsync` passes over a witness that is the same in the backup. It shows in the files one folder further down.
fn has_copies_since(folder: &Path, time: SystemTime) -> bool {
    let mut files = entries(folder).flat_map(|folder| entries(&folder)).flat_map(fs::metadata);
    files.any(|file| is_backdated(&file) && file.created().is_ok_and(|born| born >= time))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn sync_tree(root: &Path) -> io::Result<()> {
    let (mut paths, mut listed) = (vec![root.to_owned()], 0);
    while let Some(path) = paths.get(listed) {
        paths.extend(entries(path));
        listed += 1;
        if paths.len() > FEW_FILES {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            return file_systems(root).try_for_each(|path| sync(&path, |file| Ok(rustix::fs::syncfs(file)?)));
        }
    }
    paths.iter().try_for_each(|path| sync(path, File::sync_all))
}

/// A path on each of them. A folder at the top may be another disk, or a link to one.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn file_systems(root: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = entries(root).chain([root.into()]).filter_map(|path| Some((fs::metadata(&path).ok()?, path)));
    let folders = paths.filter(|(file, _)| file.is_dir()).map(|(file, path)| (file.dev(), path));
    std::collections::BTreeMap::from_iter(folders).into_values()
}

/// Passes over what cannot be the store's: a pipe, or a folder such as `lost+found` that belongs to another user.
fn sync(path: &Path, how: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    match (path.is_file() || path.is_dir()).then(|| File::open(path)).transpose() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(()),
        file => file?.iter().try_for_each(how),
    }
}

#[cfg(test)]
mod tests;
