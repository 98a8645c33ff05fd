//! Making and changing tables in short steps. Each is one commit, so other calls get their turns, and a kill loses little.

use std::collections::{BTreeMap, BTreeSet};

use instep_device::{Query, Space};
use instep_model::TypeName;
use rusqlite::Connection;

use super::{Editions, Writer};
use crate::{
    Table,
    error::{Failure, Result},
    rows::put_row,
    schema::{self, quoted},
    state::{Built, Spellings, Stage},
};

/// The rows of one step.
const ROWS: usize = 1024;

impl Writer {
    /// Takes the next step for one of these types' tables. Says false if all are done.
    pub fn step(&mut self, space: &Space, types: &BTreeSet<TypeName>) -> Result<bool> {
        self.shape(space).map_err(Failure::of_our_own)?;
        let Some(ty) = types.iter().find(|ty| !self.state.is_done(ty)) else { return Ok(false) };
        self.advance(space, ty).map_err(Failure::of_our_own).map(|()| true)
    }

    pub(super) fn finish(&mut self, space: &Space, types: &BTreeSet<TypeName>) -> Result<()> {
        while self.step(space, types)? {}
        Ok(())
    }

    /// Has the next steps of their tables make indexes in these `spellings`.
    pub fn add_spellings(&mut self, spellings: &Spellings) {
        for (ty, spellings) in spellings {
            let Some(built) = self.state.tables.get_mut(ty) else { continue };
            built.spellings.extend(spellings.iter().cloned());
            if built.stage == Stage::Done {
                built.stage = Stage::Indexes;
            }
        }
    }

    /// Gives the database exactly the tables that are wanted. New ones are empty, and changed ones keep their rows.
    fn shape(&mut self, space: &Space) -> Result<()> {
        let (wanted, is_trusted) = (&self.wanted, self.state.cursor.is_some());
        let built = self.state.tables.iter().map(|(ty, built)| (ty, &built.table));
        if built.eq(wanted) && (is_trusted || wanted.is_empty()) {
            return Ok(());
        }
        let (transaction, mut state) = (self.connection.transaction()?, self.state.clone());
        for (ty, built) in state.tables.extract_if(.., |ty, _| !is_trusted || !wanted.contains_key(ty)) {
            transaction.execute_batch(&schema::drop_table(&ty, &built.table).join(";"))?;
        }
        if state.tables.is_empty() {
            state.cursor = Some(space.latest_changed_cursor()?);
        }
        // First, since a new table may take the name of a search that goes.
        for (ty, built) in state.tables.iter_mut().filter(|(ty, built)| built.table != wanted[*ty]) {
            redefine(&transaction, ty, built, &wanted[ty])?;
        }
        for (ty, table) in wanted {
            if !state.tables.contains_key(ty) {
                state.tables.insert(ty.clone(), begin(&transaction, ty, table)?);
            }
        }
        transaction.pragma_update(None, "user_version", schema::VERSION)?;
        state.commit(transaction, space)?;
        (self.state, self.editions) = (state, Editions::new());
        Ok(())
    }

    fn advance(&mut self, space: &Space, ty: &TypeName) -> Result<()> {
        let (transaction, mut state) = (self.connection.transaction()?, self.state.clone());
        let Built { table, stage, spellings } = state.tables.get_mut(ty).expect("it is not done");
        *stage = match *stage {
            Stage::Rows(after) => {
                let page = space.list(&Query { ty: Some(ty.clone()), after, limit: ROWS, ..Query::default() })?;
                for entry in page.items.iter().filter(|entry| !entry.held_heads.is_empty()) {
                    put_row(&transaction, space, ty, entry.id)?;
                }
                if page.next.is_some() { Stage::Rows(page.next) } else { Stage::Search(0) }
            }
            Stage::Search(after) => fill_search(&transaction, ty, table, after)?,
            Stage::Indexes | Stage::Done => change_an_index(&transaction, ty, schema::indexes(ty, table, spellings))?,
        };
        state.commit(transaction, space)?;
        self.state = state;
        Ok(())
    }
}

/// Makes an empty table.
pub(super) fn begin(connection: &Connection, ty: &TypeName, table: &Table) -> Result<Built> {
    let statements = [schema::create_table(ty)].into_iter().chain(schema::create_search(ty, table));
    connection.execute_batch(&Vec::from_iter(statements).join(";"))?;
    Ok(Built { table: table.clone(), stage: Stage::Rows(None), spellings: BTreeSet::new() })
}

fn redefine(connection: &Connection, ty: &TypeName, built: &mut Built, table: &Table) -> Result<()> {
    let has_new_search = built.table.search != table.search;
    if has_new_search {
        let statements = schema::drop_search(ty, &built.table).into_iter().chain(schema::create_search(ty, table));
        connection.execute_batch(&Vec::from_iter(statements).join(";"))?;
    }
    built.stage = match built.stage {
        Stage::Rows(after) => Stage::Rows(after),
        _ if has_new_search => Stage::Search(0),
        Stage::Search(after) => Stage::Search(after),
        Stage::Indexes | Stage::Done => Stage::Indexes,
    };
    built.table = table.clone();
    built.spellings = &built.spellings & &schema::further_spellings(table);
    Ok(())
}

fn fill_search(connection: &Connection, ty: &TypeName, table: &Table, after: i64) -> Result<Stage> {
    if table.search.is_empty() {
        return Ok(Stage::Indexes);
    }
    connection.execute_batch(&schema::create_triggers(ty, table).join(";"))?;
    let rowids = format!("SELECT rowid FROM {} WHERE rowid > ? ORDER BY rowid LIMIT ?", quoted(ty.as_str()));
    let last = format!("SELECT max(rowid) FROM ({rowids})");
    let Some(last) = connection.query_row(&last, [after, 4 * ROWS as i64], |row| row.get(0))? else {
        return Ok(Stage::Indexes);
    };
    connection.execute(&schema::fill_search(ty, table), [after, last])?;
    Ok(Stage::Search(last))
}

/// Indexing a table that is already filled is several times quicker than filling an indexed one.
fn change_an_index(connection: &Connection, ty: &TypeName, wanted: BTreeMap<String, String>) -> Result<Stage> {
    let made = "SELECT name FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? AND sql IS NOT NULL";
    let made: BTreeSet<String> =
        connection.prepare(made)?.query_map([ty.as_str()], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    let drop = made.iter().find(|name| !wanted.contains_key(*name)).map(|name| format!("DROP INDEX {}", quoted(name)));
    match drop.or_else(|| wanted.into_iter().find_map(|(name, create)| (!made.contains(&name)).then_some(create))) {
        Some(statement) => Ok(connection.execute_batch(&statement).map(|()| Stage::Indexes)?),
        None => Ok(Stage::Done),
    }
}
