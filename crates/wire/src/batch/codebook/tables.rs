//! A codebook's tables as they are used, and the coding of payloads by them.
//!
//! A symbol is looked for in its context's table, then in the general one, and last among all bytes and signs at even odds.

use std::{hint::black_box, ops::Range};

use super::{
    contents::{Contents, MOST_FIELDS},
    context::{Context, Role},
    rans::{self, SHARE_BITS, Shares},
    symbol::{END, ESCAPE, FIRST_TOKEN, Symbol, count_of},
    vocabulary::{Vocabulary, spelling},
};

/// Any text can be copied in one move of this length, if it is no longer.
pub(super) const SHORT_TEXT: usize = 32;
/// The numbers of two tables.
pub(super) const GENERAL: usize = 0;
pub(super) const EVEN: usize = 1;
/// As the field that follows an entry: the same as before.
pub(super) const SAME_FIELD: u16 = MOST_FIELDS as u16;

/// Finds a table's entry for a share: where its guides start, times 32, plus how far a share is shifted to pick one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Finder(u32);

#[derive(Debug, Clone)]
struct Table {
    entries: Range<usize>,
    escape: usize,
    finder: Finder,
}

/// What a decoder does after an entry, besides appending its text.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Sequel {
    Next,
    /// The general table comes next.
    Escape,
    /// The payload has ended.
    End,
    /// It takes more than the entry says.
    Rare,
}

/// All that a decoder needs for most symbols, in 16 bytes, since it mostly waits for these to be loaded.
#[derive(Debug, Clone, Copy)]
pub(super) struct Entry {
    pub shares: Shares,
    /// Where its text starts, times 256, plus its length.
    pub text: u32,
    /// The context after it.
    pub field: u16,
    pub step: u8,
    pub sequel: Sequel,
}

#[derive(Debug, Default)]
pub(super) struct Tables {
    tables: Vec<Table>,
    pub entries: Vec<Entry>,
    /// Those of the entries.
    pub symbols: Vec<Symbol>,
    /// For the leading bits of a share, the first entry that can have it.
    guides: Vec<u16>,
    /// The table for each context's place, and its finder.
    local: Vec<u16>,
    finders: Vec<Finder>,
    /// The table for the symbol before, in a spelling.
    spellings: Vec<u16>,
    /// All bytes, all tokens, and some spare room.
    pub texts: Vec<u8>,
}

impl Tables {
    pub fn new(contents: &Contents) -> Self {
        let mut this = Self { texts: Vec::from_iter(0..=u8::MAX), ..Self::default() };
        let text = |symbol: Symbol| if symbol < ESCAPE { u32::from(symbol) << 8 | 1 } else { 0 };
        let mut meanings = Vec::from_iter((0..FIRST_TOKEN).map(|symbol| (text(symbol), Role::Word)));
        for (role, text) in &contents.tokens {
            meanings.push(((this.texts.len() << 8 | text.len()) as u32, *role));
            this.texts.extend_from_slice(text);
        }
        this.texts.extend([0; SHORT_TEXT]);
        this.add(None, &contents.general, &meanings);
        this.add(None, &Vec::from_iter((0..FIRST_TOKEN).map(|symbol| (symbol, 0))), &meanings);
        this.local = vec![GENERAL as u16; contents.local.iter().map(|(it, _)| it.place() + 1).max().unwrap_or(0)];
        for (context, weights) in &contents.local {
            this.local[context.place()] = this.add(Some(*context), weights, &meanings);
        }
        this.finders = this.local.iter().map(|table| this.finder((*table).into())).collect();
        this.spellings = vec![EVEN as u16; FIRST_TOKEN.into()];
        for (before, weights) in &contents.spellings {
            this.spellings[usize::from(*before)] = this.add(None, weights, &meanings);
        }
        this
    }

    /// Adds a table, which may be for one `context`, and gives its number. `meanings` has each symbol's text and role.
    fn add(&mut self, context: Option<Context>, weights: &[(Symbol, u8)], meanings: &[(u32, Role)]) -> u16 {
        let total: u128 = weights.iter().map(|(_, weight)| u128::from(count_of(*weight))).sum();
        let (start, spare) = (self.entries.len(), (1 << SHARE_BITS) - weights.len() as u128);
        let (guides, shift) = (self.guides.len() as u32, SHARE_BITS - (weights.len().ilog2() + 3).min(14));
        let (mut counted, mut first) = (0, 0);
        for (&(symbol, weight), so_far) in weights.iter().zip(1..) {
            counted += u128::from(count_of(weight));
            let (end, (text, role)) = ((spare * counted / total) as u32 + so_far, meanings[usize::from(symbol)]);
            let before = context.unwrap_or(Context { field: SAME_FIELD, step: 0 });
            let (Context { field, step }, sequel) = match symbol {
                FIRST_TOKEN.. => (before.after_token(role), Sequel::Next),
                END => (Context::default(), Sequel::End),
                ..ESCAPE if context.is_some() => (before.after_byte(symbol as u8), Sequel::Next),
                ESCAPE if context.is_some() => (before, Sequel::Escape),
                _ => (before, Sequel::Rare),
            };
            self.guides.resize((guides + end.div_ceil(1 << shift)) as usize, self.entries.len() as u16);
            self.entries.push(Entry { shares: Shares { first, count: end - first }, text, field, step, sequel });
            self.symbols.push(symbol);
            first = end;
        }
        let escape = start + weights.partition_point(|(symbol, _)| *symbol < ESCAPE);
        self.tables.push(Table { entries: start..self.entries.len(), escape, finder: Finder(guides << 5 | shift) });
        (self.tables.len() - 1) as u16
    }

    #[inline(always)]
    pub fn finder(&self, table: usize) -> Finder {
        self.tables[table].finder
    }

    /// That of the context's own table, if it has a place.
    #[inline(always)]
    pub fn finder_in(&self, context: Context) -> Option<Finder> {
        self.finders.get(context.place()).copied()
    }

    /// Reads through the tables in order. If they have left the cache, that is several times quicker than a decoder's misses.
    pub fn warm(&self) {
        fn lines<T>(items: &[T], read: impl Fn(&T) -> u32) -> u32 {
            items.iter().step_by(64 / size_of::<T>()).fold(0, |all, item| all ^ read(item))
        }
        let entries = lines(&self.entries, |entry| entry.text);
        black_box([entries, lines(&self.guides, |at| (*at).into()), lines(&self.texts, |byte| (*byte).into())]);
    }

    /// The table for the letter that follows this symbol.
    pub fn spelling_after(&self, before: Symbol) -> usize {
        self.spellings[usize::from(before)].into()
    }

    /// The place of the entry that has this share.
    #[inline(always)]
    pub fn find(&self, Finder(finder): Finder, share: u32) -> usize {
        let mut at = usize::from(self.guides[((finder >> 5) + (share >> (finder & 31))) as usize]);
        while share - self.entries[at].shares.first >= self.entries[at].shares.count {
            at += 1;
        }
        at
    }

    pub fn encode<'a>(&self, vocabulary: &Vocabulary, payloads: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut coded = Vec::new();
        let mut has = |table: usize, symbol: Symbol| {
            let Table { entries, escape, .. } = &self.tables[table];
            let found = self.symbols[entries.clone()].binary_search(&symbol);
            coded.push(self.entries[found.map_or(*escape, |at| entries.start + at)].shares);
            found.is_ok()
        };
        for payload in payloads {
            vocabulary.symbols(payload, |context, symbol, text| {
                let local = self.local.get(context.place()).map_or(GENERAL, |table| usize::from(*table));
                _ = local != GENERAL && has(local, symbol) || has(GENERAL, symbol) || has(EVEN, symbol);
                for (before, letter) in spelling(text).filter(|_| !text.is_empty()) {
                    _ = has(self.spelling_after(before), letter) || has(EVEN, letter);
                }
            });
        }
        rans::encode(&coded)
    }
}
