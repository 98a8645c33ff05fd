//! Which marks a search ignores: those that people leave out when they type. Others, such as the vowel signs of Hindi and the
//! voicing marks of Japanese, are part of a word's spelling.

use std::ops::RangeInclusive;

use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// Those of Latin, Greek and Cyrillic letters, the points of Hebrew, and the vowel marks of Arabic.
const MARKS: [RangeInclusive<char>; 4] =
    ['\u{300}'..='\u{36f}', '\u{591}'..='\u{5c7}', '\u{64b}'..='\u{65f}', '\u{670}'..='\u{670}'];

/// The scripts of India and Sri Lanka, and the voicing marks of Japanese.
const SPELLING: [RangeInclusive<char>; 2] = ['\u{900}'..='\u{dff}', '\u{3099}'..='\u{309a}'];

/// Thai and Lao. They have no spaces, so each of their marks is a word of its own, and a search is for a run of such words.
const UNSPACED: RangeInclusive<char> = '\u{e00}'..='\u{eff}';

/// The parts of what `unicode61` takes for one word, each with its offset.
pub(super) fn words_in(word: &str) -> impl Iterator<Item = (usize, &str)> {
    let marks = word.match_indices(|it| UNSPACED.contains(&it) && is_combining_mark(it));
    let ends = marks.flat_map(|(at, mark)| [at, at + mark.len()]).chain([word.len()]);
    ends.scan(0, |start, end| Some((*start, &word[std::mem::replace(start, end)..end])))
}

/// The marks at which `unicode61` must not end a word, whether a search ignores them or not.
pub(super) fn inside_words() -> impl Iterator<Item = char> {
    MARKS.into_iter().chain(SPELLING).chain([UNSPACED]).flatten().filter(|mark| is_combining_mark(*mark))
}

fn is_accent(character: char) -> bool {
    MARKS.iter().any(|marks| marks.contains(&character)) && is_combining_mark(character)
}

/// A word in lower case, without its accents. The way through upper case also joins "ß" with "ss".
pub(super) fn removed_from(word: &str) -> String {
    let letters = word.nfd().filter(|character| !is_accent(*character));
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
