//! `instep export`. It writes everything that was asked for, or fails and says what is missing.

use std::{
    collections::HashMap,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use indicatif::HumanBytes;
use instep_api::{
    Code,
    bodies::{Content, Status},
};
use instep_device::TypeName;
use instep_model::{Json, Origin};
use serde_json::json;

use super::{
    Summary, exported::About, file_label::FileLabel, folder_writer::FolderWriter, holdings::Holdings, id_paths,
    import_records::name_in, local_files::is_standard_output, write_output,
};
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
So has a file its JSON, if fields have been added to that. A named object has its name written as TYPE/ID.name.";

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
    /// Only objects of this type [default: the selected types, and what is held of those on demand]
    #[arg(long = "type", short, value_name = "TYPE")]
    ty: Option<TypeName>,
    /// Write imported files under their types and ids too, and a TYPE/ID.about of each object, for `import --objects`
    #[arg(long, conflicts_with = "records")]
    objects: bool,
    /// Write each object's name in this field of its record, for `import --name-field`
    #[arg(long, value_name = "FIELD", conflicts_with = "folder")]
    name_field: Option<String>,
    /// Also write the records of named objects that have been edited since their last put. If those are imported, the
    /// edits count as their source's, whose next put undoes them
    #[arg(long, conflicts_with = "folder")]
    merge_edits: bool,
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
        let mut wanted = wanted.context("nothing was exported")?;
        if self.ty.is_none() {
            wanted = wanted.with_on_demand(&status);
        }
        let (report, text) = match (&self.folder, &self.records) {
            (Some(folder), _) => to_folder(&wanted, folder, self.objects)?,
            (None, Some(file)) => to_records(&wanted, file, self.name_field.as_deref(), self.merge_edits)?,
            (None, None) => unreachable!("the parser requires a folder or records"),
        };
        let left_out = unselected_objects(&status);
        if self.ty.is_none() && left_out > 0 {
            note(format_args!("left out {} of types that are not selected", count(left_out, "object")));
        }
        if self.records.is_some_and(|file| is_standard_output(&file)) {
            note(text);
            return Ok(());
        }
        format.print(&report, text)
    }
}

/// How many objects an export of all types leaves out.
fn unselected_objects(status: &Status) -> u64 {
    let mut left_out = 0;
    for (ty, counts) in status.by_type.iter().filter(|(ty, _)| !status.types.contains(ty)) {
        left_out += counts.skipped + counts.pending;
        if !status.on_demand.contains(ty) {
            left_out += counts.present;
        }
    }
    left_out
}

/// The API's `null` stands both for no JSON and for that value, which a named object, or one without bytes, then has.
fn json_of(content: &Content) -> Option<&str> {
    content
        .json
        .as_ref()
        .map(|json| json.0.as_str())
        .or((content.bytes.is_none() || content.name.is_some()).then_some("null"))
}

/// Whether this is a file whose path may be the one that another object has by its id.
fn may_displace(content: &Content) -> bool {
    FileLabel::path_of(content).is_some_and(|path| id_paths::id_in(&path).is_some())
}

fn to_folder(wanted: &Holdings, folder: &Path, all_by_id: bool) -> Result<Summary> {
    let (mut may_any_displace, mut with_origin) = (false, HashMap::<_, u32>::new());
    let check = |content: &Content| {
        may_any_displace |= may_displace(content);
        if all_by_id {
            *with_origin.entry(content.descent.map_or(Origin::of(content.id), |it| it.origin)).or_default() += 1;
        }
        FileLabel::ensure_has_bytes(content)
    };
    wanted.each("checking", check).context("nothing was exported")?;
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
    let mut export = |content: &Content| {
        FileLabel::ensure_has_bytes(content)?;
        let id = content.id;
        let label = FileLabel::path_of(content).filter(|_| !all_by_id);
        let unnamed = id_paths::path_by_id(content);
        let json = json_of(content).filter(|json| label.is_none() || !FileLabel::is_all_of(json));
        // Objects that live beside each other are two, whatever they began as.
        let descent = content.descent.filter(|descent| with_origin.get(&descent.origin) == Some(&1));
        let about =
            || About { ty: content.ty.to_string(), name: content.name.clone(), row: content.row.clone(), descent };
        // A value that has edits, or is no JSON object, cannot stand for the row.
        let is_object = json.is_some_and(|json| json.trim_start().starts_with('{'));
        let needs_row = content.name.is_some() && (content.row.is_some() || !is_object);
        // An earlier export's row would be taken for the present one.
        let has_old_row = content.name.is_some() && folder.join(unnamed.with_extension(id_paths::ABOUT)).exists();
        let about = (all_by_id || needs_row || has_old_row).then(|| serde_json::to_string(&about())).transpose()?;
        let texts = [about.as_deref(), json.map(str::trim), content.name.as_deref()];
        for (extension, text) in [id_paths::ABOUT, id_paths::JSON, id_paths::NAME].into_iter().zip(texts) {
            if let Some(text) = text {
                write(id, &unnamed.with_extension(extension), text.len() as u64 + 1, &|out| {
                    Ok(writeln!(out, "{text}")?)
                });
            }
        }
        if let Some(opaque) = &content.bytes {
            write(id, &label.unwrap_or(unnamed), opaque.size, &|out| wanted.space.copy_bytes(id, opaque, out));
        }
        Ok(())
    };
    wanted.each(
        "exporting",
        |content| if may_any_displace && may_displace(content) { Ok(()) } else { export(content) },
    )?;
    if may_any_displace {
        wanted.each("exporting", |content| if may_displace(content) { export(content) } else { Ok(()) })?;
    }
    signals::check()?;
    writer.finish().with_context(|| format!("the export to {folder:?} is not complete"))?;
    Ok((
        json!({"exported": files, "bytes": bytes}),
        format!("exported {}, {}", count(files, "file"), HumanBytes(bytes)),
    ))
}

/// The record `json` of a named object, with that `name` in `field`.
fn with_name(json: &str, field: &str, name: &str) -> Result<String> {
    let Json::Object(mut fields) = json.parse()? else {
        return Err(failure(Code::Invalid, "its value is not a JSON object"));
    };
    // A null counts as absent.
    if let Some(value @ Json::Null) = fields.get_mut(field) {
        *value = Json::String(name.into());
        return Ok(Json::Object(fields).to_string());
    } else if fields.contains_key(field) {
        let message = format!("its field {field:?} has something else than its name; give another --name-field");
        ensure!(name_in(json, field).is_ok_and(|own| own == name), failure(Code::Invalid, message));
        return Ok(json.into());
    }
    let comma = if fields.is_empty() { "" } else { "," };
    Ok(json.replacen('{', &format!("{{{}:{}{comma}", json!(field), json!(name)), 1))
}

/// Whether a field of the record `json` has this name.
fn has_name(json: &str, name: &str) -> bool {
    let is_name = |value: &Json| match value {
        Json::String(text) => text == name,
        Json::Number(number) => number.as_str() == name,
        _ => false,
    };
    matches!(json.parse(), Ok(Json::Object(fields)) if fields.values().any(is_name))
}

/// A record cannot say which of its fields are edits, so a copy that is made from it would lose them at the next put.
fn edited_since_its_put(name: &str) -> anyhow::Error {
    let message = format!(
        "{name:?} has been edited since its last put, and a copy from a record would lose those edits at its next put; \
         `instep export FOLDER --objects` keeps them apart, and --merge-edits writes the record anyway"
    );
    failure(Code::Invalid, message)
}

fn to_records(wanted: &Holdings, file: &Path, name_field: Option<&str>, merge_edits: bool) -> Result<Summary> {
    let (mut records, mut without_name) = (0, 0);
    write_output(wanted.space, file, |out| {
        wanted.each("exporting", |content| {
            let Some(json) = json_of(content).filter(|_| content.bytes.is_none()) else {
                let message = format!("{} holds bytes, which a record cannot; `instep export FOLDER` can", content.id);
                return Err(failure(Code::Invalid, message));
            };
            if let Some(name) = content.name.as_ref().filter(|_| content.row.is_some() && !merge_edits) {
                return Err(edited_since_its_put(name));
            }
            let json = match (content.name.as_deref(), name_field) {
                (Some(name), Some(field)) => {
                    &with_name(json, field, name).with_context(|| format!("cannot export {name:?}"))?
                }
                (Some(name), None) if has_name(json, name) => json,
                (None, None) => json,
                (Some(_), None) | (None, Some(_)) => {
                    without_name += 1;
                    json
                }
            };
            // In JSON a line break can only be spacing.
            for part in json.split(['\n', '\r']) {
                out.write_all(part.trim().as_bytes())?;
            }
            records += 1;
            Ok(out.write_all(b"\n")?)
        })
    })?;
    if without_name > 0 {
        let why = if name_field.is_some() {
            "their objects have none"
        } else {
            "--name-field FIELD adds those of their objects"
        };
        note(format_args!("wrote {} with no name: {why}", count(without_name, "record")));
    }
    Ok((json!({"exported": records}), format!("exported {}", count(records, "record"))))
}
