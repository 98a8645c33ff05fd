//! Learns a codebook's contents from a sample of payloads.

use std::{cmp::Reverse, collections::BTreeMap};

use foldhash::HashMap;

use super::{
    contents::{Contents, MOST_ENTRIES, MOST_FIELDS, MOST_TOKEN_BYTES, MOST_TOKENS, Weights},
    context::{Context, Role},
    lexemes,
    symbol::{ESCAPE, FIRST_TOKEN, Symbol, weight_of},
    vocabulary::{Vocabulary, spelling},
};

/// The texts of all tokens take at most this much, which bounds what a device is sent.
const MOST_TEXT_BYTES: usize = 96 << 10;
/// A context that came up less often than this gets no table.
const LEAST_VISITS: u32 = 16;
/// About what one more entry of a table costs to send, in bits.
const ENTRY_BITS: f64 = 16.0;
/// The most letters that the table after one letter has.
const MOST_LETTERS: usize = 56;
/// A digit that was not seen where others were is taken to be this much rarer.
const UNSEEN_DIGIT: u32 = 256;

type Counts<K> = HashMap<K, u32>;

pub(super) fn train(sample: &[&[u8]]) -> Contents {
    let tokens = tokens(sample);
    let vocabulary = Vocabulary::new(&tokens);
    let (mut seen, mut spelled) = (Counts::default(), Counts::default());
    for payload in sample {
        vocabulary.symbols(payload, |context, symbol, text| {
            *seen.entry((context, symbol)).or_default() += 1;
            for pair in spelling(text).filter(|_| !text.is_empty()) {
                *spelled.entry(pair).or_default() += 1;
            }
        });
    }
    let (seen, spelled) = (by_context(seen), by_context(spelled));
    let mut everywhere = vec![0; usize::from(FIRST_TOKEN) + tokens.len()];
    for (symbol, count) in seen.values().flatten() {
        everywhere[usize::from(*symbol)] += count;
    }
    let all_tokens: u32 = everywhere[usize::from(FIRST_TOKEN)..].iter().sum();
    // The general table has what no context's own table takes.
    let (mut left, mut room) = (everywhere.clone(), MOST_ENTRIES / 2);
    let local = |(context, counts): (Context, Vec<(Symbol, u32)>)| {
        let visits: u32 = counts.iter().map(|(_, count)| count).sum();
        let pays = |&(symbol, count): &(Symbol, u32)| {
            let odds = f64::from(count) / f64::from(visits);
            let general_odds = f64::from(everywhere[usize::from(symbol)]) / f64::from(all_tokens.max(1));
            let is_word = symbol.checked_sub(FIRST_TOKEN).is_some_and(|at| tokens[usize::from(at)].0 == Role::Word);
            count > 1 && (!is_word || f64::from(count - 1) * ((odds / general_odds).log2() - 2.0) > ENTRY_BITS)
        };
        let own: Vec<_> = counts.into_iter().filter(|it| visits >= LEAST_VISITS && pays(it)).collect();
        let table = with_escape(with_all_digits(own.clone()), visits);
        room = room.checked_sub(table.len()).filter(|_| !own.is_empty())?;
        for (symbol, count) in &own {
            left[usize::from(*symbol)] -= count;
        }
        Some((context, table))
    };
    let local = seen.into_iter().filter_map(local).collect();
    let general = (0..).zip(left).filter(|(symbol, count)| *count > 0 || *symbol >= FIRST_TOKEN).collect();
    let spelling = |(before, mut counts): (Symbol, Vec<(Symbol, u32)>)| {
        let visits = counts.iter().map(|(_, count)| count).sum();
        counts.sort_unstable_by_key(|(symbol, count)| (Reverse(*count), *symbol));
        counts.truncate(counts.partition_point(|(_, count)| *count > 1).min(MOST_LETTERS));
        (visits >= LEAST_VISITS).then(|| (before, with_escape(counts, visits)))
    };
    let spellings = spelled.into_iter().filter_map(spelling).collect();
    Contents { tokens, general: with_escape(general, 0), local, spellings }
}

fn by_context<C: Ord>(counts: Counts<(C, Symbol)>) -> BTreeMap<C, Vec<(Symbol, u32)>> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for ((context, symbol), count) in counts {
        tables.entry(context).or_default().push((symbol, count));
    }
    tables
}

/// Clocks and counters move on, so a place that has had one digit may soon have any.
fn with_all_digits(mut counts: Vec<(Symbol, u32)>) -> Vec<(Symbol, u32)> {
    let digits = Symbol::from(b'0')..=b'9'.into();
    let seen: u32 = counts.iter().filter(|(symbol, _)| digits.contains(symbol)).map(|(_, count)| count).sum();
    for digit in digits.filter(|_| seen >= UNSEEN_DIGIT) {
        if counts.iter().all(|(symbol, _)| *symbol != digit) {
            counts.push((digit, seen / UNSEEN_DIGIT));
        }
    }
    counts
}

/// A table with these `counts`, whose escape stands for the rest of the `visits`.
fn with_escape(mut counts: Vec<(Symbol, u32)>, visits: u32) -> Weights {
    counts.push((ESCAPE, visits.saturating_sub(counts.iter().map(|(_, count)| count).sum())));
    counts.sort_unstable();
    counts.into_iter().map(|(symbol, count)| (symbol, weight_of(count))).collect()
}

/// The glue, words and whole values that come up more than once, as far as there is room for them.
fn tokens<'a>(sample: &[&'a [u8]]) -> Vec<(Role, Box<[u8]>)> {
    let (mut glues, mut fields) = (Counts::default(), HashMap::<_, HashMap<_, (u32, usize, usize)>>::default());
    for (at, payload) in sample.iter().enumerate() {
        let mut field = None;
        lexemes::values(payload, |glue, value| {
            field = lexemes::field_name(glue).or(field);
            *glues.entry((true, glue)).or_default() += 1;
            let (count, _, last) = fields.entry(field).or_default().entry(value).or_insert((0, at, at));
            *count += 1;
            *last = at;
        });
    }
    let mut texts = glues;
    for values in fields.values() {
        // The present time comes up often too, but only for a while.
        let is_lasting = |(count, first, last): &(u32, usize, usize)| *count > 2 && (last - first) * 4 > sample.len();
        let (all, lasting) =
            values.values().fold((0, 0), |sums, it| (sums.0 + it.0, sums.1 + it.0 * u32::from(is_lasting(it))));
        for (value, seen @ (count, ..)) in values {
            let mut add = |word: &'a [u8]| {
                if word.len() > 1 {
                    *texts.entry((false, word)).or_default() += count;
                }
            };
            // Short numbers are cheaper by their digits.
            let is_whole = lasting * 2 > all && is_lasting(seen) && value.len() > 4;
            if is_whole { add(value) } else { lexemes::parts(value, add) }
        }
    }
    let is_fit = |((_, text), count): &((bool, &[u8]), u32)| {
        *count > 1 && (1..=MOST_TOKEN_BYTES).contains(&text.len()) && !text.contains(&0)
    };
    let mut texts: Vec<_> = texts.into_iter().filter(is_fit).collect();
    texts.sort_unstable_by_key(|(text, count)| (Reverse(*count), *text));
    let (mut numbers, mut text_bytes) = (HashMap::default(), 0);
    let token = |((is_glue, text), _): ((bool, &'a [u8]), u32)| {
        text_bytes += text.len();
        let next = numbers.len() + 1;
        let role = match is_glue.then(|| lexemes::field_name(text)) {
            None => Role::Word,
            Some(None) => Role::Between,
            Some(Some(name)) => match *numbers.entry(name).or_insert(next) {
                field @ ..MOST_FIELDS => Role::Into(field as u16),
                _ => Role::Into(0),
            },
        };
        (text_bytes <= MOST_TEXT_BYTES).then(|| (role, text.into()))
    };
    let mut tokens: Vec<_> = texts.into_iter().take(MOST_TOKENS).map_while(token).collect();
    tokens.sort_unstable();
    tokens
}
