//! `instep node run --payloads`: the folder on a second disk, and noticing that this is not mounted.
//!
//! `payloads` in the data folder is then a symbolic link. So whatever reads a stopped node's folder finds them, and no later start
//! takes an empty mount point for a disk that has lost its files.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use instep_disk::{Disk, RealDisk, durable};
use instep_model::DeviceId;
use instep_node::{PAYLOAD_FOLDER, PAYLOAD_MARK};

use crate::exit::bad_input;

/// The folder that a node's `data` folder has its payloads in, if that is another. It fails if they are not there.
pub fn linked(data: &Path) -> Result<Option<PathBuf>> {
    let link = data.join(PAYLOAD_FOLDER);
    let Ok(target) = fs::read_link(&link) else { return Ok(None) };
    ensure!(
        link.is_dir(),
        "the large payloads of {} are in {}, which is missing. Mount its disk. If that is lost, remove the link {}, and the node \
         fetches them again",
        data.display(),
        target.display(),
        link.display()
    );
    // A link that somebody has made by hand leads to a folder like any other.
    Ok(data.join(PAYLOAD_MARK).exists().then(|| data.join(durable::parent_of(&target))))
}

/// The folder for a `node`'s payloads, unless that is its `data` folder. The one that is `given` is set up if it is new.
pub fn settle(data: &Path, given: Option<&Path>, node: DeviceId) -> Result<Option<PathBuf>> {
    let is_own =
        |folder: &Path| fs::read_to_string(folder.join(PAYLOAD_MARK)).map(|mark| mark.trim() == node.to_string());
    let folder = match given {
        None => linked(data)?,
        Some(given) => {
            let has_payloads = is_own(given).unwrap_or(false);
            if !has_payloads && let Some(earlier) = linked(data)? {
                bail!(bad_input(format!("this node's large payloads are in {}; move them first", earlier.display())));
            }
            let folder = fs::canonicalize(given).ok().filter(|it| it.is_dir());
            Some(
                folder
                    .ok_or_else(|| bad_input(format!("{} is not a folder; is its disk mounted?", given.display())))?,
            )
        }
    };
    let Some(folder) = folder else { return Ok(None) };
    let name = folder.display();
    ensure!(is_own(&folder).unwrap_or(true), bad_input(format!("{name} has the large payloads of another node")));
    if given.is_some() && fs::read_link(data.join(PAYLOAD_FOLDER)).ok() != Some(folder.join(PAYLOAD_FOLDER)) {
        link_to(data, &folder, node).with_context(|| format!("cannot keep large payloads in {name}"))?;
    } else if !folder.join(PAYLOAD_MARK).exists() {
        mark(&folder, node)?;
    }
    Ok(Some(folder))
}

fn mark(folder: &Path, node: DeviceId) -> Result<()> {
    durable::make_folder(&folder.join(PAYLOAD_FOLDER))?;
    let path = folder.join(PAYLOAD_MARK);
    let mut draft = durable::draft_of(&path)?;
    writeln!(draft, "{node}")?;
    Ok(durable::keep(draft, &path)?)
}

fn link_to(data: &Path, folder: &Path, node: DeviceId) -> Result<()> {
    let (disk, link) = (RealDisk::open(data)?, data.join(PAYLOAD_FOLDER));
    let _stopped = disk.lock().context("is its node running?")?;
    let is_same_disk = fs::metadata(folder)?.dev() == fs::metadata(data)?.dev();
    ensure!(!is_same_disk, bad_input("it is on the same file system as --data; is its disk mounted?"));
    let is_empty = fs::read_dir(&link).map_or(true, |mut entries| entries.next().is_none());
    let has_moved = link.is_symlink() && folder.join(PAYLOAD_MARK).exists();
    ensure!(is_empty || has_moved, bad_input(format!("move {} into it first", link.display())));
    mark(folder, node)?;
    if link.is_symlink() {
        fs::remove_file(&link)?;
    } else if link.is_dir() {
        fs::remove_dir(&link)?;
    }
    symlink(folder.join(PAYLOAD_FOLDER), &link)?;
    Ok(disk.sync_dir("")?)
}
