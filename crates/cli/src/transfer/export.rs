//! `instep export`. It writes everything that was asked for, or fails and says what is missing.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use indicatif::HumanBytes;
use instep_api::{
    Code,
    bodies::{Content, State, Status},
};
use instep_device::TypeName;
use serde_json::json;

use super::{Summary, file_label::FileLabel, folder_writer::FolderWriter, write_output};
use crate::{
    everyday::{Action, Space},
    exit::failure,
    output::{Format, count, note, object_bar},
    signals,
};

/// The examples in `instep export --help`.
pub const EXPORT_EXAMPLES: &str = "\
Examples:
  instep export copy                                     every selected type
  instep export copy --type pdf
  instep export --records orders.jsonl --type work_order

An object that was not imported from a file has its JSON written as TYPE/ID.json, and its bytes as TYPE/ID.";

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
        let status = space.status()?;
        let wanted = Wanted::new(space, &status, self.ty.as_ref()).context("nothing was exported")?;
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

/// The objects that an export was asked for.
struct Wanted<'a> {
    space: &'a Space,
    types: Vec<&'a str>,
    objects: u64,
}

impl<'a> Wanted<'a> {
    /// Fails unless all of them are present.
    fn new(space: &'a Space, status: &'a Status, only: Option<&TypeName>) -> Result<Self> {
        if !status.index_complete {
            // A device that has only ever worked offline can still give back what was put into it.
            if status.unsaved == 0 || status.present + status.pending + status.skipped > status.unsaved {
                return Err(failure(Code::NotHeld, "the index is not complete, so objects may be missing"));
            }
            note("the device has not synced this space yet, so it holds only its own writes");
        }
        let is_wanted = |ty: &str| only.map_or(status.types.contains(ty), |only| only.as_str() == ty);
        let mut wanted = Self { space, types: Vec::new(), objects: 0 };
        for (ty, counts) in status.by_type.iter().filter(|(ty, _)| is_wanted(ty)) {
            for (missing, state) in [(counts.skipped, "skipped"), (counts.pending, "pending")] {
                if missing > 0 {
                    return Err(failure(Code::NotHeld, format!("{} of type {ty:?} {state}", count(missing, "object"))));
                }
            }
            wanted.types.push(ty);
            wanted.objects += counts.present;
        }
        Ok(wanted)
    }

    /// Shows `each` those that are not deleted. Fails at one that has stopped being present.
    fn each(&self, mut each: impl FnMut(&Content) -> Result<()>) -> Result<()> {
        let bar = object_bar("exporting", self.objects);
        self.types.iter().try_for_each(|ty| {
            self.space.each_content(ty, |content| {
                signals::check()?;
                if content.state != State::Present {
                    let message = format!("{} became {} during the export", content.id, content.state.as_str());
                    return Err(failure(Code::NotHeld, message));
                }
                bar.inc(1);
                if content.deleted { Ok(()) } else { each(&content) }
            })
        })
    }
}

fn to_folder(wanted: &Wanted, folder: &Path) -> Result<Summary> {
    let _tidy = signals::tidy();
    let mut writer = FolderWriter::new(folder, wanted.space.client.link.dir())?;
    let (mut files, mut bytes, mut unfinished) = (0, 0, Vec::new());
    let mut write = |id, path: &Path, size, fill: &dyn Fn(&mut dyn Write) -> Result<()>| {
        if let Some(written) = writer.write(id, path, fill).filter(|written| written != path) {
            note(format_args!("wrote {path:?} as {written:?}: its name was taken or unsafe"));
        }
        (files, bytes) = (files + 1, bytes + size);
    };
    wanted.each(|content| {
        let id = content.id;
        let label = FileLabel::path_of(content);
        let unnamed = Path::new(&content.ty.as_str().replace('/', "%2F")).join(id.to_string());
        if let (None, Some(json)) = (&label, &content.json) {
            let text = format!("{}\n", json.0.trim());
            write(id, &unnamed.with_extension("json"), text.len() as u64, &|out| Ok(out.write_all(text.as_bytes())?));
        }
        match &content.bytes {
            Some(opaque) => {
                write(id, &label.unwrap_or(unnamed), opaque.size, &|out| wanted.space.copy_bytes(id, opaque, out));
            }
            None => unfinished.extend(label.map(|path| (id, path))),
        }
        Ok(())
    })?;
    signals::check()?;
    writer.finish().with_context(|| format!("the export to {folder:?} is not complete"))?;
    if let Some((id, path)) = unfinished.first() {
        let lacking = count(unfinished.len() as u64, "file");
        let message = format!("the bytes of {lacking}, such as {path:?} ({id}), have yet to come from their importer");
        return Err(failure(Code::NotHeld, message));
    }
    Ok((
        json!({"exported": files, "bytes": bytes}),
        format!("exported {}, {}", count(files, "file"), HumanBytes(bytes)),
    ))
}

fn to_records(wanted: &Wanted, file: &Path) -> Result<Summary> {
    let mut records = 0;
    write_output(file, |out| {
        wanted.each(|content| {
            let Some(json) = content.json.as_ref().filter(|_| content.bytes.is_none()) else {
                let message = format!("{} holds bytes, which a record cannot; `instep export FOLDER` can", content.id);
                return Err(failure(Code::Invalid, message));
            };
            // In JSON a line break can only be spacing.
            for part in json.0.split(['\n', '\r']) {
                out.write_all(part.trim().as_bytes())?;
            }
            records += 1;
            Ok(out.write_all(b"\n")?)
        })
    })?;
    Ok((json!({"exported": records}), format!("exported {}", count(records, "record"))))
}
