//! Routes that give objects' current content, many at a time, for exports and first screens.

use std::io::Read;

use axum::Json;
use instep_device::{self as device, ChangeInfo, Kind, Space, TreeId};

use super::reads::Filter;
use crate::{
    JsonText,
    bodies::{Base64, Content, Contents, Entry, Opaque},
    error::Result,
    extract::{Joined, ObjectPath, Paging, Path, Query, SpacePath},
    limits,
};

/// An object's JSON and its last opaque payload, as far as they are held.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}/content", tag = "objects", params(SpacePath, ObjectPath),
    responses((status = 200, description = "The content", body = Content)),
)]
pub async fn get_content(space: Joined, Path(path): Path<ObjectPath>) -> Result<Json<Content>> {
    space.call(move |space| content(&space, space.entry(path.object)?).map(Json)).await
}

/// Lists objects with their content. A page ends early once it carries 4 MiB.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/contents", tag = "objects", params(SpacePath, Filter, Paging),
    responses((status = 200, description = "A page", body = Contents)),
)]
pub async fn list_contents(space: Joined, filter: Query<Filter>, paging: Query<Paging>) -> Result<Json<Contents>> {
    let query = filter.0.query(&paging.0)?;
    let list = move |space: Space| {
        let page = space.list(&query)?;
        let mut contents = Contents { objects: Vec::new(), next: page.next };
        let mut carried = 0;
        for entry in page.items {
            if carried >= limits::CONTENT_PAGE_BYTES {
                contents.next = contents.objects.last().map(|last| last.id);
                break;
            }
            let content = content(&space, entry)?;
            carried += content.json.as_ref().map_or(0, |json| json.0.len());
            carried += content.bytes.as_ref().and_then(|bytes| bytes.data.as_ref()).map_or(0, |data| data.0.len());
            contents.objects.push(content);
        }
        Ok(Json(contents))
    };
    space.call(list).await
}

fn content(space: &Space, entry: device::Entry) -> Result<Content> {
    let held = !entry.held_heads.is_empty();
    let Entry { id, ty, state, .. } = entry.into();
    let history = if held { space.history(id, None, usize::MAX)?.items } else { Vec::new() };
    let of_kind = |kind| history.iter().filter(move |change| change.kind == Some(kind));
    let deleted = of_kind(Kind::Tombstone).next().is_some();
    let mut content = Content { id, ty, state, deleted, json: None, bytes: None };
    if deleted {
        return Ok(content);
    }
    // An empty one only joins heads.
    let mut patches = of_kind(Kind::Patch).filter(|patch| patch.size > 0);
    content.json = match (patches.next(), patches.next()) {
        (None, _) => None,
        // Merging would drop a record's nulls and reorder its fields.
        (Some(only), None) => String::from_utf8(payload(space, id, only)?)
            .ok()
            .filter(|text| text.parse::<device::Json>().is_ok())
            .map(JsonText),
        (Some(_), Some(_)) => Some(JsonText(space.get(id)?.value.to_string())),
    };
    if let Some(last) = of_kind(Kind::Opaque).next_back() {
        let data = (last.size <= limits::INLINE_BYTES).then(|| payload(space, id, last)).transpose()?;
        content.bytes = Some(Opaque { change: last.id, size: last.size, data: data.map(Base64) });
    }
    Ok(content)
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
