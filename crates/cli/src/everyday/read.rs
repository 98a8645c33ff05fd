//! `instep get` and `instep pin`.

use std::{
    io,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Args;
use instep_api::{
    Code,
    bodies::{Content, Entry, Object, Opaque, Pinned, Resolved, State},
};
use instep_device::{Json, TreeId};
use ureq::http::Method;

use super::{Action, Space, space::parse_timeout};
use crate::{
    exit::failure,
    output::{Format, byte_bar, note},
    transfer::{FileLabel, holdings::ensure_readable, write_output},
};

pub const GET_EXAMPLES: &str = "\
Examples:
  instep get 3fa9                      the value
  instep get 3fa9 --json               the value with the type, state and heads; works on skipped objects too
  instep get 77c1 --output axle.jpg    the bytes
  instep get 3fa9 --change 90be        the payload of one change";

#[derive(Args)]
pub struct Get {
    /// The object's id or id prefix
    object: String,
    /// Print the payload of the change with this id or id prefix
    #[arg(long, short, conflicts_with = "json")]
    change: Option<String>,
    /// Write to this file in place of standard output
    #[arg(long, short, value_name = "FILE", default_value = "-", hide_default_value = true)]
    output: PathBuf,
    /// How long to wait for a pending object of which nothing is here yet
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_timeout)]
    timeout: Duration,
}

impl Action for Get {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let id = space.object(&self.object)?;
        if let Some(change) = &self.change {
            let payload = space.payload(id, space.change(id, change)?);
            return write_output(space, &self.output, |mut out| space.client.download(payload, &mut out));
        }
        let object: Object = space.client.call(space.get(&format!("/objects/{id}")))?;
        if format.json {
            return write_output(space, &self.output, |out| Ok(writeln!(out, "{}", serde_json::to_string(&object)?)?));
        }
        let object = match object.entry.state {
            State::Present => object,
            _ if !object.held_heads.is_empty() => {
                note("this is not the latest version; `instep sync` fetches the rest");
                object
            }
            State::Pending if space.client.link.ensure_writable().is_err() => {
                return Err(failure(
                    Code::NotHeld,
                    format!("{id} is pending, and nothing can be fetched into this folder"),
                ));
            }
            State::Pending => fetch(space, id, self.timeout)?,
            State::Skipped => {
                ensure_readable(&space.status()?, object.entry.ty.as_str())?;
                let message = format!("{id} is skipped: the type {:?} is not selected", object.entry.ty);
                return Err(failure(Code::NotHeld, message));
            }
        };
        let content: Content = space.client.call(space.get(&format!("/objects/{id}/content")))?;
        if object.deleted || content.deleted {
            return Err(failure(Code::NotFound, format!("{id} is deleted; `instep log` shows its history")));
        }
        if content.state != State::Present && content.json.is_none() && content.bytes.is_none() {
            return Err(failure(Code::NotHeld, format!("{id} became {} meanwhile", content.state.as_str())));
        }
        FileLabel::ensure_has_bytes(&content)?;
        write_output(space, &self.output, |out| match &content.bytes {
            // A bar would garble bytes that go to the same terminal.
            Some(bytes) if self.output.as_os_str() == "-" => space.copy_bytes(id, bytes, out),
            Some(bytes) => space.copy_bytes(id, bytes, &mut byte_bar("reading", bytes.size).wrap_write(out)),
            None => Ok(writeln!(out, "{:#}", object.value.0.parse::<Json>()?)?),
        })
    }
}

impl Space {
    /// Copies an object's opaque payload to `out`.
    pub fn copy_bytes(&self, object: TreeId, bytes: &Opaque, mut out: &mut dyn io::Write) -> Result<()> {
        match &bytes.data {
            Some(data) => Ok(out.write_all(&data.0)?),
            None => self.client.download(self.payload(object, bytes.change), &mut out),
        }
    }
}

fn fetch(space: &Space, id: TreeId, timeout: Duration) -> Result<Object> {
    let request = space.request(Method::POST, &format!("/objects/{id}/fetch")).query("timeout_ms", timeout.as_millis());
    space.client.call(request).with_context(|| format!("{id} is still pending"))
}

#[derive(Args)]
pub struct Pin {
    /// The object's id or id prefix
    object: String,
    /// Stop keeping it
    #[arg(long)]
    remove: bool,
    /// How long to wait for its latest version. It stays pinned after that; 0 does not wait
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = parse_timeout)]
    timeout: Duration,
}

impl Action for Pin {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        if self.remove {
            let id = space.object(&self.object)?;
            let entry: Entry = space.client.call(space.request(Method::DELETE, &format!("/objects/{id}/pin")))?;
            return format.print(&entry, format_args!("{id} {}", entry.state.as_str()));
        }
        let began = Instant::now();
        let left = || self.timeout.saturating_sub(began.elapsed());
        let id = self.find(space)?;
        let pin = space.request(Method::PUT, &format!("/objects/{id}/pin")).query("timeout_ms", left().as_millis());
        let mut pinned: Pinned = space.client.call(pin)?;
        if !self.timeout.is_zero() && (pinned.unchecked || pinned.entry.state != State::Present) {
            let Object { entry, unchecked, .. } = fetch(space, id, left())?;
            pinned = Pinned { entry, unchecked };
        }
        if pinned.unchecked {
            note("no node was asked or reached, so a later version may be saved");
        }
        format.print(&pinned, format_args!("{id} {}", pinned.entry.state.as_str()))
    }
}

impl Pin {
    /// [`Space::object`], which asks a node about a prefix that the device does not know.
    fn find(&self, space: &Space) -> Result<TreeId> {
        if let Ok(id) = self.object.parse() {
            return Ok(id);
        }
        let request = space.get("/object-id").query("prefix", self.object.to_lowercase()).query("ask", true);
        let resolved: Resolved = space.client.call(request.query("timeout_ms", self.timeout.as_millis()))?;
        Ok(resolved.id.parse()?)
    }
}
