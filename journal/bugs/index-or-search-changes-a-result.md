# An index changes a result, and search misses words

**Found by** models testing apps and the command line.

**Symptom.** With an index, `json_group_array(json_extract(...))` gave its lists as text. In a searched list, "replace" after a line break was found only as "nreplace".

**Cause.** SQLite 3.50.2 loses a value's JSON subtype when an aggregate reads it from an index. The search table was given a list's JSON text, escapes and all.

**Fix.** The plan was to stop indexing that spelling. The same statements on SQLite 3.55.0 gave the right answer, so the library was upgraded instead. A list or object is searched by the texts and numbers in it. The database has a version now, so tables of 0.9.0 are made afresh at their first use.

Accents on letters that are not Latin still count. That needs a tokenizer of our own, which `rusqlite` offers only through `unsafe`.

**Test.** `an_index_changes_no_result` and `a_search_finds_the_words_in_lists_and_objects…`, and the cases `an_index_turns_the_lists_in_a_report_into_text` and `search_misses_the_word_after_a_line_break_in_a_list`.

**Cost.** The first query after the upgrade takes as long as making its tables.
