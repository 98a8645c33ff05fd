//! `instep import --records`. The whole file is checked, and copied aside, before the first record is written.

use std::{
    io::{BufRead, BufReader, BufWriter, Read, Seek, Write},
    path::Path,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use instep_api::{
    Code, JsonText, as_utf8,
    bodies::{BatchWrite, Status},
};
use instep_device::TypeName;
use instep_model::{Json, Name, limits::PATCH_BYTES};
use instep_net::Stopwatch;
use serde_json::json;

use super::{Summary, batches::Batches, ensure_selected, open_input, secrets::has_marked_secret};
use crate::{
    everyday::{Space, wait_for_types},
    exit::failure,
    output::{count, object_bar},
};

/// The longest record, with room for a byte order mark, blanks and the line's ending.
const LINE_BYTES: u64 = PATCH_BYTES + 1024;
const CONNECTING: Duration = Duration::from_secs(3);

/// Imports each line of `path` but the first `skip` records, under the names in a `name_field` if one is given.
pub fn import(
    space: &Space,
    status: &Status,
    path: &Path,
    (ty, name_field): (&TypeName, Option<&str>),
    skip: u64,
) -> Result<Summary> {
    ensure_selected(status, [ty])?;
    let mut checked = BufWriter::new(tempfile::tempfile_in(space.client.link.dir())?);
    let records = check(open_input(path)?, name_field, &mut checked);
    let records = records.with_context(|| format!("nothing was imported from {}", path.display()))?;
    let mut checked = checked.into_inner()?;
    checked.rewind()?;

    if name_field.is_some() && connects_soon(space)? {
        // A put can lose to an older row that the device has yet to receive.
        wait_for_types(space, |other| other == ty.as_str())?;
    }
    let bar = object_bar("importing", records.saturating_sub(skip));
    let mut batches = Batches::of_records(space, &bar, skip);
    for line in BufReader::new(checked).lines().skip(skip.try_into()?) {
        let line = line.with_context(|| batches.how_far())?;
        let name = name_field.map(|field| name_in(&line, field)).transpose().map_err(anyhow::Error::msg)?;
        let patch = Some(JsonText(line));
        batches.add(BatchWrite { ty: Some(ty.to_string()), name, patch, ..BatchWrite::default() }, 1)?;
    }
    batches.flush()?;
    let imported = batches.written - batches.passed_over;
    let mut report = json!({"imported": imported});
    if name_field.is_some() {
        report["passed_over"] = batches.passed_over.into();
    }
    Ok((report, format!("imported {}", count(imported, "record"))))
}

/// Whether the device is connected, or gets so before a dial fails or a few seconds have passed.
fn connects_soon(space: &Space) -> Result<bool> {
    let started = Stopwatch::start();
    loop {
        let status = space.status()?;
        if status.connected || status.problem.is_some() || started.elapsed() > CONNECTING {
            return Ok(status.connected);
        }
        thread::sleep(CONNECTING / 100);
    }
}

/// Copies the records of `input` to `checked`, one a line in UTF-8, and counts them. Blank lines are passed over.
fn check(input: impl Read, name_field: Option<&str>, checked: &mut impl Write) -> Result<u64> {
    let mut input = BufReader::new(as_utf8(input));
    let (mut line, mut records) = (Vec::new(), 0);
    for number in 1u64.. {
        line.clear();
        if input.by_ref().take(LINE_BYTES + 1).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let bad_line = |problem| failure(Code::Invalid, format!("line {number} {problem}"));
        let record = record(&line).map_err(bad_line)?;
        if !record.is_empty() {
            name_field.map(|field| name_in(record, field)).transpose().map_err(bad_line)?;
            writeln!(checked, "{record}")?;
            records += 1;
        }
    }
    Ok(records)
}

/// The name in a record's `field`, or what is wrong with its line. A number stands for its digits as they are written.
fn name_in(record: &str, field: &str) -> Result<String, String> {
    let name = match record.parse::<Json>().unwrap_or_default().get(field) {
        Some(Json::String(text)) => text.clone(),
        Some(Json::Number(number)) => number.to_string(),
        _ => return Err(format!("has no text or number in the field {field:?}")),
    };
    name.parse::<Name>().map_err(|error| format!("has a bad {field:?}: {error}"))?;
    Ok(name)
}

/// The record on a line, which is empty if the line is blank, or what is wrong with the line.
fn record(line: &[u8]) -> Result<&str, String> {
    const ONE_A_LINE: &str = "JSON Lines has one whole object on each line";
    if line.len() as u64 > LINE_BYTES {
        return Err(format!("is over the limit of {PATCH_BYTES} bytes; {ONE_A_LINE}"));
    }
    let text = str::from_utf8(line).ok().filter(|text| !text.contains('\0'));
    // Files that were joined together can have a byte order mark on any line.
    let text = text
        .ok_or("is not UTF-8, or has half a character; save the file as UTF-8")?
        .trim_start_matches('\u{feff}')
        .trim_end();
    if has_marked_secret(text) {
        return Err("has a secret of instep's, which every member could read".into());
    }
    match text.parse::<Json>() {
        _ if text.is_empty() => Ok(""),
        Ok(Json::Object(_)) if text.trim_start().len() as u64 <= PATCH_BYTES => Ok(text.trim_start()),
        Ok(Json::Object(_)) => Err(format!("is over the limit of {PATCH_BYTES} bytes")),
        _ if text.trim_start().starts_with('[') => {
            Err(format!("starts a JSON array, but {ONE_A_LINE}; `jq -c '.[]'` converts an array"))
        }
        Ok(_) => Err(format!("is not a JSON object; {ONE_A_LINE}")),
        Err(error) if error.is_eof() => Err(format!("ends in mid-record, but {ONE_A_LINE}; `jq -c .` joins lines")),
        Err(_) if text.contains('\r') => {
            Err("has a lone carriage return; save the file with LF or CRLF endings".into())
        }
        Err(error) => {
            let cause = error.to_string();
            Err(format!("is not a JSON object: {}", cause.replace(" at line 1 column ", " at column ")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "{\"b\":null,\"a\":\"Größe\"}\n{\"n\":12345678901234567890123}\n";

    fn checked(input: &[u8]) -> Result<String> {
        let mut out = Vec::new();
        check(input, None, &mut out)?;
        Ok(String::from_utf8(out)?)
    }

    #[test]
    fn files_as_people_save_them_give_the_same_records() {
        let marked = format!("\u{feff}{}", CLEAN.replace('\n', "\r\n"));
        let variants: [Vec<u8>; 7] = [
            CLEAN.trim_end().into(),
            CLEAN.replace('\n', " \t\n\n  ").into(),
            CLEAN.replace('{', "\u{feff}{").into(),
            CLEAN.replace('\n', "\r\r\n").into(),
            marked.clone().into(),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ];
        for variant in variants {
            assert_eq!(checked(&variant).unwrap(), CLEAN, "{variant:?}");
        }
    }

    #[test]
    fn the_longest_record_passes_whatever_its_line_ends_in() {
        let record = format!("{{\"a\":\"{}\"}}", "x".repeat(PATCH_BYTES as usize - 8));
        assert!(checked(format!("{{}}\r\n\u{feff}{record}\r\n").as_bytes()).unwrap() == format!("{{}}\n{record}\n"));
    }

    #[test]
    fn a_bad_line_is_named_with_its_cause() {
        let deep = format!("{}1{}", "{\"a\":".repeat(200), "}".repeat(200));
        let long = format!("{{\"a\":\"{}\"}}", "x".repeat(PATCH_BYTES as usize));
        let cases: [(&[u8], &str); 9] = [
            (b"{}\n\n{\"a\":1,}\n", "line 3 is not a JSON object: key must be a string at column 8"),
            (b"{}\n{\"a\":\"Gr\xf6\xdfe\"}\n", "line 2 is not UTF-8"),
            (b"[\n{\"a\":1}\n]\n", "line 1 starts a JSON array"),
            (b"{\n  \"a\": 1\n}\n", "line 1 ends in mid-record"),
            (b"{}\n7\n", "line 2 is not a JSON object"),
            (b"{}\r{}\r", "line 1 has a lone carriage return"),
            (b"{\"a\":\"\\ud800\"}", "line 1 is not a JSON object"),
            (deep.as_bytes(), "line 1 is not a JSON object: it nests more than 127 deep"),
            (long.as_bytes(), "line 1 is over the limit"),
        ];
        for (input, expected) in cases {
            let message = checked(input).unwrap_err().to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
