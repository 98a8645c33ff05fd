//! A space's events as a resumable stream. The server keeps only a cursor for each client.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    http::HeaderMap,
    response::{
        IntoResponse, Response,
        sse::{Event, KeepAlive, Sse},
    },
};
use futures_util::{StreamExt, stream};
use instep_device::{Error, EventCursor, Space};
use serde::Deserialize;
use serde_json::json;
use utoipa::IntoParams;

use crate::{
    Code, bodies,
    error::Result,
    extract::{Joined, Query, SpacePath},
    limits,
};

/// How long a thread waits for events before it is given back, which is when a client is found to have left.
const WAIT_SLICE: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Resume {
    /// The `id` of the last event seen. A `Last-Event-ID` header overrides it. The default is to start from now.
    after: Option<String>,
}

/// Server-sent events: `ready` first, then `changed`, `saved`, `refused`, `dropped`, `proposals`, `progress`, `connected`, `in_step`, `access_ended` and `access_restored`.
///
/// Each event's `data` is a JSON object whose `event` field repeats its name. `missed` says that the stream could not
/// be resumed, or that the client read too slowly, so the client must read the current state again.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/events", tag = "spaces", params(SpacePath, Resume),
    responses((status = 200, description = "An endless stream. The schema is that of each event's `data`", body = bodies::Event, content_type = "text/event-stream")),
)]
pub async fn stream_events(space: Joined, Query(resume): Query<Resume>, headers: HeaderMap) -> Result<Response> {
    let header = headers.get("last-event-id").map(|header| String::from_utf8_lossy(header.as_bytes()).into_owned());
    let after = header.or(resume.after).filter(|id| !id.is_empty()).map(|id| id.parse::<EventCursor>()).transpose()?;
    let cursor = space.call(move |space| Ok(after.unwrap_or_else(|| space.event_cursor()))).await?;
    let slot = Arc::new(space.api.event_streams.clone().try_acquire_owned().map_err(|_| {
        Code::Unavailable.because(format!(
            "{} event streams are open already, or as many as the limit on open files allows",
            limits::EVENT_STREAMS
        ))
    })?);
    let stopping = space.api.stopping.clone().cancelled_owned();
    let later = stream::unfold(cursor, move |cursor| {
        let (space, slot) = (space.clone(), slot.clone());
        let wait = move |space| {
            let _slot = slot;
            next_events(&space, cursor)
        };
        async move { space.call(wait).await.ok() }
    });
    let events = stream::iter([frame(cursor, bodies::Event::Ready)]).chain(later.flat_map(stream::iter));
    let events = events.take_until(stopping).map(Ok::<_, Infallible>);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}

/// The events after `cursor`, if any come soon, and the cursor after them.
fn next_events(space: &Space, cursor: EventCursor) -> Result<(Vec<Event>, EventCursor)> {
    let events = match space.events(cursor, WAIT_SLICE) {
        Err(Error::EventsMissed) => {
            let now = space.event_cursor();
            return Ok((vec![frame(now, bodies::Event::Missed)], now));
        }
        events => events?,
    };
    let last = events.last().map_or(cursor, |(last, _)| *last);
    let frames = events.into_iter().filter_map(|(cursor, event)| Some(frame(cursor, bodies::Event::of(event)?)));
    Ok((frames.collect(), last))
}

fn frame(cursor: EventCursor, event: bodies::Event) -> Event {
    let data = json!(event);
    Event::default().id(cursor.to_string()).event(data["event"].as_str().unwrap_or_default()).data(data.to_string())
}
