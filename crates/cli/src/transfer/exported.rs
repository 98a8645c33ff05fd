//! Reading the objects that an export has written under their ids, after any editor or disk that it has met.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use instep_api::{Code, as_utf8, bodies::Descent};
use instep_device::{TreeId, TypeName};
use instep_model::{Json, Name, limits::PATCH_BYTES};
use serde::{Deserialize, Serialize};

use super::{FileLabel, id_paths};
use crate::exit::failure;

/// What `export --objects` writes in `TYPE/ID.about`: all that an object's other files cannot say exactly.
#[derive(Serialize, Deserialize)]
pub struct About {
    /// A disk can respell its folder's name.
    #[serde(rename = "type")]
    pub ty: String,
    /// An editor can respell its `.name` file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The text of the row that its puts come to, if it has been edited since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub row: Option<String>,
    /// What it stands for, if it has been brought back itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub descent: Option<Descent>,
}

/// One object, as the files that an export has written for it.
pub struct Exported {
    pub id: TreeId,
    pub ty: TypeName,
    pub name: Option<Name>,
    pub bytes: Option<PathBuf>,
    /// The ids that its JSON has.
    pub links: Vec<TreeId>,
    /// `None` if the export has no `.about` file for it.
    pub descent: Option<Option<Descent>>,
    json: Option<PathBuf>,
    about: Option<PathBuf>,
}

/// The files of one object.
#[derive(Default)]
struct Parts {
    ty: Option<TypeName>,
    json: Option<PathBuf>,
    bytes: Option<PathBuf>,
    name: Option<PathBuf>,
    about: Option<PathBuf>,
}

/// The objects among the `files` below `folder`. It takes their files out of that set.
pub fn gather(folder: &Path, files: &mut BTreeSet<PathBuf>) -> Result<Vec<Exported>> {
    let mut found = BTreeMap::<_, Parts>::new();
    for path in std::mem::take(files) {
        let Some((ty, id)) = id_paths::object_at(folder, &path) else {
            files.insert(path);
            continue;
        };
        let parts = found.entry(id).or_default();
        parts.ty = ty;
        let part = match path.extension() {
            None => &mut parts.bytes,
            Some(extension) if extension == id_paths::JSON => &mut parts.json,
            Some(extension) if extension == id_paths::NAME => &mut parts.name,
            Some(_) => &mut parts.about,
        };
        *part = Some(folder.join(&path));
    }
    // The others have been taken out of the folder.
    found.retain(|_, parts| parts.json.is_some() || parts.bytes.is_some() || parts.name.is_some());
    let read = |(id, parts): (TreeId, Parts)| {
        let file = [&parts.json, &parts.bytes, &parts.name].into_iter().flatten().next().cloned().unwrap_or_default();
        Exported::read(id, parts, folder, files).with_context(|| format!("at {:?}", file.with_extension("")))
    };
    found.into_iter().map(read).collect()
}

fn invalid(message: impl ToString) -> anyhow::Error {
    failure(Code::Invalid, message.to_string())
}

/// The text of a file that has up to `most_bytes` of it, besides its line's end.
fn read_text(file: &Path, what: &str, most_bytes: u64) -> Result<String> {
    let mut text = Vec::new();
    as_utf8(File::open(file)?).take(most_bytes + 3).read_to_end(&mut text)?;
    let is_whole = text.len() as u64 <= most_bytes + 2 && text.trim_ascii_end().len() as u64 <= most_bytes;
    let message = format!("its {what} is over the {most_bytes} bytes that one write can have");
    ensure!(is_whole, failure(Code::TooLarge, message));
    io::read_to_string(&text[..]).map_err(|_| invalid(format!("its {what} is not UTF-8")))
}

fn read_about(file: &Path) -> Result<About> {
    serde_json::from_str(&read_text(file, ".about file", 3 * PATCH_BYTES)?)
        .map_err(|error| invalid(format!("its .about file is not valid: {error}")))
}

/// The name in the `text` of a `.name` file. That is the `exported` one, unless somebody has written another.
fn name_in(text: &str, exported: Option<&str>) -> Result<Name> {
    let letters = |text: &str| text.replace(['\r', '\n', '\u{feff}'], "").trim().to_owned();
    let name = exported.filter(|name| letters(name) == letters(text)).map(Ok).unwrap_or_else(|| {
        let line = text.strip_suffix("\r\n").or(text.strip_suffix('\n')).unwrap_or(text);
        let message = "its .name file has more than one line; only `export --objects` keeps a name with a line break";
        ensure!(!line.contains(['\r', '\n']), invalid(message));
        // Only without an `.about` file can that be the name as it was exported.
        let message = "the new name in its .name file begins or ends with a blank; take that out";
        ensure!(exported.is_none() || line == line.trim(), invalid(message));
        Ok(line)
    });
    name?.parse().map_err(invalid)
}

impl Exported {
    /// Checks it. If it is an imported file with added fields, it takes the one of the `files` that has its bytes.
    fn read(id: TreeId, parts: Parts, folder: &Path, files: &mut BTreeSet<PathBuf>) -> Result<Self> {
        let about = parts.about.as_deref().map(read_about).transpose()?;
        let ty = match &about {
            Some(about) => TypeName::new(&about.ty).map_err(invalid)?,
            None => parts.ty.ok_or_else(|| invalid("its folder's name is no type"))?,
        };
        let exported_name = about.as_ref().and_then(|about| about.name.as_deref());
        let name =
            parts.name.map(|file| name_in(&read_text(&file, "name", PATCH_BYTES)?, exported_name)).transpose()?;
        let (json, bytes, descent) = (parts.json, parts.bytes, about.as_ref().map(|it| it.descent));
        let mut object = Self { id, ty, name, bytes, links: Vec::new(), descent, json, about: parts.about };
        let text = object.json()?;
        let parse =
            |text: &str| text.parse::<Json>().map_err(|error| invalid(format!("its JSON is not valid: {error}")));
        let value = text.as_deref().map(parse).transpose()?;
        let row = about.and_then(|about| about.row).as_deref().map(parse).transpose()?;
        let has_row = value.as_ref().is_some_and(|value| row.as_ref().unwrap_or(value).is_object());
        ensure!(has_row || object.name.is_none(), invalid("a name needs a JSON object beside it"));
        let Some(text) = text else { return Ok(object) };
        object.links = super::relinking::ids_in(&text).collect();
        if let Some(path) = FileLabel::path_in(&text).filter(|_| object.bytes.is_none()) {
            let found = files.take(&id_paths::with_suffix(&path, id)).or_else(|| files.take(&path));
            let message = format!("its bytes are not at {path:?}; move their file here");
            object.bytes = Some(folder.join(found.ok_or_else(|| invalid(message))?));
        }
        Ok(object)
    }

    /// Names it in an error.
    pub fn at(&self) -> String {
        format!("at {}/{}", self.ty, self.id)
    }

    /// The text of its JSON.
    pub fn json(&self) -> Result<Option<String>> {
        self.json.as_ref().map(|file| Ok(read_text(file, "JSON", PATCH_BYTES)?.trim_end().into())).transpose()
    }

    /// The text of its last row, if that is not its JSON.
    pub fn row(&self) -> Result<Option<String>> {
        Ok(self.about.as_deref().map(read_about).transpose()?.and_then(|about| about.row))
    }
}

#[test]
fn a_name_is_the_exported_one_until_another_is_written() {
    let read = |text, exported| name_in(text, exported).ok().map(|name| name.to_string());
    for (text, exported, name) in [
        ("A\r\n", Some("A"), "A"),
        ("A\r\n", Some("A\r"), "A\r"),
        ("A\r\nB\r\n", Some("A\nB"), "A\nB"),
        ("A\n", Some("\u{feff}A"), "\u{feff}A"),
        ("B\r\n", Some("A"), "B"),
        ("A \n \n", Some("A"), "A"),
        ("B ", None, "B "),
    ] {
        assert_eq!(read(text, exported).as_deref(), Some(name), "{text:?}");
    }
    assert_eq!([read("B\n\n", Some("A")), read("B \n", Some("A")), read("\n", None)], [None, None, None]);
}
