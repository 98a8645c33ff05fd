//! The newest copy of each folder's journal, as immutable files. A node, a backup and a cluster's folder all keep them so.
//!
//! A piece is stored after its base, and the pieces that it replaces are removed last. So a crash leaves a whole copy.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use instep_disk::{Disk, is_bad_sector};

use crate::journal_protocol::{FolderId, Issuer, Label, Piece};

const DIR: &str = "journal-copies";

/// All that a shelf needs of a [`Disk`], and that a bucket can do too. Each call is as that of a disk.
pub trait WholeFiles: Send + Sync {
    /// The sorted names of the files and folders directly in a folder.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// `None` if the file is missing.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>>;

    /// Replaces a file, atomically and durably.
    fn replace(&self, path: &str, bytes: &[u8]) -> io::Result<()>;

    /// Removing a missing file succeeds.
    fn remove(&self, path: &str) -> io::Result<()>;
}

/// The files of a disk.
pub struct OnDisk(pub Arc<dyn Disk>);

impl WholeFiles for OnDisk {
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read(path)
    }

    fn replace(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.replace(path, bytes)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }
}

/// Pieces on a disk. It keeps nothing in memory, and trusts no file that the admin key has not signed.
pub struct Shelf {
    files: Arc<dyn WholeFiles>,
    issuer: Issuer,
}

/// What has become of some pieces.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kept {
    /// They are durable, or a later copy is.
    All,
    /// They do not go on from what the shelf has of their folder.
    Diverged,
}

/// What is in the place of a piece.
enum Found {
    /// The admin key has signed it, for any fork.
    Sound(Box<Piece>),
    Damaged,
    Missing,
}

fn path(folder: FolderId, number: u64) -> String {
    format!("{DIR}/{:016x}-{number:012}", folder.0)
}

fn parse_name(name: &str) -> Option<(FolderId, u64)> {
    let (folder, number) = name.split_once('-')?;
    Some((FolderId(u64::from_str_radix(folder, 16).ok()?), number.parse().ok()?))
}

impl Shelf {
    /// Where the pieces are on the disk.
    pub const DIR: &str = DIR;
    /// The copies of so many folders are kept. Beyond that the oldest go, since a script may make a new folder for each run.
    pub const FOLDERS: usize = 32;

    /// The shelf on a disk, which may have other files.
    pub fn new(disk: Arc<dyn Disk>, issuer: Issuer) -> Self {
        Self::among(Arc::new(OnDisk(disk)), issuer)
    }

    /// The same among any files.
    pub fn among(files: Arc<dyn WholeFiles>, issuer: Issuer) -> Self {
        Self { files, issuer }
    }

    fn numbers(&self) -> io::Result<BTreeMap<FolderId, BTreeSet<u64>>> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (folder, number) in self.files.list(DIR)?.iter().filter_map(|name| parse_name(name)) {
            all.entry(folder).or_default().insert(number);
        }
        Ok(all)
    }

    fn numbers_of(&self, folder: FolderId) -> io::Result<BTreeSet<u64>> {
        Ok(self.numbers()?.remove(&folder).unwrap_or_default())
    }

    /// `None` if it is missing, damaged or not this cluster's.
    pub fn piece(&self, folder: FolderId, number: u64) -> io::Result<Option<Piece>> {
        match self.read(folder, number)? {
            Found::Sound(piece) if piece.label.terms.fork == self.issuer.fork => Ok(Some(*piece)),
            Found::Sound(_) | Found::Damaged | Found::Missing => Ok(None),
        }
    }

    fn read(&self, folder: FolderId, number: u64) -> io::Result<Found> {
        let bytes = match self.files.read(&path(folder, number)) {
            failed if is_bad_sector(&failed) => return Ok(Found::Damaged),
            bytes => bytes?,
        };
        let Some(bytes) = bytes else { return Ok(Found::Missing) };
        let is_sound = |piece: &Piece| {
            let terms = &piece.label.terms;
            (terms.folder, terms.number) == (folder, number)
                && Issuer { fork: terms.fork, ..self.issuer }.has_made(piece)
        };
        let piece = instep_wire::decode::<Piece>(&bytes).ok().filter(is_sound);
        Ok(piece.map_or(Found::Damaged, |piece| Found::Sound(piece.into())))
    }

    /// The paths of the pieces that are damaged, or missing ahead of another, whichever fork they are of. Nothing is written.
    pub fn lost_pieces(&self) -> io::Result<BTreeSet<String>> {
        let mut lost = BTreeSet::new();
        for (folder, numbers) in self.numbers()? {
            for &number in &numbers {
                let lost_number = match self.read(folder, number)? {
                    Found::Sound(piece) => {
                        piece.label.terms.base.map(|(base, _)| base).filter(|base| !numbers.contains(base))
                    }
                    Found::Damaged => Some(number),
                    // A later one has replaced it meanwhile.
                    Found::Missing => None,
                };
                lost.extend(lost_number.map(|number| path(folder, number)));
            }
        }
        Ok(lost)
    }

    fn last_piece(&self, folder: FolderId, numbers: &BTreeSet<u64>) -> io::Result<Option<Piece>> {
        for number in numbers.iter().rev() {
            if let Some(piece) = self.piece(folder, *number)?.filter(|piece| piece.label.terms.is_last) {
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }

    /// The last label of each folder's newest copy, the latest first.
    pub fn newest(&self) -> io::Result<Vec<Label>> {
        let mut labels = Vec::new();
        for (folder, numbers) in self.numbers()? {
            labels.extend(self.last_piece(folder, &numbers)?.map(|piece| piece.label));
        }
        labels.sort_by_key(|label| Reverse(label.terms.time_ms));
        Ok(labels)
    }

    /// The pieces of a folder's newest copy that have higher numbers than `after`, in order.
    ///
    /// If one of those is lost, the pieces that follow it are removed, so that they are handed over or fetched again.
    pub fn pieces_after(&self, folder: FolderId, after: u64) -> io::Result<Vec<Piece>> {
        let numbers = self.numbers_of(folder)?;
        let mut next = self.last_piece(folder, &numbers)?.filter(|piece| piece.label.terms.number > after);
        let mut pieces = Vec::new();
        while let Some(piece) = next.take() {
            if let Some(base @ (number, _)) = piece.label.terms.base.filter(|(number, _)| *number > after) {
                next = self.piece(folder, number)?.filter(|it| it.label.as_base() == base);
                if next.is_none() {
                    self.remove(folder, numbers.range(number..).rev().copied())?;
                    return Ok(Vec::new());
                }
            }
            pieces.push(piece);
        }
        pieces.reverse();
        Ok(pieces)
    }

    /// Stores some pieces of one copy, which are in order. A piece that is not this cluster's is an error.
    pub fn keep(&self, pieces: &[Piece]) -> io::Result<Kept> {
        let Some(folder) = pieces.first().map(|piece| piece.label.terms.folder) else { return Ok(Kept::All) };
        let newest = self.last_piece(folder, &self.numbers_of(folder)?)?;
        let had = newest.map_or(0, |piece| piece.label.terms.number);
        for piece in pieces.iter().filter(|piece| piece.label.terms.number > had) {
            let terms = &piece.label.terms;
            if terms.folder != folder || !self.issuer.has_made(piece) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a piece is not signed for this cluster"));
            }
            if let Some(base @ (number, _)) = terms.base {
                match self.piece(folder, number)? {
                    Some(held) if held.label.as_base() == base => {}
                    _ => return Ok(Kept::Diverged),
                }
            }
            self.files.replace(&path(folder, terms.number), &instep_wire::encode(piece))?;
            if terms.is_last {
                self.remove_replaced(folder, had)?;
            }
        }
        if had == 0 {
            for label in self.newest()?.iter().skip(Self::FOLDERS) {
                self.forget(label.terms.folder)?;
            }
        }
        Ok(Kept::All)
    }

    /// Removes the pieces that the newest copy has no use for. The copy before it has ended with the number `had`.
    fn remove_replaced(&self, folder: FolderId, had: u64) -> io::Result<()> {
        let new = self.pieces_after(folder, had)?;
        let Some(first) = new.first() else { return Ok(()) };
        let mut replaced = self.numbers_of(folder)?;
        replaced.retain(|number| first.label.terms.base.is_none_or(|(base, _)| *number > base));
        for piece in &new {
            replaced.remove(&piece.label.terms.number);
        }
        self.remove(folder, replaced.into_iter().rev())
    }

    /// Removes all of a folder's pieces.
    pub fn forget(&self, folder: FolderId) -> io::Result<()> {
        self.remove(folder, self.numbers_of(folder)?.into_iter().rev())
    }

    /// The folders that have any file here, even if none of those is sound.
    pub fn folders(&self) -> io::Result<Vec<FolderId>> {
        Ok(self.numbers()?.into_keys().collect())
    }

    fn remove(&self, folder: FolderId, mut numbers: impl Iterator<Item = u64>) -> io::Result<()> {
        numbers.try_for_each(|number| self.files.remove(&path(folder, number)))
    }
}
