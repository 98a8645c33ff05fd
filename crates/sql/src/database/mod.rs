//! One space's database: its writer, its idle readers, and starting afresh when it is damaged.

mod querying;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use instep_device::{Derived, Error, FairLock, Space};
use instep_disk::{durable, exists, fs};
use instep_model::TypeName;

pub(crate) use self::querying::Watch;
use crate::{
    Table,
    connection::working_in,
    error::{Failure, Result},
    reader::Reader,
    shortage::Shortage,
    writer::Writer,
};

/// The database comes last, so that its log is never left without it.
const FILES: [&str; 4] = [COPY, "rows.sqlite-shm", LOG, FILE];
const FILE: &str = "rows.sqlite";
const LOG: &str = "rows.sqlite-wal";
/// Twice the size at which SQLite itself tries to start the log afresh.
const LOG_BYTES: u64 = 8 << 20;
/// It takes the place of the database, after an erasure.
const COPY: &str = "rows.copy";

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct Database {
    folder: PathBuf,
    is_closed: Arc<AtomicBool>,
    /// Calls share it. Closing, and removing the files, take it alone.
    connections: RwLock<Connections>,
    shortage: Mutex<Option<Shortage>>,
    /// Each call that defines a table holds a clone.
    definers: Arc<()>,
}

#[derive(Default)]
struct Connections {
    readers: Mutex<Vec<Reader>>,
    /// It closes last, and so empties the log.
    writer: FairLock<Option<Writer>>,
}

impl Database {
    pub fn new(folder: PathBuf) -> Self {
        let (is_closed, connections, shortage, definers) = Default::default();
        Self { folder, is_closed, connections, shortage, definers }
    }

    /// Makes, changes or drops a table. If that fails, the definition is as it was.
    pub async fn define(&self, space: &Space, ty: &TypeName, table: Option<&Table>) -> instep_device::Result<()> {
        let _defining = self.definers.clone();
        let before = self.write(|writer| Ok(writer.wanted(ty).cloned()))?;
        let define = async |table| {
            self.write(|writer| writer.want(ty, table))?;
            self.finish(space, &[ty.clone()].into()).await
        };
        let outcome = define(table).await;
        match &outcome {
            // Dropping a table takes room, and removing the database does not.
            Err(Failure::NoRoom) if table.is_none() => {
                self.discard()?;
                return Ok(self.write(|writer| writer.want(ty, None))?);
            }
            Err(Failure::NoRoom) => {
                self.remove_log()?;
                if let Err(Failure::NoRoom | Failure::Other(Error::StorageFull)) = define(before.as_ref()).await {
                    self.discard()?;
                    self.write(|writer| writer.want(ty, before.as_ref()))?;
                }
                self.remove_log()?;
            }
            Err(_) => self.write(|writer| writer.want(ty, before.as_ref()))?,
            Ok(()) => self.limit_log()?,
        }
        Ok(outcome?)
    }

    /// Whether a call is making or changing a table.
    fn is_defining(&self) -> bool {
        Arc::strong_count(&self.definers) > 1
    }

    /// Takes all steps for these types' tables, with other calls' turns between them.
    async fn finish(&self, space: &Space, types: &BTreeSet<TypeName>) -> Result<()> {
        while self.write(|writer| writer.step(space, types))? {
            space.give_way().await;
        }
        Ok(())
    }

    /// Unlike the space's folder, this outlasts leaving.
    fn parent(&self) -> &Path {
        durable::parent_of(&self.folder)
    }

    /// SQLite starts its log afresh only at a moment when nobody reads, which overlapping queries never give it.
    fn limit_log(&self) -> instep_device::Result<()> {
        let is_long = fs::metadata(self.folder.join(LOG)).is_ok_and(|log| log.len() > LOG_BYTES);
        if is_long { self.remove_log() } else { Ok(()) }
    }

    /// Gives the log's room back, with that of any failed transaction. If the database cannot take the log in, both go.
    fn remove_log(&self) -> instep_device::Result<()> {
        let _alone = self.disconnect()?;
        if exists(&self.folder.join(LOG)) { self.remove_files(&FILES) } else { Ok(()) }
    }

    fn write<T>(&self, work: impl Fn(&mut Writer) -> Result<T>) -> Result<T> {
        self.mending(|connections| work(self.writer(&mut connections.writer.lock())?))
    }

    fn writer<'a>(&self, slot: &'a mut Option<Writer>) -> Result<&'a mut Writer> {
        match slot {
            Some(writer) => Ok(writer),
            absent => {
                durable::make_folder(&self.folder)?;
                let opened = Writer::open(&self.folder, &self.folder.join(FILE), self.is_closed.clone());
                Ok(absent.insert(opened.map_err(Failure::of_our_own)?))
            }
        }
    }

    /// Does `work`, and once more on a new database if this one turns out to be damaged.
    fn mending<T>(&self, work: impl Fn(&Connections) -> Result<T>) -> Result<T> {
        let attempt = || {
            let connections = self.connections.read().unwrap_or_else(PoisonError::into_inner);
            self.ensure_open()?;
            let outcome = working_in(&self.folder, || work(&connections));
            // Closing interrupts whatever runs.
            outcome.map_err(|failure| self.ensure_open().map_or_else(Failure::from, |()| failure))
        };
        match attempt() {
            Err(Failure::Damaged(_)) => {
                self.discard()?;
                attempt()
            }
            outcome => outcome,
        }
    }

    fn discard(&self) -> instep_device::Result<()> {
        let _alone = self.disconnect()?;
        self.remove_files(&FILES)
    }

    fn replace_with_live_rows(&self, space: &Space) -> instep_device::Result<()> {
        let copy = self.folder.join(COPY);
        self.write(|writer| writer.copy_live_rows(space, &copy))?;
        let _alone = self.disconnect()?;
        self.remove_files(&FILES[1..])?;
        Ok(fs::rename(copy, self.folder.join(FILE))?)
    }

    /// Waits for the calls that are running, closes the connections, and keeps further calls out.
    fn disconnect(&self) -> instep_device::Result<RwLockWriteGuard<'_, Connections>> {
        let mut connections = self.connections.write().unwrap_or_else(PoisonError::into_inner);
        self.ensure_open()?;
        self.close_all(&mut connections);
        Ok(connections)
    }

    /// The last to close copies the log into the database, which takes room.
    fn close_all(&self, connections: &mut Connections) {
        working_in(&self.folder, || *connections = Connections::default());
    }

    fn remove_files(&self, names: &[&str]) -> instep_device::Result<()> {
        for name in names {
            match fs::remove_file(self.folder.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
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

    fn rest(&self) -> bool {
        let Ok(mut connections) = self.connections.try_write() else { return false };
        self.close_all(&mut connections);
        true
    }

    fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.close_all(&mut self.connections.write().unwrap_or_else(PoisonError::into_inner));
    }
}
