//! The one connection that writes. It makes tables in `making`, and keeps their rows current in `following`.
//!
//! Rows commit together with the cursor of changed objects, and a row is never older than that cursor. So the database may
//! lose its last commits, or be an old copy, and still catches up. Nor is a row newer than what the device keeps through a
//! power cut, since nothing would list its object afterwards.

mod following;
mod making;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use instep_device::Space;
use instep_disk::{durable, fs};
use instep_model::TypeName;
use rusqlite::{Connection, OpenFlags};

use crate::{
    Table, connection,
    definitions::{self, Definitions},
    error::Result,
    schema::{self, quoted},
    state::{self, State},
};

/// Steps of SQLite's machine between two looks at whether to stop.
pub(crate) const STEPS_PER_LOOK: i32 = 200;

const SETUP: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 4194304";

pub(crate) struct Writer {
    connection: Connection,
    folder: PathBuf,
    /// The tables that the app has asked for.
    wanted: Definitions,
    state: State,
    /// [`Space::saves`] when the `unsaved` column was last checked.
    saves: Option<u64>,
    editions: Editions,
}

/// When the tables were last opened or defined, and when the rows of each have changed since.
#[derive(Debug, Clone)]
pub(crate) struct Editions {
    shaped_at: Edition,
    changed_at: BTreeMap<TypeName, Edition>,
}

impl Editions {
    fn new() -> Self {
        Self { shaped_at: Edition::next(), changed_at: BTreeMap::new() }
    }

    fn note_change(&mut self, ty: &TypeName) {
        self.changed_at.insert(ty.clone(), Edition::next());
    }

    /// It differs from an earlier one if the tables of these `types` may.
    pub fn of(&self, types: &BTreeSet<TypeName>) -> Edition {
        types.iter().filter_map(|ty| self.changed_at.get(ty).copied()).fold(self.shaped_at, Edition::max)
    }
}

/// Grows with each change of any database in the process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edition(u64);

impl Edition {
    fn next() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Self(LAST.fetch_add(1, Relaxed))
    }
}

impl Writer {
    pub fn open(folder: &Path, file: &Path, is_closed: Arc<AtomicBool>) -> Result<Self> {
        let mut connection = connection::open(file, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
        // It writes, which would keep a database on a full disk from opening.
        if fs::metadata(file)?.len() == 0 {
            connection::lay_out(&connection)?;
            connection.execute_batch("PRAGMA auto_vacuum = FULL")?;
        }
        connection.execute_batch(&[SETUP, state::CREATE].join(";"))?;
        connection.progress_handler(STEPS_PER_LOOK, Some(move || is_closed.load(Relaxed)))?;
        let state = State::read(&connection)?;
        let wanted = match definitions::load(folder)? {
            Some(wanted) => wanted,
            None => {
                let built = state.tables.iter().map(|(ty, built)| (ty.clone(), built.table.clone())).collect();
                definitions::store(folder, &built).map(|()| built)?
            }
        };
        Ok(Self { connection, folder: folder.into(), wanted, state, saves: None, editions: Editions::new() })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn editions(&self) -> &Editions {
        &self.editions
    }

    pub fn wanted(&self, ty: &TypeName) -> Option<&Table> {
        self.wanted.get(ty)
    }

    /// Stores or drops a table's definition, if SQLite accepts it. The database follows at its next step.
    pub fn want(&mut self, ty: &TypeName, table: Option<&Table>) -> Result<()> {
        if self.wanted(ty) == table {
            return Ok(());
        }
        let mut wanted = self.wanted.clone();
        if let Some(table) = table {
            schema::check(table)?;
            wanted.insert(ty.clone(), table.clone());
            rehearse(&wanted)?;
        } else {
            wanted.remove(ty);
        }
        definitions::store(&self.folder, &wanted)?;
        self.wanted = wanted;
        Ok(())
    }

    /// Writes a database with only the rows of now to a new `file`. This one has old ones in free space and in its search indexes.
    pub fn copy_live_rows(&mut self, space: &Space, file: &Path) -> Result<()> {
        self.catch_up(space, &BTreeSet::new())?;
        for (ty, _) in self.state.tables.iter().filter(|(_, built)| !built.table.search.is_empty()) {
            let search = quoted(&schema::search_table(ty));
            self.connection.execute(&format!("INSERT INTO {search} ({search}) VALUES ('rebuild')"), [])?;
        }
        self.connection.execute("VACUUM INTO CAST(? AS TEXT)", [file.as_os_str().as_encoded_bytes()])?;
        Ok(durable::sync_file(file)?)
    }
}

/// Fails if SQLite does not accept these tables. After that, no failure to make them is the app's fault.
fn rehearse(tables: &Definitions) -> Result<()> {
    let empty = connection::open_in_memory()?;
    for ty in tables.keys() {
        empty.execute_batch(&schema::create_table(ty))?;
    }
    for (ty, table) in tables {
        let indexes = schema::indexes(ty, table, &schema::further_spellings(table)).into_values();
        let search = schema::create_search(ty, table).into_iter().chain(schema::create_triggers(ty, table));
        empty.execute_batch(&Vec::from_iter(indexes.chain(search)).join(";"))?;
    }
    Ok(())
}
