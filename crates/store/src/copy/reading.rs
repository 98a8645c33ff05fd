//! What the jobs of an export do: they turn slices of the index, and parts of the log, into pieces.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use instep_model::{
    Body, Kind, Prefix, SpaceId, TypeName,
    codec::{Malformed, Reader, put_varint},
    limits,
};

use super::{ENTRIES, Item, LONG, Label, Mark, RECORDS, varint_bytes};
use crate::{
    DurableLog, Entry, Error, Offset, Result, RootRange, Stub, StubRange, Ties,
    index::put_counted,
    log::{HEADER_BYTES, Log, NodeFiles},
    record::{Address, CHANGE, Link, put_type},
    scan::{Scanned, State},
};

/// About how long a piece is. With its last item it mostly stays within what a link reserves for a frame.
const PIECE_BYTES: usize = 224 << 10;

/// What all jobs of one export share.
#[derive(Debug)]
pub(super) struct Reading {
    pub mark: Mark,
    pub tag: u64,
    /// Each space, and the offset up to which its records are dead.
    pub floors: BTreeMap<SpaceId, Offset>,
    /// The index had all records before this when the export began.
    pub began: Offset,
    /// The length from which a history is indexed.
    pub long_history: u64,
    /// If only heads are read: those of the trees that have changed after this.
    pub heads_since: Option<Offset>,
}

/// A part of one type's index, from this prefix on.
pub(super) type Slice = (SpaceId, TypeName, Prefix, StubRange, RootRange);

/// What one job has read.
pub(super) struct Pieces {
    mark: Mark,
    done: Vec<Bytes>,
    open: Vec<u8>,
    /// Those of the records in `open`.
    labels: Vec<u8>,
    /// The last records of the histories that the entries name, or all records of those that were walked.
    pub offsets: Vec<Offset>,
    /// How many changes those entries count.
    pub changes: u64,
    /// The changes that have large payloads.
    pub payloads: Vec<Entry>,
}

impl std::fmt::Debug for Pieces {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} pieces", self.done.len())
    }
}

impl Pieces {
    pub fn new(mark: Mark) -> Self {
        let (done, open, labels, offsets, payloads) = Default::default();
        Self { mark, done, open, labels, offsets, changes: 0, payloads }
    }

    /// The piece to which the next item goes. One that is new begins with `start`.
    pub fn out(&mut self, start: &[u8]) -> &mut Vec<u8> {
        if self.open.len() + self.labels.len() >= PIECE_BYTES {
            self.close();
            self.open.reserve_exact(PIECE_BYTES + (32 << 10));
        }
        if self.open.is_empty() {
            self.open.extend_from_slice(&self.mark);
            self.open.extend_from_slice(start);
        }
        &mut self.open
    }

    pub fn put_entries(
        &mut self,
        kind: u8,
        (space, ty): (SpaceId, &TypeName),
        items: impl Iterator<Item = Result<Item>>,
    ) -> Result<()> {
        let (mut items, mut bytes) = (items.peekable(), Vec::new());
        while let Some(item) = items.next() {
            item?.encode(&mut bytes);
            if bytes.len() >= PIECE_BYTES || items.peek().is_none() {
                self.put_of_type(kind, (space, ty), &bytes);
                bytes.clear();
            }
        }
        Ok(())
    }

    fn put_of_type(&mut self, kind: u8, (space, ty): (SpaceId, &TypeName), bytes: &[u8]) {
        let out = self.out(&[]);
        out.push(kind);
        put_type(out, space, ty);
        put_counted(out, bytes);
    }

    fn close(&mut self) {
        if !self.labels.is_empty() {
            let len = self.labels.len() as u32;
            self.open.append(&mut self.labels);
            self.open.extend_from_slice(&len.to_le_bytes());
        }
        self.done.extend((!self.open.is_empty()).then(|| std::mem::take(&mut self.open).into()));
    }

    pub fn finish(mut self) -> impl Iterator<Item = Bytes> {
        self.close();
        self.done.into_iter()
    }
}

/// A record of a change, cut at the fields that a copy replaces.
struct Parts<'a> {
    kind: u8,
    address: &'a [u8],
    previous: Option<Offset>,
    change: &'a [u8],
    has_large_payload: bool,
    is_extension: bool,
}

impl<'a> Parts<'a> {
    /// `None` unless its address is `wanted`.
    fn of(body: &'a [u8], origin: Offset, wanted: impl FnOnce(&Address) -> bool) -> Result<Option<Self>, Malformed> {
        let (input, tagged) = (&mut Reader::new(body), &mut Reader::new(body));
        let address = Address::read(input)?;
        if !wanted(&address) {
            return Ok(None);
        }
        let (kind, _tag, mut linked) = (tagged.byte()?, tagged.varint()?, input.clone());
        let address = &tagged.rest()[..tagged.rest().len() - input.rest().len()];
        let (_previous, link) = (linked.varint()?, Link::read(input, origin)?);
        let (_time, len_and_kind) = (input.varint()?, input.varint()?);
        let has_large_payload = len_and_kind >> 2 > limits::INLINE_PAYLOAD_BYTES as u64;
        let is_extension = Body::decode_kind(len_and_kind, input)?.0 == Kind::Extension;
        Ok(Some(Self {
            kind,
            address,
            previous: link.previous,
            change: linked.rest(),
            has_large_payload,
            is_extension,
        }))
    }
}

/// Whether a record's `body` is that of a change whose payload is a file.
pub fn has_large_payload(body: &[u8]) -> bool {
    Parts::of(body, 0, |_| true).is_ok_and(|parts| parts.is_some_and(|parts| parts.has_large_payload))
}

impl Reading {
    pub fn read_index(&self, slices: Vec<Slice>) -> Result<Pieces> {
        let (mut pieces, mut offsets, mut changes) = (Pieces::new(self.mark), Vec::new(), 0u64);
        for (space, ty, first, stubs, roots) in slices {
            if let Some(since) = self.heads_since {
                let missed = stubs.scan(first).filter(|stub| stub.as_ref().map_or(true, |stub| stub.changed > since));
                let item = |stub: Stub| Item { id: stub.id, heads: stub.known, last: 0, root: None };
                pieces.put_entries(ENTRIES, (space, &ty), missed.map(|stub| stub.map(item)))?;
                continue;
            }
            let (mut roots, mut long) = (roots.seeker(), Vec::new());
            let items = stubs.scan(first).map(|stub| {
                let stub = stub?;
                let (root, last) =
                    (roots.root(stub.id)?, stub.held.last.ok_or(Error::Damaged("a tree has no history"))?);
                offsets.push(last);
                changes = changes.saturating_add(stub.held.length);
                if stub.held.length >= self.long_history {
                    long.extend_from_slice(&stub.id.0);
                }
                Ok(Item { id: stub.id, heads: stub.known, last, root: Some((root.author, root.nonce)) })
            });
            pieces.put_entries(ENTRIES, (space, &ty), items)?;
            if !long.is_empty() {
                pieces.put_of_type(LONG, (space, &ty), &long);
            }
        }
        Ok(Pieces { offsets, changes, ..pieces })
    }

    /// Finds the records that the histories had when the export began. Each is given by its last.
    pub fn list_histories(&self, log: &Log<NodeFiles>, lasts: &[Offset]) -> Result<Pieces> {
        let (mut pieces, log) = (Pieces::new(self.mark), log.view());
        for &last in lasts {
            let mut next = Some(last);
            while let Some(offset) = next {
                pieces.offsets.extend((offset < self.began).then_some(offset));
                let record = log.record(offset)?;
                next = Parts::of(&record[HEADER_BYTES..], log.origin(offset), |_| true)?.and_then(|it| it.previous);
                if next.is_some_and(|previous| previous >= offset) {
                    return Err(Error::Damaged("a history leads forwards"));
                }
            }
        }
        Ok(pieces)
    }

    /// Adds a record, if it is part of the copy. A space with no cut goes on beyond it.
    fn put_record(
        &self,
        pieces: &mut Pieces,
        cuts: &BTreeMap<SpaceId, Offset>,
        at: (Offset, Offset),
        body: &[u8],
        ties: Ties,
    ) {
        let ((offset, origin), end) = (at, at.0 + (HEADER_BYTES + body.len()) as u64);
        let is_wanted = |Address { kind, space, .. }: &Address| {
            *kind == CHANGE
                && self.floors.get(space).is_some_and(|floor| end > *floor)
                && cuts.get(space).is_none_or(|cut| end <= *cut)
        };
        let Ok(Some(parts)) = Parts::of(body, origin, is_wanted) else { return };
        if parts.has_large_payload && offset < self.began {
            pieces.payloads.extend(Entry::decode(body, origin, offset, end));
        }
        let out = pieces.out(&[RECORDS]);
        out.push(ties.replace_in(parts.kind));
        put_varint(out, self.tag);
        out.extend_from_slice(parts.address);
        out.extend_from_slice(parts.change);
        let label = Label {
            from: offset,
            previous: parts.previous,
            address_bytes: 1 + varint_bytes(self.tag) + parts.address.len(),
            change_bytes: parts.change.len(),
            starts_batch: !ties.to_previous,
            is_extension: parts.is_extension,
            has_large_payload: parts.has_large_payload,
        };
        label.encode(&mut pieces.labels);
    }

    /// Reads single records. Those of spaces that have deletions are never listed, since only a scan mends their batches.
    pub fn read_listed(&self, log: &Log<NodeFiles>, offsets: &[Offset]) -> Result<Pieces> {
        let (mut pieces, log) = (Pieces::new(self.mark), log.view());
        for &offset in offsets {
            let record = match log.record(offset) {
                // It has been deleted since it was listed.
                Err(Error::Invalid(_)) => continue,
                record => record?,
            };
            let body = &record[HEADER_BYTES..];
            self.put_record(&mut pieces, &BTreeMap::new(), (offset, log.origin(offset)), body, Ties::split(body[0]).1);
        }
        Ok(pieces)
    }

    /// Reads the records that start in `range`. The end of one that starts earlier looks like damage, and is passed over.
    pub fn read_range(
        &self,
        log: &DurableLog,
        range: Range<Offset>,
        cuts: &BTreeMap<SpaceId, Offset>,
    ) -> Result<Pieces> {
        let (mut pieces, mut records) = (Pieces::new(self.mark), log.scan(&range));
        while let Some(Scanned { frame, state }) = records.next()?.filter(|it| it.frame.offset < range.end) {
            if let State::Live { body, ties } = state {
                self.put_record(&mut pieces, cuts, (frame.offset, frame.origin), body, ties);
            }
        }
        Ok(pieces)
    }
}
