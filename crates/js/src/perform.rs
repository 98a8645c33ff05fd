//! What each call does. A browser has one thread, so whatever may wait for the network has to be awaited here.

use std::{
    io::{Read, Seek, SeekFrom},
    str::FromStr,
    time::Duration,
};

use instep_device::{Device, Edits, Error, Heads, Page, Query, Result, Selection, Space, Synced, types};
use instep_sql::{LiveQuery, Table};
use serde_json::{Value, json};

use crate::{
    call::{Content, DeviceCall, SpaceCall, Write, Written},
    reply::{self, Answer, Caller, answer, page},
    session::Shared,
};

/// JavaScript ends a wait by cancelling it.
const FOR_EVER: Duration = Duration::MAX;
const READ_BYTES: u64 = 1 << 20;
/// A status that is watched is read at most so often,
const STATUS_REST: Duration = Duration::from_millis(100);
/// and at least so often, since some of it changes with no event.
const STATUS_AGE: Duration = Duration::from_secs(1);

impl DeviceCall {
    pub(crate) fn perform(self, device: &Device) -> Result<Answer> {
        match self {
            Self::SpaceId { name } => answer(device.space_id(&name)),
            Self::SignInNonce {} => answer(device.sign_in_nonce()),
            Self::EnrolmentRequest { id_token } => answer(device.enrolment_request(&id_token)),
            Self::Spaces {} => answer(device.spaces()?),
            Self::Join { space, types: names, on_demand } => {
                answer(device.join_with_on_demand(space, names.map_or(Ok(Selection::All), types)?, &on_demand)?.id())
            }
            Self::Pace {} => answer(device.pace()?),
            Self::SetPace { pace } => device.set_pace(pace).and_then(answer),
            Self::Wake {} => {
                device.wake();
                answer(())
            }
            Self::Close {} => device.close().and_then(answer),
        }
    }
}

impl SpaceCall {
    pub(crate) async fn perform(
        self,
        space: &Space,
        bytes: Vec<u8>,
        shared: &Shared,
        caller: &Caller,
    ) -> Result<Answer> {
        let calls = space.futures();
        match self {
            Self::Leave {} => space.leave().and_then(answer),
            Self::Append { upload } => {
                shared.give_back(&upload, calls.upload(shared.take_upload(&upload)?, &bytes)?);
                answer(())
            }
            Self::Batch { writes } => {
                let writes = writes.into_iter().map(|write| write.take(shared)).collect::<Result<Vec<_>>>()?;
                answer(calls.batch(None, writes).await?)
            }
            Self::CreateKeyed { r#type, key, content } => {
                answer([calls.create_keyed(r#type, &key, content.take(shared)?).await?])
            }
            Self::Put { r#type, name, row, overwrite } => {
                answer([reply::put_row(calls.put_row(&r#type, &name, &row, Edits::overwrite_if(overwrite)).await?)])
            }
            Self::PutAll { r#type, rows, overwrite } => {
                let puts = calls.put_rows(&r#type, &rows, Edits::overwrite_if(overwrite), usize::MAX).await?;
                answer(Vec::from_iter(puts.into_iter().map(reply::put_row)))
            }
            Self::NamedId { r#type, name } => answer(space.named_id(&r#type, &name)?),
            Self::WaitSaved { writes } => {
                for Written { id, change } in writes {
                    calls
                        .wait_saved(&instep_device::Written { id, change, parents: Heads::default() }, FOR_EVER)
                        .await?;
                }
                answer(())
            }
            Self::Sync {} => {
                calls.sync(FOR_EVER).await?;
                answer(json!({"refused": Synced::of(space)?.refused}))
            }
            Self::Get { id } => answer(calls.get(id).await?),
            Self::Fetch { id } => answer(calls.fetch(id, FOR_EVER).await?),
            Self::Pin { id } => calls.pin(id).await.and_then(answer),
            Self::Unpin { id } => space.unpin(id).and_then(answer),
            Self::List { r#type, state, after, limit } => {
                page(space.list(&Query { ty: r#type, state, after, limit })?)
            }
            Self::Conflicted { r#type, after, limit } => page(space.conflicted(r#type, after, limit)?),
            Self::History { id, since, after, limit } => {
                let Page { items, next } = calls.changes_since(id, &since.into_iter().collect(), after, limit).await?;
                page(Page { items: items.into_iter().map(reply::change).collect(), next })
            }
            Self::Payload { id, change } => {
                match if change.is_some() { change } else { calls.last_opaque(id).await? } {
                    Some(change) => answer(json!({"change": change, "size": space.payload(id, change)?.size()})),
                    None => answer(Value::Null),
                }
            }
            Self::Read { id, change, offset } => {
                let mut payload = id.map_or_else(|| space.proposed_payload(change), |id| space.payload(id, change))?;
                let mut part = Vec::with_capacity(payload.size().min(READ_BYTES) as usize);
                payload.seek(SeekFrom::Start(offset))?;
                payload.take(READ_BYTES).read_to_end(&mut part)?;
                Ok(Answer::Bytes(part))
            }
            Self::Unsaved { after, limit } => {
                let after = parse(after).map_err(|_| Error::Invalid("`after` is not the `next` of a page".into()))?;
                page(space.unsaved(after, limit)?)
            }
            Self::Refused { after, limit } => page(space.refused(after, limit)?),
            Self::RetryRefused { as_new: false } => space.retry_refused().and_then(answer),
            Self::RetryRefused { as_new: true } => space.retry_refused_as_new().and_then(answer),
            Self::DiscardRefused { change } => space.discard_refused(change).and_then(answer),
            Self::Share { types } => space.share(&types).map(Answer::Bytes),
            Self::Receive {} => answer(space.receive(&bytes)?),
            Self::Proposals { r#type } => answer(space.proposals(r#type.as_deref())?),
            Self::ProposedPayload { change } => answer(space.proposed_payload(change)?.size()),
            Self::Countersign { r#type, seen, fields } => {
                answer([calls.countersign(&r#type, &seen, fields.get()).await?])
            }
            Self::Countersigned { value } => {
                let value = value.get().parse().map_err(|error| Error::Invalid(format!("not JSON: {error}")))?;
                answer(space.countersigned(&value)?)
            }
            Self::Status {} => answer(reply::status(space.status()?)),
            Self::WatchStatus {} => watch_status(space, caller).await,
            Self::Changed { after, limit } => {
                let (items, next) = calls.changed(parse(after)?.as_ref(), limit).await?;
                page(Page { items, next: Some(next) })
            }
            Self::Events { after } => match parse(after)? {
                None => page(Page { items: Vec::<()>::new(), next: Some(space.event_cursor()) }),
                Some(after) => {
                    let (cursors, items): (Vec<_>, _) = space.next_events(after, FOR_EVER).await?.into_iter().unzip();
                    page(Page { items, next: cursors.last() })
                }
            },
            Self::KeepTable { r#type, indexes, search } => {
                instep_sql::define(space, &r#type, Some(&Table { indexes, search })).await.and_then(answer)
            }
            Self::DropTable { r#type } => instep_sql::define(space, &r#type, None).await.and_then(answer),
            Self::Query { sql, params } => answer(instep_sql::query(space, &sql, &params).await?),
            Self::Watch { sql, params } => {
                let mut query = LiveQuery::new(space.clone(), sql, params, None);
                loop {
                    let rows;
                    (query, rows) = query.next(FOR_EVER, Some(&shared.background)).await?;
                    caller.tell(rows)?;
                }
            }
        }
    }
}

async fn watch_status(space: &Space, caller: &Caller) -> Result<Answer> {
    let mut told = None;
    loop {
        let (cursor, status) = (space.event_cursor(), space.status()?);
        if told.replace(status.clone()).as_ref() != Some(&status) {
            caller.tell(reply::status(status))?;
        }
        // The status says more than a failure of this.
        let _ = space.next_events(cursor, STATUS_AGE).await;
        space.pause(STATUS_REST).await?;
    }
}

fn parse<T: FromStr>(text: Option<String>) -> Result<Option<T>, T::Err> {
    text.map(|text| text.parse()).transpose()
}

impl Write {
    fn take(self, shared: &Shared) -> Result<instep_device::Write<'static>> {
        Ok(match self {
            Self::Create { r#type, content } => instep_device::Write::create(r#type, content.take(shared)?),
            Self::Change { id, parents: None, content } => instep_device::Write::change(id, content.take(shared)?),
            Self::Change { id, parents: Some(parents), content } => {
                instep_device::Write::change_from(id, parents.into_iter().collect(), content.take(shared)?)
            }
        })
    }
}

impl Content {
    fn take(self, shared: &Shared) -> Result<instep_device::Content<'static>> {
        Ok(match self {
            Self::Patch(patch) => instep_device::Content::json(&patch),
            Self::Upload(id) => shared.take_upload(&id)?.ok_or(Error::Closed)?.into(),
            Self::Tombstone => instep_device::Content::tombstone(),
        })
    }
}
