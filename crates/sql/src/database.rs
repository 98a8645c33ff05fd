//! One space's database: its writer, its idle readers, and starting afresh when it is damaged.

use std::{
    fs, io,
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use instep_device::{Derived, Error, Space};
use instep_disk::durable;
use instep_model::TypeName;
use serde_json::Value;

use crate::{
    Rows, Table,
    error::{Failure, Result},
    reader::Reader,
    schema,
    writer::Writer,
};

/// The database comes last, so that its log is never left without it.
const FILES: [&str; 4] = [COPY, "rows.sqlite-shm", "rows.sqlite-wal", FILE];
const FILE: &str = "rows.sqlite";
/// It takes the place of the database, after an erasure.
const COPY: &str = "rows.copy";
/// Each holds up to 2 MB of pages.
const IDLE_READERS: usize = 2;

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct Database {
    folder: PathBuf,
    is_closed: Arc<AtomicBool>,
    /// Calls share it. Closing, and removing the files, take it alone.
    connections: RwLock<Connections>,
}

#[derive(Default)]
struct Connections {
    readers: Mutex<Vec<Reader>>,
    /// It closes last, and so empties the log.
    writer: Mutex<Option<Writer>>,
}

impl Database {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, is_closed: Arc::default(), connections: RwLock::default() }
    }

    pub fn define(&self, space: &Space, ty: &TypeName, table: Option<&Table>) -> instep_device::Result<()> {
        match self.mending(|connections| self.write(connections, |writer| writer.define(space, ty, table))) {
            // Dropping a table takes room, and removing the database does not.
            Err(Error::StorageFull) if table.is_none() => {
                self.discard()?;
                self.mending(|connections| self.write(connections, |writer| writer.forget(ty)))
            }
            outcome => outcome,
        }
    }

    pub fn query(&self, space: &Space, sql: &str, params: &[Value]) -> instep_device::Result<Rows> {
        self.mending(|connections| {
            // What is not pending by now has its row after the catch-up.
            let status = space.status()?;
            let is_pending = |ty: &&TypeName| status.by_type.iter().any(|(of, counts)| of == *ty && counts.pending > 0);
            let incomplete = self.write(connections, |writer| {
                writer.catch_up(space, &status)?;
                let types = writer.types().filter(|ty| !status.index_complete || is_pending(ty));
                Ok(Vec::from_iter(types.flat_map(|ty| [ty.as_str().to_owned(), schema::search_table(ty)])))
            })?;
            let idle = locked(&connections.readers).pop();
            let reader = idle.map_or_else(|| Reader::open(&self.folder.join(FILE), self.is_closed.clone()), Ok)?;
            let rows = reader.query(sql, params, &incomplete);
            let mut readers = locked(&connections.readers);
            if readers.len() < IDLE_READERS {
                readers.push(reader);
            }
            rows
        })
    }

    fn write<T>(&self, connections: &Connections, work: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        match &mut *locked(&connections.writer) {
            Some(writer) => work(writer),
            absent => {
                durable::make_folder(&self.folder)?;
                work(absent.insert(Writer::open(&self.folder, &self.folder.join(FILE), self.is_closed.clone())?))
            }
        }
    }

    /// Does `work`, and once more on a new database if this one turns out to be damaged.
    fn mending<T>(&self, work: impl Fn(&Connections) -> Result<T>) -> instep_device::Result<T> {
        let attempt = || {
            let connections = self.connections.read().unwrap_or_else(PoisonError::into_inner);
            self.ensure_open()?;
            // Closing interrupts whatever runs.
            work(&connections).map_err(|failure| self.ensure_open().map_or_else(Failure::from, |()| failure))
        };
        match attempt() {
            Err(Failure::Damaged(_)) => self.discard().and_then(|()| Ok(attempt()?)),
            outcome => Ok(outcome?),
        }
    }

    fn discard(&self) -> instep_device::Result<()> {
        self.remove_files(&FILES).map(drop)
    }

    fn replace_with_live_rows(&self, space: &Space) -> instep_device::Result<()> {
        let copy = self.folder.join(COPY);
        self.mending(|connections| self.write(connections, |writer| writer.copy_live_rows(space, &copy)))?;
        let _alone = self.remove_files(&FILES[1..])?;
        Ok(fs::rename(copy, self.folder.join(FILE))?)
    }

    fn remove_files(&self, names: &[&str]) -> instep_device::Result<RwLockWriteGuard<'_, Connections>> {
        let mut connections = self.connections.write().unwrap_or_else(PoisonError::into_inner);
        self.ensure_open()?;
        *connections = Connections::default();
        for name in names {
            match fs::remove_file(self.folder.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(connections)
    }

    fn ensure_open(&self) -> instep_device::Result<()> {
        if self.is_closed.load(Relaxed) { Err(Error::Closed) } else { Ok(()) }
    }
}

impl Derived for Database {
    fn wipe(&self, space: &Space) -> instep_device::Result<()> {
        // A copy takes room, and removing the database does not.
        self.replace_with_live_rows(space).or_else(|_| self.discard())
    }

    fn close(&self) {
        self.is_closed.store(true, Relaxed);
        *self.connections.write().unwrap_or_else(PoisonError::into_inner) = Connections::default();
    }
}
