//! Doing without a device's files that the file system refuses to open, as after damage to an inode.
//!
//! Such a file cannot be removed or replaced either. So `NAME.again` takes its place, and is empty while the store has no
//! such file. The store finds the file missing, and mends that as it does any other loss. An opening that can remove the
//! original ends the detour, so a repair never brings that back out of date.
//!
//! The outbox and the small files have their own ways round a damaged copy.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    sync::Arc,
};

use instep_disk::{Disk, File, Lock, Room, SECOND_NAME_SUFFIX as SUFFIX, folder_of, is_damaged_file};

use crate::{Result, folder::Folder, log::Spare, table::read_trailer};

/// How often a file is opened before it counts as damaged.
const TRIES: usize = 4;

/// The `folder` with detours round the damaged files of its content, and of its index in `dir`.
pub(super) fn take_detours(folder: &Folder, dir: &str) -> Result<Folder> {
    let disk = &*folder.disk;
    let files_in = |dir: &str| Vec::from_iter(disk.list(dir).into_iter().flatten().map(|name| format!("{dir}/{name}")));
    let is_of_index = |path: &String| {
        ["stubs-", "roots-", "changes-", "meta-", "spare-meta-", "commits-length"]
            .iter()
            .any(|start| path[dir.len() + 1..].starts_with(start))
    };
    let (log, spare) = (format!("{dir}/commits"), format!("{dir}/spare-commits"));
    let folders = [log.clone(), spare.clone()].into_iter().chain(files_in("store/content"));
    let all = Vec::from_iter(files_in(dir).into_iter().filter(is_of_index).chain(folders.flat_map(|it| files_in(&it))));
    let mut paths = BTreeSet::from_iter(all.iter().filter_map(|path| path.strip_suffix(SUFFIX)).map(String::from));

    let is_damaged = |path: &&String| (0..TRIES).all(|_| disk.open(path).is_err_and(|error| is_damaged_file(&error)));
    let damaged =
        Vec::from_iter(all.iter().filter(|it| !it.ends_with(SUFFIX) && !paths.contains(*it)).filter(is_damaged));
    let so_far = Detours::over(folder, paths.clone());
    let has_twin = |path: &str, from: &str, to: &str| so_far.disk.open(&path.replacen(from, to, 1)).is_ok();
    let is_whole_run =
        |path: &str| matches!(so_far.disk.open(path).and_then(|it| read_trailer(&*it, folder.salt)), Ok(Some(_)));
    // What may be the only copy of a confirmed write is left to the repair of the file system.
    let can_do_without = |path: &str| match folder_of(path) {
        of if of == log => has_twin(path, &log, &spare) && Spare::has_all_that_is_needed(&so_far, &log),
        of if of == spare => has_twin(path, &spare, &log),
        _ if path.starts_with(&log) => damaged.iter().all(|other| ![&*log, &*spare].contains(&folder_of(other))),
        _ if path.contains("/meta-") => is_whole_run(&path.replacen("/meta-", "/spare-meta-", 1)),
        _ if path.contains("/spare-meta-") => is_whole_run(&path.replacen("/spare-meta-", "/meta-", 1)),
        _ => true,
    };
    for path in Vec::from_iter(damaged.iter().filter(|path| can_do_without(path))) {
        folder.mends.note(path);
        disk.create(&format!("{path}{SUFFIX}"))?;
        disk.sync_dir(folder_of(path))?;
        paths.insert(path.to_string());
    }
    for path in paths.clone() {
        if disk.remove(&path).is_ok() {
            end_detour(disk, &path)?;
            paths.remove(&path);
        }
    }
    Ok(Detours::over(folder, paths))
}

/// Gives a file its own name back, once the original has been removed.
fn end_detour(disk: &dyn Disk, path: &str) -> io::Result<()> {
    let stand_in = format!("{path}{SUFFIX}");
    disk.sync_dir(folder_of(path))?;
    if disk.open(&stand_in)?.is_empty()? { disk.remove(&stand_in) } else { disk.rename(&stand_in, path) }?;
    disk.sync_dir(folder_of(path))
}

#[derive(Debug)]
struct Detours {
    disk: Arc<dyn Disk>,
    paths: BTreeSet<String>,
}

impl Detours {
    fn over(folder: &Folder, paths: BTreeSet<String>) -> Folder {
        let mut folder = folder.clone();
        if !paths.is_empty() {
            folder.disk = Arc::new(Self { disk: folder.disk, paths });
        }
        folder
    }

    fn place(&self, path: &str) -> String {
        format!("{path}{}", if self.paths.contains(path) { SUFFIX } else { "" })
    }
}

impl Disk for Detours {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(&self.place(path))?;
        if self.paths.contains(path) && file.is_empty()? { Err(ErrorKind::NotFound.into()) } else { Ok(file) }
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(&self.place(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.place(from), &self.place(to))?;
        if self.paths.contains(from) { self.create(from).map(drop) } else { Ok(()) }
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if !self.paths.contains(path) {
            return self.disk.remove(path);
        }
        // Open handles keep their bytes, and the original is never without its stand-in.
        let empty = format!("{}/draft{SUFFIX}", folder_of(path));
        self.disk.create(&empty)?;
        self.disk.rename(&empty, &self.place(path))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        if self.paths.iter().all(|path| folder_of(path) != dir) {
            return self.disk.remove_dir(dir);
        }
        self.list(dir)?.iter().try_for_each(|name| self.remove(&format!("{dir}/{name}")))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.disk.list(dir)?.into_iter().filter(|name| !name.ends_with(SUFFIX)));
        for path in self.paths.iter().filter(|path| folder_of(path) == dir) {
            let name = &path[dir.len() + 1..];
            match self.disk.open(&self.place(path))?.is_empty()? {
                true => names.remove(name),
                false => names.insert(name.into()),
            };
        }
        Ok(names.into_iter().collect())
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
}
