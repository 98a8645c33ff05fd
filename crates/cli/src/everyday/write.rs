//! `instep put` and `instep rm`.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, ValueEnum, builder::NonEmptyStringValueParser};
use indicatif::ProgressBar;
use instep_api::{Code, as_utf8, bodies::Written};
use instep_model::limits::{PATCH_BYTES, PAYLOAD_BYTES};
use serde::de::IgnoredAny;
use ureq::{SendBody, http::Method};

use super::{Action, Space, space::parse_timeout};
use crate::{
    exit::{code_of, failure},
    link::Request,
    output::{Format, byte_bar, note},
    signals,
    transfer::{Secrets, Steady, open_input},
};

pub const PUT_EXAMPLES: &str = "\
Examples:
  instep put order.json --type work_order               a new object, with a JSON value
  echo '{\"done\": true}' | instep put - --object 3fa9    change one field
  instep put axle.jpg --type photo --wait               opaque bytes, saved on return";

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Kind {
    /// An RFC 7396 merge patch
    Json,
    /// Opaque bytes
    Bytes,
}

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
    /// How to read the payload [default: json for a .json file, or a JSON object with no extension; else bytes]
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
const CUT_OFF: &str = "the write was cut off, and may or may not have been made";
const QUEUED: &str = "the change is on this device, and stays queued";
const LEFT: &str = "the write was made, so do not repeat it";

impl Waiting {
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
        let started = Instant::now();
        loop {
            let slice = self.timeout.saturating_sub(started.elapsed()).min(WAIT_SLICE).as_millis();
            let request = space.get(&format!("/objects/{id}/changes/{change}/saved")).query("timeout_ms", slice);
            match space.client.call::<Written>(request) {
                Err(error) if code_of(&error) == Some(Code::TimedOut) => {
                    ensure!(started.elapsed() < self.timeout, failure(Code::TimedOut, "not saved in time"));
                }
                saved => return saved.map(drop),
            }
        }
    }
}

impl Action for Put {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let object = self.object.as_deref().map(|object| space.object(object)).transpose()?;
        let request = match object {
            Some(object) => space.request(Method::POST, &format!("/objects/{object}/changes")),
            None => space.request(Method::POST, "/objects"),
        };
        let parents = object.zip(self.parents).map(|(object, list)| space.heads(object, &list)).transpose()?;
        let request = request.query_if("type", self.ty).query_if("key", self.key).query_if("parents", parents);
        let name = self.file.display();
        let input = open_input(&self.file)?;
        let file = seekable(input, space).with_context(|| format!("cannot copy {name} into the device's folder"))?;
        signals::check()?;
        if self.kind.is_none() && Secrets::of(space.client.link.dir()).are_in(&file, &self.file)? {
            let message =
                format!("{name} is a secret, which every member could read; --as bytes stores it all the same");
            return Err(failure(Code::Invalid, message));
        }
        signals::tidy(CUT_OFF);
        let guess = || guess_kind(&self.file, &file, object.is_some());
        let written = match self.kind.map_or_else(guess, Ok)? {
            Kind::Json => {
                let text = json_text(&file).with_context(|| format!("cannot read {name}"))?;
                let is_bad = text.len() as u64 > PATCH_BYTES || serde_json::from_slice::<IgnoredAny>(&text).is_err();
                let how = if is_bad { " as JSON (--as bytes stores it as it is)" } else { "" };
                space
                    .client
                    .write(request.header("content-type", "application/json"), text)
                    .with_context(|| format!("cannot put {name}{how}"))?
            }
            Kind::Bytes => {
                let file = Steady::new(file)?;
                let bar = byte_bar("storing", file.size());
                space.upload(request, file, &bar).with_context(|| format!("cannot put {name}"))?
            }
        };
        self.waiting.report(space, written, format)
    }
}

/// The input as a whole file of known length. A pipe is read to its end first, so that a write never waits for
/// another program, which might itself be an instep command that waits for the write.
fn seekable(mut input: File, space: &Space) -> io::Result<File> {
    if input.metadata().is_ok_and(|about| about.is_file() && about.len() > 0) && input.stream_position()? == 0 {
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

fn guess_kind(path: &Path, mut file: &File, is_change: bool) -> Result<Kind> {
    // This is what a program that has failed leaves behind. As bytes, it would take the place of the value.
    let nothing = || failure(Code::Invalid, "the input is empty or blank; --as bytes stores it as it is");
    ensure!(!is_change || file.metadata()?.len() > 0, nothing());
    if let Some(extension) = path.extension() {
        return Ok(if extension.eq_ignore_ascii_case("json") { Kind::Json } else { Kind::Bytes });
    }
    let text = json_text(file)?;
    ensure!(!is_change || !text.trim_ascii().is_empty(), nothing());
    if !text.trim_ascii_start().starts_with(b"{") {
        return Ok(Kind::Bytes);
    }
    // What is over the limit has been cut off, so only the whole file tells whether it is JSON.
    let parsed = match text.len() as u64 > PATCH_BYTES {
        true => file.rewind().map(|()| serde_json::from_reader::<_, IgnoredAny>(BufReader::new(as_utf8(file))))?,
        false => serde_json::from_slice(&text),
    };
    let Err(error) = parsed else { return Ok(Kind::Json) };
    if is_change {
        // As bytes, a mistyped edit would leave the value as it was, and take its place in `get`.
        let message = format!("the input only starts like a JSON object: {error}; --as bytes stores it as it is");
        return Err(failure(Code::Invalid, message));
    }
    note(format_args!("warning: storing opaque bytes, as the input only starts like a JSON object: {error}"));
    Ok(Kind::Bytes)
}

/// Reads a patch, or enough of one to show that it is over the limit.
fn json_text(mut file: &File) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    // Even in UTF-16, a larger one is no patch, and need not be read whole.
    let source: Box<dyn Read> = if file.metadata()?.len() > 4 * PATCH_BYTES {
        file.rewind()?;
        Box::new(file)
    } else {
        Box::new(Steady::new(file.try_clone()?)?)
    };
    as_utf8(source).take(PATCH_BYTES + 1).read_to_end(&mut text)?;
    Ok(text)
}

impl Space {
    /// Streams `file` as the opaque payload of the write that `request` asks for.
    pub fn upload(&self, request: Request, mut file: Steady, bar: &ProgressBar) -> Result<Written> {
        let size = file.size();
        // With `expect`, a write that is refused for its size or place fails before the payload is sent.
        let request = if size > 0 { request.header("expect", "100-continue") } else { request };
        let request = request.header("content-type", "application/octet-stream").header("content-length", size);
        let written = self.client.write(request, SendBody::from_reader(&mut bar.wrap_read(&mut file)));
        written.map_err(|error| file.failure.unwrap_or(error))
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
        self.waiting.report(space, space.client.write(request, ())?, format)
    }
}
