//! What the database says of itself: which tables it has, how far each is made, and up to which change their rows are current.

use std::collections::{BTreeMap, BTreeSet};

use instep_device::{ChangedCursor, Space};
use instep_model::{TreeId, TypeName};
use rusqlite::{Connection, OptionalExtension, Transaction};
use serde::{Deserialize, Serialize};

use crate::{
    Table,
    error::{Failure, Result, damaged},
    schema,
};

pub(crate) const CREATE: &str = r#"CREATE TABLE IF NOT EXISTS "$state" (cursor TEXT NOT NULL, tables TEXT NOT NULL)"#;

/// Names of tables in SQL, those for searching included.
pub(crate) type Names = BTreeSet<String>;

/// Spellings of indexes, by their tables.
pub(crate) type Spellings = BTreeMap<TypeName, BTreeSet<String>>;

#[derive(Debug, Clone, Default)]
pub(crate) struct State {
    /// `None` if no row can be trusted.
    pub cursor: Option<ChangedCursor>,
    pub tables: BTreeMap<TypeName, Built>,
}

/// A table that the database has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Built {
    #[serde(flatten)]
    pub table: Table,
    #[serde(default)]
    pub stage: Stage,
    /// The further spellings of its indexes that queries have used.
    #[serde(default)]
    pub spellings: BTreeSet<String>,
}

/// What comes next in the making of a table. The rows that it has are kept current at each stage.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// The rows of the objects after this one.
    Rows(Option<TreeId>),
    /// The search entries of the rows after this `rowid`.
    Search(i64),
    /// Making or dropping indexes, which changes no result.
    Indexes,
    #[default]
    Done,
}

impl State {
    pub fn read(connection: &Connection) -> Result<Self> {
        let stored = connection.query_row(r#"SELECT cursor, tables FROM "$state""#, [], |row| {
            Ok((row.get::<_, String>(0)?, row.get::<_, String>(1)?))
        });
        let Some((cursor, tables)) = stored.optional().map_err(Failure::Damaged)? else { return Ok(Self::default()) };
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let cursor = cursor.parse().ok().filter(|_| version == schema::VERSION);
        Ok(Self { cursor, tables: serde_json::from_str(&tables).map_err(damaged)? })
    }

    /// Commits with this state, once the device keeps all that has been read from it through a power cut.
    pub fn commit(&self, transaction: Transaction<'_>, space: &Space) -> Result<()> {
        space.make_durable()?;
        let cursor = self.cursor.as_ref().expect("a cursor is taken before any row").to_string();
        let tables = serde_json::to_string(&self.tables).map_err(std::io::Error::from)?;
        let replace = r#"REPLACE INTO "$state" (rowid, cursor, tables) VALUES (1, ?, ?)"#;
        transaction.prepare_cached(replace)?.execute([cursor, tables])?;
        Ok(transaction.commit()?)
    }

    /// The types of which any of these are the tables.
    pub fn types_of(&self, names: &Names) -> BTreeSet<TypeName> {
        let is_named = |ty: &&TypeName| names.contains(ty.as_str()) || names.contains(&schema::search_table(ty));
        self.tables.keys().filter(is_named).cloned().collect()
    }

    /// Whether these tables have all their rows.
    pub fn has_filled(&self, names: &Names) -> bool {
        self.tables.iter().all(|(ty, built)| match built.stage {
            Stage::Rows(_) if names.contains(ty.as_str()) => false,
            Stage::Rows(_) | Stage::Search(_) => !names.contains(&schema::search_table(ty)),
            Stage::Indexes | Stage::Done => true,
        })
    }

    /// Those that `sql` may use, and that no query has before.
    pub fn new_spellings_in(&self, sql: &str) -> Spellings {
        let new =
            self.tables.iter().map(|(ty, built)| (ty, &schema::spellings_in(sql, &built.table) - &built.spellings));
        new.filter(|(_, new)| !new.is_empty()).map(|(ty, new)| (ty.clone(), new)).collect()
    }

    pub fn is_done(&self, ty: &TypeName) -> bool {
        self.tables.get(ty).is_none_or(|built| built.stage == Stage::Done)
    }

    /// The types whose tables lack objects that the device has yet to fetch.
    pub fn incomplete(&self, status: &instep_device::Status) -> BTreeSet<TypeName> {
        let is_pending = |ty: &TypeName| status.by_type.iter().any(|(of, counts)| of == ty && counts.pending > 0);
        self.tables.keys().filter(|ty| !status.index_complete || is_pending(ty)).cloned().collect()
    }
}
