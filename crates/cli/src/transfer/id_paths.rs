//! The paths that an export makes of an object's id. Such a file is a copy of that object, and no file of its own.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use instep_api::{
    Code,
    bodies::{Content, Resolved},
};
use instep_device::{TreeId, TypeName};

use super::FileLabel;
use crate::{everyday::Space, exit::code_of};

/// The extension for an object's JSON,
pub const JSON: &str = "json";
/// that for an [`About`](super::exported::About),
pub const ABOUT: &str = "about";
/// and that for its name. Its bytes have none.
pub const NAME: &str = "name";
/// How much of an id is added to a name that is taken, at the first try.
pub const SHORT_ID_DIGITS: usize = 8;

/// `TYPE/ID`.
pub fn path_by_id(content: &Content) -> PathBuf {
    Path::new(&content.ty.as_str().replace('/', "%2F")).join(content.id.to_string())
}

/// The id in a path that ends like `ID`, `ID.json`, `ID.about` or `ID.name`.
pub fn id_in(path: &Path) -> Option<TreeId> {
    let has_known_extension =
        path.extension().is_none_or(|extension| [JSON, ABOUT, NAME].iter().any(|it| extension == *it));
    path.file_stem()?.to_str()?.parse().ok().filter(|_| has_known_extension)
}

/// The id of the object that an export to `folder` has written at this `path` in it, and the type that the path suggests.
pub fn object_at(folder: &Path, path: &Path) -> Option<(Option<TypeName>, TreeId)> {
    let (id, above) = (id_in(path)?, path.parent().filter(|above| above.iter().count() == 1)?);
    // A file can have taken the type's name.
    let taken = split_suffix(above).map(|(name, _)| name).filter(|name| folder.join(name).exists());
    let ty = match taken.unwrap_or(above.as_os_str()).to_str()? {
        dots @ ("%2E" | "%2E%2E") => dots.replace("%2E", "."),
        name => name.replace("%2F", "/"),
    };
    let ty = TypeName::new(&ty).ok();
    (ty.is_some() || folder.join(path.with_extension(ABOUT)).exists()).then_some((ty, id))
}

/// Where an export first tries to write the file of object `id` if its `path` is taken.
pub fn with_suffix(path: &Path, id: TreeId) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(format!("~{}", &id.to_string()[..SHORT_ID_DIGITS]));
    path.into()
}

/// For a path that ends like `NAME~ID`, the name that was taken and the start of the id.
pub fn split_suffix(path: &Path) -> Option<(&OsStr, &str)> {
    let name = path.file_name()?.as_bytes();
    let tilde = name.iter().rposition(|byte| *byte == b'~')?;
    let suffix = str::from_utf8(&name[tilde + 1..]).ok()?;
    let id = match suffix.split_once('-') {
        Some((id, number)) if id.parse::<TreeId>().is_ok() && number.parse::<u64>().is_ok() => id,
        None if suffix.len() == SHORT_ID_DIGITS && suffix.bytes().all(|digit| digit.is_ascii_hexdigit()) => suffix,
        _ => return None,
    };
    Some((OsStr::from_bytes(&name[..tilde]), id))
}

/// Whether [`copied_object`] has anything to ask the device.
pub fn has_id(path: &Path) -> bool {
    id_in(path).is_some() || split_suffix(path).is_some()
}

/// The object of this space that an export has written to `path` under its id, if there is one.
/// One that is deleted or erased counts only `even_if_dead`.
pub fn copied_object(space: &Space, path: &Path, even_if_dead: bool) -> Result<Option<TreeId>> {
    let suffixed = split_suffix(path);
    let id = match (id_in(path), suffixed) {
        (Some(id), _) => id,
        (None, Some((_, prefix))) => match space.client.call(space.get("/object-id").query("prefix", prefix)) {
            Ok(Resolved { id }) => id.parse()?,
            Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::NotHeld | Code::Invalid)) => {
                return Ok(None);
            }
            Err(error) => return Err(error),
        },
        (None, None) => return Ok(None),
    };
    let content: Content = match space.client.call(space.get(&format!("/objects/{id}/content"))) {
        Err(error) if code_of(&error) == Some(Code::Erased) => return Ok(even_if_dead.then_some(id)),
        Ok(Content { deleted: true, .. }) if !even_if_dead => return Ok(None),
        Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::NotHeld)) => return Ok(None),
        content => content?,
    };
    let is_copy = match suffixed {
        Some((name, _)) => {
            let has_label = FileLabel::path_of(&content).is_some_and(|own| own.file_name() == Some(name));
            has_label || content.deleted || id_in(Path::new(name)) == Some(id)
        }
        None => path.with_extension("").ends_with(path_by_id(&content)),
    };
    Ok(is_copy.then_some(id))
}
