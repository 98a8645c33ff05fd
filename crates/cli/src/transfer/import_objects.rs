//! `instep import FOLDER --objects`: making the objects again that an export has written under their ids.
//!
//! Each gets a new id, under a key or its name, so running it again finishes an interrupted one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Cursor,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use instep_api::{
    Code, IMPORT_HEADER, JsonText,
    bodies::{Batch, BatchWrite, BatchWritten, Content, Written},
};
use instep_device::{TreeId, TypeName};
use instep_model::{Json, Name, Root, limits::PATCH_BYTES, merge_patch, patch_between};
use ureq::http::Method;

use super::{FileLabel, Steady, id_paths};
use crate::{
    everyday::Space,
    exit::{code_of, failure},
    link::Request,
};

/// One object, as the files that an export has written for it.
pub struct Exported {
    pub id: TreeId,
    pub ty: TypeName,
    name: Option<Name>,
    json: Option<PathBuf>,
    bytes: Option<PathBuf>,
}

/// The objects among the `files` below `folder`. It takes their files out of that set.
pub fn gather(folder: &Path, files: &mut BTreeSet<PathBuf>) -> Result<Vec<Exported>> {
    let mut objects = BTreeMap::new();
    for path in std::mem::take(files) {
        let Some((ty, id)) = id_paths::object_at(folder, &path) else {
            files.insert(path);
            continue;
        };
        let object = objects.entry(id).or_insert(Exported { id, ty, name: None, json: None, bytes: None });
        let file = folder.join(&path);
        match path.extension() {
            None => object.bytes = Some(file),
            Some(extension) if extension == id_paths::JSON => object.json = Some(file),
            Some(_) => object.name = Some(read_name(&file).with_context(|| format!("at {path:?}"))?),
        }
    }
    for object in objects.values_mut() {
        object.complete(folder, files).with_context(|| object.at())?;
    }
    Ok(objects.into_values().collect())
}

fn read_name(file: &Path) -> Result<Name> {
    let line = fs::read_to_string(file)?;
    line.strip_suffix('\n').unwrap_or(&line).parse::<Name>().map_err(|error| failure(Code::Invalid, error.to_string()))
}

/// What a space has under one id.
enum Held {
    Nothing,
    /// It is deleted or erased.
    Dead,
    Live(Content),
}

fn held(space: &Space, id: TreeId) -> Result<Held> {
    match space.client.call::<Content>(space.get(&format!("/objects/{id}/content"))) {
        Err(error) if code_of(&error) == Some(Code::NotFound) => Ok(Held::Nothing),
        Err(error) if code_of(&error) == Some(Code::Erased) => Ok(Held::Dead),
        Ok(content) if content.deleted => Ok(Held::Dead),
        content => content.map(Held::Live),
    }
}

fn post(space: &Space, path: &str) -> Request {
    space.request(Method::POST, path).header(IMPORT_HEADER, 1)
}

fn write_patch(space: &Space, request: Request, json: String) -> Result<Written> {
    space.client.write(request.header("content-type", "application/json"), &mut Cursor::new(json.into_bytes()))
}

impl Exported {
    /// Names it in an error.
    pub fn at(&self) -> String {
        format!("at {}/{}", self.ty, self.id)
    }

    fn read_json(&self) -> Result<Option<String>> {
        let Some(file) = &self.json else { return Ok(None) };
        let message = format!("its JSON is over the {PATCH_BYTES} bytes that one write can have");
        ensure!(file.metadata()?.len() <= PATCH_BYTES + 1, failure(Code::TooLarge, message));
        Ok(Some(fs::read_to_string(file)?.trim_end().into()))
    }

    /// Checks it. If it is an imported file with added fields, it takes the one of the `files` that has its bytes.
    fn complete(&mut self, folder: &Path, files: &mut BTreeSet<PathBuf>) -> Result<()> {
        let text = self.read_json()?;
        let value = text.as_deref().map(str::parse::<Json>).transpose();
        let value = value.map_err(|error| failure(Code::Invalid, format!("its JSON is not valid: {error}")))?;
        let has_row = value.is_some_and(|value| value.is_object());
        ensure!(has_row || self.name.is_none(), failure(Code::Invalid, "a name needs a JSON object beside it"));
        if let Some(path) = text.and_then(|text| FileLabel::path_in(&text)).filter(|_| self.bytes.is_none()) {
            let found = files.take(&id_paths::with_suffix(&path, self.id)).or_else(|| files.take(&path));
            let message = format!("its bytes are not at {path:?}; move their file here");
            self.bytes = Some(folder.join(found.ok_or_else(|| failure(Code::Invalid, message))?));
        }
        Ok(())
    }

    fn named_id(&self, space: &Space) -> Option<TreeId> {
        self.name.as_ref().map(|name| Root::named(space.id, self.ty.clone(), name).id())
    }

    /// Fails if its name can no longer be used.
    pub fn check_name(&self, space: &Space) -> Result<()> {
        let is_dead = matches!(self.named_id(space).map(|id| held(space, id)).transpose()?, Some(Held::Dead));
        let message = "the object with its name is deleted or erased; write another name in its .name file";
        ensure!(!is_dead, failure(Code::Invalid, message));
        Ok(())
    }

    /// Writes what the space lacks of it. Gives its id there, and whether anything was written.
    pub fn make(&self, space: &Space) -> Result<(TreeId, bool)> {
        let (mut id, mut has_written) = (self.named_id(space).unwrap_or(self.id), false);
        let content = loop {
            if let Held::Live(content) = held(space, id)? {
                break content;
            }
            // That can be an object which an earlier import has made, and which has been deleted in its turn.
            let successor = self.start_in_place_of(space, id)?;
            ensure!(successor != id || !has_written, failure(Code::Deleted, "it has been deleted meanwhile"));
            id = successor;
            has_written = true;
        };
        if let Some(file) = self.bytes.as_ref().filter(|_| content.bytes.is_none()) {
            upload(space, post(space, &format!("/objects/{id}/changes")), file)?;
            has_written = true;
        }
        Ok((id, has_written))
    }

    /// Makes its first write, unless an earlier import has, and gives the id of the object that stands for the `old` one.
    fn start_in_place_of(&self, space: &Space, old: TreeId) -> Result<TreeId> {
        let create =
            post(space, "/objects").query("type", &self.ty).query("key", format!("import of {} for {old}", self.id));
        match (&self.name, self.read_json()?, &self.bytes) {
            (None, Some(json), _) => Ok(write_patch(space, create, json)?.id),
            (None, None, Some(file)) => Ok(upload(space, create, file)?.id),
            (name, row, _) => {
                let (ty, name) = (Some(self.ty.to_string()), name.as_ref().map(|name| name.as_str().into()));
                let writes = vec![BatchWrite { ty, name, patch: row.map(JsonText), ..BatchWrite::default() }];
                space.client.write_json::<BatchWritten>(post(space, "/batch"), &Batch { writes }).map(|_| old)
            }
        }
    }
}

fn upload(space: &Space, request: Request, file: &Path) -> Result<Written> {
    space.upload(request, Steady::new(File::open(file)?)?, &ProgressBar::hidden())
}

/// Edits the object `id` so that its JSON has the `new_ids` wherever it has the old ones.
pub fn relink(space: &Space, id: TreeId, new_ids: &BTreeMap<TreeId, TreeId>) -> Result<()> {
    let Held::Live(Content { json: Some(JsonText(text)), .. }) = held(space, id)? else { return Ok(()) };
    let value_of = |text: &str| {
        let mut value = Json::Null;
        merge_patch(&mut value, text.parse()?);
        anyhow::Ok(value)
    };
    let relinked = with_new_ids(&text, new_ids);
    if relinked != text
        && let Some(patch) = patch_between(&value_of(&text)?, &value_of(&relinked)?)
    {
        write_patch(space, post(space, &format!("/objects/{id}/changes")), patch.to_string())?;
    }
    Ok(())
}

fn with_new_ids(text: &str, new_ids: &BTreeMap<TreeId, TreeId>) -> String {
    let is_no_digit = |it: char| !it.is_ascii_hexdigit();
    let mut relinked = String::with_capacity(text.len());
    for piece in text.split_inclusive(is_no_digit) {
        let (digits, rest) = piece.split_at(piece.trim_end_matches(is_no_digit).len());
        match digits.parse().ok().and_then(|old| new_ids.get(&old)) {
            Some(new) => relinked += &format!("{new}{rest}"),
            None => relinked += piece,
        }
    }
    relinked
}
