//! Whether `put` takes its input for a patch or for bytes. As bytes, a mistyped patch would leave the value as it was, take
//! its place in `get`, and fail `export --records` for the whole type. So what may be one is refused. So is the opposite:
//! a new version of a JSON file, which as a patch would leave its bytes as they were.

use std::{
    fs::File,
    io::{BufReader, Read, Seek},
    path::Path,
};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use instep_api::{
    as_utf8,
    bodies::{Content, Opaque},
};
use instep_device::TreeId;
use instep_model::limits::PATCH_BYTES;
use serde::de::IgnoredAny;

use super::Space;
use crate::{
    exit::bad_input,
    output::note,
    transfer::{FileLabel, Steady},
};

/// How much of the input tells whether it is text.
const SAMPLE_BYTES: u64 = 8 << 10;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// An RFC 7396 merge patch
    Json,
    /// Opaque bytes
    Bytes,
}

fn refusal(cause: impl AsRef<str>) -> anyhow::Error {
    bad_input(format!("{}; --as bytes stores it as it is", cause.as_ref()))
}

/// The kind of the input for a new object, or for a change of this `object`.
pub fn guess_kind(path: &Path, file: &File, object: Option<(&Space, TreeId)>) -> Result<Kind> {
    let kind = by_name_and_start(path, file, object.is_some())?;
    let Some((space, id)) = object else { return Ok(kind) };
    let sample = sample(file)?;
    if !is_text(&sample) {
        return Ok(kind);
    }
    let content: Content = space.client.call(space.get(&format!("/objects/{id}/content")))?;
    let label = FileLabel::path_of(&content);
    match (kind, &content.bytes) {
        (Kind::Bytes, None) if content.json.is_some() && label.is_none() => Err(refusal(
            "the object has only JSON, and this text is not known to be a JSON object (--as json reads it as one)",
        )),
        (Kind::Json, Some(bytes))
            if label.is_some_and(|label| is_json_file(&label)) || is_json_text(space, id, bytes)? =>
        {
            Err(refusal(
                "the object's bytes are JSON, so this may be their new version (--as json reads it as a patch of its value)",
            ))
        }
        _ => Ok(kind),
    }
}

fn is_json_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json"))
}

/// Whether an object's `bytes` start like a JSON object.
fn is_json_text(space: &Space, id: TreeId, bytes: &Opaque) -> Result<bool> {
    let mut start = Vec::new();
    as_utf8(space.client.open(space.payload(id, bytes.change))?.take(SAMPLE_BYTES)).read_to_end(&mut start)?;
    let rest = start.trim_ascii_start().strip_prefix(b"{").unwrap_or_default();
    Ok(matches!(rest.trim_ascii_start().first(), Some(b'"' | b'}')))
}

fn by_name_and_start(path: &Path, mut file: &File, is_change: bool) -> Result<Kind> {
    // This is what a program that has failed leaves behind.
    let nothing = || refusal("the input is empty or blank");
    ensure!(!is_change || file.metadata()?.len() > 0, nothing());
    if path.extension().is_some() {
        return Ok(if is_json_file(path) { Kind::Json } else { Kind::Bytes });
    }
    let text = json_text(file)?;
    ensure!(!is_change || !text.trim_ascii().is_empty(), nothing());
    let rest = after_comments(&text);
    if !rest.starts_with(b"{") {
        return Ok(Kind::Bytes);
    }
    if rest.len() < text.trim_ascii_start().len() {
        // A script can begin so too, but then no name in quotes follows the brace.
        let is_json = matches!(after_comments(&rest[1..]).first(), Some(b'"' | b'}'));
        ensure!(
            !is_json,
            refusal("the input has a comment or a fence before its JSON object, and JSON has no comments")
        );
        return Ok(Kind::Bytes);
    }
    // What is over the limit has been cut off, so only the whole file tells whether it is JSON.
    let parsed = match text.len() as u64 > PATCH_BYTES {
        true => file.rewind().map(|()| serde_json::from_reader::<_, IgnoredAny>(BufReader::new(as_utf8(file))))?,
        false => serde_json::from_slice(&text),
    };
    let Err(error) = parsed else { return Ok(Kind::Json) };
    ensure!(!is_change, refusal(format!("the input only starts like a JSON object: {error}")));
    note(format_args!("warning: storing opaque bytes, as the input only starts like a JSON object: {error}"));
    Ok(Kind::Bytes)
}

/// What follows the blanks and comments at the start. The fence of a block that was copied from a page counts as one.
fn after_comments(mut text: &[u8]) -> &[u8] {
    loop {
        text = text.trim_ascii_start();
        let end = if text.starts_with(b"/*") {
            text.windows(2).skip(2).position(|pair| pair == b"*/").map(|at| at + 4)
        } else if ["//", "#", "--", ";", "```"].iter().any(|mark| text.starts_with(mark.as_bytes())) {
            text.iter().position(|byte| b"\r\n".contains(byte))
        } else {
            return text;
        };
        text = &text[end.unwrap_or(text.len())..];
    }
}

fn sample(mut file: &File) -> Result<Vec<u8>> {
    let mut sample = Vec::new();
    file.rewind()?;
    as_utf8(file.take(SAMPLE_BYTES)).read_to_end(&mut sample)?;
    Ok(sample)
}

/// It allows for a terminal's colours, for UTF-16 without a mark, and for some letters of another encoding.
fn is_text(sample: &[u8]) -> bool {
    let bytes = Vec::from_iter(sample.iter().copied().filter(|byte| *byte != 0));
    let text = String::from_utf8_lossy(&bytes);
    2 * bytes.len() >= sample.len()
        && !text.starts_with(char::REPLACEMENT_CHARACTER)
        && !bytes.iter().any(|byte| byte.is_ascii_control() && !b"\t\n\x0b\x0c\r\x1a\x1b\x1e".contains(byte))
}

/// Reads a patch, or enough of one to show that it is over the limit.
pub fn json_text(mut file: &File) -> Result<Vec<u8>> {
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
