//! The fields in which edits keep a named object from having the values of its row.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use instep_model::{Json, Kind, merge_patch, parse_patch, patch_between};

use super::named::{Puts, row_of};
use crate::{ChangeInfo, Error, view::pointer_step};

/// Each pointer repeats the names above it. So below one of this length, no further field is named by itself.
const POINTER_BYTES: usize = 256;

/// Where an object differs from a row once that has been put. Only the fields that the row names count, null ones included.
#[derive(Debug)]
pub struct Overridden {
    /// The fields, as JSON pointers in order of name.
    pub fields: Vec<String>,
    /// The edit that gives them the row's values.
    pub patch: Json,
}

impl Overridden {
    /// Goes through the `history` that the `earlier` puts are of, as [`Puts::of`] does, for the row with this `text`.
    pub fn find<E: From<Error>>(
        history: &[ChangeInfo],
        earlier: &Puts,
        text: &[u8],
        mut read: impl FnMut(&ChangeInfo) -> Result<Bytes, E>,
    ) -> Result<Option<Self>, E> {
        if !earlier.are_edited || earlier.is_deleted {
            return Ok(None);
        }
        let mut value = Json::Null;
        let mut operations = HashSet::new();
        for change in history {
            let has_effect = change.operation.is_none_or(|operation| operations.insert(operation));
            if has_effect && change.kind == Some(Kind::Patch) {
                let bytes = change.inline.clone().map_or_else(|| read(change), Ok)?;
                if let Ok(patch) = parse_patch(&bytes) {
                    merge_patch(&mut value, patch);
                }
            }
        }
        let given = parse_patch(text).map_err(Error::from)?;
        if let Some(put) = patch_between(&earlier.row, &row_of(given.clone())?) {
            merge_patch(&mut value, put);
        }
        let patch = unmet(&given, &value);
        Ok(patch.map(|patch| {
            let mut fields = Vec::new();
            list_fields(&patch, &value, String::new(), &mut fields);
            Self { fields, patch }
        }))
    }
}

/// The part of a patch that would change a `value`, in which null stands for an absent field.
fn unmet(patch: &Json, value: &Json) -> Option<Json> {
    let (Json::Object(parts), Json::Object(_)) = (patch, value) else { return (patch != value).then(|| patch.clone()) };
    let parts = parts.iter().filter_map(|(name, part)| Some((name.clone(), unmet(part, &value[name.as_str()])?)));
    let parts = BTreeMap::from_iter(parts);
    (!parts.is_empty()).then_some(Json::Object(parts))
}

/// Adds the pointers of the fields that a `patch` replaces in a `value`.
fn list_fields(patch: &Json, value: &Json, pointer: String, fields: &mut Vec<String>) {
    match patch {
        Json::Object(parts) if value.is_object() && pointer.len() < POINTER_BYTES => {
            for (name, part) in parts {
                list_fields(part, &value[name.as_str()], pointer.clone() + &pointer_step(name), fields);
            }
        }
        _ => fields.push(pointer),
    }
}
