//! Makes a directory durable that another program has put in place.
//!
//! `tar`, `cp` and `rsync` leave their files in the system's cache. A power cut would empty them, and take along all that
//! has been confirmed on top of them.
//!
//! To fsync every file at every opening would be slow. So that is noted in the lock file's time of modification, which
//! takes no room. It follows from when a *witness* file last changed, a time that no program can give to a copy.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use crate::{durable, lock};

/// Up to this many files are fsynced one by one, which does not wait for other programs' writes.
const FEW_FILES: usize = 1000;

pub(super) fn sync_if_copied(root: &Path, witness: &Path) -> io::Result<()> {
    let lock = File::options().write(true).open(root.join(lock::FILE))?;
    if is_noted(&lock.metadata()?, witness)? {
        return Ok(());
    }
    sync_tree(root)?;
    durable::sync_name(root)?;
    // Without the note, the next opening only does this again.
    lock.set_modified(note_of(witness)?).or(Ok(()))
}

/// Not the witness's own time, since `cp` can give both files the same one.
fn note_of(witness: &Path) -> io::Result<SystemTime> {
    Ok(changed(&fs::metadata(witness)?) - Duration::from_secs(3600))
}

fn is_noted(lock: &Metadata, witness: &Path) -> io::Result<bool> {
    let is_same_witness = lock.modified()? == note_of(witness)?;
    Ok(is_same_witness && !has_copies_since(durable::parent_of(witness), changed(lock)))
}

/// Whether a file was last written before it was made.
pub(super) fn is_backdated(file: &Metadata) -> bool {
    // exFAT rounds both times to hundredths of a second.
    const ROUNDING: Duration = Duration::from_millis(20);
    file.created().ok().zip(file.modified().ok()).is_some_and(|(born, written)| written + ROUNDING < born)
}

fn changed(file: &Metadata) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// `rsync` passes over a witness that is the same in the backup. It shows in the files one folder further down.
fn has_copies_since(folder: &Path, time: SystemTime) -> bool {
    let mut files = entries(folder).flat_map(|folder| entries(&folder)).flat_map(fs::metadata);
    files.any(|file| is_backdated(&file) && file.created().is_ok_and(|born| born > time))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn sync_tree(root: &Path) -> io::Result<()> {
    let (mut paths, mut listed) = (vec![root.to_owned()], 0);
    while let Some(path) = paths.get(listed) {
        paths.extend(entries(path));
        listed += 1;
        if paths.len() > FEW_FILES {
            // A folder at the top may be a link to another disk.
            #[cfg(any(target_os = "linux", target_os = "android"))]
            return entries(root)
                .filter(|path| path.is_symlink())
                .chain([root.into()])
                .try_for_each(|path| sync(&path, |file| Ok(rustix::fs::syncfs(file)?)));
        }
    }
    paths.iter().try_for_each(|path| sync(path, File::sync_all))
}

/// Passes over what cannot be the store's: a pipe, or a folder such as `lost+found` that belongs to another user.
fn sync(path: &Path, how: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    match (path.is_file() || path.is_dir()).then(|| File::open(path)).transpose() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(()),
        file => file?.iter().try_for_each(how),
    }
}

#[test]
fn a_folder_is_synced_once_and_again_after_each_kind_of_copy() {
    let copies = [
        "rm -r own; cp -pR backup own",
        "rm -r own; cp -R backup own",
        "rm -r own/*; cp -pR backup/* own",
        "cp -pR backup/. own",
        // As `rsync` does it.
        "rm own/store/index/run; cp -p backup/store/index/run own/store/index",
    ];
    let top = tempfile::tempdir().unwrap();
    let run = |script| {
        std::thread::sleep(Duration::from_millis(50));
        assert!(std::process::Command::new("sh").args(["-ec", script]).current_dir(&top).status().unwrap().success());
    };
    let (root, witness) = (top.path().join("own"), top.path().join("own/store/format"));
    let is_synced = || is_noted(&fs::metadata(root.join(lock::FILE)).unwrap(), &witness).unwrap();
    run("mkdir -p own/store/index; cd own; touch .lock store/format store/index/run; mkfifo pipe; ln -s none link");
    let has_births = fs::metadata(&witness).unwrap().created().is_ok();
    for copy in copies.into_iter().take(if has_births { 5 } else { 4 }) {
        sync_if_copied(&root, &witness).unwrap();
        run("echo more >> own/store/index/run; rm -rf backup; cp -pR own backup");
        assert!(is_synced());
        run(copy);
        assert!(!is_synced(), "{copy}");
    }
}
