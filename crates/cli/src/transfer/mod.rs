//! `instep import` and `instep export`, and the files that commands read and write.

mod batches;
mod export;
mod exported;
mod file_label;
mod folder_writer;
pub mod holdings;
mod id_paths;
mod import_files;
mod import_objects;
mod import_records;
mod leftovers;
mod local_files;
mod names;
mod relinking;
mod secrets;
mod steady;

use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgGroup, Args};
use instep_api::{Code, bodies::Status};
use instep_device::TypeName;
use serde_json::Value;

pub use self::{
    export::{EXPORT_EXAMPLES, Export},
    file_label::FileLabel,
    local_files::{is_secret_input, open_input, write_output},
    secrets::Secrets,
    steady::Steady,
};
use self::{import_files::Mode, import_records::Records};
use crate::{
    everyday::{Action, Space, wait_until_synced},
    exit::{code_of, failure},
    output::Format,
    signals,
};

/// The examples in `instep import --help`.
pub const IMPORT_EXAMPLES: &str = "\
Examples:
  instep import manuals                                  each file's type is its extension
  instep import scans --type photo --wait                saved on return
  instep import copy --objects                           the objects of an export
  instep import --records orders.jsonl --type work_order

Importing a folder again adds its new files, and changes the objects of those that differ.";

// The arguments of `instep import`.
#[derive(Args)]
#[command(group = ArgGroup::new("source").required(true))]
pub struct Import {
    /// Import every file below this folder. Links are not followed
    #[arg(group = "source")]
    folder: Option<PathBuf>,
    /// Import each line of this JSON Lines file, or of standard input for -
    #[arg(long, value_name = "FILE", group = "source", requires = "ty")]
    records: Option<PathBuf>,
    /// The objects' type [default for files: the lowercase extension, or `file`]
    #[arg(long = "type", short, value_name = "TYPE")]
    ty: Option<TypeName>,
    /// Make a new object of each file, even if one with its type and path exists
    #[arg(long, conflicts_with = "records")]
    always_new: bool,
    /// The folder is an export: bring back those of its objects that the space lacks, and change no other
    #[arg(long, conflicts_with_all = ["records", "always_new"])]
    objects: bool,
    /// Name each record's object by this field. Importing a record again then writes only what has changed in it
    #[arg(long, value_name = "FIELD", conflicts_with = "folder")]
    name_field: Option<String>,
    /// With --name-field, give the fields that edits have overridden their records' values again
    #[arg(long, requires = "name_field", conflicts_with = "folder")]
    overwrite: bool,
    /// Leave out this many records, which an interrupted import has made already
    #[arg(long, value_name = "COUNT", default_value_t = 0, hide_default_value = true, conflicts_with = "folder")]
    skip: u64,
    /// Return only once the cluster has saved everything
    #[arg(long, short)]
    wait: bool,
}

/// What an import or export did, for programs and for people.
type Summary = (Value, String);

impl Action for Import {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let refused = self.wait.then(|| space.refused(None)).transpose()?;
        let (report, text) = match (&self.folder, &self.records, &self.ty) {
            (Some(folder), _, ty) => {
                let mode = match (self.always_new, self.objects) {
                    (true, _) => Mode::AllNew,
                    (_, true) => Mode::BringBack,
                    _ => Mode::Update,
                };
                import_files::import(space, folder, ty.as_ref(), mode)?
            }
            (None, Some(file), Some(ty)) => {
                let name_field = self.name_field.as_deref();
                let edits = instep_device::Edits::overwrite_if(self.overwrite);
                Records { file, ty, name_field, edits, skip: self.skip, waits: self.wait }.import(space)?
            }
            _ => unreachable!("the parser requires a folder, or records and a type"),
        };
        if let Some(refused) = refused {
            let mut done = format!("{text} on this device, and only the wait for the cluster is left");
            if self.records.is_some() {
                let all =
                    self.skip + ["imported", "passed_over"].iter().filter_map(|it| report[it].as_u64()).sum::<u64>();
                done += &format!("; `instep sync`, or this command with --skip {all}, finishes it");
            }
            signals::tidy(&done);
            wait_until_synced(space, &refused, None).map_err(|error| match code_of(&error) {
                Some(Code::NotPermitted) => error.context(text.clone()),
                _ => error.context(done),
            })?;
        } else if report["imported"] != 0 {
            space.note_if_queued();
        }
        format.print_written(&report, text)
    }
}

/// Fails unless every one of `types` can be written, so that an import does not stop half way for that reason.
fn ensure_selected<'a>(status: &Status, types: impl IntoIterator<Item = &'a TypeName>) -> Result<()> {
    let is_missing = |ty: &&str| !status.types.contains(ty) && !status.on_demand.iter().any(|other| other == ty);
    let missing: Vec<_> = types.into_iter().map(TypeName::as_str).filter(is_missing).collect();
    if missing.is_empty() {
        return Ok(());
    }
    let more = if missing.len() > 20 { ", ..." } else { "" };
    let names = missing[..missing.len().min(20)].join(", ");
    Err(failure(Code::TypeNotSelected, format!("nothing was imported, as these types are not selected: {names}{more}")))
}
