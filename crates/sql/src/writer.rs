//! The one connection that writes: it makes tables, and keeps their rows equal to the device's objects.
//!
//! Rows commit together with the cursor of changed objects, and a row is never older than that cursor. So the database may
//! lose its last commits, or be an old copy, and still catches up. Nor is a row newer than what the device keeps through a
//! power cut, since nothing would list its object afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use instep_device::{ChangedCursor, Error, Object, Query, Space, State, Status};
use instep_model::{TreeId, TypeName};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Transaction, params};

use crate::{
    Table, connection,
    definitions::{self, Definitions},
    error::{Failure, Result},
    schema::{self, quoted},
};

/// The objects that are read at a time.
const PAGE: usize = 8192;
/// A table is made afresh once more than one in so many of its rows have changed, which is then quicker,
const REMAKE_SHARE: u64 = 5;
/// unless they are fewer than this.
const REMAKE_ROWS: u64 = 256;
/// How often one query makes the tables afresh, because the device has forgotten what has changed meanwhile.
const FRESH_STARTS: u32 = 4;
/// Steps of SQLite's machine between two looks at whether to stop.
pub(crate) const STEPS_PER_LOOK: i32 = 200;

const SETUP: &str = r#"
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA journal_size_limit = 4194304;
    CREATE TABLE IF NOT EXISTS "$state" (cursor TEXT NOT NULL, tables TEXT NOT NULL);
"#;

/// What of a table is out of date.
enum Outdated {
    Rows(BTreeSet<TreeId>),
    Most,
}

pub(crate) struct Writer {
    connection: Connection,
    folder: PathBuf,
    /// The tables that the app has asked for,
    wanted: Definitions,
    /// and those that the database has.
    built: Definitions,
    /// `None` if no row can be trusted.
    cursor: Option<ChangedCursor>,
    /// [`Space::saves`] when the `unsaved` column was last checked.
    saves: Option<u64>,
}

impl Writer {
    pub fn open(folder: &Path, file: &Path, is_closed: Arc<AtomicBool>) -> Result<Self> {
        let mut connection = connection::open(file, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
        // It writes, which would keep a database on a full disk from opening.
        if file.metadata()?.len() == 0 {
            connection::lay_out(&connection)?;
            connection.execute_batch("PRAGMA auto_vacuum = FULL")?;
        }
        connection.execute_batch(SETUP)?;
        connection.progress_handler(STEPS_PER_LOOK, Some(move || is_closed.load(Relaxed)))?;
        let state = connection.query_row(r#"SELECT cursor, tables FROM "$state""#, [], |row| {
            Ok((row.get::<_, String>(0)?, row.get::<_, String>(1)?))
        });
        let (cursor, built) = match state.optional().map_err(Failure::Damaged)? {
            Some((cursor, tables)) => (cursor.parse().ok(), serde_json::from_str(&tables).map_err(damaged)?),
            None => (None, Definitions::new()),
        };
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let cursor = cursor.filter(|_| version == schema::VERSION);
        let wanted = match definitions::load(folder)? {
            Some(wanted) => wanted,
            None => definitions::store(folder, &built).map(|()| built.clone())?,
        };
        Ok(Self { connection, folder: folder.into(), wanted, built, cursor, saves: None })
    }

    /// Makes, changes or drops a table. Only a definition that SQLite has accepted is stored.
    pub fn define(&mut self, space: &Space, ty: &TypeName, table: Option<&Table>) -> Result<()> {
        let mut wanted = self.wanted.clone();
        match table {
            Some(table) => wanted.insert(ty.clone(), schema::check(table).map(|()| table.clone())?),
            None => wanted.remove(ty),
        };
        if table.is_some() && wanted != self.wanted {
            rehearse(&wanted)?;
        }
        self.build(space, &wanted).map_err(Failure::of_our_own)?;
        self.want(wanted)
    }

    /// Drops a table's definition, and leaves the rest to the next query.
    pub fn forget(&mut self, ty: &TypeName) -> Result<()> {
        let mut wanted = self.wanted.clone();
        wanted.remove(ty);
        self.want(wanted)
    }

    fn want(&mut self, wanted: Definitions) -> Result<()> {
        if wanted != self.wanted {
            definitions::store(&self.folder, &wanted)?;
            self.wanted = wanted;
        }
        Ok(())
    }

    /// Brings all tables up to what the device had at the call, with its own batches whole. Names those that lack objects.
    pub fn catch_up(&mut self, space: &Space) -> Result<Vec<String>> {
        let mut fresh_starts = 0;
        let status = loop {
            // Writes may wait for a pass, so this comes before.
            self.build(space, &self.wanted.clone()).map_err(Failure::of_our_own)?;
            let pass = || {
                // What is not pending by now has its row after the pass.
                let status = space.status()?;
                self.pass(space, &status).map(|()| status)
            };
            match space.read_whole(pass) {
                Err(Failure::Other(Error::CursorExpired(_))) if fresh_starts < FRESH_STARTS => self.cursor = None,
                Err(Failure::Other(Error::CursorExpired(_))) => {
                    return Err(
                        Error::NotHeld("objects are arriving faster than their tables can be made".into()).into()
                    );
                }
                outcome => break outcome.map_err(Failure::of_our_own)?,
            }
            fresh_starts += 1;
        };
        let is_pending = |ty: &TypeName| status.by_type.iter().any(|(of, counts)| of == ty && counts.pending > 0);
        let types = self.built.keys().filter(|ty| !status.index_complete || is_pending(ty));
        Ok(types.flat_map(|ty| [ty.as_str().to_owned(), schema::search_table(ty)]).collect())
    }

    /// The tables' sizes are taken from a recent `status`.
    fn pass(&mut self, space: &Space, status: &Status) -> Result<()> {
        if self.built.is_empty() {
            return Ok(());
        }
        let saves = space.saves()?;
        self.apply_changes(space, status)?;
        if self.saves != Some(saves) {
            self.clear_saved(space)?;
            self.saves = Some(saves);
        }
        Ok(())
    }

    /// Writes a database with only the rows of now to a new `file`. This one has old ones in free space and in its search indexes.
    pub fn copy_live_rows(&mut self, space: &Space, file: &Path) -> Result<()> {
        self.catch_up(space)?;
        for (ty, _) in self.built.iter().filter(|(_, table)| !table.search.is_empty()) {
            let search = quoted(&schema::search_table(ty));
            self.connection.execute(&format!("INSERT INTO {search} ({search}) VALUES ('rebuild')"), [])?;
        }
        self.connection.execute("VACUUM INTO CAST(? AS TEXT)", [file.as_os_str().as_encoded_bytes()])?;
        Ok(File::options().write(true).open(file)?.sync_all()?)
    }

    /// Gives the database exactly these tables, in one commit.
    fn build(&mut self, space: &Space, wanted: &Definitions) -> Result<()> {
        let stays = |ty: &TypeName| self.cursor.is_some() && self.built.get(ty) == wanted.get(ty);
        if self.built.keys().chain(wanted.keys()).all(stays) {
            return Ok(());
        }
        let cursor = match &self.cursor {
            Some(cursor) if wanted.keys().any(stays) => cursor.clone(),
            _ => space.latest_changed_cursor()?,
        };
        let transaction = self.connection.transaction()?;
        for (ty, table) in self.built.iter().filter(|(ty, _)| !stays(ty)) {
            transaction.execute_batch(&schema::drop_table(ty, table).join(";"))?;
        }
        for (ty, table) in wanted.iter().filter(|(ty, _)| !stays(ty)) {
            make_table(&transaction, space, ty, table)?;
        }
        transaction.pragma_update(None, "user_version", schema::VERSION)?;
        commit(transaction, space, &cursor, wanted)?;
        self.built = wanted.clone();
        self.cursor = Some(cursor);
        Ok(())
    }

    /// Applies all that has changed since the cursor, in one commit.
    fn apply_changes(&mut self, space: &Space, status: &Status) -> Result<()> {
        let (outdated, next) = self.find_outdated(space, status)?;
        if self.cursor.as_ref() == Some(&next) {
            return Ok(());
        }
        let transaction = self.connection.transaction()?;
        for (ty, outdated) in outdated {
            match outdated {
                Outdated::Rows(ids) => {
                    for id in ids {
                        put_row(&transaction, space, &ty, id)?;
                    }
                }
                Outdated::Most => {
                    transaction.execute_batch(&schema::drop_table(&ty, &self.built[&ty]).join(";"))?;
                    make_table(&transaction, space, &ty, &self.built[&ty])?;
                }
            }
        }
        commit(transaction, space, &next, &self.built)?;
        self.cursor = Some(next);
        Ok(())
    }

    fn find_outdated(&self, space: &Space, status: &Status) -> Result<(BTreeMap<TypeName, Outdated>, ChangedCursor)> {
        let sizes =
            BTreeMap::from_iter(status.by_type.iter().map(|(ty, counts)| (ty, counts.present + counts.pending)));
        let (mut outdated, mut after) = (BTreeMap::new(), self.cursor.clone());
        loop {
            let (objects, next) = space.changed(after.as_ref(), PAGE)?;
            for object in objects.iter().filter(|object| self.built.contains_key(&object.ty)) {
                let of_type = outdated.entry(object.ty.clone()).or_insert(Outdated::Rows(BTreeSet::new()));
                if let Outdated::Rows(ids) = of_type {
                    ids.insert(object.id);
                    if ids.len() as u64 > REMAKE_ROWS.max(sizes.get(&object.ty).unwrap_or(&0) / REMAKE_SHARE) {
                        *of_type = Outdated::Most;
                    }
                }
            }
            if objects.len() < PAGE {
                return Ok((outdated, next));
            }
            after = Some(next);
        }
    }

    fn clear_saved(&mut self, space: &Space) -> Result<()> {
        let transaction = self.connection.transaction()?;
        for table in self.built.keys().map(|ty| quoted(ty.as_str())) {
            let mut unsaved = transaction.prepare_cached(&format!("SELECT id FROM {table} WHERE unsaved"))?;
            let ids = unsaved.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<Vec<String>>>()?;
            let mut clear = transaction.prepare_cached(&format!("UPDATE {table} SET unsaved = 0 WHERE id = ?"))?;
            for id in ids {
                if !space.has_unsaved(id.parse().map_err(damaged)?)? {
                    clear.execute([id])?;
                }
            }
        }
        Ok(transaction.commit()?)
    }
}

/// Fails if SQLite does not accept these tables. After that, no failure to make them is the app's fault.
fn rehearse(tables: &Definitions) -> Result<()> {
    let empty = connection::open_in_memory()?;
    for ty in tables.keys() {
        empty.execute_batch(&schema::create_table(ty))?;
    }
    for (ty, table) in tables {
        empty.execute_batch(&schema::create_indexes(ty, table).join(";"))?;
    }
    Ok(())
}

fn damaged(cause: impl std::error::Error + Send + Sync + 'static) -> Failure {
    Failure::Damaged(rusqlite::Error::FromSqlConversionFailure(0, rusqlite::types::Type::Text, cause.into()))
}

fn as_json(value: &impl serde::Serialize) -> io::Result<String> {
    Ok(serde_json::to_string(value)?)
}

fn commit(transaction: Transaction<'_>, space: &Space, cursor: &ChangedCursor, tables: &Definitions) -> Result<()> {
    space.make_durable()?;
    let replace = r#"REPLACE INTO "$state" (rowid, cursor, tables) VALUES (1, ?, ?)"#;
    transaction.prepare_cached(replace)?.execute([cursor.to_string(), as_json(tables)?])?;
    Ok(transaction.commit()?)
}

fn make_table(connection: &Connection, space: &Space, ty: &TypeName, table: &Table) -> Result<()> {
    connection.execute_batch(&schema::create_table(ty))?;
    fill(connection, space, ty)?;
    Ok(connection.execute_batch(&schema::create_indexes(ty, table).join(";"))?)
}

fn fill(connection: &Connection, space: &Space, ty: &TypeName) -> Result<()> {
    let mut query = Query { ty: Some(ty.clone()), limit: PAGE, ..Query::default() };
    loop {
        let page = space.list(&query)?;
        for entry in page.items.iter().filter(|entry| !entry.held_heads.is_empty()) {
            put_row(connection, space, ty, entry.id)?;
        }
        query.after = page.next;
        if page.next.is_none() {
            return Ok(());
        }
    }
}

/// Makes an object's row what the device shows of it now.
fn put_row(connection: &Connection, space: &Space, ty: &TypeName, id: TreeId) -> Result<()> {
    let table = quoted(ty.as_str());
    let Some(Object { entry, name, value, conflicts, .. }) = read_live(space, id)? else {
        connection.prepare_cached(&format!("DELETE FROM {table} WHERE id = ?"))?.execute([id.to_string()])?;
        return Ok(());
    };
    let upsert = format!(
        "INSERT INTO {table} VALUES (?1, ?2, ?3, ?4, ?5, ?6)
         ON CONFLICT DO UPDATE SET value = ?3, held_heads = ?4, conflicted = ?5, unsaved = ?6"
    );
    let heads = as_json(&entry.held_heads)?;
    let row = params![id.to_string(), name, as_json(&value)?, heads, !conflicts.is_empty(), space.has_unsaved(id)?];
    connection.prepare_cached(&upsert)?.execute(row)?;
    Ok(())
}

fn read_live(space: &Space, id: TreeId) -> Result<Option<Object>> {
    let is_live = |it: &Object| !it.deleted && !it.entry.held_heads.is_empty() && it.entry.state != State::Skipped;
    match space.get(id) {
        // One that is damaged turns pending, and is listed as changed when it is back.
        Err(Error::NotFound(_) | Error::NotHeld(_) | Error::Erased(_)) => Ok(None),
        object => Ok(Some(object?).filter(is_live)),
    }
}
