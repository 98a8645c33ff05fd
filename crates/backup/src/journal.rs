//! The revocations and deletions that were made from a cluster's folder. A backup may be too old to have them, so a restore signs them afresh.
//!
//! An entry keeps the intent, since the signed edits may have lost their parents. Each is a file, so commands need no lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use instep_disk::durable;
use instep_model::{ChangeId, DeviceId, Members, Role, SpaceId};
use serde::{Deserialize, Serialize};

/// In the cluster's folder.
const FOLDER: &str = "journal";

/// One command.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The space.
    pub space: SpaceId,
    /// Its name, by which it is made again if no backup has it.
    pub name: String,
    /// When the command ran.
    pub time_ms: u64,
    /// What it was for.
    pub intent: Intent,
    /// The edits that it has signed.
    pub changes: Vec<ChangeId>,
}

/// What a command was for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// These devices have at most this role, until a later entry says otherwise.
    Limit {
        /// The devices.
        devices: Vec<DeviceId>,
        /// `None` for a revocation.
        role: Option<Role>,
    },
    /// The space is deleted.
    DeleteSpace,
    /// The space has been restored to a time before its deletion.
    KeepSpace,
}

/// The entries of each space, oldest first.
#[derive(Debug, Default)]
pub struct Journal(pub BTreeMap<SpaceId, Vec<Entry>>);

fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(FOLDER).join(format!("{number:08}.json"))
}

fn numbers(folder: &Path) -> io::Result<BTreeSet<u64>> {
    let mut numbers = BTreeSet::new();
    let files = match fs::read_dir(folder.join(FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(numbers),
        files => files?,
    };
    for file in files {
        numbers.extend(file?.file_name().to_str().and_then(|name| name.strip_suffix(".json")?.parse::<u64>().ok()));
    }
    Ok(numbers)
}

impl Entry {
    /// Adds it to the journal in a cluster's `folder`, durably.
    pub fn record(&self, folder: &Path) -> io::Result<()> {
        durable::make_folder(&folder.join(FOLDER))?;
        loop {
            let path = path(folder, numbers(folder)?.last().map_or(1, |last| last + 1));
            let draft = durable::draft_of(&path)?;
            fs::write(&draft, serde_json::to_vec(self)?)?;
            match durable::keep_new(draft, &path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                kept => return kept,
            }
        }
    }
}

impl Journal {
    /// Reads the journal in a cluster's `folder`. An entry that cannot be read may be a revocation, so that is an error.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let mut journal = Self::default();
        for path in numbers(folder)?.into_iter().map(|number| path(folder, number)) {
            let entry = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Entry>(&bytes)?));
            let entry = entry.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))?;
            journal.0.entry(entry.space).or_default().push(entry);
        }
        Ok(journal)
    }

    /// What has to be signed afresh in a space that has these `members`, from these `edits`. It never gives a right.
    pub fn lacking(&self, space: SpaceId, members: &Members, edits: &BTreeSet<ChangeId>) -> Vec<Intent> {
        let mut limits = BTreeMap::new();
        let mut is_deleted = false;
        for Entry { intent, changes, .. } in self.0.get(&space).into_iter().flatten() {
            match intent {
                // Where the cluster has the edits, it also has whatever has outranked them.
                Intent::Limit { devices, role } => {
                    let is_lost = !changes.iter().all(|change| edits.contains(change));
                    limits.extend(devices.iter().map(|device| (*device, is_lost.then_some(*role))));
                }
                Intent::DeleteSpace => is_deleted = true,
                Intent::KeepSpace => is_deleted = false,
            }
        }
        let mut by_role = BTreeMap::<_, Vec<_>>::new();
        for (device, lost) in limits {
            // A revocation is due even for a stranger, since a device may bring back its grant.
            if let Some(role) = lost.filter(|role| role.is_none() || members.role(&device) > *role) {
                by_role.entry(role).or_default().push(device);
            }
        }
        let limits = by_role.into_iter().map(|(role, devices)| Intent::Limit { devices, role });
        limits.chain((is_deleted && !members.is_deleted()).then_some(Intent::DeleteSpace)).collect()
    }
}
