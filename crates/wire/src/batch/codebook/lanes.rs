//! A batch's payloads in a codebook's code.
//!
//! Each symbol picks the table for the next, so a decoder mostly waits for memory. Many payloads are therefore shared out
//! among *lanes*, which are coded apart and decoded in turns, with hardly a branch.

use std::hint::select_unpredictable;

use instep_model::codec::{Reader, put_varint};

use super::{
    context::{Context, Role},
    rans::Decoder,
    symbol::{END, ESCAPE, NEW_GLUE, NEW_WORD},
    tables::{EVEN, Entry, Finder, GENERAL, SAME_FIELD, SHORT_TEXT, Sequel, Tables},
    vocabulary::Vocabulary,
};
use crate::limits::FRAME_BYTES;

const LANES: usize = 4;
/// Fewer payloads take one lane, since each costs about ten bytes.
const MANY_PAYLOADS: usize = 128;
/// Less text than this touches too little of the tables for warming them to pay.
const WARMING_BYTES: usize = 1024;

/// How many of so many payloads go into each lane but the last.
fn lane_payloads(count: usize) -> usize {
    if count < MANY_PAYLOADS { count } else { count.div_ceil(LANES) }
}

/// There is at least one payload.
pub(super) fn encode(tables: &Tables, vocabulary: &Vocabulary, payloads: &[&[u8]]) -> Vec<u8> {
    let (mut out, len) = (Vec::new(), |payloads: &[&[u8]]| payloads.iter().map(|it| it.len() as u64).sum());
    put_varint(&mut out, payloads.len() as u64);
    for lane in payloads.chunks(lane_payloads(payloads.len())) {
        let coded = tables.encode(vocabulary, lane.iter().copied());
        for number in [len(lane), coded.len() as u64 / 4] {
            put_varint(&mut out, number);
        }
        out.extend_from_slice(&coded);
    }
    out
}

/// Where a payload lies among the decoded bytes.
pub(in crate::batch) type Span = std::ops::Range<usize>;

/// The bytes of all payloads, and where each lies in them.
pub(super) fn decode(tables: &Tables, coded: &[u8]) -> Option<(Vec<u8>, Vec<Span>)> {
    let input = &mut Reader::new(coded);
    // Each payload's change has a signature in the same frame.
    let count = input.varint().ok().filter(|count| (1..FRAME_BYTES as u64 / 64).contains(count))? as usize;
    let (mut lanes, mut start, each) = (Vec::with_capacity(LANES), 0, lane_payloads(count));
    for first in (0..count).step_by(each) {
        let len = input.varint().ok().filter(|len| len.saturating_add(start as u64) <= FRAME_BYTES as u64)? as usize;
        let words = input.count(4).ok()?;
        let (coded, context) = (Decoder::new(input.slice(4 * words).ok()?)?, Context::default());
        let finder = tables.finder_in(context).unwrap_or(tables.finder(GENERAL));
        let (payloads, bytes) = (first..count.min(first + each), start..start + len);
        lanes.push((Lane { coded, context, finder, payload: first, end: start }, payloads, bytes));
        // A lane's last move may reach beyond its text.
        start += len + SHORT_TEXT;
    }
    if start >= WARMING_BYTES {
        tables.warm();
    }
    let mut out = Output { tables, general: tables.finder(GENERAL), bytes: vec![0; start], ends: vec![0; count] };
    if let [(a, a_payloads, _), (b, b_payloads, _), (c, c_payloads, _), (d, d_payloads, _)] = &mut lanes[..] {
        while a.payload < a_payloads.end
            && b.payload < b_payloads.end
            && c.payload < c_payloads.end
            && d.payload < d_payloads.end
        {
            out.step(a)?;
            out.step(b)?;
            out.step(c)?;
            out.step(d)?;
        }
    }
    let mut spans = Vec::with_capacity(count);
    for (mut lane, payloads, bytes) in lanes {
        while lane.payload < payloads.end {
            out.step(&mut lane)?;
        }
        (lane.end == bytes.end && lane.coded.is_finished()).then_some(())?;
        let mut start = bytes.start;
        spans.extend(out.ends[payloads].iter().map(|end| std::mem::replace(&mut start, *end)..*end));
    }
    input.is_empty().then_some((out.bytes, spans))
}

struct Lane<'a> {
    coded: Decoder<'a>,
    context: Context,
    /// That of the next symbol's table.
    finder: Finder,
    /// The number of the payload that it is in, and where that ends so far.
    payload: usize,
    end: usize,
}

struct Output<'a> {
    tables: &'a Tables,
    general: Finder,
    bytes: Vec<u8>,
    /// Where each payload ends.
    ends: Vec<usize>,
}

impl Output<'_> {
    /// Decodes a lane's next symbol, unless there is no room for it. All but an escape append something or end a payload.
    #[inline(always)]
    fn step(&mut self, lane: &mut Lane<'_>) -> Option<()> {
        let at = self.take(&mut lane.coded, lane.finder);
        let mut entry = self.tables.entries[at];
        if entry.sequel == Sequel::Rare {
            entry = self.rare(lane, at)?;
        }
        let (start, len, texts) = (entry.text as usize >> 8, entry.text as usize & 255, &self.tables.texts);
        self.bytes.get_mut(lane.end..lane.end + SHORT_TEXT)?.copy_from_slice(&texts[start..start + SHORT_TEXT]);
        if len > SHORT_TEXT {
            self.bytes.get_mut(lane.end..lane.end + len)?.copy_from_slice(&texts[start..start + len]);
        }
        lane.end += len;
        self.ends[lane.payload] = lane.end;
        lane.payload += usize::from(entry.sequel == Sequel::End);
        let field = select_unpredictable(entry.field == SAME_FIELD, lane.context.field, entry.field);
        lane.context = Context { field, step: entry.step };
        let own = self.tables.finder_in(lane.context).unwrap_or(self.general);
        lane.finder = select_unpredictable(entry.sequel == Sequel::Escape, self.general, own);
        Some(())
    }

    #[inline(always)]
    fn take(&self, coded: &mut Decoder<'_>, finder: Finder) -> usize {
        let at = self.tables.find(finder, coded.share());
        coded.pass(self.tables.entries[at].shares);
        at
    }

    /// An entry that says all that is left to do for the rare one `at`.
    #[cold]
    fn rare(&mut self, lane: &mut Lane<'_>, mut at: usize) -> Option<Entry> {
        if self.tables.symbols[at] == ESCAPE {
            at = self.take(&mut lane.coded, self.tables.finder(EVEN));
        }
        let Context { field, step } = match self.tables.symbols[at] {
            END => return Some(self.tables.entries[at]),
            NEW_WORD => self.spell(lane).map(|()| lane.context.after_token(Role::Word))?,
            NEW_GLUE => self.spell(lane).map(|()| lane.context.after_token(Role::Into(0)))?,
            byte => lane.context.after_byte(byte.try_into().ok()?),
        };
        Some(Entry { field, step, sequel: Sequel::Next, ..self.tables.entries[at] })
    }

    /// Appends a spelled text, which is never empty.
    fn spell(&mut self, lane: &mut Lane<'_>) -> Option<()> {
        let (tables, start, mut letter) = (self.tables, lane.end, END);
        loop {
            letter = tables.symbols[self.take(&mut lane.coded, tables.finder(tables.spelling_after(letter)))];
            if letter == ESCAPE {
                letter = tables.symbols[self.take(&mut lane.coded, tables.finder(EVEN))];
            }
            let Ok(byte) = u8::try_from(letter) else { return (lane.end > start).then_some(()) };
            *self.bytes.get_mut(lane.end)? = byte;
            lane.end += 1;
        }
    }
}
