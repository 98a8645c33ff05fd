//! Taking in a copy's pieces: entries are set aside in one file, and records are sealed anew for another.
//!
//! Only giving each record its place, and finding that of the one before it, has to be done in order.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use instep_disk::File;
use instep_model::{
    SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};

use super::{
    DRAFTS, Item, Label, Part, Shown, Tally,
    draft::{Draft, Span},
    histories::{Histories, Moved},
    long::{LongHistories, TypeKey},
    packs::Packs,
    varint_bytes,
};
use crate::{
    Entry, Error, Listed, Offset, Result, Store,
    folder::Folder,
    index::TableId,
    locked,
    log::{COPIED_RECORDS, HEADER_BYTES, put_record},
    plausible,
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
    pub(super) tally: Tally,
    pub(super) types: BTreeMap<SpaceId, BTreeMap<TypeName, Staged>>,
    type_count: usize,
    pub(super) entries: Draft,
    /// Its length counts the records in the packs too.
    pub(super) records: Draft,
    pub(super) packs: Arc<Mutex<Packs>>,
    /// One for each table.
    pub(super) runs: Vec<Arc<dyn File>>,
    pub(super) histories: Histories,
    pub(super) long: LongHistories,
    /// The next record starts no earlier than this in the exporter's log.
    next_from: Offset,
    /// The records that have large payloads.
    pub(super) payloads: Vec<Offset>,
    /// The deletions among the records.
    pub(super) deletions: Vec<Listed>,
    /// The spaces in which types have been deleted meanwhile.
    pub(super) with_remains: BTreeSet<SpaceId>,
    /// See [`super::Installed::landmarks`].
    pub(super) landmarks: Vec<(Offset, Offset)>,
}

/// What has come of one type.
#[derive(Debug, Default)]
pub(super) struct Staged {
    pub key: TypeKey,
    pub entries: Vec<Span>,
    pub changed: Vec<Span>,
}

/// What a piece came to.
#[derive(Debug, Default)]
pub struct Taken {
    /// In order.
    pub shown: Vec<Shown>,
    /// They may be written beside later calls, and have to be before [`Store::build`].
    pub records: Option<Records>,
}

/// The first records of one piece, which have their places. Any others have gone into a pack.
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

fn put_body(out: &mut Vec<u8>, address: &[u8], link: u64, change: &[u8]) {
    out.extend_from_slice(address);
    put_varint(out, link);
    out.extend_from_slice(change);
}

impl Records {
    /// Seals and writes them.
    pub fn write(self) -> io::Result<()> {
        let Self { file, salt, range, sent, links } = self;
        let mut out = Vec::with_capacity((range.end - range.start) as usize);
        for ((_, address, change), link) in records_in(&sent).into_iter().flatten().flatten().zip(links) {
            let offset = range.start + out.len() as u64;
            put_record(&mut out, salt, offset, offset, |out| put_body(out, address, link, change));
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
        Ok(Import {
            folder: self.index.folder.clone(),
            dir: format!("{DRAFTS}/{number}"),
            spaces,
            tally: Tally::default(),
            types: BTreeMap::new(),
            type_count: 0,
            runs: runs.collect::<io::Result<_>>()?,
            entries: Draft { file: create("entries")?, len: 0 },
            records: Draft { file: create(COPIED_RECORDS)?, len: 0 },
            packs: Arc::new(Mutex::new(Packs::new(&self.index.folder, format!("{DRAFTS}/{number}")))),
            histories: Histories::default(),
            long: LongHistories::default(),
            next_from: 0,
            payloads: Vec::new(),
            deletions: Vec::new(),
            with_remains: BTreeSet::new(),
            landmarks: Vec::new(),
        })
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
        let mut taken = Taken::default();
        for part in Part::all_in(piece) {
            let part = part?;
            taken.shown.extend(self.tally.add(&part)?);
            match part {
                Part::Records(sent) => taken.records = Some(self.place_records(piece.slice_ref(sent))?),
                Part::Entries { space, ty, items } => {
                    let span = self.entries.append(items)?;
                    self.staged_mut(space, ty)?.entries.push(span);
                }
                Part::Changed { space, ty, items } => {
                    let span = self.entries.append(items)?;
                    self.staged_mut(space, ty)?.changed.push(span);
                }
                Part::Long { space, ty, ids } => {
                    let key = self.staged_mut(space, ty)?.key;
                    for id in ids.as_chunks().0 {
                        self.long.expect(key, TreeId(*id));
                    }
                }
                Part::Summary { space, ty, .. } => _ = self.staged_mut(space, ty)?,
                Part::Deleted { space, ty } => {
                    self.types.entry(space).and_modify(|types| _ = types.remove(&ty));
                    self.with_remains.insert(space);
                }
                Part::Shown(_) => {}
            }
        }
        Ok(taken)
    }

    fn staged_mut(&mut self, space: SpaceId, ty: TypeName) -> Result<&mut Staged> {
        if !self.spaces.contains(&space) {
            return Err(Error::Invalid("a copy has a space that was not asked for"));
        }
        Ok(self.types.entry(space).or_default().entry(ty).or_insert_with(|| {
            self.type_count += 1;
            Staged { key: self.type_count, ..Staged::default() }
        }))
    }

    fn place_records(&mut self, sent: Bytes) -> Result<Records> {
        let (mut range, mut links, packs) = (self.records.len..self.records.len, Vec::new(), self.packs.clone());
        let mut packs = locked(&packs);
        packs.review(&self.folder, self.records.len);
        for record in records_in(&sent)? {
            let (record @ (label, address, change), offset) = (record?, self.records.len);
            let link = self.place(record)?;
            if packs.takes(offset, label.starts_batch)? {
                let mut body = Vec::with_capacity((self.records.len - offset) as usize);
                put_body(&mut body, address, link, change);
                packs.add(offset, body);
            } else {
                links.push(link);
                range.end = self.records.len;
            }
        }
        self.long.spill_if_full(&self.folder, &mut self.entries)?;
        let (file, salt) = (self.records.file.clone(), self.folder.salt);
        Ok(Records { file, salt, range, sent, links })
    }

    /// Gives a record the next place in the file, and returns its link.
    fn place(&mut self, (label, address, change): Sent<'_>) -> Result<u64> {
        let Label { from, previous, starts_batch, is_extension, has_large_payload, .. } = label;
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
        if is_extension {
            let unlinked = [address, &[0], change].concat();
            if let Entry::Change(logged, body) = Entry::decode(&unlinked, 0, last, self.records.len)? {
                self.deletions.extend(Listed::of(&logged, &body));
            }
        }
        let is_far = last >= self.landmarks.last().map_or(0, |(_, before)| *before) + LANDMARK_BYTES;
        self.landmarks.extend((is_far && starts_batch).then_some((from, last)));
        Ok(link)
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
            for item in Item::all_in(&bytes)? {
                each(item)?;
            }
        }
        Ok(())
    }
}
