//! `instep ls`, `log`, `conflicts`, `unsaved` and `refused`: lists of any length, printed a page at a time.

use std::{
    io::{self, BufWriter, StdoutLock, Write},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use clap::Args;
use instep_api::{
    Code,
    bodies::{Conflicted, Entries, Listed, Object, Refusals, Status, UnsavedChanges},
    limits::PAGE_ITEMS,
};
use instep_device::SpaceId;
use serde::Serialize;
use ureq::http::Method;

use super::{Action, Space};
use crate::{
    exit::failure,
    output::{Format, count, note, plain},
};

/// The last millisecond of the year 9999. An author's clock can say anything.
const LATEST_TIME_MS: u64 = 253_402_300_799_999;

fn date_and_time(time_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms.min(LATEST_TIME_MS)))
}

/// Prints a list as lines, or as one JSON document in the shape of the API's page.
pub(super) struct Listing {
    out: BufWriter<StdoutLock<'static>>,
    json_field: Option<&'static str>,
    started: bool,
}

impl Listing {
    pub fn new(format: Format, field: &'static str) -> Self {
        let out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
        Self { out, json_field: format.json.then_some(field), started: false }
    }

    pub fn add<T: Serialize>(&mut self, items: &[T], line: impl Fn(&T) -> String) -> Result<()> {
        for item in items {
            match (self.json_field, std::mem::replace(&mut self.started, true)) {
                (None, _) => writeln!(self.out, "{}", line(item))?,
                (Some(field), false) => write!(self.out, "{{\"{field}\":[\n{}", serde_json::to_string(item)?)?,
                (Some(_), true) => write!(self.out, ",\n{}", serde_json::to_string(item)?)?,
            }
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Result<()> {
        self.finish_at(None, None)
    }

    /// Ends a list, with the `cursor` that goes on from it if there is one. The JSON of all spaces' changes has those that were `left`.
    pub fn finish_at(mut self, cursor: Option<&str>, ending: Option<Ending<'_>>) -> Result<()> {
        let mut next = cursor.map_or(String::new(), |cursor| format!(",\"next\":\"{cursor}\""));
        if let Some(Ending { left, more }) = ending {
            next += &format!(",\"left\":{},\"more\":{more}", serde_json::to_string(left)?);
        }
        match (self.json_field, self.started) {
            (None, _) => cursor.into_iter().try_for_each(|cursor| writeln!(self.out, "next {cursor}"))?,
            (Some(field), false) => writeln!(self.out, "{{\"{field}\":[]{next}}}")?,
            (Some(_), true) => writeln!(self.out, "\n]{next}}}")?,
        }
        Ok(self.out.flush()?)
    }
}

/// What the JSON of a listing over all spaces has after its objects.
pub struct Ending<'a> {
    pub left: &'a [SpaceId],
    pub more: bool,
}

#[derive(Args)]
pub struct List {
    /// Only objects of this type
    #[arg(long = "type", short, value_name = "TYPE")]
    ty: Option<String>,
    /// Only objects in this state
    #[arg(long, value_parser = ["present", "pending", "skipped"])]
    state: Option<String>,
}

impl Action for List {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        if !space.status()?.index_complete {
            note("the index is not complete, so there may be more objects; `instep sync` completes it");
        }
        let mut listing = Listing::new(format, "objects");
        let request = space.get("/objects").query_if("type", self.ty).query_if("state", self.state);
        space.each_page(request.query("with", "deleted").query("limit", PAGE_ITEMS), |page: Entries| {
            listing.add(&page.objects, |Listed { entry, deleted }| {
                let mark = match deleted {
                    _ if entry.erased => "  (erased)",
                    Some(true) => "  (deleted)",
                    _ => "",
                };
                format!("{}  {}  {}{mark}", entry.id, entry.state, entry.ty)
            })
        })?;
        listing.finish()
    }
}

#[derive(Args)]
pub struct Log {
    /// The object's id or id prefix
    object: String,
    /// Only the changes that these heads do not cover
    #[arg(long, value_name = "H,H")]
    since: Option<String>,
}

impl Action for Log {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let object = space.object(&self.object)?;
        let since = self.since.map(|since| space.heads(object, &since)).transpose()?;
        let mut listing = Listing::new(format, "changes");
        space.each_change(object, since, |changes| {
            listing.add(changes, |change| {
                let (id, kind, author) = (change.id, &change.kind, change.author);
                if change.parents.is_empty() {
                    return format!("{id}  {kind:9}  by {author:.8}");
                }
                let time = date_and_time(change.time_ms);
                let parents: Vec<_> = change.parents.iter().map(|parent| format!("{parent:.8}")).collect();
                let (parents, mark) = (parents.join(","), if change.saved { "" } else { "  (unsaved)" });
                format!("{id}  {kind:9}  by {author:.8}  {time}  after {parents}  {} B{mark}", change.size)
            })
        })?;
        listing.finish()
    }
}

#[derive(Args)]
pub struct Conflicts {
    /// Only the object with this id or id prefix
    object: Option<String>,
    /// Only objects of this type
    #[arg(long = "type", short, value_name = "TYPE", conflicts_with = "object")]
    ty: Option<String>,
}

impl Action for Conflicts {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let mut listing = Listing::new(format, "objects");
        if let Some(given) = &self.object {
            let object: Object = space.client.call(space.get(&format!("/objects/{}", space.object(given)?)))?;
            if object.held_heads.is_empty() {
                return Err(failure(Code::NotHeld, format!("{} is {}", object.entry.id, object.entry.state)));
            }
            listing.add(Some(object).filter(|it| !it.conflicts.is_empty()).as_slice(), describe_conflicts)?;
        } else {
            let status = space.status()?;
            if status.pending > 0 || !status.index_complete {
                note("some objects have yet to arrive, and may have conflicts too; `instep sync` fetches them");
            }
            let request = space.get("/conflicts").query_if("type", self.ty);
            space.each_page(request, |page: Conflicted| listing.add(&page.objects, describe_conflicts))?;
        }
        listing.finish()
    }
}

fn describe_conflicts(Object { entry, conflicts, .. }: &Object) -> String {
    let mut lines = Vec::new();
    for conflict in conflicts {
        lines.push(format!("{}  {}  {}", entry.id, entry.ty, plain(&conflict.path)));
        lines.extend(conflict.values.iter().map(|side| {
            format!(
                "  {:.8}  by {:.8}  {}  {}",
                side.change,
                side.author,
                date_and_time(side.time_ms),
                plain(&side.value.0)
            )
        }));
    }
    lines.join("\n")
}

#[derive(Args)]
pub struct Unsaved {}

impl Action for Unsaved {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let mut listing = Listing::new(format, "changes");
        space.each_page(space.get("/unsaved").query("limit", PAGE_ITEMS), |page: UnsavedChanges| {
            listing.add(&page.changes, |change| format!("{}  {}  {}", change.object, change.id, change.ty))
        })?;
        listing.finish()
    }
}

#[derive(Args)]
pub struct Refused {
    /// Take this change off the list, and free its payload
    #[arg(long, value_name = "CHANGE")]
    discard: Option<String>,
    /// Offer them all again, as they were written
    #[arg(long, conflicts_with = "discard")]
    retry: bool,
    /// Also make a new object of each one that this device has created and that is refused as expired
    #[arg(long, requires = "retry")]
    as_new: bool,
}

impl Action for Refused {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        if let Some(change) = &self.discard {
            let change = space.refused_change(change)?;
            return space.client.remove(space.request(Method::DELETE, &format!("/refused/{change}")));
        }
        if self.retry {
            let before = space.status()?;
            let request = space.request(Method::POST, "/refused/retry").query_if("as_new", self.as_new.then_some(true));
            let status: Status = space.client.call(request)?;
            let queued = count(before.refused.saturating_sub(status.refused), "change");
            let printed = format.print(&status, format_args!("{queued} queued again"));
            space.note_if_queued();
            return printed;
        }
        let mut listing = Listing::new(format, "changes");
        space.each_page(space.get("/refused"), |page: Refusals| {
            listing.add(&page.changes, |change| format!("{}  {}  {}", change.object, change.id, plain(&change.reason)))
        })?;
        listing.finish()
    }
}
