//! `instep import --records`. The whole file is checked, and copied aside, before the first record is written.

use std::{
    collections::{HashMap, HashSet},
    io::{BufRead, BufReader, BufWriter, Read, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use instep_api::{
    Code, JsonText, as_utf8,
    bodies::{BatchWrite, Entries},
};
use instep_device::{Edits, TypeName};
use instep_model::{Json, Name, Root, limits::PATCH_BYTES};
use serde_json::json;

use super::{Steady, Summary, batches::Batches, ensure_selected, open_input, secrets::has_marked_secret};
use crate::{
    everyday::{CatchUp, Space, wait_for_types},
    exit::failure,
    output::{count, note, object_bar},
};

/// The longest record, with room for a byte order mark, blanks and the line's ending.
const LINE_BYTES: u64 = PATCH_BYTES + 1024;

/// What to import.
pub struct Records<'a> {
    pub file: &'a Path,
    pub ty: &'a TypeName,
    /// The field that has each record's name, if they are put under names.
    pub name_field: Option<&'a str>,
    /// What those puts do about edits.
    pub edits: Edits,
    /// How many of the first records an earlier import has made.
    pub skip: u64,
    /// Whether the command goes on to say that the cluster has saved them.
    pub waits: bool,
}

impl Records<'_> {
    pub fn import(&self, space: &Space) -> Result<Summary> {
        let Self { file, ty, name_field, skip, .. } = *self;
        ensure_selected(&space.status()?, [ty])?;
        let nothing_imported = || format!("nothing was imported from {}", file.display());
        let mut copy = BufWriter::new(tempfile::tempfile_in(space.client.link.dir())?);
        let Checked { records, names, superseded } =
            check_file(file, name_field, &mut copy).with_context(nothing_imported)?;
        let mut copy = copy.into_inner().with_context(nothing_imported)?;
        copy.rewind()?;

        if name_field.is_some() && skip < records {
            self.catch_up(space, &names).with_context(nothing_imported)?;
        }
        if !superseded.is_empty() {
            note(format_args!("a later line replaces {} of the same name", count(superseded.len() as u64, "record")));
        }
        let bar = object_bar("importing", records.saturating_sub(skip));
        let mut batches = Batches::of_records(space, &bar, skip, self.edits);
        for (index, line) in (0..).zip(BufReader::new(copy).lines()).skip(skip.try_into()?) {
            let line = line.with_context(|| batches.how_far())?;
            if superseded.contains(&index) {
                batches.leave_out();
                continue;
            }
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
        if batches.overridden > 0 {
            report["overridden"] = batches.overridden.into();
            note(format_args!("edits override {}; --overwrite undoes that", count(batches.overridden, "record")));
        }
        Ok((report, format!("imported {}", count(imported, "record"))))
    }

    /// A put writes what differs from the puts that the device holds. If it lacks one, a row that has changed back writes nothing.
    fn catch_up(&self, space: &Space, names: &[String]) -> Result<()> {
        let status = match wait_for_types(space, |ty| ty == self.ty.as_str())? {
            CatchUp::Current(status) => {
                ensure!(status.index_complete, failure(Code::NotHeld, "the index is not complete"));
                status
            }
            offline if self.waits => offline.or_fail()?,
            offline => offline.or_offline(),
        };
        if status.by_type.get(self.ty.as_str()).is_none_or(|counts| counts.pending == 0) {
            return Ok(());
        }
        let id_of = |name: &String| Ok(Root::named(status.id, self.ty.clone(), &name.parse()?).id());
        let (objects, mut pending) = (names.iter().map(id_of).collect::<Result<HashSet<_>>>()?, 0);
        space.each_page(space.get("/objects").query("type", self.ty).query("state", "pending"), |page: Entries| {
            pending += page.objects.iter().filter(|listed| objects.contains(&listed.entry.id)).count() as u64;
            Ok(())
        })?;
        let message = || format!("{} of type {:?} pending", count(pending, "object"), self.ty.as_str());
        ensure!(pending == 0, failure(Code::NotHeld, message()));
        Ok(())
    }
}

/// What the check of a file has found.
struct Checked {
    records: u64,
    names: Vec<String>,
    /// The indexes of the records whose name a later one has too. To put both would undo edits at every import.
    superseded: HashSet<u64>,
}

/// [`check`], which fails if a plain file is rewritten meanwhile.
fn check_file(path: &Path, name_field: Option<&str>, copy: &mut impl Write) -> Result<Checked> {
    let input = open_input(path)?;
    if !Steady::can_read(&input)? {
        return check(input, name_field, copy);
    }
    let mut steady = Steady::of_any_size(input)?;
    check(&mut steady, name_field, copy).map_err(|error| steady.blame(error))
}

/// Copies the records of `input`, one a line in UTF-8. Blank lines are passed over.
fn check(input: impl Read, name_field: Option<&str>, copy: &mut impl Write) -> Result<Checked> {
    let mut input = BufReader::new(as_utf8(input));
    let (mut line, mut records) = (Vec::new(), 0);
    let (mut last_with_name, mut superseded) = (HashMap::new(), HashSet::new());
    for number in 1u64.. {
        line.clear();
        if input.by_ref().take(LINE_BYTES + 1).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let bad_line = |problem| failure(Code::Invalid, format!("line {number} {problem}"));
        let record = record(&line).map_err(bad_line)?;
        if record.is_empty() {
            continue;
        }
        if let Some(field) = name_field
            && let Some(earlier) = last_with_name.insert(name_in(record, field).map_err(bad_line)?, records)
        {
            superseded.insert(earlier);
        }
        writeln!(copy, "{record}")?;
        records += 1;
    }
    Ok(Checked { records, names: last_with_name.into_keys().collect(), superseded })
}

/// The name in a record's `field`, or what is wrong with its line. A number stands for its digits as they are written.
pub fn name_in(record: &str, field: &str) -> Result<String, String> {
    let name = match record.parse::<Json>().unwrap_or_default().get(field) {
        Some(Json::String(text)) => text.clone(),
        Some(Json::Number(number)) if is_plainest(number.as_str()) => number.to_string(),
        Some(Json::Number(number)) => {
            return Err(format!(
                "has the number {number} in the field {field:?}, which would name another object than its plain spelling; \
                 write it with no exponent and no zero at the end of a fraction, or as a text"
            ));
        }
        _ => return Err(format!("has no text or number in the field {field:?}")),
    };
    name.parse::<Name>().map_err(|error| format!("has a bad {field:?}: {error}"))?;
    Ok(name)
}

/// Whether this JSON number has the one spelling in which it may be a name. Some tools write `1001.0` for `1001`.
fn is_plainest(number: &str) -> bool {
    let has_spare_zero = number.contains('.') && number.ends_with('0');
    !has_spare_zero && !number.contains(['e', 'E']) && number != "-0"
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
    fn a_number_is_a_name_in_one_spelling_only() {
        let name = |number| name_in(&format!("{{\"no\":{number}}}"), "no");
        for number in ["1000", "0", "-7", "1.5", "0.05", "12345678901234567890123"] {
            assert_eq!(name(number).unwrap(), number);
        }
        for number in ["1001.0", "1.50", "1e3", "1.001E+3", "-0", "0.0"] {
            assert!(name(number).unwrap_err().contains("would name another object"), "{number}");
        }
        assert_eq!(name("\"1001.0\"").unwrap(), "1001.0");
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
