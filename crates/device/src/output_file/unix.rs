//! Who may open an output file, where files have modes.

use std::{
    fs::{File, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
};

pub(super) fn set_mode(draft: &mut tempfile::Builder, mode: u32) {
    draft.permissions(Permissions::from_mode(mode));
}

/// Opens a private draft to those who could open the file that it replaces, and to no others. Whatever the system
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

#[test]
#[cfg(target_os = "linux")]
fn a_replaced_file_keeps_its_access_control_list() {
    use std::{fs, path::Path};

    use super::{ORDINARY, OutputFile};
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
