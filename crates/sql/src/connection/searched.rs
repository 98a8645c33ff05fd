//! The SQL function that gives what a search finds of a JSON value. SQLite's own would make floats of its numbers.

use std::collections::BTreeMap;

use rusqlite::{Connection, Error, Result, functions::FunctionFlags};
use serde_json::value::RawValue;

pub(crate) const FUNCTION: &str = "instep_searched";

pub(super) fn add_to(connection: Connection) -> Result<Connection> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    connection.create_scalar_function(FUNCTION, 1, flags, |call| {
        let Some(json) = call.get::<Option<String>>(0)? else { return Ok(None) };
        let mut found = Vec::new();
        collect(&json, &mut found).map_err(|error| Error::UserFunctionError(error.into()))?;
        Ok((!found.is_empty()).then(|| found.join(" ")))
    })?;
    Ok(connection)
}

/// Adds the texts, and the numbers as they were written.
fn collect(json: &str, found: &mut Vec<String>) -> serde_json::Result<()> {
    let inside: Vec<&RawValue> = match json.as_bytes().first() {
        Some(b'[') => serde_json::from_str(json)?,
        Some(b'{') => serde_json::from_str::<BTreeMap<String, _>>(json)?.into_values().collect(),
        first => {
            match first {
                Some(b'"') => found.push(serde_json::from_str(json)?),
                Some(b'-' | b'0'..=b'9') => found.push(json.into()),
                _ => {}
            }
            return Ok(());
        }
    };
    inside.into_iter().try_for_each(|value| collect(value.get(), found))
}
