//! `instep export`. It writes everything that was asked for, or fails and says what is missing.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use indicatif::HumanBytes;
use instep_api::{Code, bodies::Content};
use instep_device::TypeName;
use serde_json::json;

use super::{Summary, file_label::FileLabel, folder_writer::FolderWriter, holdings::Holdings, write_output};
use crate::{
    everyday::{Action, Space},
    exit::failure,
    output::{Format, count, note},
    signals,
};

/// The examples in `instep export --help`.
pub const EXPORT_EXAMPLES: &str = "\
Examples:
  instep export copy                                     every selected type
  instep export copy --type pdf
  instep export --records orders.jsonl --type work_order

An object that was not imported from a file has its JSON written as TYPE/ID.json, and its bytes as TYPE/ID.
So has a file its JSON, if fields have been added to that.";

// The arguments of `instep export`.
#[derive(Args)]
#[command(group = ArgGroup::new("destination").required(true))]
pub struct Export {
    /// Write a file for each object below this folder
    #[arg(group = "destination")]
    folder: Option<PathBuf>,
    /// Write a line for each object to this file, or to standard output for -
    #[arg(long, value_name = "FILE", group = "destination", requires = "ty")]
    records: Option<PathBuf>,
    /// Only objects of this type [default: the selected types]
    #[arg(long = "type", short, value_name = "TYPE")]
    ty: Option<TypeName>,
}

impl Action for Export {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        // An import of records that is stopped sends its user here, to see whether its last batch is in.
        if self.records.is_some() && space.status_after_imports()?.is_none() {
            note("warning: a write of an import has not ended, so its records may yet be added to these");
        }
        let status = space.status()?;
        let is_wanted = |ty: &str| self.ty.as_ref().map_or(status.types.contains(ty), |only| only.as_str() == ty);
        let wanted = if status.index_complete {
            Holdings::of(space, &status, is_wanted)
        } else {
            Holdings::of_offline_work(space, &status, is_wanted)
                .inspect(|_| note("the device has not synced this space yet, so it holds only its own writes"))
        };
        let wanted = wanted.context("nothing was exported")?;
        let (report, text) = match (&self.folder, &self.records) {
            (Some(folder), _) => to_folder(&wanted, folder)?,
            (None, Some(file)) => to_records(&wanted, file)?,
            (None, None) => unreachable!("the parser requires a folder or records"),
        };
        if self.ty.is_none() && status.skipped > 0 {
            note(format_args!("left out {} of types that are not selected", count(status.skipped, "object")));
        }
        if self.records.is_some_and(|file| file == Path::new("-")) {
            note(text);
            return Ok(());
        }
        format.print(&report, text)
    }
}

/// The API's `null` stands both for no JSON and for that value, which an object without bytes then has.
fn json_of(content: &Content) -> Option<&str> {
    content.json.as_ref().map(|json| json.0.as_str()).or(content.bytes.is_none().then_some("null"))
}

fn to_folder(wanted: &Holdings, folder: &Path) -> Result<Summary> {
    wanted.each("checking", FileLabel::ensure_has_bytes).context("nothing was exported")?;
    signals::tidy(format_args!("the export to {folder:?} is not complete"));
    let mut writer = FolderWriter::new(folder, wanted.space.client.link.dir())?;
    let (mut files, mut bytes) = (0, 0);
    let mut write = |id, path: &Path, size, fill: &dyn Fn(&mut dyn Write) -> Result<()>| {
        if let Some(written) = writer.write(id, path, fill).filter(|written| written != path) {
            note(format_args!("wrote {path:?} as {written:?}: its name was taken or unsafe"));
        }
        files += 1;
        bytes += size;
    };
    wanted.each("exporting", |content| {
        FileLabel::ensure_has_bytes(content)?;
        let id = content.id;
        let label = FileLabel::path_of(content);
        let unnamed = Path::new(&content.ty.as_str().replace('/', "%2F")).join(id.to_string());
        if let Some(json) = json_of(content).filter(|json| label.is_none() || !FileLabel::is_all_of(json)) {
            let text = format!("{}\n", json.trim());
            write(id, &unnamed.with_extension("json"), text.len() as u64, &|out| Ok(out.write_all(text.as_bytes())?));
        }
        if let Some(opaque) = &content.bytes {
            write(id, &label.unwrap_or(unnamed), opaque.size, &|out| wanted.space.copy_bytes(id, opaque, out));
        }
        Ok(())
    })?;
    signals::check()?;
    writer.finish().with_context(|| format!("the export to {folder:?} is not complete"))?;
    Ok((
        json!({"exported": files, "bytes": bytes}),
        format!("exported {}, {}", count(files, "file"), HumanBytes(bytes)),
    ))
}

fn to_records(wanted: &Holdings, file: &Path) -> Result<Summary> {
    let mut records = 0;
    write_output(wanted.space, file, |out| {
        wanted.each("exporting", |content| {
            let Some(json) = json_of(content).filter(|_| content.bytes.is_none()) else {
                let message = format!("{} holds bytes, which a record cannot; `instep export FOLDER` can", content.id);
                return Err(failure(Code::Invalid, message));
            };
            // In JSON a line break can only be spacing.
            for part in json.split(['\n', '\r']) {
                out.write_all(part.trim().as_bytes())?;
            }
            records += 1;
            Ok(out.write_all(b"\n")?)
        })
    })?;
    Ok((json!({"exported": records}), format!("exported {}", count(records, "record"))))
}
