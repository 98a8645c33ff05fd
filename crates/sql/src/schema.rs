//! The statements that make and drop a type's table. Names of types and fields enter SQL only through this file's quoting.

use std::collections::{BTreeMap, BTreeSet};

use instep_device::{Error, Result};
use instep_model::TypeName;

use crate::{
    Table,
    connection::{SEARCHED, TOKENIZER},
};

/// The most indexes of a table, and the most fields of an index or a search.
const MOST: usize = 16;
/// It changes with these statements, and with what counts as a conflict, so that the tables of another release are made afresh.
pub(crate) const VERSION: u32 = 8;

pub(crate) fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn search_table(ty: &TypeName) -> String {
    format!("{}_search", ty.as_str())
}

/// The name of an index or a trigger. No type's name begins with `$`.
fn part_name(ty: &TypeName, part: &str) -> String {
    format!("${part}:{}", ty.as_str())
}

/// A field's JSON path, as a person would write it.
fn path(field: &str) -> String {
    let is_plain = |name: &str| name.chars().all(|it| it.is_alphanumeric() || matches!(it, '_' | '-'));
    let names = field.split('.').map(|name| if is_plain(name) { format!(".{name}") } else { format!(".\"{name}\"") });
    literal(&format!("${}", String::from_iter(names)))
}

/// The usual ways to name a field. SQLite uses an index only for the spelling that it was made with.
#[derive(Clone, Copy)]
enum Spelling {
    /// `value->>'due'`. A table has this from the start, and the others once a query has used them.
    Short,
    /// `value->>'$.due'`.
    Path,
    /// `json_extract(value, '$.due')`.
    Extract,
}

fn has_short_spelling(field: &str) -> bool {
    !field.contains('.') && !field.starts_with(['$', '['])
}

impl Spelling {
    /// What an index on these fields covers.
    fn of(self, fields: &[String]) -> String {
        let spell = |field: &String| match self {
            Self::Short if has_short_spelling(field) => format!("value->>{}", literal(field)),
            Self::Short | Self::Path => format!("value->>{}", path(field)),
            Self::Extract => format!("json_extract(value, {})", path(field)),
        };
        format!("({})", Vec::from_iter(fields.iter().map(spell)).join(", "))
    }
}

/// What the further indexes cover that `sql` may need. It goes by the text, and so may name too many, but never too few.
pub(crate) fn spellings_in(sql: &str, definition: &Table) -> BTreeSet<String> {
    let mut spellings = BTreeSet::new();
    let is_named = |field: &String| sql.contains(&path(field));
    for fields in definition.indexes.iter().filter(|fields| sql.contains("'$") && is_named(&fields[0])) {
        if sql.contains("->>") && fields.iter().any(|field| has_short_spelling(field) && is_named(field)) {
            spellings.insert(Spelling::Path.of(fields));
        }
        if sql.to_ascii_lowercase().contains("json_extract") {
            spellings.insert(Spelling::Extract.of(fields));
        }
    }
    spellings
}

/// All that [`spellings_in`] can give.
pub(crate) fn further_spellings(definition: &Table) -> BTreeSet<String> {
    definition.indexes.iter().flat_map(|fields| [Spelling::Path, Spelling::Extract].map(|it| it.of(fields))).collect()
}

pub(crate) fn check(table: &Table) -> Result<()> {
    let lists = || table.indexes.iter().chain([&table.search]);
    let is_unfit = |field: &&String| {
        field.split('.').any(str::is_empty) || field.contains(['"', '\\']) || field.contains(char::is_control)
    };
    if table.indexes.len() > MOST || lists().any(|fields| fields.len() > MOST) {
        Err(Error::TooLarge(format!("a table has at most {MOST} indexes, and an index or a search {MOST} fields")))
    } else if table.indexes.iter().any(Vec::is_empty) {
        Err(Error::Invalid("an index needs at least one field".into()))
    } else if let Some(field) = lists().flatten().find(is_unfit) {
        let rule = "give names joined by dots, with no double quote, backslash or control character";
        Err(Error::Invalid(format!("{field:?} cannot be indexed: {rule}")))
    } else {
        Ok(())
    }
}

pub(crate) fn create_table(ty: &TypeName) -> String {
    format!(
        "CREATE TABLE {} (id TEXT NOT NULL PRIMARY KEY, name TEXT, value TEXT NOT NULL, held_heads TEXT NOT NULL,
         conflicted INTEGER NOT NULL, unsaved INTEGER NOT NULL)",
        quoted(ty.as_str())
    )
}

/// The statement that makes each of a table's indexes, by its name. That follows from what it covers.
pub(crate) fn indexes(ty: &TypeName, definition: &Table, spellings: &BTreeSet<String>) -> BTreeMap<String, String> {
    let mut indexes = vec![
        "(name) WHERE name IS NOT NULL".to_owned(),
        "(id) WHERE unsaved".to_owned(),
        "(id) WHERE conflicted".to_owned(),
    ];
    indexes.extend(definition.indexes.iter().map(|fields| Spelling::Short.of(fields)));
    indexes.extend(further_spellings(definition).intersection(spellings).cloned());
    let named = indexes.into_iter().map(|index| {
        // SQLite's names ignore case, and those of fields do not.
        let name = part_name(ty, &format!("index{}", &blake3::hash(index.as_bytes()).to_hex()[..16]));
        let create = format!("CREATE INDEX {} ON {} {index}", quoted(&name), quoted(ty.as_str()));
        (name, create)
    });
    named.collect()
}

/// A list or an object is searched by what it holds. Its JSON text has escapes, and the names of its fields.
fn searched_text(row: &str, field: &str) -> String {
    format!("{SEARCHED}({row}.value->{})", path(field))
}

fn searched_columns(definition: &Table) -> String {
    Vec::from_iter(definition.search.iter().map(|field| quoted(field))).join(", ")
}

fn searched_values(row: &str, definition: &Table) -> String {
    Vec::from_iter(definition.search.iter().map(|field| searched_text(row, field))).join(", ")
}

/// Makes the table for searching, empty, if there is to be one.
pub(crate) fn create_search(ty: &TypeName, definition: &Table) -> Option<String> {
    let (search, columns) = (quoted(&search_table(ty)), searched_columns(definition));
    let tokenize = literal(&TOKENIZER.to_string_lossy());
    let create = format!("CREATE VIRTUAL TABLE {search} USING fts5 (id UNINDEXED, {columns}, tokenize = {tokenize})");
    (!definition.search.is_empty()).then_some(create)
}

fn insert_searched(ty: &TypeName, definition: &Table) -> String {
    let (search, columns) = (quoted(&search_table(ty)), searched_columns(definition));
    format!(
        "INSERT INTO {search} (rowid, id, {columns}) SELECT new.rowid, new.id, {}",
        searched_values("new", definition)
    )
}

/// Makes the rows after one `rowid` and up to another searchable, unless a trigger has.
pub(crate) fn fill_search(ty: &TypeName, definition: &Table) -> String {
    let (table, search) = (quoted(ty.as_str()), quoted(&search_table(ty)));
    let range = "rowid > ?1 AND rowid <= ?2";
    let insert = insert_searched(ty, definition);
    format!("{insert} FROM {table} AS new WHERE {range} AND rowid NOT IN (SELECT rowid FROM {search} WHERE {range})")
}

const EVENTS: [&str; 3] = ["INSERT", "DELETE", "UPDATE OF value"];

/// Has the table for searching follow the rows, unless it does.
pub(crate) fn create_triggers(ty: &TypeName, definition: &Table) -> Vec<String> {
    if definition.search.is_empty() {
        return Vec::new();
    }
    let (old, new) = (searched_values("old", definition), searched_values("new", definition));
    let insert = insert_searched(ty, definition);
    let delete = format!("DELETE FROM {} WHERE rowid = old.rowid", quoted(&search_table(ty)));
    let actions = [
        format!("BEGIN {insert}; END"),
        format!("BEGIN {delete}; END"),
        format!("WHEN ({old}) IS NOT ({new}) BEGIN {delete}; {insert}; END"),
    ];
    let create = |(event, action)| {
        let (name, table) = (quoted(&part_name(ty, event)), quoted(ty.as_str()));
        format!("CREATE TRIGGER IF NOT EXISTS {name} AFTER {event} ON {table} {action}")
    };
    EVENTS.into_iter().zip(actions).map(create).collect()
}

pub(crate) fn drop_search(ty: &TypeName, definition: &Table) -> Vec<String> {
    let triggers = EVENTS.map(|event| format!("DROP TRIGGER IF EXISTS {}", quoted(&part_name(ty, event))));
    let statements = triggers.into_iter().chain([format!("DROP TABLE {}", quoted(&search_table(ty)))]);
    statements.filter(|_| !definition.search.is_empty()).collect()
}

pub(crate) fn drop_table(ty: &TypeName, definition: &Table) -> Vec<String> {
    [format!("DROP TABLE {}", quoted(ty.as_str()))].into_iter().chain(drop_search(ty, definition)).collect()
}
