//! Makes a whole directory durable.
//!
//! `tar`, `cp` and `rsync` leave their files in the system's cache. A power cut would empty them, and take along all that
//! has been confirmed on top of them. Nothing tells such files from those of a process that was killed.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::naming;
use crate::{durable, sys};

/// Up to this many files are fsynced one by one, which does not wait for other programs' writes.
#[cfg(any(target_os = "linux", target_os = "android"))]
const FEW_FILES: usize = 100;

pub(super) fn sync(root: &Path) -> io::Result<()> {
    sync_contents(root).and_then(|()| durable::sync_name(root))
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn sync_contents(root: &Path) -> io::Result<()> {
    let paths = walk(root, FEW_FILES + 1)?;
    if paths.len() <= FEW_FILES {
        return paths.iter().try_for_each(|path| with_file(path, File::sync_all));
    }
    file_systems(root)?.iter().try_for_each(|path| with_file(path, |file| Ok(rustix::fs::syncfs(file)?)))
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn sync_contents(root: &Path) -> io::Result<()> {
    walk(root, usize::MAX)?.iter().try_for_each(|path| with_file(path, File::sync_all))
}

/// `root` and all below it, or the first `most` of those.
fn walk(root: &Path, most: usize) -> io::Result<Vec<PathBuf>> {
    let (mut paths, mut listed) = (vec![root.to_owned()], 0);
    while let Some(path) = paths.get(listed).filter(|_| paths.len() < most) {
        paths.extend(entries(path, most - paths.len())?);
        listed += 1;
    }
    Ok(paths)
}

fn entries(path: &Path, most: usize) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(Vec::new());
    }
    let list = || fs::read_dir(path)?.take(most).map(|entry| Ok(entry?.path())).collect();
    unless_foreign(path, list())
}

/// A path on each of them. A folder at the top may be another disk, or a link to one.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn file_systems(root: &Path) -> io::Result<Vec<PathBuf>> {
    use std::os::unix::fs::MetadataExt;
    let paths = entries(root, usize::MAX)?.into_iter().chain([root.into()]);
    let files = paths.filter_map(|path| Some((fs::metadata(&path).ok()?, path)));
    let folders = files.filter(|(file, _)| file.is_dir()).map(|(file, path)| (file.dev(), path));
    Ok(std::collections::BTreeMap::from_iter(folders).into_values().collect())
}

/// Passes over a pipe, which could not be opened without waiting.
fn with_file(path: &Path, action: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    if !path.is_file() && !path.is_dir() {
        return Ok(());
    }
    let file = unless_foreign(path, sys::open_to_sync(path).map(Some))?;
    file.iter().try_for_each(action).map_err(|error| naming(path, error))
}

/// What has just gone, or belongs to another user as `lost+found` does, cannot be the store's.
fn unless_foreign<T: Default>(path: &Path, outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(T::default()),
        outcome => outcome.map_err(|error| naming(path, error)),
    }
}

#[test]
#[cfg(unix)]
fn the_walk_reaches_every_file_and_neither_a_pipe_nor_a_broken_link_stops_the_sync() {
    let root = tempfile::tempdir().unwrap();
    let script = "mkdir -p store payloads/a/b; touch store/format payloads/a/b/photo; mkfifo pipe; ln -s none link";
    assert!(std::process::Command::new("sh").args(["-ec", script]).current_dir(&root).status().unwrap().success());
    let paths = walk(root.path(), usize::MAX).unwrap();
    assert!(paths.len() == 9 && paths.contains(&root.path().join("payloads/a/b/photo")), "{paths:?}");
    assert_eq!(walk(root.path(), 3).unwrap().len(), 3);
    sync(root.path()).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_mount_point_counts_as_a_file_system_of_its_own() {
    let found = file_systems(Path::new("/")).unwrap();
    assert!(["/", "/proc"].iter().all(|path| found.contains(&path.into())), "{found:?}");
}
