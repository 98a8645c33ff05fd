//! How a file is kept as an object: a first change that labels it with its path, and then its bytes.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
};

use anyhow::Result;
use instep_api::{
    Code,
    bodies::{Base64, Content},
};
use instep_device::TypeName;
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::id_paths::split_suffix;
use crate::exit::failure;

/// The JSON value of an imported file.
#[derive(Serialize, Deserialize)]
pub struct FileLabel {
    /// Tells a file, even one whose bytes are still on their way, from a record that has a `path` field.
    #[serde(rename = "$file")]
    is_file: bool,
    /// The path below the imported folder.
    path: String,
    /// The exact path, if it is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_bytes: Option<Base64>,
}

impl FileLabel {
    /// The label of the file at the relative `path`.
    pub fn new(path: &Path) -> Self {
        let path_bytes = path.to_str().is_none().then(|| Base64(path.as_os_str().as_bytes().into()));
        Self { is_file: true, path: path.to_string_lossy().into(), path_bytes }
    }

    /// The path of an object that is a file. Any writer can have chosen it, so it is not safe to use as it is.
    pub fn path_of(content: &Content) -> Option<PathBuf> {
        Self::path_in(&content.json.as_ref()?.0)
    }

    /// [`FileLabel::path_of`] an object with this `json`.
    pub fn path_in(json: &str) -> Option<PathBuf> {
        // A struct would be read from an array too.
        let label: Self = serde_json::from_str(json).ok().filter(|_| json.trim_start().starts_with('{'))?;
        // After a rename, which changes only `path`, the bytes are out of date.
        let exact = label.path_bytes.filter(|bytes| String::from_utf8_lossy(&bytes.0) == label.path);
        label.is_file.then(|| exact.map_or(label.path.into(), |bytes| OsString::from_vec(bytes.0).into()))
    }

    /// Whether this JSON of a file has nothing but its label, and so nothing that the file and its path leave out.
    pub fn is_all_of(json: &str) -> bool {
        let is_label = |name: &String| ["$file", "path", "path_bytes"].contains(&name.as_str());
        serde_json::from_str::<BTreeMap<String, IgnoredAny>>(json).is_ok_and(|fields| fields.keys().all(is_label))
    }

    /// Fails if the object is a file that has only its label.
    pub fn ensure_has_bytes(content: &Content) -> Result<()> {
        let Some(path) = Self::path_of(content).filter(|_| content.bytes.is_none()) else { return Ok(()) };
        let advice = "importing the file again, or `instep rm`, ends that";
        let message = format!("the bytes of {path:?} ({}) have yet to come from their importer; {advice}", content.id);
        Err(failure(Code::NotHeld, message))
    }
}

/// A file's type: its lowercase extension, or `file` if it has none that can name a type. An id that an export has added
/// does not count, or each such file would have a type of its own.
pub fn default_type(path: &Path) -> TypeName {
    let path = split_suffix(path).map_or(path, |(name, _)| Path::new(name));
    let extension = path.extension().and_then(|extension| TypeName::new(&extension.to_str()?.to_lowercase()).ok());
    extension.unwrap_or_else(|| TypeName::new("file").expect("a valid name"))
}

#[test]
fn extensions_that_cannot_name_a_type_fall_back() {
    let long = format!("a.{}", "x".repeat(65));
    let cases = [
        ("A.JPG", "jpg"),
        ("a.md~0a1b2c3d", "md"),
        ("a.md~", "md~"),
        ("a.tar.gz", "gz"),
        ("a.ÄÖ", "äö"),
        ("a.c++", "c++"),
        ("v1.2/Makefile", "file"),
    ];
    let fallbacks = [".gitignore", "a.", "a.$$$", "a.$members", "a.x\ny", &long].map(|name| (name, "file"));
    for (name, expected) in cases.into_iter().chain(fallbacks) {
        assert_eq!(default_type(Path::new(name)).as_str(), expected, "{name:?}");
    }
}
