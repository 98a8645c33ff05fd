//! A folder's own signed copy of its journal, in `journal/.signed/`. The nodes get its pieces.
//!
//! A cluster's folder gets copied, and both may go on. One that finds itself to be the second takes a new id, so that
//! neither journal takes the place of the other.

use std::{
    io::{self, ErrorKind},
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use instep_disk::{Disk, Lock, RealDisk, ShadowDisk};
use instep_model::{SecretKey, journal_hash};
use instep_node::{
    Kept, Shelf,
    journal_protocol::{FolderId, Issuer, Label, PIECE_BYTES, Piece, Terms},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::content::{Content, Edit, encode};
use crate::journal::{
    Journal,
    files::{FOLDER, numbers, read_text},
};

const DIR: &str = ".signed";
/// A last piece that is shorter than this is replaced by a longer one, so that a backup does not gain a file for each command.
const OPEN_PIECE_BYTES: usize = 16 << 10;
/// How many times, and how often, a command tries for the lock. Another holds it only while it signs.
const LOCK_TRIES: u32 = 2000;
const LOCK_PAUSE: Duration = Duration::from_millis(5);

/// How much of the journal is read to find what has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// The files' names, and the new files.
    NewFiles,
    /// All files, since the operator may have edited one.
    AllFiles,
}

/// What it takes to sign a folder's journal.
#[derive(Clone, Copy)]
pub struct Signer<'a> {
    /// The cluster's folder.
    pub folder: &'a Path,
    /// The admin key.
    pub key: &'a SecretKey,
    /// How much to read.
    pub scope: Scope,
    /// The time of day.
    pub time_ms: u64,
    /// The folder's id, if it needs a new one. It must be fresh randomness.
    pub spare_id: u64,
}

/// The [`Terms::summary`], by which the next command tells what is new without reading the copy.
#[derive(Serialize, Deserialize)]
struct Summary {
    files: usize,
    last_file: u64,
    last_hash: u64,
    /// When [`DIR`] was made. A copy of the folder is born anew.
    born: Option<u64>,
}

/// The shelf in a cluster's folder, which is locked for as long as this lasts.
pub(super) struct OwnCopy {
    pub shelf: Shelf,
    issuer: Issuer,
    born: Option<u64>,
    _lock: Lock,
}

/// Whether one of the labels that others have `seen` shows that another folder has gone on under the id of the `own`.
pub(super) fn is_overtaken(own: &Label, seen: &[Label]) -> bool {
    seen.iter().any(|it| it.terms.folder == own.terms.folder && it.terms.number >= own.terms.number && it != own)
}

impl OwnCopy {
    pub fn open(folder: &Path, issuer: Issuer) -> io::Result<Self> {
        let disk = RealDisk::open(folder.join(FOLDER).join(DIR))?;
        let mut lock = disk.lock();
        for _ in 0..LOCK_TRIES {
            if !lock.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                break;
            }
            std::thread::sleep(LOCK_PAUSE);
            lock = disk.lock();
        }
        Ok(Self { _lock: lock?, born: disk.born("")?, shelf: Shelf::new(Arc::new(disk), issuer), issuer })
    }

    /// What a `folder` has last signed. Nothing is written.
    pub fn peek(folder: &Path, issuer: Issuer) -> io::Result<Option<(Label, Content)>> {
        let path = folder.join(FOLDER).join(DIR);
        if !path.is_dir() {
            return Ok(None);
        }
        let shelf = Shelf::new(Arc::new(ShadowDisk::over(&path)?), issuer);
        let Some(label) = shelf.newest()?.into_iter().next() else { return Ok(None) };
        Ok(Content::load(&shelf, label.terms.folder)?.map(|(content, _)| (label, content)))
    }

    /// Signs what has changed, given the labels that others have `seen`. Returns the copy's last label, if there is a journal.
    pub fn update(&self, signer: Signer<'_>, seen: &[Label]) -> io::Result<Option<Label>> {
        let Some(last) = self.shelf.newest()?.into_iter().next() else { return self.begin_again(signer) };
        let summary = instep_wire::decode::<Summary>(&last.terms.summary).ok();
        let is_first = summary.as_ref().is_some_and(|it| it.born == self.born) && !is_overtaken(&last, seen);
        if let Some(summary) = summary.filter(|_| signer.scope == Scope::NewFiles)
            && let Some((edits, summary)) = self.added_since(signer.folder, summary)?
        {
            if edits.is_empty() {
                return Ok(Some(last));
            } else if is_first {
                return self.append(signer, &last, &encode(&edits)?, &summary).map(Some);
            }
        }
        let Some((earlier, stored_bytes)) = Content::load(&self.shelf, last.terms.folder)? else {
            return self.begin_again(signer);
        };
        let content = Content::read(signer.folder, &earlier)?;
        let edits = encode(&content.edits_since(&earlier))?;
        if edits.is_empty() {
            return Ok(Some(last));
        } else if !is_first || !content.continues(&earlier) {
            return self.begin_with(signer, &content);
        }
        let (whole, summary) = (encode(&content.edits_since(&Content::default()))?, self.summary_of(&content));
        let is_mostly_dead = stored_bytes + edits.len() > 2 * whole.len();
        if is_mostly_dead || !earlier.withdrawn.is_subset(&content.withdrawn) {
            let start = Start { folder: last.terms.folder, after: last.terms.number, base: None };
            self.store(signer, start, &whole, &summary).map(Some)
        } else {
            self.append(signer, &last, &edits, &summary).map(Some)
        }
    }

    /// The files that have been added, unless anything else seems to have changed too.
    fn added_since(&self, folder: &Path, mut summary: Summary) -> io::Result<Option<(Vec<Edit>, Summary)>> {
        let mut old = numbers(folder)?;
        let new = old.split_off(&(summary.last_file + 1));
        let last_hash = read_text(&Journal::path(folder, summary.last_file))?.map(|text| xxh3_64(text.as_bytes()));
        if old.len() != summary.files || last_hash != Some(summary.last_hash) {
            return Ok(None);
        }
        let mut edits = Vec::new();
        for number in new {
            let Some(text) = read_text(&Journal::path(folder, number))? else { return Ok(None) };
            let last_hash = xxh3_64(text.as_bytes());
            summary = Summary { files: summary.files + 1, last_file: number, last_hash, born: self.born };
            edits.push(Edit::File(number, text));
        }
        Ok(Some((edits, summary)))
    }

    fn summary_of(&self, content: &Content) -> Summary {
        let last = content.files.last_key_value().map(|(number, text)| (*number, xxh3_64(text.as_bytes())));
        let (last_file, last_hash) = last.unwrap_or_default();
        Summary { files: content.files.len(), last_file, last_hash, born: self.born }
    }

    /// Signs the whole journal under a new id.
    pub fn begin_again(&self, signer: Signer<'_>) -> io::Result<Option<Label>> {
        let mut earlier = None;
        if let Some(last) = self.shelf.newest()?.first() {
            earlier = Content::load(&self.shelf, last.terms.folder)?.map(|(content, _)| content);
        }
        self.begin_with(signer, &Content::read(signer.folder, &earlier.unwrap_or_default())?)
    }

    fn begin_with(&self, signer: Signer<'_>, content: &Content) -> io::Result<Option<Label>> {
        for folder in self.shelf.folders()? {
            self.shelf.forget(folder)?;
        }
        if content.files.is_empty() {
            return Ok(None);
        }
        let whole = encode(&content.edits_since(&Content::default()))?;
        let start = Start { folder: FolderId(signer.spare_id), after: 0, base: None };
        self.store(signer, start, &whole, &self.summary_of(content)).map(Some)
    }

    fn append(&self, signer: Signer<'_>, last: &Label, bytes: &[u8], summary: &Summary) -> io::Result<Label> {
        let Terms { folder, number: after, base, .. } = last.terms;
        match self.shelf.piece(folder, after)?.filter(|piece| piece.content.len() < OPEN_PIECE_BYTES) {
            Some(open) => self.store(signer, Start { folder, after, base }, &[&open.content, bytes].concat(), summary),
            None => self.store(signer, Start { folder, after, base: Some(last.as_base()) }, bytes, summary),
        }
    }

    fn store(&self, signer: Signer<'_>, start: Start, bytes: &[u8], summary: &Summary) -> io::Result<Label> {
        let Start { folder, after, mut base } = start;
        let last_number = after + bytes.len().div_ceil(PIECE_BYTES) as u64;
        let mut pieces = Vec::new();
        for (number, content) in (after + 1..).zip(bytes.chunks(PIECE_BYTES)) {
            let terms = Terms {
                fork: self.issuer.fork,
                folder,
                number,
                base,
                is_last: number == last_number,
                time_ms: signer.time_ms,
                content: journal_hash(content),
                summary: instep_wire::encode(summary),
            };
            let label = terms.sign(signer.key);
            base = Some(label.as_base());
            pieces.push(Piece { label, content: Bytes::copy_from_slice(content) });
        }
        match (self.shelf.keep(&pieces)?, pieces.pop()) {
            (Kept::All, Some(last)) => Ok(last.label),
            _ => {
                self.shelf.forget(folder)?;
                Err(io::Error::other("its signed copy was damaged, and is made again next time"))
            }
        }
    }
}

/// Where new pieces go.
struct Start {
    folder: FolderId,
    /// The highest number so far.
    after: u64,
    base: Option<(u64, instep_model::Signature)>,
}
