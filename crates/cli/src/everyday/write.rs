//! `instep put` and `instep rm`.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::PathBuf,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, builder::NonEmptyStringValueParser};
use indicatif::ProgressBar;
use instep_api::{
    Code,
    bodies::{Object, Written},
};
use instep_model::{
    Name, Root,
    limits::{PATCH_BYTES, PAYLOAD_BYTES},
};
use instep_net::Stopwatch;
use serde::de::IgnoredAny;
use ureq::http::Method;

use super::{
    Action, Space,
    input::{Kind, guess_kind, json_text},
    space::parse_timeout,
};
use crate::{
    exit::{bad_input, code_of, failure},
    link::{Payload, Request},
    output::{Format, byte_bar, note, plain},
    signals,
    transfer::{Secrets, Steady, open_input},
};

pub const PUT_EXAMPLES: &str = "\
Examples:
  instep put order.json --type work_order               a new object, with a JSON value
  echo '{\"done\": true}' | instep put - --object 3fa9    change one field
  instep put axle.jpg --type photo --wait               opaque bytes, saved on return";

#[derive(Args)]
#[command(group = ArgGroup::new("place").required(true))]
pub struct Put {
    /// The payload, or - for standard input
    file: PathBuf,
    /// Start an object of this type
    #[arg(long = "type", short, value_name = "TYPE", group = "place")]
    ty: Option<String>,
    /// Change the object with this id or id prefix
    #[arg(long, short, group = "place")]
    object: Option<String>,
    /// The heads that the change follows [default: the held heads]
    #[arg(long, value_name = "H,H", conflicts_with = "ty")]
    parents: Option<String>,
    /// Make the command safe to repeat: with the same key, type and payload, it gives the same object
    #[arg(long, conflicts_with = "object", value_parser = NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// Start or update the object with this name, which is the same on every device. Only the fields that differ from
    /// the earlier puts are written
    #[arg(long, conflicts_with_all = ["object", "key", "kind"])]
    name: Option<Name>,
    /// With --name, give the fields that edits have overridden the row's values again
    #[arg(long, requires = "name", conflicts_with_all = ["object", "key", "kind"])]
    overwrite: bool,
    /// How to read the payload [default: json for a .json file, or a JSON object with no extension; else bytes.
    /// Text for an object that has only JSON is not taken for bytes]
    #[arg(long = "as", value_name = "KIND")]
    kind: Option<Kind>,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(Args)]
struct Waiting {
    /// Return only once two nodes have the change
    #[arg(long, short)]
    wait: bool,
    /// How long --wait waits
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_timeout, requires = "wait")]
    timeout: Duration,
}

/// How long one request waits, and so how soon a signal is noticed.
const WAIT_SLICE: Duration = Duration::from_millis(200);
/// The longest that a put is held back for its device to catch up.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(30);
const CUT_OFF: &str = "the write was cut off, and may or may not have been made";
const QUEUED: &str = "the change is on this device, and stays queued";
const LEFT: &str = "the write was made, so do not repeat it";

impl Waiting {
    /// Brings a named object up to date for a put that is to be called saved, which takes some of the time to wait.
    /// The device may only just have been opened, and a row that equals its stale one would write nothing.
    fn catch_up(&mut self, space: &Space, ty: &str, name: &Name) -> Result<()> {
        if !self.wait || !space.status()?.types.contains(ty) {
            return Ok(());
        }
        let (started, id) = (Stopwatch::start(), Root::named(space.id, ty.parse().map_err(bad_input)?, name).id());
        space.client.open(Request::new(Method::POST, "wake"))?;
        let patience = self.timeout.min(CATCH_UP_LIMIT);
        let gets_current = || {
            let left = patience.saturating_sub(started.elapsed());
            let fetch = space.request(Method::POST, &format!("/objects/{id}/fetch"));
            match space.client.call::<Object>(fetch.query("timeout_ms", left.as_millis())) {
                Ok(object) => !object.unchecked,
                // The put itself fails with any cause that is not the link's.
                Err(error) => !matches!(code_of(&error), Some(Code::NotHeld | Code::TimedOut)),
            }
        };
        // A fetch takes a dial that is only slow for no network.
        while !gets_current() {
            if started.elapsed() >= patience {
                note("the device has not caught up, and goes by what it had");
                break;
            }
            signals::check()?;
            thread::sleep(WAIT_SLICE);
        }
        self.timeout = self.timeout.saturating_sub(started.elapsed());
        Ok(())
    }

    fn report(&self, space: &Space, mut written: Written, format: Format) -> Result<()> {
        if !self.wait {
            let printed = format.print_written(&written, written.id);
            space.note_if_queued();
            return printed;
        }
        signals::tidy(QUEUED);
        let waited = self.until_saved(space, &written);
        if waited.as_ref().is_err_and(|error| code_of(error) == Some(Code::NotPermitted)) {
            return waited;
        }
        written.saved = waited.is_ok();
        let printed = format.print_written(&written, written.id);
        // The device can have changed hands since the write, and the next holder has not heard the verdict.
        let has_left = waited.as_ref().is_err_and(|error| code_of(error) == Some(Code::NotHeld));
        waited.context(if has_left { LEFT } else { QUEUED }).and(printed)
    }

    /// A write keeps its host from stopping, so the wait is a request of its own, which any host can answer.
    fn until_saved(&self, space: &Space, Written { id, change, .. }: &Written) -> Result<()> {
        let started = Stopwatch::start();
        loop {
            let slice = self.timeout.saturating_sub(started.elapsed()).min(WAIT_SLICE).as_millis();
            let request = space.get(&format!("/objects/{id}/changes/{change}/saved")).query("timeout_ms", slice);
            match space.client.call::<Written>(request) {
                Err(error) if code_of(&error) == Some(Code::TimedOut) => {
                    if started.elapsed() >= self.timeout {
                        let problem = space.status().ok().and_then(|status| status.problem);
                        let why = problem.map_or(String::new(), |problem| format!(": {}", plain(&problem)));
                        return Err(failure(Code::TimedOut, format!("not saved in time{why}")));
                    }
                }
                saved => return saved.map(drop),
            }
        }
    }
}

impl Action for Put {
    fn run(mut self, space: &Space, format: Format) -> Result<()> {
        let object = self.object.as_deref().map(|object| space.object(object)).transpose()?;
        let request = match (object, self.ty.as_deref().zip(self.name.as_ref())) {
            (Some(object), _) => space.request(Method::POST, &format!("/objects/{object}/changes")),
            (None, Some((ty, name))) => {
                space.request(Method::PUT, &format!("/named/{}/{}", segment(ty), segment(name.as_str())))
            }
            (None, None) => space.request(Method::POST, "/objects").query_if("type", self.ty.as_ref()),
        };
        let parents = object.zip(self.parents).map(|(object, list)| space.heads(object, &list)).transpose()?;
        let request = request.query_if("key", self.key).query_if("parents", parents);
        let request = request.query_if("overwrite", self.overwrite.then_some(true));
        let name = self.file.display();
        let input = open_input(&self.file)?;
        let file = seekable(input, space).with_context(|| format!("cannot copy {name} into the device's folder"))?;
        signals::check()?;
        if self.kind.is_none() && Secrets::of(space.client.link.dir()).are_in(&file, &self.file)? {
            let message =
                format!("{name} is a secret, which every member could read; --as bytes stores it all the same");
            return Err(failure(Code::Invalid, message));
        }
        if let Some((ty, name)) = self.ty.as_deref().zip(self.name.as_ref()) {
            self.waiting.catch_up(space, ty, name)?;
        }
        signals::tidy(CUT_OFF);
        let guess = || guess_kind(&self.file, &file, object.map(|object| (space, object)));
        let written: Written = match self.name.map(|_| Kind::Json).or(self.kind).map_or_else(guess, Ok)? {
            Kind::Json => {
                let text = json_text(&file).with_context(|| format!("cannot read {name}"))?;
                let is_bad = text.len() as u64 > PATCH_BYTES || serde_json::from_slice::<IgnoredAny>(&text).is_err();
                let how = if is_bad { " as JSON (--as bytes stores it as it is)" } else { "" };
                space
                    .client
                    .write(request.header("content-type", "application/json"), &mut io::Cursor::new(text))
                    .with_context(|| format!("cannot put {name}{how}"))?
            }
            Kind::Bytes => {
                let file = Steady::new(file)?;
                let bar = byte_bar("storing", file.size());
                space.upload(request, file, &bar).with_context(|| format!("cannot put {name}"))?
            }
        };
        if !written.overridden.is_empty() {
            note(format_args!("{}; --overwrite undoes that", describe_overridden(&written.overridden)));
        }
        self.waiting.report(space, written, format)
    }
}

/// Says that edits keep these fields from having a row's values.
pub fn describe_overridden(fields: &[String]) -> String {
    const NAMED_FIELDS: usize = 10;
    let more = if fields.len() > NAMED_FIELDS { " and more" } else { "" };
    format!("edits override the row in {}{more}", plain(&fields[..fields.len().min(NAMED_FIELDS)].join(", ")))
}

/// Text as one segment of a path.
pub(super) fn segment(text: &str) -> String {
    text.bytes()
        .map(|byte| if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") })
        .collect()
}

/// The input as a whole file of known length. A pipe is read to its end first, so that a write never waits for
/// another program, which might itself be an instep command that waits for the write.
fn seekable(mut input: File, space: &Space) -> io::Result<File> {
    if Steady::can_read(&input)? {
        return Ok(input);
    }
    let mut start = Vec::new();
    (&mut input).take(SMALL_INPUT_BYTES).read_to_end(&mut start)?;
    let is_whole = (start.len() as u64) < SMALL_INPUT_BYTES;
    let in_memory = is_whole.then(file_in_memory).flatten();
    let mut copy = in_memory.map_or_else(|| tempfile::tempfile_in(space.client.link.dir()), Ok)?;
    io::copy(&mut start.as_slice().chain(input.take(if is_whole { 0 } else { PAYLOAD_BYTES })), &mut copy)?;
    copy.rewind()?;
    Ok(copy)
}

/// Less input than this is not copied to the disk, which may have no more room than the device keeps for small writes.
const SMALL_INPUT_BYTES: u64 = 64 << 10;

fn file_in_memory() -> Option<File> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    return rustix::fs::memfd_create("input", rustix::fs::MemfdFlags::CLOEXEC).ok().map(File::from);
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    None
}

/// A file on its way to the device, which moves a bar.
struct Upload<'a> {
    file: &'a mut Steady,
    bar: &'a ProgressBar,
}

impl Read for Upload<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|count| self.bar.inc(*count as u64))
    }
}

impl Payload for Upload<'_> {
    fn size(&self) -> u64 {
        self.file.size()
    }

    fn start_over(&mut self) -> Result<()> {
        self.bar.dec(self.file.start_over()?);
        Ok(())
    }
}

impl Space {
    /// Streams `file` as the opaque payload of the write that `request` asks for.
    pub fn upload(&self, request: Request, mut file: Steady, bar: &ProgressBar) -> Result<Written> {
        let request = request.header("content-type", "application/octet-stream");
        let written = self.client.write(request, &mut Upload { file: &mut file, bar });
        written.map_err(|error| file.blame(error))
    }
}

#[derive(Args)]
pub struct Remove {
    /// The object's id or id prefix
    object: String,
    #[command(flatten)]
    waiting: Waiting,
}

impl Action for Remove {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let request = space.request(Method::DELETE, &format!("/objects/{}", space.object(&self.object)?));
        signals::tidy(CUT_OFF);
        self.waiting.report(space, space.client.write(request, &mut io::Cursor::new(Vec::new()))?, format)
    }
}
