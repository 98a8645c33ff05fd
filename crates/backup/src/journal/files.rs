//! The journal's numbered files. Each command writes one of its own, so none needs a lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use instep_disk::durable;

use super::{Entry, Filed, Intent, Journal};

/// In the cluster's folder.
pub(super) const FOLDER: &str = "journal";
/// An empty file beside it, which gives away a copy of the cluster's files without their journal.
const MARK: &str = "journal.begun";
/// Only the folder that `cluster init` has written has it, and whole copies of that.
const FIRST_NODES_KEY: &str = "node-0.key";

pub(super) fn numbers(folder: &Path) -> io::Result<BTreeSet<u64>> {
    let names = names_in(&folder.join(FOLDER))?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()).collect())
}

fn last_number(folder: &Path) -> io::Result<u64> {
    Ok(numbers(folder)?.pop_last().unwrap_or(0))
}

/// A folder that does not exist has none.
pub(super) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound && !folder.is_symlink() => return Ok(Vec::new()),
        files => files?,
    };
    files.map(|file| Ok(file?.file_name().to_string_lossy().into_owned())).collect()
}

/// A file's text and its entries, unless another command has just removed it.
fn read_and_parse(path: &Path) -> io::Result<Option<(String, Vec<Entry>)>> {
    match fs::read_to_string(path).and_then(|text| parse(&text).map(|entries| (text, entries))) {
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
        Ok(both) => Ok(Some(both)),
    }
}

/// The entries in a file. There are none only if another command has just removed it.
pub(super) fn read_file(path: &Path) -> io::Result<Vec<Entry>> {
    Ok(read_and_parse(path)?.map(|(_, entries)| entries).unwrap_or_default())
}

/// The text of a file whose entries can be read.
pub(super) fn read_text(path: &Path) -> io::Result<Option<String>> {
    Ok(read_and_parse(path)?.map(|(text, _)| text))
}

pub(super) fn parse(text: &str) -> io::Result<Vec<Entry>> {
    let lines = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
    let entries: Vec<Entry> = lines.into_iter().collect::<Result<_, _>>()?;
    if entries.is_empty() { Err(io::Error::new(ErrorKind::UnexpectedEof, "it is empty")) } else { Ok(entries) }
}

/// Says whether the number was free.
fn write_file(folder: &Path, number: u64, entries: &[Entry]) -> io::Result<bool> {
    let has_cutoff = entries.iter().any(|entry| matches!(entry.intent, Intent::CutOff { .. }));
    assert!(entries.len() == 1 || !has_cutoff, "a cutoff is pruned with its whole file");
    let lines = entries.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?.join("\n");
    durable::make_subfolder(&folder.join(FOLDER))?;
    let path = Journal::path(folder, number);
    let mut draft = durable::draft_of(&path)?;
    draft.write_all(lines.as_bytes())?;
    match durable::keep_new(draft, &path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        kept => kept.and_then(|()| Journal::note_begun(folder)).map(|()| true),
    }
}

/// Another command may have been first.
pub(super) fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

impl Journal {
    /// The file with this number, in a cluster's `folder`.
    pub fn path(folder: &Path, number: u64) -> PathBuf {
        folder.join(FOLDER).join(format!("{number:08}.json"))
    }

    /// Makes an entry that says nothing, so that a journal with nothing to say can be told from a missing one.
    pub fn begin(folder: &Path, time_ms: u64) -> io::Result<()> {
        Self::record(folder, &[Entry::revoking_everywhere(Vec::new(), time_ms)])
    }

    /// Notes beside the journal that there is one, which 0.9.0 has not done. A folder that is read-only goes without.
    pub fn note_begun(folder: &Path) -> io::Result<()> {
        if Self::was_begun(folder)? {
            return Ok(());
        }
        let mark = folder.join(MARK);
        match durable::draft_of(&mark) {
            Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => Ok(()),
            draft => durable::keep(draft?, &mark),
        }
    }

    /// Whether that has been done, even if the journal is gone.
    fn was_begun(folder: &Path) -> io::Result<bool> {
        folder.join(MARK).try_exists()
    }

    /// Whether a cluster's `folder`, of which this `journal` has been read, has lost its journal or was never given it.
    pub fn is_missing(folder: &Path, journal: &Self) -> io::Result<bool> {
        // Up to 0.9.0, the folder that `cluster init` wrote had no journal until there was an entry for it.
        let has_never_had_one = folder.join(FIRST_NODES_KEY).exists() && !Self::was_begun(folder)?;
        Ok(journal.latest_ms().is_none() && !has_never_had_one)
    }

    /// Adds `entries` to the journal in a cluster's `folder`, durably: one file, with a line for each.
    pub fn record(folder: &Path, entries: &[Entry]) -> io::Result<()> {
        Self::record_files(folder, (!entries.is_empty()).then_some(entries).into_iter())
    }

    pub(super) fn record_files<'a>(folder: &Path, files: impl Iterator<Item = &'a [Entry]>) -> io::Result<()> {
        let mut last = None;
        for entries in files {
            let mut number = last.map_or_else(|| last_number(folder), Ok)? + 1;
            while !write_file(folder, number, entries)? {
                number = last_number(folder)? + 1;
            }
            last = Some(number);
        }
        Ok(())
    }

    /// [`Journal::record`] for copies of what the cluster has shown since this journal was read. They would outrank any entry that
    /// was added meanwhile, and may be older. So they are dropped then, and this gives `false`.
    pub fn record_copies(&self, folder: &Path, copies: &[Entry]) -> io::Result<bool> {
        if copies.is_empty() {
            return Ok(true);
        }
        Ok(last_number(folder)? == self.last_file && write_file(folder, self.last_file + 1, copies)?)
    }

    /// Reads the journal in a cluster's `folder`. An entry that cannot be read may be a revocation, so that is an error.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let mut journal = Self::default();
        for number in numbers(folder)? {
            journal.add(number, read_file(&Self::path(folder, number))?);
        }
        Ok(journal)
    }

    /// Removes these `files`, durably.
    pub fn remove(folder: &Path, files: &[u64]) -> io::Result<()> {
        // No number may be used again.
        if !files.is_empty() && files.contains(&last_number(folder)?) {
            Self::record(folder, &[Entry::revoking_everywhere(Vec::new(), 0)])?;
        }
        for file in files {
            remove_file(&Self::path(folder, *file))?;
            durable::sync_name(&Self::path(folder, *file))?;
        }
        Ok(())
    }

    /// Removes the cutoffs that later ones cover, so that the journal does not grow with time.
    pub fn prune(folder: &Path) -> io::Result<()> {
        for entries in Self::read(folder)?.entries.values() {
            let mut latest = BTreeMap::new();
            for Filed { file, entry } in entries.iter().rev() {
                let Intent::CutOff { ty, end_ms } = &entry.intent else { continue };
                let latest = latest.entry(ty).or_insert(None);
                if *latest < Some(end_ms) {
                    *latest = Some(end_ms);
                } else {
                    remove_file(&Self::path(folder, *file))?;
                }
            }
        }
        Ok(())
    }
}
