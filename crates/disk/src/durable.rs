//! Files and folders outside a data directory that must outlast a power cut: keys, cluster files and exports.

use std::{fs, io, path::Path};

use tempfile::NamedTempFile;

/// An empty file beside `path`, with mode 0600, to fill and then [`keep`].
///
/// If root makes it, it belongs to the folder's owner, whose own commands could not read it otherwise.
pub fn draft_of(path: &Path) -> io::Result<NamedTempFile> {
    let draft = draft_of_secret(path)?;
    crate::sys::hand_over(draft.as_file(), parent_of(path))?;
    Ok(draft)
}

/// [`draft_of`] for a key or token, which stays its maker's in any folder.
pub fn draft_of_secret(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::new_in(parent_of(path))
}

/// Puts a full draft in the place of `path`, atomically and durably.
pub fn keep(draft: NamedTempFile, path: &Path) -> io::Result<()> {
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_name(path)
}

/// Puts these bytes in the place of `path`, atomically and durably.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = draft_of(path)?;
    io::Write::write_all(&mut draft, bytes)?;
    keep(draft, path)
}

/// Makes the bytes of a file durable.
pub fn sync_file(path: &Path) -> io::Result<()> {
    fs::File::options().write(true).open(path)?.sync_all()
}

/// [`keep`], which fails if there is a file at `path`.
pub fn keep_new(draft: NamedTempFile, path: &Path) -> io::Result<()> {
    draft.as_file().sync_all()?;
    match draft.persist_noclobber(path) {
        // exFAT has no links, and may have no rename that spares a file. The name is then taken first.
        Err(refused)
            if matches!(refused.error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) =>
        {
            fs::File::create_new(path)?;
            refused.file.persist(path)?
        }
        kept => kept?,
    };
    sync_name(path)
}

/// Makes a folder, and any that lead to it, durably.
pub fn make_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().take(missing).try_for_each(sync_name)
}

/// Makes a folder, if it is missing, in one that exists. It is durable, and has the owner that a [draft](draft_of) would.
pub fn make_subfolder(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        made => made.and_then(|()| crate::sys::hand_over_folder(path, parent_of(path)))?,
    }
    sync_name(path)
}

/// Makes the name of a file or folder durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match crate::sys::open_to_sync(parent_of(path)) {
        // A folder that may be written but not read cannot be synced alone.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(rustix::fs::syncfs(fs::File::open(path)?)?),
        parent => parent?.sync_all(),
    }
}

/// The folder that holds `path`.
pub fn parent_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
