//! The route by which `instep import --objects` makes an object. It is not for apps, and so not in the description.

use std::io::{BufRead, BufReader, Read};

use axum::{Json, body::Body, http::HeaderMap};
use instep_device::{self as device, Content, Identity, Kind};
use instep_model::limits::{PATCH_BYTES, PAYLOAD_BYTES};

use super::writes::upload;
use crate::{
    Code,
    bodies::{BroughtBack, KnownBy, Written},
    error::Result,
    extract::Joined,
};

/// Room for a row and a patch, with every byte escaped.
const LINE_BYTES: u64 = 5 * PATCH_BYTES;

/// The body is a line with a [`BroughtBack`], and then the object's bytes.
pub async fn bring_back(space: Joined, headers: HeaderMap, body: Body) -> Result<Json<Written>> {
    let mut body = upload(&headers, body, LINE_BYTES + PAYLOAD_BYTES)?;
    let call = move |space: device::Space| {
        let written = write(&space, BufReader::new(&mut body));
        written.map_err(|error| body.failure.take().unwrap_or(error))
    };
    let written = space.call(call).await?;
    Ok(Json(Written::from(&written)))
}

fn write(space: &device::Space, mut body: impl BufRead) -> Result<device::Written> {
    let mut line = Vec::new();
    (&mut body).take(LINE_BYTES).read_until(b'\n', &mut line)?;
    let BroughtBack { ty, known_by, patches, has_bytes } =
        serde_json::from_slice(&line).map_err(|error| Code::Invalid.because(format!("the body is wrong: {error}")))?;
    let identity = match known_by {
        KnownBy::Origin(origin) => Identity::Origin(origin),
        KnownBy::Name(name) => Identity::Name(name.parse().map_err(|error| Code::Invalid.because(error))?),
    };
    let mut contents = Vec::from_iter(patches.into_iter().map(|patch| Content::new(Kind::Patch, patch)));
    contents.extend(has_bytes.then(|| Content::stream(Kind::Opaque, body)));
    Ok(space.bring_back(ty.as_str().parse().map_err(|error| Code::Invalid.because(error))?, identity, contents)?)
}
