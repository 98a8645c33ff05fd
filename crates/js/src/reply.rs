//! What JavaScript is told. A call has any number of items, and then its answer or its error.

use std::{io, sync::Arc};

use instep_device::{ChangeInfo, Error, Kind, Page, PutRow, Result, Selection, Status};
use serde::Serialize;
use serde_json::{Map, Value, json};

/// Takes a call's id, a reply's JSON, and the bytes that go with that.
pub(crate) type Sink = Arc<dyn Fn(&str, String, Option<Vec<u8>>) + Send + Sync>;

pub(crate) enum Answer {
    Json(String),
    Bytes(Vec<u8>),
}

pub(crate) fn answer(value: impl Serialize) -> Result<Answer> {
    Ok(Answer::Json(serde_json::to_string(&value).map_err(io::Error::from)?))
}

/// The way back to one call. If it is dropped early, as by a panic, the call fails.
pub(crate) struct Caller {
    id: String,
    sink: Option<Sink>,
}

impl Caller {
    pub fn new(id: String, sink: Sink) -> Self {
        Self { id, sink: Some(sink) }
    }

    pub fn tell(&self, item: impl Serialize) -> Result<()> {
        let json = format!(r#"{{"item":{}}}"#, serde_json::to_string(&item).map_err(io::Error::from)?);
        self.sink.iter().for_each(|sink| sink(&self.id, json.clone(), None));
        Ok(())
    }

    pub fn end(&mut self, outcome: Result<Answer>) {
        let Some(sink) = self.sink.take() else { return };
        match outcome {
            Ok(Answer::Json(json)) => sink(&self.id, format!(r#"{{"answer":{json}}}"#), None),
            Ok(Answer::Bytes(bytes)) => sink(&self.id, "{}".into(), Some(bytes)),
            Err(error) => {
                let in_doubt = matches!(&error, Error::Refused(refusal) if refusal.in_doubt);
                let error = json!({"code": error.code(), "message": error.to_string(), "in_doubt": in_doubt});
                sink(&self.id, json!({"error": error}).to_string(), None);
            }
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.end(Err(Error::Unconfirmed("the call was cut short, so it may or may not have been done".into())));
    }
}

pub(crate) fn page<T: Serialize>(Page { items, next }: Page<T, impl ToString>) -> Result<Answer> {
    #[derive(Serialize)]
    struct Shown<T> {
        items: Vec<T>,
        next: Option<String>,
    }
    answer(Shown { items, next: next.map(|next| next.to_string()) })
}

pub(crate) fn put_row(PutRow { written, is_passed_over, is_unchanged, overridden }: PutRow) -> Value {
    json!({
        "id": written.id, "change": written.change, "parents": written.parents,
        "passed_over": is_passed_over, "unchanged": is_unchanged, "overridden": overridden,
    })
}

pub(crate) fn change(ChangeInfo { id, parents, author, time_ms, kind, size, saved, .. }: ChangeInfo) -> Value {
    let kind = match kind {
        None => "root",
        Some(Kind::Patch) => "patch",
        Some(Kind::Opaque) => "bytes",
        Some(Kind::Tombstone | Kind::Extension) => "tombstone",
    };
    json!({"id": id, "parents": parents, "author": author, "time_ms": time_ms, "kind": kind, "size": size, "saved": saved})
}

pub(crate) fn status(it: Status) -> Value {
    let types = if let Selection::Only(types) = it.types { json!(types) } else { json!("all") };
    let by_type = Map::from_iter(it.by_type.iter().map(|(ty, counts)| (ty.as_str().into(), json!(counts))));
    json!({
        "name": it.name, "role": it.role, "digest": it.digest, "connected": it.connected, "in_step": it.in_step,
        "index_complete": it.index_complete, "deleted": it.deleted, "types": types, "on_demand": it.on_demand,
        "forbidden": it.forbidden,
        "present": it.present, "pending": it.pending, "skipped": it.skipped, "by_type": by_type,
        "unsaved": it.unsaved, "unsaved_bytes": it.unsaved_bytes, "refused": it.refused,
        "bytes_received": it.bytes_received, "bytes_sent": it.bytes_sent, "progress": it.progress,
        "storage_blocked": it.storage_blocked, "problem": it.problem, "changes_behind": it.changes_behind,
        "seconds_behind": it.seconds_behind,
    })
}
