//! Doing without a payload's file that the file system refuses, as after damage to an inode.
//!
//! Such a file can be neither removed nor replaced, so a new copy is kept as `NAME.again`. A name stands for its bytes, so
//! it does not matter which of the two is read after a repair. Both are removed.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    sync::Arc,
};

use instep_disk::{Disk, File, Lock, Room, SECOND_NAME_SUFFIX, is_damaged_file};

#[derive(Debug)]
pub(crate) struct SecondNames(pub Arc<dyn Disk>);

fn second(path: &str) -> String {
    format!("{path}{SECOND_NAME_SUFFIX}")
}

fn is_missing(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
}

/// Without a second file, the damaged one does not pass for missing. It may be the only copy, which a repair brings back.
fn open_either(path: &str, open: impl Fn(&str) -> io::Result<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
    match open(path) {
        // A repair may have removed the first.
        Err(first) if is_damaged_file(&first) || is_missing(&first) => {
            open(&second(path)).map_err(|error| if is_missing(&error) { first } else { error })
        }
        outcome => outcome,
    }
}

impl Disk for SecondNames {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        open_either(path, |path| self.0.open(path))
    }

    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        open_either(path, |path| self.0.open_to_read(path))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0
            .create(path)
            .or_else(|error| if is_damaged_file(&error) { self.0.create(&second(path)) } else { Err(error) })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let error = match self.0.rename(from, to) {
            Err(error) if is_damaged_file(&error) || is_missing(&error) => error,
            outcome => return outcome,
        };
        let has_second = self.0.open(from).is_err() && self.0.open(&second(from)).is_ok();
        let needs_second = self.0.open(to).is_err_and(|error| is_damaged_file(&error));
        if !has_second && !needs_second {
            return Err(error);
        }
        let name = |path: &str, is_second| if is_second { second(path) } else { path.to_owned() };
        self.0.rename(&name(from, has_second), &name(to, needs_second))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if !self.0.open(&second(path)).is_err_and(|error| is_missing(&error)) {
            self.0.remove(&second(path))?;
        }
        self.0.remove(path)
    }

    /// It removes all but the damaged files, and fails if there are any.
    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let outcome = self.0.remove_dir(dir);
        if outcome.as_ref().is_err_and(is_damaged_file) {
            for path in self.0.list(dir).into_iter().flatten().map(|name| format!("{dir}/{name}")) {
                _ = self.0.remove(&path);
                _ = self.remove_dir(&path);
            }
        }
        outcome
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let names = self.0.list(dir)?;
        if !names.iter().any(|name| name.ends_with(SECOND_NAME_SUFFIX)) {
            return Ok(names);
        }
        let first_names = names.iter().map(|name| name.strip_suffix(SECOND_NAME_SUFFIX).unwrap_or(name));
        Ok(BTreeSet::from_iter(first_names).into_iter().map(String::from).collect())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }

    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }

    fn room(&self) -> Room {
        self.0.room()
    }
}
