//! The records of a device's unsaved and refused writes, in short files of their own, each of which is kept twice.
//!
//! The metadata has only a *reference* to each, so no flush or merge copies a backlog, and a file is deleted as soon as a flush
//! finds none of its records referred to. Like content, a record is also in its commit, whose fsync covers it until then.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::is_bad_sector;
use xxhash_rust::xxh3::xxh3_64;

use super::{Index, Section, TableId, operation::Operation};
use crate::{
    Offset, Result,
    folder::Folder,
    locked,
    log::Segments,
    spare::spare_path,
    table::{seal, unseal},
};

const DIR: &str = "store/outbox";
/// What stands for each copy among the numbers of the types. A commit names only the first.
pub const COPY_NUMBERS: [u64; 2] = [u64::MAX - 1, u64::MAX - 2];
/// The caller's keys that begin with one of these have their values here.
const KEY_STARTS: [u8; 3] = *b"or~";
/// File `N` has the offsets from `N` times this on. It closes long before it is that long, so no record spans two.
const STRIDE_BYTES: u64 = 2 << 20;
const FILE_BYTES: u64 = 512 << 10;
/// Far more than any change takes. A longer value stays in the metadata.
const VALUE_BYTES: usize = 1 << 20;
/// The most by which the starts of two values may differ that share a record.
const PREFIX_BYTES: usize = 32;
/// The scrub moves a file's records once they take less than one part in this many of it.
const SPARSE_RATIO: u64 = 4;

/// Whether a key of the metadata table has its value here.
pub fn is_outbox_key(key: &[u8]) -> bool {
    matches!(key, [section, start, ..] if *section == Section::Caller as u8 && KEY_STARTS.contains(start))
}

/// If a `value` ends like a `record`, what it has before that, and how many bytes the record has. Both are few.
fn differing_starts<'a>(value: &'a [u8], record: &[u8]) -> Option<(&'a [u8], u8)> {
    let alike = record.iter().rev().zip(value.iter().rev()).take_while(|(a, b)| a == b).count();
    let (prefix, skipped) = (&value[..value.len() - alike], record.len() - alike);
    (prefix.len().max(skipped) <= PREFIX_BYTES).then_some((prefix, skipped as u8))
}

/// Where a record is. A key's value is the few bytes that the metadata has before this, and then the record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reference {
    offset: Offset,
    len: u32,
    /// How much of the record's start is not part of the value.
    skipped: u8,
    /// A hash of the key, since two can share a record.
    holder: u64,
}

impl Reference {
    /// The salt keeps a value that an earlier format has left in the metadata from posing as one.
    fn encode(self, prefix: &[u8], salt: u64) -> Vec<u8> {
        let mut bytes = [prefix, &self.offset.to_le_bytes(), &self.len.to_le_bytes(), &[self.skipped]].concat();
        seal(&mut bytes, 0, salt);
        bytes
    }

    /// Also gives the prefix.
    fn decode<'a>(key: &[u8], stored: &'a [u8], salt: u64) -> Option<(&'a [u8], Self)> {
        let (&skipped, rest) = unseal(stored, salt)?.split_last()?;
        let (rest, len) = rest.split_last_chunk()?;
        let (prefix, offset) = rest.split_last_chunk()?;
        let (offset, len) = (crate::plausible(u64::from_le_bytes(*offset)).ok()?, u32::from_le_bytes(*len));
        let fits = prefix.len() <= PREFIX_BYTES && len > 0 && offset % STRIDE_BYTES + u64::from(len) < STRIDE_BYTES;
        fits.then(|| (prefix, Self { offset, len, skipped, holder: xxh3_64(key) }))
    }

    fn file(self) -> u64 {
        self.offset / STRIDE_BYTES
    }

    fn end(self) -> Offset {
        self.offset + u64::from(self.len)
    }
}

#[derive(Debug)]
enum Undo {
    Added(Reference),
    Released(Reference),
}

#[derive(Debug)]
pub struct OutboxFiles {
    pub copies: [Arc<Segments>; 2],
    /// A file closes at this length.
    file_bytes: u64,
    /// Where the committed records end.
    end: Offset,
    /// Whether further records go to a new file, however short the last one is.
    is_last_closed: bool,
    /// The uncommitted ones, by where they begin in each file.
    uncommitted: BTreeMap<Offset, Vec<u8>>,
    /// The references that the metadata has. No count of them is stored, so no damage can make one too low.
    live: BTreeSet<Reference>,
    /// How many bytes of each file those take.
    files: BTreeMap<u64, u64>,
    /// How many of the files have none.
    dead_files: u64,
    /// The files whose second copy has been given up.
    single: BTreeSet<u64>,
    undo: Vec<Undo>,
    /// The keys whose records are lost in both copies, until the scrub removes them.
    lost: Mutex<BTreeMap<Vec<u8>, Reference>>,
    /// Whether an unsound copy has been met since the scrub last began with the first. Such damage seldom comes alone.
    has_mended: AtomicBool,
    /// The keys of those records. No fsync covers a mend in place, so the scrub stores them again.
    mended: Mutex<BTreeSet<Vec<u8>>>,
    is_checking_all: bool,
    /// The key at which the scrub goes on.
    next_key: Vec<u8>,
}

impl OutboxFiles {
    pub fn new(folder: &Folder) -> Self {
        Self {
            copies: [DIR.into(), spare_path(DIR)].map(|dir| Segments::new(folder.disk.clone(), dir, STRIDE_BYTES)),
            file_bytes: FILE_BYTES.min(folder.overlay_bytes as u64 / 2).max(1),
            end: 0,
            is_last_closed: false,
            uncommitted: BTreeMap::new(),
            live: BTreeSet::new(),
            files: BTreeMap::new(),
            dead_files: 0,
            single: BTreeSet::new(),
            undo: Vec::new(),
            lost: Mutex::default(),
            has_mended: AtomicBool::new(false),
            mended: Mutex::default(),
            is_checking_all: false,
            next_key: Vec::new(),
        }
    }

    /// About how much the next flush frees in each copy.
    pub fn dead_bytes(&self) -> u64 {
        let is_last_dead = self.files.get(&(self.end / STRIDE_BYTES)) == Some(&0);
        let last_bytes = if is_last_dead { self.end % STRIDE_BYTES } else { 0 };
        (self.dead_files - u64::from(is_last_dead)) * self.file_bytes + last_bytes
    }

    /// The copies that the record at `offset` should be in. None if its file is being deleted.
    pub fn copies_at(&self, offset: Offset) -> &[Arc<Segments>] {
        match offset / STRIDE_BYTES {
            file if !self.files.contains_key(&file) => &[],
            file if self.single.contains(&file) => &self.copies[..1],
            _ => &self.copies,
        }
    }

    pub fn has_lost(&self) -> bool {
        !locked(&self.lost).is_empty()
    }

    pub fn needs_scrub(&self) -> bool {
        self.is_checking_all || self.has_mended.load(Ordering::Relaxed)
    }

    fn note_file(&mut self, file: u64) -> &mut u64 {
        self.files.entry(file).or_insert_with(|| {
            self.dead_files += 1;
            0
        })
    }

    fn hold(&mut self, reference: Reference) {
        if self.live.insert(reference) {
            let live_bytes = self.note_file(reference.file());
            let was_dead = *live_bytes == 0;
            *live_bytes += u64::from(reference.len);
            self.dead_files -= u64::from(was_dead);
        }
    }

    /// Says whether it was held. One that damage has brought back is not.
    fn release(&mut self, reference: Reference) -> bool {
        if !self.live.remove(&reference) {
            return false;
        }
        let live_bytes = self.note_file(reference.file());
        *live_bytes -= u64::from(reference.len);
        self.dead_files += u64::from(*live_bytes == 0);
        true
    }

    fn append(&mut self, key: &[u8], value: &[u8], salt: u64) -> Reference {
        let last = self.uncommitted.last_key_value();
        let (mut start, mut offset) =
            last.map_or((self.end, self.end), |(start, bytes)| (*start, start + bytes.len() as u64));
        if offset % STRIDE_BYTES >= self.file_bytes || self.is_last_closed && last.is_none() {
            offset = offset.next_multiple_of(STRIDE_BYTES);
            start = offset;
        }
        let bytes = self.uncommitted.entry(start).or_default();
        let (before, mut reference) = (bytes.len(), Reference { offset, len: 0, skipped: 0, holder: xxh3_64(key) });
        bytes.extend_from_slice(value);
        seal(bytes, before, salt ^ offset);
        reference.len = (bytes.len() - before) as u32;
        self.add(reference)
    }

    fn add(&mut self, reference: Reference) -> Reference {
        self.hold(reference);
        self.undo.push(Undo::Added(reference));
        reference
    }

    pub fn commit(&mut self) {
        if let Some((start, bytes)) = std::mem::take(&mut self.uncommitted).pop_last() {
            self.end = start + bytes.len() as u64;
            self.is_last_closed = false;
        }
        self.undo.clear();
        self.undo.shrink_to(1024);
    }

    pub fn rollback(&mut self) {
        while let Some(undo) = self.undo.pop() {
            match undo {
                Undo::Added(reference) => _ = self.release(reference),
                Undo::Released(reference) => self.hold(reference),
            }
        }
        if !std::mem::take(&mut self.uncommitted).is_empty() {
            self.dead_files -= self.files.split_off(&self.end.div_ceil(STRIDE_BYTES)).len() as u64;
            for copy in &self.copies {
                // It is only for the room, and the next records take that too.
                copy.shorten(self.end).ok();
            }
        }
    }

    /// Takes out the files that a flush which begins now makes unnecessary.
    pub fn take_dead(&mut self) -> DeadFiles {
        let numbers = Vec::from_iter(self.files.extract_if(.., |_, live_bytes| *live_bytes == 0).map(|it| it.0));
        self.dead_files = 0;
        self.single.retain(|file| self.files.contains_key(file));
        if numbers.contains(&(self.end / STRIDE_BYTES)) {
            self.end = (self.end + 1).next_multiple_of(STRIDE_BYTES);
        }
        DeadFiles { copies: self.copies.clone(), numbers }
    }

    /// Has further records follow one that a commit has at `offset`, before opening writes it.
    pub fn note_replayed(&mut self, offset: Offset, len: usize) {
        self.note_file(offset / STRIDE_BYTES);
        self.end = self.end.max(offset + len as u64);
    }
}

/// Files that nothing refers to once a flush has succeeded.
#[derive(Debug, Clone)]
pub struct DeadFiles {
    copies: [Arc<Segments>; 2],
    numbers: Vec<u64>,
}

impl DeadFiles {
    /// The next opening finds any that this fails to delete.
    pub fn delete(&self) {
        for number in &self.numbers {
            for copy in &self.copies {
                copy.drop_segment(*number).ok();
            }
        }
    }
}

/// Moving the live records out of the files that also have dead ones, so that a flush deletes those.
#[derive(Debug)]
pub struct Evacuation {
    files: BTreeSet<u64>,
    next_key: Vec<u8>,
}

impl OutboxFiles {
    /// Whether it has ever had a record.
    pub fn is_used(&self) -> bool {
        self.end > 0
    }

    pub fn begin_evacuation(&mut self) -> Result<Evacuation> {
        let mut files = BTreeSet::new();
        for &file in self.files.keys() {
            let least = |file| Reference { offset: file * STRIDE_BYTES, len: 0, skipped: 0, holder: 0 };
            let mut gapless_end = file * STRIDE_BYTES;
            for reference in self.live.range(least(file)..least(file + 1)) {
                if reference.offset == gapless_end {
                    gapless_end = reference.end();
                }
            }
            for copy in &self.copies {
                files.extend((copy.end_of(file)? > gapless_end).then_some(file));
            }
        }
        self.is_last_closed |= files.contains(&(self.end / STRIDE_BYTES));
        Ok(Evacuation { files, next_key: Vec::new() })
    }

    /// The step, for any thread, that makes sure that the files are gone for good once a flush has followed.
    pub fn burial(&self, Evacuation { files, .. }: &Evacuation) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let dead = Vec::from_iter(files.iter().copied().filter(|file| !self.files.contains_key(file)));
        let copies = self.copies.clone();
        move || {
            // Others may have been removed before, without an fsync.
            for copy in &copies {
                dead.iter().try_for_each(|file| copy.drop_segment(*file))?;
                copy.sync_names()?;
            }
            Ok(())
        }
    }
}

impl Index {
    /// Looks at up to `most` further records. Says whether it has found the files empty, and written nothing.
    pub fn evacuate(&mut self, Evacuation { files, next_key }: &mut Evacuation, most: usize) -> Result<bool> {
        if files.iter().all(|file| self.outbox.files.get(file).is_none_or(|live_bytes| *live_bytes == 0)) {
            return Ok(true);
        }
        let mut references = self.references(next_key).take(most + 1).collect::<Result<Vec<_>>>()?;
        *next_key = references.split_off(most.min(references.len())).pop().map(|(key, _)| key).unwrap_or_default();
        for (key, _) in references.into_iter().filter(|(_, reference)| files.contains(&reference.file())) {
            self.store_outbox_record_again(&key)?;
        }
        Ok(false)
    }

    fn store_outbox_record_again(&mut self, key: &[u8]) -> Result<()> {
        if let Some(stored) = self.table(TableId::Meta).get(key, <[u8]>::to_vec)?
            && let Some(value) = self.outbox_record(key, stored)?
        {
            self.put_outbox_record(key, Some(&value))?;
        }
        Ok(())
    }

    /// The references from the key `from` on.
    fn references(&self, from: &[u8]) -> impl Iterator<Item = Result<(Vec<u8>, Reference)>> {
        let salt = self.folder.salt;
        KEY_STARTS.into_iter().flat_map(move |start| {
            let entries = self.table(TableId::Meta).scan(&[Section::Caller as u8, start], from);
            entries.map(move |key, value| Some((key.to_vec(), Reference::decode(key, value, salt)?.1)))
        })
    }

    /// Whether the runs of the metadata may have records themselves, as before format 6. Only a merge removes those.
    pub fn may_have_earlier_outbox(&self) -> bool {
        !matches!(self.number(Section::NoEarlierOutbox, 0), Ok(Some(_)))
    }

    /// Notes that they have none.
    pub fn note_no_earlier_outbox(&mut self) {
        self.put(TableId::Meta, &Section::NoEarlierOutbox.key(0), Some(&[]));
    }

    /// Whether any such record is still a key's value.
    pub fn uses_earlier_outbox(&self) -> Result<bool> {
        let mut records = KEY_STARTS.into_iter().flat_map(|start| {
            let entries = self.table(TableId::Meta).scan(&[Section::Caller as u8, start], &[]);
            entries.map(|key, value| Reference::decode(key, value, self.folder.salt).is_none().then_some(()))
        });
        Ok(records.next().transpose()?.is_some())
    }

    /// Works out at opening which records count.
    pub(super) fn load_outbox_files(&mut self) -> Result<()> {
        let references = self.references(&[]).map(|entry| Ok(entry?.1)).collect::<Result<Vec<_>>>()?;
        let outbox = &mut self.outbox;
        // Damage can bring an old reference back, so no offset is used twice, even once all files are gone.
        outbox.end = self.tables[TableId::Meta as usize]
            .get(&Section::OutboxEnd.key(0), super::last_number)?
            .map_or(Ok(0), crate::plausible)?;
        for reference in references {
            outbox.hold(reference);
            outbox.end = outbox.end.max(reference.end());
        }
        let [first, second] = outbox.copies.clone();
        for (copy, other) in [(&first, &second), (&second, &first)] {
            let has_records = |file| outbox.files.get(&file).is_some_and(|live_bytes| *live_bytes > 0);
            copy.pass_over_damaged_files(&self.folder.mends, |file| has_records(file) && !other.has_file(file))?;
            for file in copy.stored()? {
                outbox.note_file(file);
                if copy.is_passed_over(file) {
                    // New records go to another file, and the scrub moves the rest there.
                    outbox.end = outbox.end.max((file + 1) * STRIDE_BYTES);
                    *outbox.has_mended.get_mut() = true;
                }
            }
            outbox.end = outbox.end.max(copy.stored_end()?);
        }
        Ok(())
    }

    /// Stores how far the offsets have been used, in a commit that starts a flush which deletes the last file.
    pub(super) fn note_outbox_end(&mut self) {
        let end = self.outbox.end;
        if self.outbox.files.get(&(end / STRIDE_BYTES)) == Some(&0) {
            self.put_number(Section::OutboxEnd, 0, (end + 1).next_multiple_of(STRIDE_BYTES));
        }
    }

    /// Sets or removes a key that [`is_outbox_key`].
    pub fn put_outbox_record(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let salt = self.folder.salt;
        if let Some(old) = self.reference(key)?
            && self.outbox.release(old)
        {
            self.outbox.undo.push(Undo::Released(old));
        }
        let apart = value.filter(|value| value.len() <= VALUE_BYTES);
        let reference = apart.map(|value| self.outbox.append(key, value, salt).encode(&[], salt));
        self.put(TableId::Meta, key, reference.as_deref().or(value));
        Ok(())
    }

    /// Sets such a key to a `value` that may differ only at its start from that of `source`, whose record it then shares.
    pub fn share_outbox_record(&mut self, key: &[u8], value: &[u8], source: &[u8]) -> Result<()> {
        let stored = match (self.reference(key)?, self.reference(source)?) {
            (Some(_), _) => None,
            (None, Some(shared)) => self.share_in_file(key, value, source, shared)?,
            (None, None) => self.share_in_metadata(value, source)?,
        };
        let Some(stored) = stored else { return self.put_outbox_record(key, Some(value)) };
        self.put(TableId::Meta, key, Some(&stored));
        Ok(())
    }

    fn share_in_file(&mut self, key: &[u8], value: &[u8], source: &[u8], shared: Reference) -> Result<Option<Vec<u8>>> {
        if self.outbox.live.contains(&shared)
            && shared.skipped == 0
            && !self.outbox.single.contains(&shared.file())
            && let Some(record) = self.read_outbox_record(source, shared, 2, true)?
            && let Some((prefix, skipped)) = differing_starts(value, &record)
        {
            let reference = self.outbox.add(Reference { skipped, holder: xxh3_64(key), ..shared });
            return Ok(Some(reference.encode(prefix, self.folder.salt)));
        }
        Ok(None)
    }

    /// For a record from before format 6. Only a merge frees that, so a copy might not fit on a disk that such records fill.
    fn share_in_metadata(&self, value: &[u8], source: &[u8]) -> Result<Option<Vec<u8>>> {
        let table = self.table(TableId::Meta);
        match table.get(source, |record| differing_starts(value, record))?.flatten() {
            Some((prefix, skipped)) => table.borrow(prefix, source, skipped),
            None => Ok(None),
        }
    }

    fn reference(&self, key: &[u8]) -> Result<Option<Reference>> {
        Ok(self
            .table(TableId::Meta)
            .get(key, |value| Some(Reference::decode(key, value, self.folder.salt)?.1))?
            .flatten())
    }

    /// Writes the new records to both copies, unsynced, and adds them to the commit.
    pub(super) fn write_outbox_records(&mut self) -> Result<()> {
        for (&offset, bytes) in &self.outbox.uncommitted {
            let outcome = self.folder.write_forgivingly(&self.outbox.copies, offset, bytes);
            self.outbox.has_mended.fetch_or(matches!(outcome, Ok(true)) || is_bad_sector(&outcome), Ordering::Relaxed);
            if is_bad_sector(&outcome) {
                // The next try must not give up the other copy's page too.
                self.outbox.is_last_closed = true;
            }
            outcome?;
            for (copy, number) in self.outbox.copies.iter().zip(COPY_NUMBERS) {
                self.jobs.wrote_content(number, copy, offset, bytes.len());
            }
            self.draft.push(Operation::Content(COPY_NUMBERS[0], offset, bytes));
        }
        Ok(())
    }

    /// The value of such a key, given what the metadata has for it. `None` if it is lost, which raises the alarm.
    pub fn outbox_record(&self, key: &[u8], stored: Vec<u8>) -> Result<Option<Vec<u8>>> {
        match Reference::decode(key, &stored, self.folder.salt) {
            Some((prefix, reference)) => {
                Ok(self.read_outbox_record(key, reference, 1, true)?.map(|rest| [prefix, &rest].concat()))
            }
            None => self.table(TableId::Meta).whole_value(stored),
        }
    }

    /// Reads copies until as many are sound as are `wanted`. It leaves the others for the scrub if that `may_move` the record
    /// and can, and otherwise mends them in place.
    fn read_outbox_record(
        &self,
        key: &[u8],
        reference: Reference,
        wanted: usize,
        may_move: bool,
    ) -> Result<Option<Vec<u8>>> {
        let (outbox, offset, len) = (&self.outbox, reference.offset, reference.len as usize);
        let value_of = |bytes: &[u8]| {
            unseal(bytes, self.folder.salt ^ offset)?.get(reference.skipped.into()..).map(<[u8]>::to_vec)
        };
        if let Some((start, bytes)) = outbox.uncommitted.range(..=offset).next_back() {
            return Ok(bytes.get((offset - start) as usize..).and_then(|bytes| value_of(bytes.get(..len)?)));
        }
        let (mut sound, mut unsound, mut failure) = (Vec::new(), Vec::new(), None);
        for copy in &outbox.copies[..if outbox.single.contains(&reference.file()) { 1 } else { 2 }] {
            let mut bytes = vec![0; len];
            match copy.read(offset, &mut bytes).map(|()| value_of(&bytes)) {
                Ok(Some(value)) => sound.push((value, bytes)),
                Ok(None) => unsound.push(copy),
                outcome if is_bad_sector(&outcome) => {
                    unsound.push(copy);
                    failure = outcome.err();
                }
                Err(error) => failure = Some(error),
            }
            if sound.len() == wanted {
                break;
            }
        }
        let Some((value, bytes)) = sound.pop() else {
            if !locked(&outbox.lost).contains_key(key)
                && let Some(value) = self.recover_outbox_record(offset, len)?.and_then(|bytes| value_of(&bytes))
            {
                self.folder.mends.note(DIR);
                return Ok(Some(value));
            }
            // A disk that fails its reads may recover.
            if let Some(error) = failure {
                return Err(error.into());
            }
            if locked(&outbox.lost).insert(key.to_vec(), reference).is_none() {
                self.alarm.store(true, Ordering::Release);
            }
            return Ok(None);
        };
        for copy in unsound {
            // After a kill, a mend in place would only hide the damage from the next process, until a power cut.
            let is_mended = may_move && self.can_move_outbox_records()
                || self.folder.write_forgivingly([copy], offset, &bytes).is_ok() && copy.has(offset, &bytes);
            let is_new =
                (is_mended || copy.is_passed_over(reference.file())) && locked(&outbox.mended).insert(key.to_vec());
            if is_mended && is_new && !outbox.has_mended.swap(true, Ordering::Relaxed) {
                self.folder.mends.note(DIR);
            }
        }
        Ok(Some(value))
    }

    /// A record that is stored again would no longer show that damage to the metadata may have brought it back.
    fn can_move_outbox_records(&self) -> bool {
        self.table(TableId::Meta).holes() == 0 && self.folder.disk.room().free_bytes > 4 * self.outbox.file_bytes
    }

    /// See [`crate::device::Store::drop_outbox_spares`].
    pub fn drop_outbox_spares(&mut self, is_saved: impl Fn(&[u8]) -> bool) -> Result<()> {
        let OutboxFiles { copies: [first, spare], files, single, end, .. } = &self.outbox;
        let closed = files.range(..end / STRIDE_BYTES).map(|(file, _)| *file);
        let mut files = BTreeSet::from_iter(closed.filter(|file| !single.contains(file)));
        for entry in self.references(&[]) {
            let (key, reference) = entry?;
            let is_sound = || {
                let mut bytes = vec![0; reference.len as usize];
                first.read(reference.offset, &mut bytes).is_ok()
                    && unseal(&bytes, self.folder.salt ^ reference.offset).is_some()
            };
            if files.contains(&reference.file()) && !(is_saved(&key) && is_sound()) {
                files.remove(&reference.file());
            }
        }
        let spare = spare.clone();
        self.outbox.single.extend(&files);
        Ok(files.into_iter().try_for_each(|file| spare.drop_segment(file))?)
    }

    /// Removes the keys whose records are lost. Call it in the commit that notes the loss.
    pub fn remove_lost_outbox_records(&mut self) -> Result<()> {
        let lost = std::mem::take(&mut *locked(&self.outbox.lost));
        for (key, reference) in lost {
            if self.reference(&key)? == Some(reference) {
                self.put_outbox_record(&key, None)?;
            }
        }
        Ok(())
    }

    /// Checks both copies of the next records, up to `most`, and says whether those were the last. If it `may_move`
    /// records, it stores those again that were mended, or are all that keeps a file.
    pub fn check_outbox_records(&mut self, most: usize, may_move: bool) -> Result<bool> {
        let outbox = &mut self.outbox;
        if !outbox.is_checking_all && std::mem::take(outbox.has_mended.get_mut()) {
            outbox.is_checking_all = true;
            outbox.next_key.clear();
        }
        // After an error it begins with the first again, at its usual pace.
        let (from, was_checking_all) =
            (std::mem::take(&mut outbox.next_key), std::mem::take(&mut outbox.is_checking_all));
        if outbox.live.is_empty() {
            locked(&outbox.mended).clear();
            return Ok(true);
        }
        let mut references = self.references(&from).take(most + 1).collect::<Result<Vec<_>>>()?;
        let next = references.split_off(most.min(references.len())).pop();
        for (key, reference) in references {
            self.read_outbox_record(&key, reference, 2, may_move)?;
            let OutboxFiles { files, file_bytes, end, .. } = &self.outbox;
            let is_sparse = files.get(&reference.file()).is_some_and(|bytes| SPARSE_RATIO * bytes < *file_bytes);
            let is_closed = reference.file() < end / STRIDE_BYTES;
            let was_mended = locked(&self.outbox.mended).contains(&key);
            if may_move && (was_mended || is_sparse && is_closed) && self.can_move_outbox_records() {
                self.store_outbox_record_again(&key)?;
            }
            locked(&self.outbox.mended).remove(&key);
        }
        let Some((key, _)) = next else { return Ok(true) };
        self.outbox.next_key = key;
        self.outbox.is_checking_all = was_checking_all;
        Ok(false)
    }
}
