//! The statements that make and drop a type's table. Names of types and fields enter SQL only through this file's quoting.

use instep_device::{Error, Result};
use instep_model::TypeName;

use crate::{
    Table,
    connection::{SEARCHED, TOKENIZER},
};

/// The most indexes of a table, and the most fields of an index or a search.
const MOST: usize = 16;
/// It changes with these statements, and with what counts as a conflict, so that the tables of another release are made afresh.
pub(crate) const VERSION: u32 = 7;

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
    quoted(&format!("${part}:{}", ty.as_str()))
}

/// A field's JSON path, as a person would write it.
fn path(field: &str) -> String {
    let is_plain = |name: &str| name.chars().all(|it| it.is_alphanumeric() || matches!(it, '_' | '-'));
    let names = field.split('.').map(|name| if is_plain(name) { format!(".{name}") } else { format!(".\"{name}\"") });
    literal(&format!("${}", String::from_iter(names)))
}

/// The usual ways to name a field. SQLite uses an index only for the spelling that it was made with.
fn spellings(field: &str) -> [String; 3] {
    let path = path(field);
    let short = if field.contains('.') || field.starts_with(['$', '[']) { path.clone() } else { literal(field) };
    [format!("value->>{short}"), format!("value->>{path}"), format!("json_extract(value, {path})")]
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

/// Indexes a table that is already filled, which is several times quicker than filling an indexed one.
pub(crate) fn create_indexes(ty: &TypeName, definition: &Table) -> Vec<String> {
    let table = quoted(ty.as_str());
    let mut indexes = vec![
        "(name) WHERE name IS NOT NULL".to_owned(),
        "(id) WHERE unsaved".to_owned(),
        "(id) WHERE conflicted".to_owned(),
    ];
    for fields in &definition.indexes {
        let fields = Vec::from_iter(fields.iter().map(|field| spellings(field)));
        for way in 0..fields[0].len() {
            let index = format!("({})", Vec::from_iter(fields.iter().map(|it| it[way].as_str())).join(", "));
            if !indexes.contains(&index) {
                indexes.push(index);
            }
        }
    }
    let create = |(at, index)| format!("CREATE INDEX {} ON {table} {index}", part_name(ty, &format!("index{at}")));
    let mut statements = Vec::from_iter(indexes.iter().enumerate().map(create));
    if !definition.search.is_empty() {
        statements.extend(create_search(ty, &definition.search));
    }
    statements
}

/// A list or an object is searched by what it holds. Its JSON text has escapes, and the names of its fields.
fn searched_text(row: &str, field: &str) -> String {
    format!("{SEARCHED}({row}.value->{})", path(field))
}

fn create_search(ty: &TypeName, fields: &[String]) -> [String; 5] {
    let (table, search) = (quoted(ty.as_str()), quoted(&search_table(ty)));
    let columns = Vec::from_iter(fields.iter().map(|field| quoted(field))).join(", ");
    let values = |row: &str| Vec::from_iter(fields.iter().map(|field| searched_text(row, field))).join(", ");
    let (old, new) = (values("old"), values("new"));
    let insert = format!("INSERT INTO {search} (rowid, id, {columns}) SELECT new.rowid, new.id, {new}");
    let delete = format!("DELETE FROM {search} WHERE rowid = old.rowid");
    let tokenize = literal(&TOKENIZER.to_string_lossy());
    let trigger = |event: &str| format!("CREATE TRIGGER {} AFTER {event} ON {table}", part_name(ty, event));
    [
        format!("CREATE VIRTUAL TABLE {search} USING fts5 (id UNINDEXED, {columns}, tokenize = {tokenize})"),
        format!("{insert} FROM {table} AS new"),
        format!("{} BEGIN {insert}; END", trigger("INSERT")),
        format!("{} BEGIN {delete}; END", trigger("DELETE")),
        format!("{} WHEN ({old}) IS NOT ({new}) BEGIN {delete}; {insert}; END", trigger("UPDATE OF value")),
    ]
}

pub(crate) fn drop_table(ty: &TypeName, definition: &Table) -> Vec<String> {
    let search = Some(search_table(ty)).filter(|_| !definition.search.is_empty());
    [ty.as_str()].into_iter().chain(search.as_deref()).map(|name| format!("DROP TABLE {}", quoted(name))).collect()
}
