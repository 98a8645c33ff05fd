//! An object's JSON value: merge patches, applied in [one order](crate::replay_order) on every replica.

use crate::Json;

/// Bytes that are not JSON, or nest too deep.
#[derive(Debug, thiserror::Error)]
#[error("the payload is not valid JSON: {0}")]
pub struct InvalidPatch(serde_json::Error);

/// Reads a merge patch.
pub fn parse_patch(bytes: &[u8]) -> Result<Json, InvalidPatch> {
    str::from_utf8(bytes).map_err(serde::de::Error::custom).and_then(str::parse).map_err(InvalidPatch)
}

/// Applies an RFC 7396 merge patch.
pub fn merge_patch(value: &mut Json, patch: Json) {
    let Json::Object(edits) = patch else {
        *value = patch;
        return;
    };
    let mut fields = match std::mem::take(value) {
        Json::Object(fields) => fields,
        _ => Default::default(),
    };
    for (name, edit) in edits {
        if edit.is_null() {
            fields.remove(&name);
        } else {
            merge_patch(fields.entry(name).or_default(), edit);
        }
    }
    *value = Json::Object(fields);
}

/// The least merge patch that makes `new` of `old`, unless they are equal. No field of `new` may be null.
pub fn patch_between(old: &Json, new: &Json) -> Option<Json> {
    let (Json::Object(old), Json::Object(new)) = (old, new) else { return (old != new).then(|| new.clone()) };
    let removed = old.keys().filter(|name| !new.contains_key(*name)).map(|name| (name.clone(), Json::Null));
    let changed = new.iter().filter_map(|(name, part)| {
        let patch = old.get(name).map_or_else(|| Some(part.clone()), |old| patch_between(old, part));
        Some((name.clone(), patch?))
    });
    let fields = std::collections::BTreeMap::from_iter(removed.chain(changed));
    (!fields.is_empty()).then_some(Json::Object(fields))
}
