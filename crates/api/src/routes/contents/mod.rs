//! Routes that give objects' current content, many at a time, for exports and first screens.

mod transfer;

use std::io::Read;

use axum::{Json, http::HeaderMap};
use instep_device::{self as device, ChangeId, Moment, Space, TreeId};

use super::reads::Filter;
use crate::{
    Code, JsonText,
    bodies::{Base64, Content, Contents, Opaque},
    error::Result,
    extract::{Joined, ObjectPath, Paging, Path, Query, SpacePath},
    limits,
};

/// Whom content is for.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    App,
    /// An export or import.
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
        let content = match content(space, entry, reader).and_then(|now| transfer::as_of(space, now, moment)) {
            Ok(Some(content)) => content,
            Ok(None) => continue,
            // Its creation has been refused since it was listed.
            Err(_) if matches!(space.entry(id), Err(device::Error::NotFound(_))) => continue,
            Err(error) if error.error == Code::Erased => {
                let device::Entry { ty, state, .. } = space.entry(id)?;
                let erased_origin = if reader == Reader::Transfer { space.origin_of_erased(id)? } else { None };
                Content { deleted: true, erased_origin, ..without_content(id, ty, state) }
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
    if entry.held_heads.is_empty() {
        return Ok(without_content(entry.id, entry.ty, entry.state));
    }
    if reader == Reader::Transfer {
        return transfer::content_at(space, entry);
    }
    let gist = space.gist(entry.id)?;
    let opaque = |(change, size)| -> Result<Opaque> {
        let data = (size <= limits::INLINE_BYTES).then(|| read_payload(space, entry.id, change)).transpose()?;
        Ok(Opaque { change, size, data: data.map(Base64) })
    };
    let (json, bytes) = (gist.json.map(JsonText), gist.opaque.map(opaque).transpose()?);
    let bare = without_content(entry.id, gist.entry.ty, gist.entry.state);
    Ok(Content { name: gist.name, deleted: gist.deleted, json, bytes, ..bare })
}

fn without_content(id: TreeId, ty: device::TypeName, state: device::State) -> Content {
    let (name, json, bytes, row, descent, erased_origin) = Default::default();
    Content { id, ty, state, name, deleted: false, json, bytes, row, descent, erased_origin }
}

fn read_payload(space: &Space, object: TreeId, change: ChangeId) -> Result<Vec<u8>> {
    let mut reader = space.payload(object, change)?;
    let mut bytes = vec![0; reader.size() as usize];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
