//! What a copy of the journal says. Its pieces, joined, are a list of edits in JSON.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use instep_model::ClusterMap;
use instep_node::{
    Shelf,
    journal_protocol::{FolderId, Issuer, Label},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Place,
    journal::{
        Entry, Intent, Journal,
        files::{numbers, parse, read_text},
    },
};

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Edit {
    File(u64, String),
    Removed(u64),
    Withdrawn(u64),
}

pub(super) fn encode(edits: &[Edit]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for edit in edits {
        serde_json::to_writer(&mut bytes, edit)?;
    }
    Ok(bytes)
}

/// Tells an entry from any other, in whichever folder.
pub(super) fn fingerprint(entry: &Entry) -> u64 {
    xxh3_64(&serde_json::to_vec(entry).expect("an entry has only strings as keys"))
}

/// A folder's journal at one time.
#[derive(Debug, Default)]
pub(super) struct Content {
    /// The text of each file.
    pub files: BTreeMap<u64, String>,
    /// The [`fingerprint`]s of the deletions and rules that have been taken out. No older copy may bring those back.
    pub withdrawn: BTreeSet<u64>,
}

impl Content {
    /// The journal in a cluster's `folder`, which has been `earlier` before.
    pub fn read(folder: &Path, earlier: &Self) -> io::Result<Self> {
        let mut content = Self::default();
        for number in numbers(folder)? {
            content.files.extend(read_text(&Journal::path(folder, number))?.map(|text| (number, text)));
        }
        if content.continues(earlier) {
            content.withdrawn = content.withdrawn_since(earlier)?;
        }
        Ok(content)
    }

    /// A journal that has been deleted and begun again has withdrawn nothing.
    pub fn continues(&self, earlier: &Self) -> bool {
        earlier.files.iter().any(|(number, text)| self.files.get(number) == Some(text))
    }

    fn withdrawn_since(&self, earlier: &Self) -> io::Result<BTreeSet<u64>> {
        let (journal, mut withdrawn) = (self.journal()?, earlier.withdrawn.clone());
        let cutoffs = journal.last_cutoffs();
        for (_, text) in earlier.files.iter().filter(|(number, text)| self.files.get(number) != Some(text)) {
            let is_withdrawn = |entry: &&Entry| match &entry.intent {
                Intent::CutOff { ty, end_ms } => cutoffs.get(&(entry.space, ty)).is_none_or(|last| last < end_ms),
                // A file may have been deleted by mistake, and only a reinstatement ends a revocation.
                intent => !intent.is_limit(),
            };
            withdrawn.extend(parse(text)?.iter().filter(is_withdrawn).map(fingerprint));
        }
        for filed in journal.in_order() {
            withdrawn.remove(&fingerprint(&filed.entry));
        }
        Ok(withdrawn)
    }

    /// A folder's newest copy on a shelf, with the length of its pieces. `None` if there is none, or it is damaged.
    pub fn load(shelf: &Shelf, folder: FolderId) -> io::Result<Option<(Self, usize)>> {
        let pieces = shelf.pieces_after(folder, 0)?;
        if pieces.is_empty() {
            return Ok(None);
        }
        let bytes = Vec::from_iter(pieces.iter().map(|piece| &piece.content[..])).concat();
        let mut content = Self::default();
        for edit in serde_json::Deserializer::from_slice(&bytes).into_iter() {
            match edit? {
                Edit::File(number, text) => _ = content.files.insert(number, text),
                Edit::Removed(number) => _ = content.files.remove(&number),
                Edit::Withdrawn(fingerprint) => _ = content.withdrawn.insert(fingerprint),
            }
        }
        Ok(Some((content, bytes.len())))
    }

    /// What makes this of an `earlier` one.
    pub fn edits_since(&self, earlier: &Self) -> Vec<Edit> {
        let changed = self.files.iter().filter(|(number, text)| earlier.files.get(number) != Some(text));
        let mut edits = Vec::from_iter(changed.map(|(number, text)| Edit::File(*number, text.clone())));
        edits.extend(earlier.files.keys().filter(|it| !self.files.contains_key(it)).copied().map(Edit::Removed));
        edits.extend(self.withdrawn.difference(&earlier.withdrawn).copied().map(Edit::Withdrawn));
        edits
    }

    pub fn journal(&self) -> io::Result<Journal> {
        let mut journal = Journal::default();
        for (number, text) in &self.files {
            journal.add(*number, parse(text)?);
        }
        Ok(journal)
    }
}

/// One folder's journal, as a source of a restore has it. The admin key has signed it for the cluster that is restored.
#[derive(Debug)]
pub struct JournalCopy {
    /// That of its last piece.
    pub label: Label,
    pub(super) content: Content,
}

impl JournalCopy {
    /// The copies in a backup or a node's folder that count for the cluster with this `map`, and the paths of the damaged ones.
    /// A disk has to be one that keeps its writes in memory.
    pub fn all_on(place: impl Into<Place>, map: &ClusterMap) -> io::Result<(Vec<Self>, BTreeSet<String>)> {
        let shelf = Shelf::among(place.into().0, Issuer::of(map));
        let (mut copies, mut damaged) = (Vec::new(), shelf.lost_pieces()?);
        for label in shelf.newest()? {
            match Content::load(&shelf, label.terms.folder)? {
                Some((content, _)) => copies.push(Self { label, content }),
                // Each piece is sound, but they are not of one chain.
                None if damaged.is_empty() => _ = damaged.insert(Shelf::DIR.into()),
                None => {}
            }
        }
        Ok((copies, damaged))
    }
}
