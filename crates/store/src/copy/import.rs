//! Taking in a copy's pieces: entries are set aside in one file, and records are sealed anew for another.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use foldhash::HashMap;
use instep_disk::{File, Job, Ticket};
use instep_model::{
    Digest, SetHash, SpaceId, TypeName,
    codec::{Reader, put_varint},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{CHANGED, DRAFTS, ENTRIES, Item, RECORDS, SHOWN, SUMMARY};
use crate::{
    Error, Offset, Result, Store, Ties,
    folder::Folder,
    index::{TableId, counted},
    log::put_record,
    plausible,
    record::read_type,
};

/// The records are synced each time that they have grown by this much, or one fsync would hold up the log's.
const SYNC_BYTES: u64 = 32 << 20;
/// About how far apart landmarks are.
const LANDMARK_BYTES: u64 = 128 << 10;

/// A copy that is arriving. It can be moved to any thread.
#[derive(Debug)]
pub struct Import {
    pub(super) folder: Folder,
    pub(super) dir: String,
    spaces: BTreeSet<SpaceId>,
    pub(super) types: BTreeMap<SpaceId, BTreeMap<TypeName, Staged>>,
    entries: Draft,
    pub(super) records: Draft,
    /// One for each table.
    pub(super) runs: Vec<Arc<dyn File>>,
    /// Each history so far, by where its last record is in the exporter's log.
    pub(super) histories: HashMap<Offset, Moved>,
    /// The records that have large payloads.
    pub(super) payloads: Vec<Offset>,
    /// See [`super::Installed::landmarks`].
    pub(super) landmarks: Vec<(Offset, Offset)>,
}

/// A file that grows.
#[derive(Debug)]
pub(super) struct Draft {
    pub file: Arc<dyn File>,
    pub len: u64,
}

/// What has come of one type.
#[derive(Debug, Default)]
pub(super) struct Staged {
    pub entries: Vec<Span>,
    pub changed: Vec<Span>,
    pub trees: u64,
    pub hash: SetHash,
}

/// Some entries in their file.
#[derive(Debug)]
pub(super) struct Span {
    offset: u64,
    len: usize,
    checksum: u64,
}

/// Where a history is in the file of records.
#[derive(Debug, Clone, Copy)]
pub(super) struct Moved {
    /// The end of its first record.
    pub created: Offset,
    pub last: Offset,
    pub last_bytes: u32,
    pub length: u32,
}

/// A space whose heads have all arrived, as they were at one instant on the exporter.
#[derive(Debug, Clone, Copy)]
pub struct Shown {
    /// The space.
    pub space: SpaceId,
    /// The digest of those heads.
    pub digest: Digest,
    /// Its trees, without that of its members.
    pub objects: u64,
}

/// What some pieces came to.
#[derive(Debug)]
pub struct Taken {
    /// In order.
    pub shown: Vec<Shown>,
    /// Writes the records. It may run beside later calls, and has to succeed before [`Store::build`].
    pub write: Option<(Job, Ticket<io::Result<()>>)>,
}

impl Store {
    /// On a node: makes the files for a copy of `spaces`. No other copy since opening has had this `number`.
    pub fn import(&self, number: u64, spaces: BTreeSet<SpaceId>) -> Result<Import> {
        let (folder, dir) = (self.index.folder.clone(), format!("{DRAFTS}/{number}"));
        let draft = |name: &str| folder.disk.create(&format!("{dir}/{name}")).map(|file| Draft { file, len: 0 });
        let runs = TableId::ALL.iter().map(|table| Ok(draft(&format!("run-{}", *table as u8))?.file));
        let (runs, entries, records) = (runs.collect::<Result<_>>()?, draft("entries")?, draft("records")?);
        let (types, histories, payloads, landmarks) = Default::default();
        Ok(Import { folder, dir, spaces, types, entries, records, runs, histories, payloads, landmarks })
    }

    /// Deletes what is left of a copy. Its bytes are freed once no job has its files open.
    pub fn forget_import(&self, number: u64) {
        // Opening deletes what this fails to.
        self.index.folder.disk.remove_dir(&format!("{DRAFTS}/{number}")).ok();
    }
}

impl Import {
    /// Takes the next pieces, without their marks. After an error the copy is of no use.
    pub fn take(&mut self, pieces: &[impl AsRef<[u8]>]) -> Result<Taken> {
        let bytes: usize = pieces.iter().map(|piece| piece.as_ref().len()).sum();
        let (mut shown, mut records) = (Vec::new(), Vec::with_capacity(bytes + bytes / 8));
        for input in pieces.iter().map(|piece| Reader::new(piece.as_ref())) {
            self.take_piece(input, &mut shown, &mut records)?;
        }
        let (file, start) = (self.records.file.clone(), self.records.len);
        self.records.len += records.len() as u64;
        let syncs = self.records.len / SYNC_BYTES > start / SYNC_BYTES;
        let is_needed = !records.is_empty();
        let write = move || file.write_at(start, &records).and_then(|()| if syncs { file.sync() } else { Ok(()) });
        Ok(Taken { shown, write: is_needed.then(|| Job::new("write a copy", write)) })
    }

    fn take_piece(&mut self, mut input: Reader<'_>, shown: &mut Vec<Shown>, records: &mut Vec<u8>) -> Result<()> {
        while !input.is_empty() {
            match input.byte()? {
                RECORDS => self.take_records(&mut input, records)?,
                SHOWN => shown.push(self.shown(SpaceId(input.array()?))),
                kind @ (ENTRIES | CHANGED | SUMMARY) => self.take_of_type(kind, &mut input)?,
                _ => return Err(Error::Invalid("a copy has an item of an unknown kind")),
            }
        }
        Ok(())
    }

    fn take_of_type(&mut self, kind: u8, input: &mut Reader<'_>) -> Result<()> {
        let (space, ty) = read_type(input)?;
        if !self.spaces.contains(&space) {
            return Err(Error::Invalid("a copy has a space that was not asked for"));
        }
        let staged = self.types.entry(space).or_default().entry(ty).or_default();
        if kind == SUMMARY {
            (staged.trees, staged.hash) = (plausible(input.varint()?)?, SetHash::from_bytes(&input.array()?));
            return Ok(());
        }
        let bytes = counted(input)?;
        self.entries.file.write_at(self.entries.len, bytes)?;
        let span = Span { offset: self.entries.len, len: bytes.len(), checksum: xxh3_64(bytes) };
        if kind == ENTRIES { &mut staged.entries } else { &mut staged.changed }.push(span);
        self.entries.len += bytes.len() as u64;
        Ok(())
    }

    fn take_records(&mut self, input: &mut Reader<'_>, out: &mut Vec<u8>) -> Result<()> {
        if self.histories.is_empty() {
            let entry_bytes = 2 * size_of::<Digest>() as u64;
            let trees: u64 = self.types.values().flat_map(BTreeMap::values).map(|staged| staged.trees).sum();
            self.histories.reserve(trees.min(self.entries.len / entry_bytes) as usize);
        }
        while !input.is_empty() {
            let (from, previous) = (input.varint()?, input.varint()?.checked_sub(1));
            let (address, change, has_large_payload) = (counted(input)?, counted(input)?, input.byte()? != 0);
            let earlier = previous.map(|previous| self.histories.remove(&previous));
            let earlier = earlier.map(|it| it.ok_or(Error::Damaged("a copied history has a gap"))).transpose()?;
            let last = self.records.len + out.len() as u64;
            put_record(out, self.folder.salt, last, last, |out| {
                out.extend_from_slice(address);
                put_varint(out, earlier.map_or(0, |earlier| earlier.last + 1));
                out.extend_from_slice(change);
            });
            let end = self.records.len + out.len() as u64;
            let (created, length) = earlier.map_or((end, 1), |it| (it.created, it.length.saturating_add(1)));
            if self.histories.insert(from, Moved { created, last, last_bytes: (end - last) as u32, length }).is_some() {
                return Err(Error::Invalid("a copy has a record twice"));
            }
            self.payloads.extend(has_large_payload.then_some(last));
            let is_far = last >= self.landmarks.last().map_or(0, |(_, before)| *before) + LANDMARK_BYTES;
            let starts_batch = || address.first().is_some_and(|kind| !Ties::split(*kind).1.to_previous);
            self.landmarks.extend((is_far && starts_batch()).then_some((from, last)));
        }
        Ok(())
    }

    fn shown(&self, space: SpaceId) -> Shown {
        let types = || self.types.get(&space).into_iter().flatten();
        let digest = instep_model::space_digest(types().map(|(ty, staged)| (ty.clone(), staged.hash.digest())));
        Shown { space, digest, objects: types().filter(|(ty, _)| !ty.is_members()).map(|(_, it)| it.trees).sum() }
    }

    /// Passes a type's entries to `each`, as they were last sent, in order of id.
    pub(super) fn for_each_entry(&self, staged: &Staged, mut each: impl FnMut(Item) -> Result<()>) -> Result<()> {
        let mut changed = BTreeMap::new();
        self.read_spans(&staged.changed, |item| {
            let earlier = changed.remove(&item.id);
            changed.insert(item.id, item.after(earlier));
            Ok(())
        })?;
        let mut changed = changed.into_values().peekable();
        self.read_spans(&staged.entries, |item| {
            std::iter::from_fn(|| changed.next_if(|new| new.id < item.id)).try_for_each(&mut each)?;
            match changed.next_if(|new| new.id == item.id) {
                Some(new) => each(new.after(Some(item))),
                None => each(item),
            }
        })?;
        changed.try_for_each(each)
    }

    fn read_spans(&self, spans: &[Span], mut each: impl FnMut(Item) -> Result<()>) -> Result<()> {
        let mut bytes = Vec::new();
        for span in spans {
            bytes.resize(span.len, 0);
            self.entries.file.read_at(span.offset, &mut bytes)?;
            if xxh3_64(&bytes) != span.checksum {
                return Err(Error::Damaged("a copy's entries fail their checksum"));
            }
            let input = &mut Reader::new(&bytes);
            while !input.is_empty() {
                each(Item::decode(input)?)?;
            }
        }
        Ok(())
    }
}
