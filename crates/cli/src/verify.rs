//! `instep verify`: checks a stopped device's or node's folder, or a backup.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use instep_api::Code;
use instep_backup::Archive;
use instep_device::{Error, Verified};
use instep_disk::{Disk, RealDisk, ShadowDisk};
use serde_json::json;

use crate::{
    exit::failure,
    location::Location,
    output::{Format, count, plain, spinner},
    ownership::why_read_only,
};

const READINGS_OF_A_BACKUP: usize = 3;

/// Check a stopped device's or node's store, or a backup, against its hashes, signatures and digests
///
/// Exits with 0 only if it finds no damage. What it cannot judge it lists as notes, and it then does not call the store sound.
/// It writes nothing without --repair, so the folder can be read-only.
#[derive(Args)]
#[command(after_help = "Example:\n  instep verify tablet")]
pub struct Verify {
    /// A device's folder, a node's data folder, or a backup, which may be at s3://BUCKET/PREFIX
    #[arg(env = "INSTEP_DEVICE", value_parser = Location::parser())]
    dir: Location,
    /// Drop whatever cannot be trusted, so that the next start fetches it again
    #[arg(long)]
    repair: bool,
    /// Fail also if there are notes
    #[arg(long)]
    strict: bool,
    #[command(flatten)]
    format: Format,
}

impl Verify {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        let spinner = spinner("verifying");
        let (Verified { objects, changes, problems }, notes) = self.check()?;
        drop(spinner);
        let sound = problems.is_empty() && notes.is_empty();
        let mut lines: Vec<_> = problems.iter().map(|problem| plain(problem).into_owned()).collect();
        lines.extend(notes.iter().map(|note| format!("note: {}", plain(note))));
        let verdict = match (problems.is_empty(), notes.is_empty()) {
            (true, true) => "sound",
            (true, false) => "no certain damage",
            (false, _) => "damaged",
        };
        lines.push(format!("{verdict}: {}, {}", count(objects, "object"), count(changes, "change")));
        let report =
            json!({"sound": sound, "objects": objects, "changes": changes, "problems": problems, "notes": notes});
        let printed = self.format.print(&report, lines.join("\n"));
        let advice = if self.is_backup().unwrap_or(false) {
            "`instep cluster backup --full` takes everything again"
        } else if self.repair {
            "it fetches what it lacks at its next start"
        } else {
            "after `instep verify --repair`, it fetches what it lacks at its next start"
        };
        let dir = &self.dir;
        ensure!(problems.is_empty(), "{dir} is damaged; {advice}");
        ensure!(sound || !self.strict, "{dir} may be damaged: see the notes");
        printed
    }

    fn is_backup(&self) -> Result<bool> {
        match &self.dir {
            Location::Folder(path) => Ok(Archive::is_in(&ShadowDisk::over(path)?)?),
            Location::Bucket(_) => Ok(true),
        }
    }

    /// The outcome, and the notes.
    fn check(&self) -> Result<(Verified, Vec<String>)> {
        let dir = &self.dir;
        if let Location::Folder(path) = dir {
            if !path.is_dir() {
                return Err(failure(Code::Invalid, format!("{dir} is not a folder")));
            }
            if let Some(why) = why_read_only(path).filter(|_| self.repair) {
                return Err(failure(Code::Invalid, format!("nothing was repaired: {dir} {why}")));
            }
            if !self.is_backup().with_context(|| format!("cannot verify {dir}"))? {
                return self.check_store(path);
            }
        }
        check_backup(dir).with_context(|| format!("cannot verify {dir}"))
    }

    fn check_store(&self, path: &Path) -> Result<(Verified, Vec<String>)> {
        let dir = &self.dir;
        let disk: Arc<dyn Disk> =
            if self.repair { Arc::new(RealDisk::open(path)?) } else { Arc::new(ShadowDisk::over(path)?) };
        if instep_node::is_node_folder(&*disk) {
            crate::operate::payload_folder::linked(path)?;
            let report = instep_node::verify(disk);
            let mut report = report.with_context(|| format!("cannot verify {dir}; is its node stopped?"))?;
            let notes = std::mem::take(&mut report.notes);
            return Ok((report.into(), notes));
        }
        match if self.repair { instep_device::repair(path) } else { instep_device::verify(path) } {
            Err(Error::Locked(_)) => bail!("{dir} is in use; stop the device first"),
            Err(Error::NotADevice(_)) => {
                Err(failure(Code::Invalid, format!("{dir} is neither a device's folder nor a node's data folder")))
            }
            verified => Ok((verified.with_context(|| format!("cannot verify {dir}"))?, Vec::new())),
        }
    }
}

/// A backup that is being pruned is read again, since the files that have gone look like damage.
fn check_backup(location: &Location) -> Result<(Verified, Vec<String>)> {
    for _ in 0..READINGS_OF_A_BACKUP {
        let archive = Archive::open_to_read(location.open_to_read()?)?;
        let (verified, notes) = check_archive(&archive)?;
        if verified.problems.is_empty() || !archive.has_changed() {
            return Ok((verified, notes));
        }
    }
    bail!("a run keeps replacing its files, as it does while it prunes; try again later")
}

/// A backup has no index, so its counts include repeats.
fn check_archive(archive: &Archive) -> Result<(Verified, Vec<String>)> {
    let (mut objects, mut changes) = (0, 0);
    let problems = archive.verify(|offered| {
        objects += offered.records.iter().filter(|it| it.nonce.is_some() && !it.ty.is_members()).count() as u64;
        changes += offered.records.len() as u64;
    })?;
    let lacking = archive.absent_payload_count()?;
    let note = (lacking > 0).then(|| format!("it lacks {} that no owner has given", count(lacking, "large payload")));
    let partial = archive.partial_spaces(u64::MAX).into_iter();
    let notes = partial.map(|space| format!("no run has reached the end of space {space}")).chain(note);
    Ok((Verified { objects, changes, problems }, notes.collect()))
}
