//! An object's JSON value: merge patches, replayed in one order on every replica.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
};

use crate::{ChangeId, Heads, Json};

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

/// The order in which distinct `changes`, each an (id, parents), are replayed, as indexes into that list: parents
/// first, and otherwise the lowest id first. Parents outside the list count as already replayed.
pub fn replay_order<'a>(changes: impl IntoIterator<Item = (ChangeId, &'a Heads)>) -> Vec<usize> {
    parents_first(changes, |id| id)
}

/// [`replay_order`], with another `rank` in place of the id. Changes of equal rank keep the list's order.
pub fn parents_first<'a, R: Ord>(
    changes: impl IntoIterator<Item = (ChangeId, &'a Heads)>,
    rank: impl Fn(ChangeId) -> R,
) -> Vec<usize> {
    let changes: Vec<_> = changes.into_iter().collect();
    let index: HashMap<_, _> = changes.iter().enumerate().map(|(at, (id, _))| (*id, at)).collect();
    let mut children = vec![Vec::new(); changes.len()];
    let mut awaited = vec![0; changes.len()];
    let mut ready = BinaryHeap::new();
    for (at, (id, parents)) in changes.iter().enumerate() {
        for &parent in parents.iter().filter_map(|parent| index.get(parent)) {
            children[parent].push(at);
            awaited[at] += 1;
        }
        if awaited[at] == 0 {
            ready.push(Reverse((rank(*id), at)));
        }
    }
    let mut order = Vec::with_capacity(changes.len());
    while let Some(Reverse((_, at))) = ready.pop() {
        order.push(at);
        for &child in &children[at] {
            awaited[child] -= 1;
            if awaited[child] == 0 {
                ready.push(Reverse((rank(changes[child].0), child)));
            }
        }
    }
    order
}
