//! Taking in a copy's pieces: entries are set aside in one file, and records are sealed anew for another.
//!
//! Only giving each record its place, and finding that of the one before it, has to be done in order.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use instep_disk::File;
use instep_model::{
    Digest, SetHash, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};

use super::{
    CHANGED, DRAFTS, ENTRIES, Item, LONG, Label, RECORDS, SHOWN, SUMMARY,
    draft::{Draft, Expendable, Span},
    histories::{Histories, Moved},
    long::{LongHistories, TypeKey},
    varint_bytes,
};
use crate::{
    Error, Offset, Result, Store,
    folder::Folder,
    index::{TableId, counted},
    log::{HEADER_BYTES, put_record},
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
    /// `None` if it is of heads alone, whose spaces are named as it goes.
    spaces: Option<BTreeSet<SpaceId>>,
    pub(super) types: BTreeMap<SpaceId, BTreeMap<TypeName, Staged>>,
    type_count: usize,
    pub(super) entries: Draft,
    pub(super) records: Draft,
    /// One for each table.
    pub(super) runs: Vec<Arc<dyn File>>,
    pub(super) histories: Histories,
    pub(super) long: LongHistories,
    /// The next record starts no earlier than this in the exporter's log.
    next_from: Offset,
    /// The records that have large payloads.
    pub(super) payloads: Vec<Offset>,
    /// See [`super::Installed::landmarks`].
    pub(super) landmarks: Vec<(Offset, Offset)>,
}

/// What has come of one type.
#[derive(Debug, Default)]
pub(super) struct Staged {
    pub key: TypeKey,
    pub entries: Vec<Span>,
    pub changed: Vec<Span>,
    pub trees: u64,
    pub hash: SetHash,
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

/// What a piece came to.
#[derive(Debug, Default)]
pub struct Taken {
    /// In order.
    pub shown: Vec<Shown>,
    /// They may be written beside later calls, and have to be before [`Store::build`].
    pub records: Option<Records>,
}

/// The records of one piece, which have their places.
#[derive(Debug)]
pub struct Records {
    file: Arc<dyn File>,
    salt: u64,
    range: std::ops::Range<Offset>,
    sent: Bytes,
    /// For each, where the one before it in its history starts, plus 1, or else 0.
    links: Vec<u64>,
}

/// A record's label, and its bytes before and after the pointer to the one before it.
type Sent<'a> = (Label, &'a [u8], &'a [u8]);

fn records_in(piece: &[u8]) -> Result<impl Iterator<Item = Result<Sent<'_>, Malformed>>, Malformed> {
    let parts = piece.split_last_chunk().and_then(|(rest, len)| {
        rest.len().checked_sub(u32::from_le_bytes(*len) as usize).map(|bodies_bytes| rest.split_at(bodies_bytes))
    });
    let (bodies, labels) = parts.ok_or(Malformed("a piece is shorter than its labels"))?;
    let (mut bodies, mut labels) = (Reader::new(bodies), Reader::new(labels));
    Ok(std::iter::from_fn(move || {
        (!labels.is_empty()).then(|| {
            let label = Label::decode(&mut labels)?;
            Ok((label, bodies.slice(label.address_bytes)?, bodies.slice(label.change_bytes)?))
        })
    }))
}

impl Records {
    /// Seals and writes them.
    pub fn write(self) -> io::Result<()> {
        let Self { file, salt, range, sent, links } = self;
        let mut out = Vec::with_capacity((range.end - range.start) as usize);
        for ((_, address, change), link) in records_in(&sent).into_iter().flatten().flatten().zip(links) {
            let offset = range.start + out.len() as u64;
            put_record(&mut out, salt, offset, offset, |out| {
                out.extend_from_slice(address);
                put_varint(out, link);
                out.extend_from_slice(change);
            });
        }
        assert_eq!(range.start + out.len() as u64, range.end, "later records have been placed after these");
        file.write_at(range.start, &out)?;
        if range.end / SYNC_BYTES > range.start / SYNC_BYTES { file.sync() } else { Ok(()) }
    }
}

impl Store {
    /// Makes the files for a copy of `spaces`. No other copy since opening has had this `number`.
    pub fn import(&self, number: u64, spaces: BTreeSet<SpaceId>) -> Result<Import> {
        let create = |name: &str| self.index.folder.disk.create(&format!("{DRAFTS}/{number}/{name}"));
        let runs = TableId::ALL.iter().map(|table| create(&format!("run-{}", *table as u8)));
        let (runs, entries, records) = (runs.collect::<io::Result<_>>()?, create("entries")?, create("records")?);
        Ok(self.import_into(number, Some(spaces), [entries, records], runs))
    }

    /// [`Store::import`] for what [`Store::export_heads`] gives. It is never built. A digest must not wait for room, so
    /// the entries that the disk does not take are left out.
    pub fn import_heads(&self, number: u64) -> Import {
        let disk = &self.index.folder.disk;
        let entries = (disk.room().spare_bytes() > 0).then(|| disk.create(&format!("{DRAFTS}/{number}/entries")));
        let files = [entries.and_then(io::Result::ok), None].map(|file| Arc::new(Expendable(file)) as _);
        self.import_into(number, None, files, Vec::new())
    }

    fn import_into(
        &self,
        number: u64,
        spaces: Option<BTreeSet<SpaceId>>,
        files: [Arc<dyn File>; 2],
        runs: Vec<Arc<dyn File>>,
    ) -> Import {
        let (folder, dir) = (self.index.folder.clone(), format!("{DRAFTS}/{number}"));
        let [entries, records] = files.map(|file| Draft { file, len: 0 });
        let (types, type_count, histories, long, next_from, payloads, landmarks) = Default::default();
        Import {
            folder,
            dir,
            spaces,
            types,
            type_count,
            entries,
            records,
            runs,
            histories,
            long,
            next_from,
            payloads,
            landmarks,
        }
    }

    /// Deletes what is left of a copy. Its bytes are freed once no job has its files open.
    pub fn forget_import(&self, number: u64) {
        // Opening deletes what this fails to.
        self.index.folder.disk.remove_dir(&format!("{DRAFTS}/{number}")).ok();
    }
}

impl Import {
    /// Takes the next piece, without its mark. After an error the copy is of no use.
    pub fn take(&mut self, piece: &Bytes) -> Result<Taken> {
        let (input, mut taken) = (&mut Reader::new(piece), Taken::default());
        while !input.is_empty() {
            match input.byte()? {
                RECORDS => {
                    taken.records = Some(self.place_records(piece.slice_ref(input.rest()))?);
                    break;
                }
                SHOWN => taken.shown.push(self.shown(SpaceId(input.array()?))),
                kind @ (ENTRIES | CHANGED | SUMMARY | LONG) => self.take_of_type(kind, input)?,
                _ => return Err(Error::Invalid("a copy has an item of an unknown kind")),
            }
        }
        Ok(taken)
    }

    fn take_of_type(&mut self, kind: u8, input: &mut Reader<'_>) -> Result<()> {
        let (space, ty) = read_type(input)?;
        if self.spaces.as_ref().is_some_and(|spaces| !spaces.contains(&space)) {
            return Err(Error::Invalid("a copy has a space that was not asked for"));
        }
        let staged = self.types.entry(space).or_default().entry(ty).or_insert_with(|| {
            self.type_count += 1;
            Staged { key: self.type_count, ..Staged::default() }
        });
        match kind {
            SUMMARY => {
                (staged.trees, staged.hash) = (plausible(input.varint()?)?, SetHash::from_bytes(&input.array()?))
            }
            LONG => counted(input)?.as_chunks().0.iter().for_each(|id| self.long.expect(staged.key, TreeId(*id))),
            ENTRIES => staged.entries.push(self.entries.append(counted(input)?)?),
            _ => staged.changed.push(self.entries.append(counted(input)?)?),
        }
        Ok(())
    }

    fn place_records(&mut self, sent: Bytes) -> Result<Records> {
        let start = self.records.len;
        let links = records_in(&sent)?.map(|record| self.place(record?)).collect::<Result<_>>()?;
        self.long.spill_if_full(&self.folder, &mut self.entries)?;
        let (file, salt) = (self.records.file.clone(), self.folder.salt);
        Ok(Records { file, salt, range: start..self.records.len, sent, links })
    }

    /// Gives a record the next place in the file, and returns its link.
    fn place(&mut self, (label, address, change): Sent<'_>) -> Result<u64> {
        let Label { from, previous, starts_batch, has_large_payload, .. } = label;
        if plausible(from)? < self.next_from {
            return Err(Error::Invalid("a copy's records are out of order"));
        }
        self.next_from = from + 1;
        let earlier = previous.map(|previous| self.histories.remove(previous));
        let earlier = earlier.map(|it| it.ok_or(Error::Damaged("a copied history has a gap"))).transpose()?;
        let (last, link) = (self.records.len, earlier.map_or(0, |earlier| earlier.last + 1));
        let last_bytes = (HEADER_BYTES + address.len() + varint_bytes(link) + change.len()) as u32;
        self.records.len += u64::from(last_bytes);
        let (created, length) = earlier.map_or((self.records.len, 1), |it| (it.created, it.length.saturating_add(1)));
        self.histories.insert(from, Moved { created, last, last_bytes, length });
        if earlier.is_none() {
            self.long.begin(&self.folder, created, address)?;
        }
        self.long.add(&self.folder, created, last, change)?;
        self.payloads.extend(has_large_payload.then_some(last));
        let is_far = last >= self.landmarks.last().map_or(0, |(_, before)| *before) + LANDMARK_BYTES;
        self.landmarks.extend((is_far && starts_batch).then_some((from, last)));
        Ok(link)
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
            bytes.clear();
            self.entries.read(span, &mut bytes)?;
            let input = &mut Reader::new(&bytes);
            while !input.is_empty() {
                each(Item::decode(input)?)?;
            }
        }
        Ok(())
    }
}
