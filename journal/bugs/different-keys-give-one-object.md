# Text that is not Unicode is changed in silence

**Found by** a model testing as an app, and a model testing the commands.

**Symptom.** The keys `form-%E9` and `form-%E8` gave one object. Half a surrogate pair in a UTF-16 file was imported as U+FFFD.

**Cause.** Both decoders replace what they cannot read.

**Fix.** A query that is not UTF-8 is `invalid`. `encoding_rs_io` has no strict mode, so `as_utf8` drives the decoder itself, and gives a byte that is not UTF-8 for what is not text. An error there would not know its line.

**Test.** `whole_or_error::text_that_is_not_unicode_is_refused_by_name`.
