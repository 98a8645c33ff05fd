//! Routes that give objects' current content, many at a time, for exports and first screens.

use std::{collections::HashSet, io::Read};

use axum::{Json, http::HeaderMap};
use instep_device::{self as device, ChangeInfo, Heads, Kind, Moment, Space, TreeId};
use instep_model::{Mark, Origin, merge_patch, parse_patch};

use super::reads::Filter;
use crate::{
    Code, JsonText,
    bodies::{Base64, Content, Contents, Descent, Entry, Opaque},
    error::Result,
    extract::{Joined, ObjectPath, Paging, Path, Query, SpacePath},
    limits,
};

const TRIES: usize = 8;

/// Whom content is for.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    App,
    /// An export or import, which also needs what an object's history says of it.
    Transfer,
}

/// An object's JSON and its last opaque payload, as far as they are held.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}/content", tag = "objects", params(SpacePath, ObjectPath),
    responses((status = 200, description = "The content", body = Content)),
)]
pub async fn get_content(space: Joined, Path(path): Path<ObjectPath>) -> Result<Json<Content>> {
    space.call(move |space| content(&space, space.entry(path.object)?, Reader::App).map(Json)).await
}

/// Lists objects with their content. A page ends early once it carries 4 MiB.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/contents", tag = "objects", params(SpacePath, Filter, Paging),
    responses((status = 200, description = "A page", body = Contents)),
)]
pub async fn list_contents(
    space: Joined,
    filter: Query<Filter>,
    paging: Query<Paging>,
    headers: HeaderMap,
) -> Result<Json<Contents>> {
    let query = filter.0.query(&paging.0)?;
    let name = headers.get(crate::MOMENT_HEADER).and_then(|name| name.to_str().ok()?.parse().ok());
    let read = move |space: Space| {
        let moment = name.map(|name| space.moment(name));
        space.read_whole(|| page_of_contents(&space, &query, moment)).map(Json)
    };
    space.call(read).await
}

fn page_of_contents(space: &Space, query: &device::Query, moment: Option<Moment>) -> Result<Contents> {
    // Damage can take objects from the index at any time, and they can be back soon after.
    let was_complete = space.status()?.index_complete;
    let page = space.list(query)?;
    let index_complete = was_complete && space.status()?.index_complete;
    let mut contents = Contents { objects: Vec::new(), index_complete, next: page.next };
    let (reader, mut carried) = (if moment.is_some() { Reader::Transfer } else { Reader::App }, 0);
    for entry in page.items {
        if carried >= limits::CONTENT_PAGE_BYTES {
            contents.next = contents.objects.last().map(|last| last.id);
            break;
        }
        let id = entry.id;
        let content = match content(space, entry, reader).and_then(|now| as_of(space, now, moment)) {
            Ok(Some(content)) => content,
            Ok(None) => continue,
            // Its creation has been refused since it was listed.
            Err(_) if matches!(space.entry(id), Err(device::Error::NotFound(_))) => continue,
            Err(error) if error.error == Code::Erased => {
                let device::Entry { ty, state, .. } = space.entry(id)?;
                let erased_origin = if reader == Reader::Transfer { space.origin_of_erased(id)? } else { None };
                Content { deleted: true, erased_origin, ..content_of(space, (id, ty, state), &[], None, reader)? }
            }
            Err(error) => return Err(error),
        };
        carried += content.json.as_ref().map_or(0, |json| json.0.len()) + content.row.as_ref().map_or(0, String::len);
        carried += content.bytes.as_ref().and_then(|bytes| bytes.data.as_ref()).map_or(0, |data| data.0.len());
        contents.objects.push(content);
    }
    Ok(contents)
}

/// The device may have given the content up since `entry` was read, as it does once an on-demand object is saved.
fn content(space: &Space, entry: device::Entry, reader: Reader) -> Result<Content> {
    let id = entry.id;
    match content_at(space, entry, reader) {
        Err(error) if error.error == Code::NotHeld => match space.entry(id)? {
            entry if entry.state == device::State::Skipped => content_at(space, entry, reader),
            _ => Err(error),
        },
        outcome => outcome,
    }
}

fn content_at(space: &Space, entry: device::Entry, reader: Reader) -> Result<Content> {
    let (entry, history, value) = at_one_instant(space, entry)?;
    let Entry { id, ty, state, .. } = entry.into();
    content_of(space, (id, ty, state), &history, value, reader)
}

/// The content that has been read `now`, without this device's changes since `moment` and all that follows those. It is
/// `None` if the object has no other.
fn as_of(space: &Space, now: Content, moment: Option<Moment>) -> Result<Option<Content>> {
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
    content_of(space, (now.id, now.ty, now.state), &history, value, Reader::Transfer).map(Some)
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
    reader: Reader,
) -> Result<Content> {
    let of_kind = |kind| history.iter().filter(move |change| change.kind == Some(kind));
    let deleted = of_kind(Kind::Tombstone).next().is_some();
    let name = history.iter().find_map(|change| match &change.mark {
        Some(Mark::Name(name)) => Some(name.as_str().to_owned()),
        _ => None,
    });
    let descent = history
        .iter()
        .filter(|_| reader == Reader::Transfer)
        .find_map(|change| Some(Descent { origin: Origin::in_mark(change.mark.as_ref()?)?, time_ms: change.time_ms }));
    let mut content =
        Content { id, ty, state, name, deleted, json: None, bytes: None, row: None, descent, erased_origin: None };
    if deleted {
        return Ok(content);
    }
    if reader == Reader::Transfer && value.is_some() {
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
    if let Some(bytes) = &change.inline {
        return Ok(bytes.to_vec());
    }
    let mut reader = space.payload(object, change.id)?;
    let mut bytes = vec![0; reader.size() as usize];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
