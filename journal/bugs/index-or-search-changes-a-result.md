# An index changes a result, and search misses words

**Found by** models testing apps and the command line.

**Symptom.** With an index, `json_group_array(json_extract(...))` gave its lists as text. In a searched list, "replace" after a line break was found only as "nreplace".

**Cause.** SQLite 3.50.2 loses a value's JSON subtype when an aggregate reads it from an index. The search table was given a list's JSON text, escapes and all.

**Fix.** The plan was to stop indexing that spelling. The same statements on SQLite 3.55.0 gave the right answer, so the library was upgraded instead. A list or object is searched by the texts and numbers in it. The database has a version now, so tables of 0.9.0 are made afresh at their first use.

`unicode61` removes only the accents of Latin letters, so "ΑΘΗΝΑ" missed "Αθήνα". Folding the stored text would not do: the query's words have to be folded too, and `highlight` has to give the text as it was written.
So a tokenizer of our own wraps it, which takes `unsafe`. It does not strip every combining mark, since the vowel signs of Hindi and the voicing marks of Japanese tell words apart.
The first version only spared those marks from being stripped, and its test had no Hindi. `unicode61` still ended a word at each, so that "दिन" and "दान" were the same two words. A model testing SQL noticed. They are now part of a word. Thai and Lao have no spaces, so whole words would be whole sentences. Each of their marks is a word of its own instead, which tells "กิน" from "กัน".

A model testing the clients then found that `12.50` and a SIM's 20 digits were not found as written, since SQLite makes floats of them. Its `->` keeps a number's text, but using that for each element of a list would take quadratic time. So a function of our own collects the texts and numbers. Words now go through upper case, so that "STRASSE" finds "Straße".

**Patching `unicode61` was the mistake.** The next model missed 14 of 20 words in Thai, Khmer, Chinese and Japanese, since a run of letters without a mark stayed one word. It also missed "open" in "🟢open", as SQLite's tables are of Unicode 6.1 and take all later symbols for letters. And Khmer, Burmese and Tibetan still lost their vowels.
So the wrapper is gone, and `words.rs` splits the text itself, by Rust's tables. Every mark belongs to the letter before it. In a script without spaces each letter is a word, so FTS5's phrases find any run. A dictionary would find whole words only, but takes megabytes, and splits a query otherwise than the text around it.
A tester of that found "京都" in the list `["東京", "都市"]`, so a gap between two such letters is a word too. It also found words glued to a keycap or to "ℹ️", which Unicode counts as a letter.
The manual's recipe for typed text was a search for a phrase, and did not say so. It now takes the words in any order.

**Test.** `a_search_finds_typed_words…`, `a_search_finds_a_number_as_it_was_written`, `an_index_changes_no_result`, `a_search_ignores_the_accents_of_every_script…` and `a_search_finds_the_words_in_lists_and_objects…`, and the cases `an_index_turns_the_lists_in_a_report_into_text` and `search_misses_the_word_after_a_line_break_in_a_list`.

**Cost.** The first query after the upgrade takes as long as making its tables.
