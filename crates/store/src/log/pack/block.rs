//! One block of a pack: some records in the log's order, compressed so that it can be read alone.
//!
//! It has three sections. *Numbers* and *payloads* are compressed apart, since they have nothing in common. Signatures and
//! ids do not shrink, and are *plain*. Names that recur, such as spaces and authors, are there once and then go by number.

use std::{cell::RefCell, ops::Range};

use foldhash::HashMap;
use instep_model::codec::{Malformed, Reader, put_varint};
use zstd::bulk::{Compressor, Decompressor};

use super::change::{Fields, ID_BYTES, SIGNATURE_BYTES, payload_len};
use crate::{Bounds, Offset, log::HEADER_BYTES};

/// More than any section takes: a block closes once it is full, and the longest record is a note of 16 MiB.
const SECTION_BYTES: u64 = 32 << 20;

/// How a record is stored, in the low bit of its first number.
const AS_IT_IS: u64 = 0;
const IN_FIELDS: u64 = 1;

thread_local! {
    /// Making one takes longer than inflating a block.
    static INFLATER: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A block that is being filled.
#[derive(Default)]
pub struct BlockWriter {
    deflater: Compressor<'static>,
    /// What the offsets in its records count from.
    origin: Offset,
    range: Range<Offset>,
    numbers: Vec<u8>,
    plain: Vec<u8>,
    payloads: Vec<u8>,
    names: HashMap<Box<[u8]>, u64>,
    time_ms: u64,
    /// The length of its records in the log.
    live_bytes: usize,
    rebuilt: Vec<u8>,
}

impl BlockWriter {
    pub fn new(start: Offset, origin: Offset) -> Self {
        Self { origin, range: start..start, ..Self::default() }
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// Where its last record ends.
    pub fn end(&self) -> Offset {
        self.range.end
    }

    /// Adds the record at `offset`. Whatever lies between the last and this one is omitted.
    pub fn push(&mut self, offset: Offset, body: &[u8]) {
        self.rebuilt.clear();
        let own = offset - self.origin + 1;
        let is_exact =
            |it: &Fields<'_>| it.previous < own && it.write(&mut self.rebuilt).is_ok() && self.rebuilt == body;
        let fields = Fields::of(body).ok().filter(is_exact);
        let gap = offset - self.range.end;
        put_varint(&mut self.numbers, gap << 1 | if fields.is_some() { IN_FIELDS } else { AS_IT_IS });
        match fields {
            Some(fields) => self.put_fields(own, &fields),
            None => {
                put_varint(&mut self.numbers, body.len() as u64);
                self.payloads.extend_from_slice(body);
            }
        }
        self.range.end = offset + (HEADER_BYTES + body.len()) as u64;
        self.live_bytes += HEADER_BYTES + body.len();
    }

    /// `own` is what a later record's `previous` would be if it named this one.
    fn put_fields(&mut self, own: u64, fields: &Fields<'_>) {
        for name in [fields.lead, fields.space, fields.ty, fields.heads, fields.author] {
            self.put_name(name);
        }
        if !fields.is_first() {
            self.put_name(fields.tree);
            put_varint(&mut self.numbers, (fields.parents.len() / ID_BYTES) as u64);
            self.plain.extend_from_slice(fields.parents);
        }
        put_varint(&mut self.numbers, if fields.previous == 0 { 0 } else { own - fields.previous });
        let step = fields.time_ms.wrapping_sub(self.time_ms) as i64;
        self.time_ms = fields.time_ms;
        put_varint(&mut self.numbers, (step << 1 ^ step >> 63) as u64);
        put_varint(&mut self.numbers, fields.form.len() as u64);
        self.numbers.extend_from_slice(fields.form);
        self.plain.extend_from_slice(fields.signature);
        self.payloads.extend_from_slice(fields.payload);
    }

    /// Writes a name's number, counted from 1, or else 0, its length and the name.
    fn put_name(&mut self, name: &[u8]) {
        if let Some(number) = self.names.get(name) {
            return put_varint(&mut self.numbers, *number);
        }
        self.names.insert(name.into(), self.names.len() as u64 + 1);
        self.numbers.push(0);
        put_varint(&mut self.numbers, name.len() as u64);
        self.plain.extend_from_slice(name);
    }

    /// Appends the block, which stands for all up to `end`, and begins the next there.
    pub fn finish(&mut self, end: Offset, out: &mut Vec<u8>) {
        put_varint(out, self.range.start - self.origin);
        put_varint(out, end - self.range.start);
        put_section(out, &self.plain, None);
        for section in [&self.numbers, &self.payloads] {
            put_section(out, section, self.deflater.compress(section).ok().as_deref());
        }
        for section in [&mut self.plain, &mut self.numbers, &mut self.payloads] {
            section.clear();
        }
        self.names.clear();
        self.range = end..end;
        self.time_ms = 0;
        self.live_bytes = 0;
    }
}

/// Writes the full length and the stored one, which is less only for a zstd frame, and then what is stored.
fn put_section(out: &mut Vec<u8>, bytes: &[u8], deflated: Option<&[u8]>) {
    let stored = deflated.filter(|deflated| deflated.len() < bytes.len()).unwrap_or(bytes);
    put_varint(out, bytes.len() as u64);
    put_varint(out, stored.len() as u64);
    out.extend_from_slice(stored);
}

/// A section's full length, and what is stored of it.
fn stored_section<'a>(input: &mut Reader<'a>) -> Result<(usize, &'a [u8]), Malformed> {
    let len = Some(input.varint()?).filter(|len| *len <= SECTION_BYTES).ok_or(Malformed("a section is too long"))?;
    let stored_len = input.count(1)?;
    Ok((len as usize, input.slice(stored_len)?))
}

fn read_section(input: &mut Reader<'_>) -> Result<Vec<u8>, Malformed> {
    let (len, stored) = stored_section(input)?;
    if stored.len() == len {
        return Ok(stored.to_vec());
    }
    let inflated = INFLATER.with_borrow_mut(|inflater| inflater.decompress(stored, len));
    inflated.ok().filter(|bytes| bytes.len() == len).ok_or(Malformed("a section does not inflate"))
}

fn read_range(input: &mut Reader<'_>, origin: Offset) -> Result<Range<Offset>, Malformed> {
    let start = origin.saturating_add(input.varint()?);
    Ok(start..start.saturating_add(input.varint()?))
}

/// The offsets that the block at the start of `bytes` claims to stand for, and its length.
pub fn peek(bytes: &[u8], origin: Offset) -> Result<(Range<Offset>, usize), Malformed> {
    let input = &mut Reader::new(bytes);
    let range = read_range(input, origin)?;
    for _ in 0..3 {
        stored_section(input)?;
    }
    Ok((range, bytes.len() - input.rest().len()))
}

/// Where a record starts in each section, and what else it takes to read it alone.
#[derive(Debug, Clone, Default)]
struct Item {
    range: Range<Offset>,
    numbers: usize,
    plain: usize,
    payloads: usize,
    /// How many names come before it.
    names: usize,
    /// That of the change before it.
    time_ms: u64,
}

/// A block, inflated. Its records are put together one at a time, since each takes a hash.
#[derive(Debug)]
pub struct Block {
    pub range: Range<Offset>,
    origin: Offset,
    numbers: Vec<u8>,
    plain: Vec<u8>,
    payloads: Vec<u8>,
    /// Where each is in `plain`.
    names: Vec<Range<usize>>,
    items: Vec<Item>,
}

enum Stored<'a> {
    AsItIs(&'a [u8]),
    InFields(Fields<'a>),
}

/// What a block has at an offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unpacked {
    Record,
    /// Omitted records.
    Gap,
    /// The rest of a record that starts earlier.
    Remainder,
}

/// A read of a block's sections, from one record on.
struct Cursor<'a, 'b> {
    block: &'a Block,
    numbers: Reader<'a>,
    plain: Reader<'a>,
    payloads: Reader<'a>,
    time_ms: u64,
    /// The names that come before that record, and those that this read has met.
    earlier_names: &'a [Range<usize>],
    names: &'b mut Vec<Range<usize>>,
}

impl<'a, 'b> Cursor<'a, 'b> {
    fn new(block: &'a Block, at: &Item, names: &'b mut Vec<Range<usize>>) -> Self {
        Self {
            block,
            numbers: Reader::new(&block.numbers[at.numbers..]),
            plain: Reader::new(&block.plain[at.plain..]),
            payloads: Reader::new(&block.payloads[at.payloads..]),
            time_ms: at.time_ms,
            earlier_names: &block.names[..at.names],
            names,
        }
    }

    fn len(&mut self) -> Result<usize, Malformed> {
        Ok(self.numbers.varint()?.min(SECTION_BYTES + 1) as usize)
    }

    fn name(&mut self) -> Result<&'a [u8], Malformed> {
        let Some(number) = self.len()?.checked_sub(1) else {
            let (start, len) = (self.block.plain.len() - self.plain.rest().len(), self.len()?);
            self.names.push(start..start + len);
            return self.plain.slice(len);
        };
        let name = self.earlier_names.get(number).or_else(|| self.names.get(number - self.earlier_names.len()));
        Ok(&self.block.plain[name.ok_or(Malformed("unknown name"))?.clone()])
    }

    /// The next record's offset, given where the last has ended, and how it is stored.
    fn record(&mut self, last_end: Offset) -> Result<(Offset, Stored<'a>), Malformed> {
        let first = self.numbers.varint()?;
        let offset = last_end.saturating_add(first >> 1);
        if offset >= self.block.range.end {
            return Err(Malformed("a record lies beyond its block"));
        } else if first & 1 == AS_IT_IS {
            let len = self.len()?.max(1);
            return Ok((offset, Stored::AsItIs(self.payloads.slice(len)?)));
        }
        let (lead, space, ty, heads, author) = (self.name()?, self.name()?, self.name()?, self.name()?, self.name()?);
        let mut fields = Fields { lead, space, ty, heads, author, ..Fields::default() };
        if !fields.is_first() {
            fields.tree = self.name()?;
            let parents = self.len()?;
            fields.parents = self.plain.slice(parents * ID_BYTES)?;
        }
        fields.previous = match self.numbers.varint()? {
            0 => 0,
            distance => (offset - self.block.origin + 1).saturating_sub(distance),
        };
        let step = self.numbers.varint()?;
        self.time_ms = self.time_ms.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        fields.time_ms = self.time_ms;
        let form_len = self.len()?;
        fields.form = self.numbers.slice(form_len)?;
        fields.signature = self.plain.slice(SIGNATURE_BYTES)?;
        fields.payload = self.payloads.slice(payload_len(fields.form)?)?;
        Ok((offset, Stored::InFields(fields)))
    }

    /// Where the next record starts in each section.
    fn item(&self) -> Item {
        Item {
            range: 0..0,
            numbers: self.block.numbers.len() - self.numbers.rest().len(),
            plain: self.block.plain.len() - self.plain.rest().len(),
            payloads: self.block.payloads.len() - self.payloads.rest().len(),
            names: self.names.len(),
            time_ms: self.time_ms,
        }
    }
}

impl Block {
    /// Inflates the block that is to stand for `range`, whose offsets count from an `origin` that is not beyond it.
    pub fn read(bytes: &[u8], range: Range<Offset>, origin: Offset) -> Result<Self, Malformed> {
        Self::read_with(bytes, range, origin, read_section)
    }

    fn read_with(
        bytes: &[u8],
        range: Range<Offset>,
        origin: Offset,
        read_payloads: fn(&mut Reader<'_>) -> Result<Vec<u8>, Malformed>,
    ) -> Result<Self, Malformed> {
        let input = &mut Reader::new(bytes);
        if read_range(input, origin)? != range {
            return Err(Malformed("a block is in another's place"));
        }
        let (plain, numbers, payloads) = (read_section(input)?, read_section(input)?, read_payloads(input)?);
        let block = Self { range, origin, numbers, plain, payloads, names: Vec::new(), items: Vec::new() };
        let (mut names, mut items, mut end) = (Vec::new(), Vec::new(), block.range.start);
        let mut cursor = Cursor::new(&block, &Item::default(), &mut names);
        while !cursor.numbers.is_empty() {
            let item = cursor.item();
            let (offset, stored) = cursor.record(end)?;
            let body_len = match stored {
                Stored::AsItIs(body) => body.len(),
                Stored::InFields(fields) => fields.len(),
            };
            end = offset + (HEADER_BYTES + body_len) as u64;
            items.push(Item { range: offset..end, ..item });
        }
        if end > block.range.end {
            return Err(Malformed("a record lies beyond its block"));
        }
        Ok(Self { names, items, ..block })
    }

    /// The end of the record that `offset` is inside of, or else `offset`.
    pub fn record_from(&self, offset: Offset) -> Offset {
        let around = self.items.iter().find(|item| item.range.start < offset && offset < item.range.end);
        around.map_or(offset, |item| item.range.end)
    }

    fn stored(&self, at: usize) -> Result<Stored<'_>, Malformed> {
        let last_end = at.checked_sub(1).map_or(self.range.start, |last| self.items[last].range.end);
        Ok(Cursor::new(self, &self.items[at], &mut Vec::new()).record(last_end)?.1)
    }

    /// Says what is at an offset of its range, and where that ends. A record is put in `out`, with zeros for its header.
    pub fn unpack(&self, offset: Offset, out: &mut Vec<u8>) -> Result<(Unpacked, Offset), Malformed> {
        let at = self.items.partition_point(|item| item.range.end <= offset);
        let item = match self.items.get(at) {
            None => return Ok((Unpacked::Gap, self.range.end)),
            Some(item) if offset < item.range.start => return Ok((Unpacked::Gap, item.range.start)),
            Some(item) if offset > item.range.start => return Ok((Unpacked::Remainder, item.range.end)),
            Some(item) => item,
        };
        out.clear();
        out.reserve((item.range.end - offset) as usize);
        out.resize(HEADER_BYTES, 0);
        match self.stored(at)? {
            Stored::AsItIs(body) => out.extend_from_slice(body),
            Stored::InFields(fields) => fields.write(out)?,
        }
        Ok((Unpacked::Record, item.range.end))
    }
}

/// A block without its payloads, which take most of the time to inflate. It only says how its changes are linked.
#[derive(Debug)]
pub struct Outline(Block);

impl Outline {
    /// See [`Block::read`].
    pub fn read(bytes: &[u8], range: Range<Offset>, origin: Offset) -> Result<Self, Malformed> {
        Block::read_with(bytes, range, origin, |input| Ok(vec![0; stored_section(input)?.0])).map(Self)
    }

    /// `None` unless a change that is stored in fields has this `start`.
    pub fn bounds(&self, start: Offset) -> Option<Bounds> {
        let Self(block) = self;
        let at = block.items.binary_search_by_key(&start, |item| item.range.start).ok()?;
        let Stored::InFields(fields) = block.stored(at).ok()? else { return None };
        let previous = fields.previous.checked_sub(1).map(|previous| block.origin + previous);
        Some(Bounds { end: block.items[at].range.end, previous })
    }
}
