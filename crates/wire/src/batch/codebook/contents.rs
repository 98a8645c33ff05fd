//! What a codebook knows of payloads, and the sections that carry it.

use instep_model::codec::{Malformed, Reader, put_varint};

use super::{
    context::{Context, Role},
    symbol::{ESCAPE, FIRST_TOKEN, Symbol},
};
use crate::batch::section::{self, Effort, Section};

pub(super) const MOST_TOKENS: usize = 16_384;
pub(super) const MOST_TOKEN_BYTES: usize = 255;
pub(super) const MOST_FIELDS: usize = 512;
/// In all tables together.
pub(super) const MOST_ENTRIES: usize = 65_000;

const ILL_FORMED: Malformed = Malformed("ill-formed codebook");

/// A table's symbols in order, each with its weight. The escape is among them.
pub(super) type Weights = Vec<(Symbol, u8)>;

#[derive(Debug, PartialEq)]
pub(super) struct Contents {
    /// In order of symbol. No text is empty or has a zero byte.
    pub tokens: Vec<(Role, Box<[u8]>)>,
    /// The table that has every token.
    pub general: Weights,
    /// The tables that come before the general one in some contexts.
    pub local: Vec<(Context, Weights)>,
    /// For what is spelled, by the symbol before.
    pub spellings: Vec<(Symbol, Weights)>,
}

impl Contents {
    pub fn put(&self, out: &mut Vec<u8>) {
        let [mut numbers, mut shared, mut texts, mut weights] = [(); 4].map(|()| Vec::new());
        let counts = [self.tokens.len(), self.local.len(), self.spellings.len()];
        for count in counts {
            put_varint(&mut numbers, count as u64);
        }
        let mut before: &[u8] = &[];
        for (role, text) in &self.tokens {
            let role = match role {
                Role::Word => 0,
                Role::Between => 1,
                Role::Into(field) => 2 + u64::from(*field),
            };
            put_varint(&mut numbers, role);
            let same = text.iter().zip(before).take_while(|(one, other)| one == other).count();
            shared.push(same as u8);
            texts.extend(text[same..].iter().chain(&[0]));
            before = text;
        }
        let mut put_table = |key: usize, table: &Weights| {
            for number in [key, table.len()] {
                put_varint(&mut numbers, number as u64);
            }
            let mut next = 0;
            for (symbol, weight) in table {
                put_varint(&mut numbers, u64::from(symbol - std::mem::replace(&mut next, symbol + 1)));
                weights.push(*weight);
            }
        };
        put_table(0, &self.general);
        for (context, table) in &self.local {
            put_table(context.place(), table);
        }
        for (before, table) in &self.spellings {
            put_table(usize::from(*before), table);
        }
        for bytes in &[numbers, shared, texts, weights] {
            section::put(out, bytes, Effort::Thorough);
        }
    }

    pub fn read(input: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut section = || Section::read(input)?.into_bytes();
        let sections = [section()?, section()?, section()?, section()?];
        let [mut numbers, mut shared, mut texts, mut weights] = sections.each_ref().map(|bytes| Reader::new(bytes));
        let mut below =
            |limit: usize| usize::try_from(numbers.varint()?).ok().filter(|number| *number < limit).ok_or(ILL_FORMED);
        let (token_count, local_count, spelling_count) =
            (below(MOST_TOKENS + 1)?, below(MOST_ENTRIES)?, below(MOST_ENTRIES)?);
        let mut tokens: Vec<(Role, Box<[u8]>)> = Vec::with_capacity(token_count);
        for _ in 0..token_count {
            let role = match below(2 + MOST_FIELDS)? {
                0 => Role::Word,
                1 => Role::Between,
                role => Role::Into(role as u16 - 2),
            };
            let before = tokens.last().map_or(&[][..], |(_, text)| text);
            let start = before.get(..usize::from(shared.byte()?)).ok_or(ILL_FORMED)?;
            let len = texts.rest().iter().position(|byte| *byte == 0).ok_or(ILL_FORMED)?;
            if !(1..=MOST_TOKEN_BYTES).contains(&(start.len() + len)) {
                return Err(ILL_FORMED);
            }
            tokens.push((role, [start, &texts.slice(len + 1)?[..len]].concat().into()));
        }
        let (signs, mut room) = (usize::from(FIRST_TOKEN), MOST_ENTRIES);
        let mut table = |keys: usize, symbols: usize| {
            let (key, len, mut next) = (below(keys)?, below(room + 1)?, 0);
            room -= len;
            let entry = |_| {
                next += below(symbols - next)? + 1;
                Ok(((next - 1) as Symbol, weights.byte()?))
            };
            let table = (0..len).map(entry).collect::<Result<Weights, Malformed>>()?;
            if table.iter().any(|(symbol, _)| *symbol == ESCAPE) { Ok((key, table)) } else { Err(ILL_FORMED) }
        };
        let (_, general) = table(1, signs + token_count)?;
        let local = (0..local_count).map(|_| table(MOST_FIELDS << 8, signs + token_count));
        let local = local.map(|it| it.map(|(place, table)| (Context::at(place), table))).collect::<Result<_, _>>()?;
        let spellings = (0..spelling_count).map(|_| table(signs, signs).map(|(key, table)| (key as Symbol, table)));
        Ok(Self { tokens, general, local, spellings: spellings.collect::<Result<_, _>>()? })
    }
}
