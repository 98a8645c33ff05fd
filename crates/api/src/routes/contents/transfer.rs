//! Content for an export or an import, which also needs what an object's history says of it, and so reads all of that.

use std::collections::HashSet;

use instep_device::{self as device, ChangeInfo, Heads, Kind, Moment, Space, TreeId};
use instep_model::{Mark, Origin, merge_patch, parse_patch};

use super::{read_payload, without_content};
use crate::{
    Code, JsonText,
    bodies::{Base64, Content, Descent, Entry, Opaque},
    error::Result,
    limits,
};

const TRIES: usize = 8;

pub fn content_at(space: &Space, entry: device::Entry) -> Result<Content> {
    let (entry, history, value) = at_one_instant(space, entry)?;
    let Entry { id, ty, state, .. } = entry.into();
    content_of(space, (id, ty, state), &history, value)
}

/// The content that has been read `now`, without this device's changes since `moment` and all that follows those. It is
/// `None` if the object has no other.
pub fn as_of(space: &Space, now: Content, moment: Option<Moment>) -> Result<Option<Content>> {
    let Some(moment) = moment.filter(|moment| space.has_written_to(*moment, now.id)) else { return Ok(Some(now)) };
    let mut history = match space.history(now.id, Some(now.id.as_change()), usize::MAX) {
        Err(device::Error::NotHeld(_)) => return Ok(Some(now)),
        history => history?.items,
    };
    let mut later = HashSet::new();
    for change in &history {
        if space.has_written_since(moment, change.id) || change.parents.iter().any(|parent| later.contains(parent)) {
            later.insert(change.id);
        }
    }
    if later.is_empty() || later.len() == history.len() {
        return Ok(later.is_empty().then_some(now));
    }
    history.retain(|change| !later.contains(&change.id));
    drop_repeats(&mut history);
    let value = merged(space, now.id, patches(&history).filter(|_| patches(&history).nth(1).is_some()))?;
    content_of(space, (now.id, now.ty, now.state), &history, value).map(Some)
}

fn merged<'a>(
    space: &Space,
    id: TreeId,
    patches: impl Iterator<Item = &'a ChangeInfo>,
) -> Result<Option<device::Json>> {
    let mut value = None;
    for change in patches {
        if let Ok(patch) = parse_patch(&payload(space, id, change)?) {
            merge_patch(value.get_or_insert_default(), patch);
        }
    }
    Ok(value)
}

/// What a `history` without repeats comes to. `value` is its patches merged, if it has several.
fn content_of(
    space: &Space,
    (id, ty, state): (TreeId, device::TypeName, device::State),
    history: &[ChangeInfo],
    value: Option<device::Json>,
) -> Result<Content> {
    let of_kind = |kind| history.iter().filter(move |change| change.kind == Some(kind));
    let deleted = of_kind(Kind::Tombstone).next().is_some();
    let name = history.iter().find_map(|change| match &change.mark {
        Some(Mark::Name(name)) => Some(name.as_str().to_owned()),
        _ => None,
    });
    let descent = history
        .iter()
        .find_map(|change| Some(Descent { origin: Origin::in_mark(change.mark.as_ref()?)?, time_ms: change.time_ms }));
    let mut content = Content { name, deleted, descent, ..without_content(id, ty, state) };
    if deleted {
        return Ok(content);
    }
    if value.is_some() {
        let puts = patches(history).filter(|change| matches!(change.mark, Some(Mark::Name(_) | Mark::Put(_))));
        content.row = merged(space, id, puts)?.filter(|row| Some(row) != value.as_ref()).map(|row| row.to_string());
    }
    content.json = match (value, patches(history).next()) {
        (Some(value), _) => Some(JsonText(value.to_string())),
        // Merging would drop a record's nulls and reorder its fields.
        (None, Some(only)) => String::from_utf8(as_given(space, id, only)?)
            .ok()
            .filter(|text| text.parse::<device::Json>().is_ok())
            .map(JsonText),
        (None, None) => None,
    };
    if let Some(last) = of_kind(Kind::Opaque).next_back() {
        let data = (last.size <= limits::INLINE_BYTES).then(|| payload(space, id, last)).transpose()?;
        content.bytes = Some(Opaque { change: last.id, size: last.size, data: data.map(Base64) });
    }
    Ok(content)
}

/// An object's entry, its history and, if that has patches to merge, its value, all at the same heads.
fn at_one_instant(
    space: &Space,
    mut entry: device::Entry,
) -> Result<(device::Entry, Vec<ChangeInfo>, Option<device::Json>)> {
    let (id, mut value) = (entry.id, None);
    // New changes are just left out. Only narrowing, damage or a refusal takes any back, so few tries are needed.
    for _ in 0..TRIES {
        if entry.held_heads.is_empty() {
            return Ok((entry, Vec::new(), None));
        }
        match up_to(space.history(id, None, usize::MAX)?.items, &entry.held_heads) {
            Some(history) if patches(&history).nth(1).is_none() => return Ok((entry, history, None)),
            Some(history) if value.is_some() => return Ok((entry, history, value)),
            history => {
                let object = space.get(id)?;
                if let Some(history) = history.filter(|_| object.entry.held_heads == entry.held_heads) {
                    return Ok((entry, history, Some(object.value)));
                }
                entry = object.entry;
                value = Some(object.value);
            }
        }
    }
    Err(Code::NotHeld.because(format!("the content of {id} keeps being taken back")))
}

/// The changes that `heads` cover, but for repeats, if `history` has them all.
fn up_to(history: Vec<ChangeInfo>, heads: &Heads) -> Option<Vec<ChangeInfo>> {
    let (mut wanted, mut covered) = (HashSet::<_>::from_iter(heads.iter().copied()), Vec::new());
    for change in history.into_iter().rev() {
        if wanted.remove(&change.id) {
            wanted.extend(change.parents.iter());
            covered.push(change);
        }
    }
    covered.reverse();
    drop_repeats(&mut covered);
    wanted.is_empty().then_some(covered)
}

fn drop_repeats(history: &mut Vec<ChangeInfo>) {
    let mut operations = HashSet::new();
    history.retain(|change| change.operation.is_none_or(|operation| operations.insert(operation)));
}

fn patches(history: &[ChangeInfo]) -> impl Iterator<Item = &ChangeInfo> {
    // An empty one only joins heads.
    history.iter().filter(|change| change.kind == Some(Kind::Patch) && change.size > 0)
}

/// The text that a patch or a row was written with.
fn as_given(space: &Space, object: TreeId, change: &ChangeInfo) -> Result<Vec<u8>> {
    let patch = payload(space, object, change)?;
    Ok(if matches!(change.mark, Some(Mark::Name(_))) { device::row_of_first_put(&patch) } else { patch })
}

fn payload(space: &Space, object: TreeId, change: &ChangeInfo) -> Result<Vec<u8>> {
    change.inline.as_ref().map_or_else(|| read_payload(space, object, change.id), |bytes| Ok(bytes.to_vec()))
}
