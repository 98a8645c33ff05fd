//! One object's row.

use instep_device::{Error, Object, Space, State};
use instep_model::{TreeId, TypeName};
use rusqlite::{Connection, params};

use crate::{
    error::{Result, damaged},
    schema::quoted,
};

/// The objects whose rows say that they are unsaved, and that no longer are.
pub(crate) fn saved_since(connection: &Connection, space: &Space, ty: &TypeName) -> Result<Vec<String>> {
    let mut unsaved = connection.prepare_cached(&format!("SELECT id FROM {} WHERE unsaved", quoted(ty.as_str())))?;
    let mut saved = Vec::new();
    for id in unsaved.query_map([], |row| row.get::<_, String>(0))? {
        let id = id?;
        if !space.has_unsaved(id.parse().map_err(damaged)?)? {
            saved.push(id);
        }
    }
    Ok(saved)
}

/// Makes an object's row what the device shows of it now.
pub(crate) fn put_row(connection: &Connection, space: &Space, ty: &TypeName, id: TreeId) -> Result<()> {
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

fn as_json(value: &impl serde::Serialize) -> std::io::Result<String> {
    Ok(serde_json::to_string(value)?)
}
