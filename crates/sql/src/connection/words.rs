//! What a search takes for a word, and which differences of spelling it ignores.

use std::{
    iter,
    ops::{Range, RangeInclusive},
};

use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// The marks that people leave out when they type. Others, such as the vowel signs of Hindi and the voicing marks of Japanese,
/// are part of a word's spelling.
const ACCENTS: [RangeInclusive<char>; 10] = [
    // Those of Latin, Greek and Cyrillic letters, and of symbols.
    '\u{300}'..='\u{36f}',
    '\u{1ab0}'..='\u{1aff}',
    '\u{1dc0}'..='\u{1dff}',
    '\u{20d0}'..='\u{20ff}',
    // The points of Hebrew, and the vowel marks of Arabic.
    '\u{591}'..='\u{5c7}',
    '\u{610}'..='\u{61a}',
    '\u{64b}'..='\u{670}',
    '\u{6d6}'..='\u{6ed}',
    // Selectors of a glyph.
    '\u{fe00}'..='\u{fe0f}',
    '\u{e0100}'..='\u{e01ef}',
];

/// The soft hyphen, and the tatweel that stretches an Arabic word.
const FILLERS: [char; 2] = ['\u{ad}', '\u{640}'];

/// No spaces set words apart here. So each letter is a word, with its marks, and a search is for a run of those.
const UNSPACED: [RangeInclusive<char>; 16] = [
    // Thai, Lao, Burmese, Khmer, and the Tai scripts.
    '\u{e00}'..='\u{eff}',
    '\u{1000}'..='\u{109f}',
    '\u{1780}'..='\u{17ff}',
    '\u{1950}'..='\u{1aaf}',
    // Chinese and Japanese.
    '\u{3000}'..='\u{312f}',
    '\u{31a0}'..='\u{9fff}',
    '\u{f900}'..='\u{faff}',
    '\u{ff66}'..='\u{ff9f}',
    '\u{20000}'..='\u{3ffff}',
    // Raised and lowered digits, fractions, and letters that are used as emoji.
    '\u{b2}'..='\u{b3}',
    '\u{b9}'..='\u{be}',
    '\u{2070}'..='\u{209f}',
    '\u{2150}'..='\u{215f}',
    '\u{2139}'..='\u{2139}',
    '\u{2460}'..='\u{24ff}',
    '\u{1f100}'..='\u{1f1ff}',
];

/// It makes an emoji of a digit, and so ends a word.
const KEYCAP: char = '\u{20e3}';

const PRIVATE: [RangeInclusive<char>; 2] = ['\u{e000}'..='\u{f8ff}', '\u{f0000}'..=char::MAX];

fn is_in(ranges: &[RangeInclusive<char>], character: char) -> bool {
    !character.is_ascii() && ranges.iter().any(|range| range.contains(&character))
}

/// The last two are the voicing marks of half-width Japanese.
fn clings(character: char) -> bool {
    is_combining_mark(character) || FILLERS.contains(&character) || matches!(character, '\u{ff9e}' | '\u{ff9f}')
}

fn is_letter(character: char) -> bool {
    (character.is_alphanumeric() || is_in(&PRIVATE, character)) && !clings(character)
}

/// The words of a text in their plain form, each with its place. A run of letters must not be found across a gap, so a gap
/// between two that need no spaces is a word too.
pub(super) fn words_in(text: &str) -> impl Iterator<Item = (Range<usize>, String)> {
    let mut unspaced_end = None;
    places_of_words(text).flat_map(move |place| {
        let is_unspaced = text[place.start..].starts_with(|first| is_in(&UNSPACED, first));
        let gap =
            unspaced_end.filter(|end| is_unspaced && *end < place.start).map(|end| (end..place.start, " ".into()));
        unspaced_end = is_unspaced.then_some(place.end);
        gap.into_iter().chain([(place.clone(), plain_form(&text[place]))])
    })
}

fn places_of_words(text: &str) -> impl Iterator<Item = Range<usize>> {
    let mut characters = text.char_indices().peekable();
    iter::from_fn(move || {
        let (start, first) = characters.find(|(_, character)| is_letter(*character))?;
        let joins = |next| is_letter(next) && !is_in(&UNSPACED, first) && !is_in(&UNSPACED, next);
        while characters.next_if(|(_, next)| clings(*next) && *next != KEYCAP || joins(*next)).is_some() {}
        Some(start..characters.peek().map_or(text.len(), |(end, _)| *end))
    })
}

/// A word in lower case and the usual width, without its accents. The way through upper case also joins "ß" with "ss".
fn plain_form(word: &str) -> String {
    let is_ignored = |it: &char| is_in(&ACCENTS, *it) && is_combining_mark(*it) || FILLERS.contains(it);
    let letters = word.nfkd().filter(|character| !is_ignored(character));
    letters.flat_map(char::to_uppercase).flat_map(char::to_lowercase).map(without_stroke).nfc().collect()
}

/// Unicode does not take these apart.
fn without_stroke(letter: char) -> char {
    match letter {
        'đ' => 'd',
        'ħ' => 'h',
        'ł' => 'l',
        'ø' => 'o',
        'ŧ' => 't',
        other => other,
    }
}
