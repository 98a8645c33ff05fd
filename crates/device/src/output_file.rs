//! Writes the files in which content leaves a device, for the commands and the bindings alike.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use instep_disk::durable;

use crate::{Error, Result};

/// As many as Linux follows.
const LINKS: usize = 40;
/// The mode of a file that only its owner may open.
pub const PRIVATE: u32 = 0o600;
/// The mode of a file that leaves that to the umask.
pub const ORDINARY: u32 = 0o666;

/// The place to which a user's path leads.
#[derive(Debug)]
pub struct OutputFile {
    path: PathBuf,
    folder: Option<PathBuf>,
}

impl OutputFile {
    /// Follows the links of `path`. It is [`Error::Invalid`] if they lead into the folder `device`, which has no link in it.
    pub fn at(path: &Path, device: &Path) -> Result<Self> {
        let Some(plain) = plain_file_behind(path) else { return Ok(Self { path: path.into(), folder: None }) };
        let folder = durable::parent_of(&plain).canonicalize().map_err(|error| cannot_write(path, error))?;
        if folder.starts_with(device) {
            return Err(Error::Invalid(format!("{} is in the device's own folder; write elsewhere", plain.display())));
        }
        Ok(Self { path: plain, folder: Some(folder) })
    }

    /// Where its draft goes, with no link in it. What is no plain file has no draft.
    pub fn draft_folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// Lets `fill` write it. A plain file appears, or replaces the old one, only once it is whole, and is durable on return.
    /// A new one has `mode`, less the umask.
    pub fn write<E: From<io::Error>>(
        &self,
        draft_name: Option<&str>,
        mode: u32,
        fill: impl FnOnce(&File) -> Result<(), E>,
    ) -> Result<(), E> {
        let cannot = |error| cannot_write(&self.path, error);
        let Some(folder) = &self.folder else {
            let file = File::create(&self.path).map_err(cannot)?;
            fill(&file)?;
            return if file.metadata()?.is_file() { Ok(file.sync_all().map_err(cannot)?) } else { Ok(()) };
        };
        let is_replacing = self.path.exists();
        let mut draft = tempfile::Builder::new();
        draft.permissions(Permissions::from_mode(if is_replacing { PRIVATE } else { mode }));
        if let Some(name) = draft_name {
            draft.prefix(name).rand_bytes(0);
        }
        let draft = draft.tempfile_in(folder).map_err(cannot)?;
        fill(draft.as_file())?;
        if is_replacing && let Ok(old) = File::open(&self.path) {
            inherit_access(draft.as_file(), &old);
        }
        Ok(durable::keep(draft, &self.path).map_err(cannot)?)
    }
}

/// An error that names the file.
pub fn cannot_write(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
}

/// Opens a [`PRIVATE`] draft to those who could open the file that it replaces, and to no others. Whatever the system
/// refuses of that leaves it more private.
pub fn inherit_access(draft: &File, old: &File) {
    let Ok(facts) = old.metadata() else { return };
    let (mode, has_group) = (facts.mode(), fchown(draft, None, Some(facts.gid())).is_ok());
    // Under another group, anybody may have been in either of the two other classes.
    let for_both = mode & (mode >> 3) & 0o7;
    let mode = match copy_access_list(old, draft, has_group) {
        false => mode & 0o700,
        true if has_group => mode & 0o777,
        true => mode & 0o700 | (for_both * 0o11),
    };
    drop(draft.set_permissions(Permissions::from_mode(mode)));
    drop(fchown(draft, Some(facts.uid()), None));
}

/// Gives a draft the old file's access control list, or none if that has none, and says whether it could. Beside a list,
/// the mode's bits for the group are the most that any entry allows, and not what the group may do.
#[cfg(target_os = "linux")]
fn copy_access_list(old: &File, draft: &File, has_group: bool) -> bool {
    use rustix::{fs, io::Errno};
    const NAME: &str = "system.posix_acl_access";
    let mut list = [0; 4096];
    match fs::fgetxattr(old, NAME, &mut list[..]) {
        Ok(len) => has_group && fs::fsetxattr(draft, NAME, &list[..len], fs::XattrFlags::empty()).is_ok(),
        Err(Errno::NODATA) => matches!(fs::fremovexattr(draft, NAME), Ok(()) | Err(Errno::NODATA)),
        Err(error) => error == Errno::NOTSUP,
    }
}

#[cfg(not(target_os = "linux"))]
fn copy_access_list(_old: &File, _draft: &File, _has_group: bool) -> bool {
    true
}

/// The plain file, old or new, that `path` names or links to. A device or a pipe is none, and neither is a file that
/// another program has open for this one, such as `/dev/stdout`: replacing it would leave that program with the old one.
fn plain_file_behind(path: &Path) -> Option<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..=LINKS {
        let folder = durable::parent_of(&path);
        let Ok(target) = fs::read_link(&path) else {
            return fs::metadata(&path).ok().is_none_or(|old| old.is_file()).then_some(path);
        };
        if folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc") || folder == Path::new("/dev/fd")) {
            return None;
        }
        path = folder.join(target);
    }
    None
}

#[test]
#[cfg(target_os = "linux")]
fn a_replaced_file_keeps_its_access_control_list() {
    use rustix::fs::{XattrFlags, getxattr, setxattr};
    const NAME: &str = "system.posix_acl_access";
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("report");
    fs::write(&path, "old").unwrap();
    // Version 2. The owner may read and write, one named user may read, and the group and others may not.
    let user = fs::metadata(&path).unwrap().uid();
    let entries: [(u16, u16, u32); 5] = [(1, 6, !0), (2, 4, user), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
    let entries =
        entries.map(|(tag, may, id)| [&tag.to_le_bytes()[..], &may.to_le_bytes(), &id.to_le_bytes()].concat());
    let list = [&2u32.to_le_bytes()[..], &entries.concat()].concat();
    setxattr(&path, NAME, &list, XattrFlags::empty()).expect("TMPDIR is on a file system with access control lists");
    OutputFile::at(&path, Path::new("/device")).unwrap().write(None, ORDINARY, |file| file.set_len(1)).unwrap();
    let mut found = [0; 100];
    let len = getxattr(&path, NAME, &mut found[..]).expect("the group can now read it");
    assert_eq!((&found[..len], fs::metadata(&path).unwrap().len()), (&list[..], 1));
}
