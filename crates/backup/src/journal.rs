//! The revocations, deletions and rules of retention that were made from a cluster's folder. A backup may be too old to have them, so a restore signs them afresh.
//!
//! An entry keeps the intent, since the signed edits may have lost their parents. Each command writes a file of its own, so none needs a lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use instep_disk::durable;
use instep_model::{
    ChangeId, DeviceId, Grant, Members, RetentionRule, Role, Root, SpaceId, TreeId, TypeName, TypeRights,
};
use serde::{Deserialize, Serialize};

/// In the cluster's folder.
const FOLDER: &str = "journal";

/// What one command has done in one space.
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
        /// The only types that a writer has.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rights: Option<TypeRights>,
    },
    /// The space is deleted.
    DeleteSpace,
    /// The space has been restored to a time before its deletion.
    KeepSpace,
    /// A type has this retention, until a later entry says otherwise.
    Retain {
        /// The type.
        ty: TypeName,
        /// `None` for no limit.
        rule: Option<RetentionRule>,
    },
    /// A type's periods that end by this time have expired.
    CutOff {
        /// The type.
        ty: TypeName,
        /// The time.
        end_ms: u64,
    },
    /// The space has been restored to a time before some rules and cutoffs, which no longer count.
    KeepPeriods {
        /// That time.
        until_ms: u64,
    },
    /// The objects with these roots are erased.
    Erase(Vec<Root>),
    /// These objects have been restored to a time before their erasure.
    KeepObjects(Vec<TreeId>),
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

/// Each entry with its file, oldest first.
fn entries(folder: &Path) -> io::Result<Vec<(PathBuf, Entry)>> {
    let mut entries = Vec::new();
    for path in numbers(folder)?.into_iter().map(|number| path(folder, number)) {
        match read_file(&path) {
            Ok(read) => entries.extend(read.into_iter().map(|entry| (path.clone(), entry))),
            // Another command has pruned it.
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {}
            Err(error) => return Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
        }
    }
    Ok(entries)
}

fn read_file(path: &Path) -> io::Result<Vec<Entry>> {
    let entries: Vec<Entry> =
        serde_json::Deserializer::from_slice(&fs::read(path)?).into_iter().collect::<Result<_, _>>()?;
    if entries.is_empty() { Err(io::Error::new(ErrorKind::UnexpectedEof, "it is empty")) } else { Ok(entries) }
}

impl Intent {
    /// These devices have at most this grant, or none.
    pub fn limit(devices: Vec<DeviceId>, grant: Option<&Grant>) -> Self {
        Self::Limit { devices, role: grant.map(Grant::role), rights: grant.and_then(Grant::types).cloned() }
    }

    /// The grant in an [`Intent::Limit`].
    pub fn grant(&self) -> Option<Grant> {
        let Self::Limit { role, rights, .. } = self else { return None };
        role.map(|role| rights.clone().map_or(Grant::Role(role), Grant::Types))
    }
}

impl Journal {
    /// Adds `entries` to the journal in a cluster's `folder`, durably: one file, with a line for each.
    pub fn record(folder: &Path, entries: &[Entry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let has_cutoff = entries.iter().any(|entry| matches!(entry.intent, Intent::CutOff { .. }));
        assert!(entries.len() == 1 || !has_cutoff, "a cutoff is pruned with its whole file");
        let lines = entries.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?.join("\n");
        durable::make_folder(&folder.join(FOLDER))?;
        loop {
            let path = path(folder, numbers(folder)?.last().map_or(1, |last| last + 1));
            let draft = durable::draft_of(&path)?;
            fs::write(&draft, &lines)?;
            match durable::keep_new(draft, &path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                kept => return kept,
            }
        }
    }

    /// Reads the journal in a cluster's `folder`. An entry that cannot be read may be a revocation, so that is an error.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let mut journal = Self::default();
        for (_, entry) in entries(folder)? {
            journal.0.entry(entry.space).or_default().push(entry);
        }
        Ok(journal)
    }

    /// Removes the cutoffs that later ones cover, so that the journal does not grow with time.
    pub fn prune(folder: &Path) -> io::Result<()> {
        let mut latest = BTreeMap::new();
        for (path, Entry { space, intent, .. }) in entries(folder)?.into_iter().rev() {
            let Intent::CutOff { ty, end_ms } = intent else { continue };
            let latest = latest.entry((space, ty)).or_insert(None);
            if *latest < Some(end_ms) {
                *latest = Some(end_ms);
            } else if let Some(error) = fs::remove_file(path).err().filter(|error| error.kind() != ErrorKind::NotFound)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// A space's last rule and last cutoff for each type, unless a restore has undone them. Rules come first.
    fn retention(&self, space: SpaceId) -> impl Iterator<Item = &Entry> {
        let mut standing = Vec::<&Entry>::new();
        for entry in self.0.get(&space).into_iter().flatten() {
            match entry.intent {
                Intent::KeepPeriods { until_ms } => standing.retain(|earlier| earlier.time_ms <= until_ms),
                _ => standing.push(entry),
            }
        }
        let (mut rules, mut cutoffs) = (BTreeMap::new(), BTreeMap::new());
        for entry in standing {
            match &entry.intent {
                Intent::Retain { ty, .. } => _ = rules.insert(ty, entry),
                Intent::CutOff { ty, .. } => _ = cutoffs.insert(ty, entry),
                _ => {}
            }
        }
        rules.into_values().chain(cutoffs.into_values())
    }

    /// Whether this rule or cutoff is the last of its type.
    pub fn has_retention(&self, space: SpaceId, intent: &Intent) -> bool {
        self.retention(space).any(|entry| entry.intent == *intent)
    }

    /// The edits that have set a type's rule, newest first.
    pub fn edits_of_rule(&self, space: SpaceId, ty: &TypeName) -> Vec<ChangeId> {
        let is_rule = |entry: &&Entry| matches!(&entry.intent, Intent::Retain { ty: of, .. } if of == ty);
        let entries = self.0.get(&space).into_iter().flatten().rev().filter(is_rule);
        entries.flat_map(|entry| entry.changes.iter().copied()).collect()
    }

    /// The objects of a space that are erased, each with its root and the time of that.
    pub fn erased(&self, space: SpaceId) -> BTreeMap<TreeId, (&Root, u64)> {
        let mut erased = BTreeMap::new();
        for Entry { intent, time_ms, .. } in self.0.get(&space).into_iter().flatten() {
            match intent {
                Intent::Erase(roots) => {
                    for root in roots {
                        erased.entry(root.id()).or_insert((root, *time_ms));
                    }
                }
                Intent::KeepObjects(objects) => {
                    for object in objects {
                        erased.remove(object);
                    }
                }
                _ => {}
            }
        }
        erased
    }

    /// What else has to be signed afresh in a space that has these `members`, from these `edits`. It never gives a right.
    pub fn lacking(&self, space: SpaceId, members: &Members, edits: &BTreeSet<ChangeId>) -> Vec<Intent> {
        let mut limits = BTreeMap::new();
        let mut is_deleted = false;
        for Entry { intent, changes, .. } in self.0.get(&space).into_iter().flatten() {
            match intent {
                // Where the cluster has the edits, it also has whatever has outranked them.
                Intent::Limit { devices, .. } => {
                    let is_lost = !changes.iter().all(|change| edits.contains(change));
                    limits.extend(devices.iter().map(|device| (*device, is_lost.then(|| intent.grant()))));
                }
                Intent::DeleteSpace => is_deleted = true,
                Intent::KeepSpace => is_deleted = false,
                Intent::Retain { .. } | Intent::CutOff { .. } | Intent::KeepPeriods { .. } => {}
                Intent::Erase(_) | Intent::KeepObjects(_) => {}
            }
        }
        let mut by_grant = BTreeMap::<_, Vec<_>>::new();
        for (device, lost) in limits {
            let due = match (lost, members.grant(&device)) {
                // A revocation is due even for a stranger, since a device may bring back its grant.
                (Some(None), _) => None,
                (Some(Some(limit)), Some(grant)) if grant.within(&limit) != grant => Some(grant.within(&limit)),
                _ => continue,
            };
            by_grant.entry(due).or_default().push(device);
        }
        let limits = by_grant.into_iter().map(|(grant, devices)| Intent::limit(devices, grant.as_ref()));
        let is_lost = |Entry { intent, changes, .. }: &&Entry| match intent {
            Intent::CutOff { ty, end_ms } => !members.has_expired(&ty.in_period(*end_ms)),
            _ => !changes.iter().all(|change| edits.contains(change)),
        };
        let retention = self.retention(space).filter(is_lost).map(|entry| entry.intent.clone());
        limits.chain(retention).chain((is_deleted && !members.is_deleted()).then_some(Intent::DeleteSpace)).collect()
    }
}
