# `put` stores a long JSON object as bytes, and an empty file as a change

**Found by** a model testing the commands.

**Symptom.** A JSON object of 5 MiB from a pipe was stored as opaque bytes, with a warning that it "only starts like" JSON. And `put empty.txt --object O` took the place of the value, although the manual says that an empty change is refused.
Also, `import --records` refused a record of exactly 4 MiB if its line ended in CRLF.

**Cause.** The guess parsed text that had been cut off at the limit, and looked for emptiness only in a file without an extension. The import allowed one byte for a line's ending.

**Fix.** Text over the limit is parsed whole, as a stream, so JSON fails as too large. Emptiness is checked first. A line may be 1 KiB longer than its record.

**Cost.** A long input that is JSON for most of its length is read once more.

**Tests.** `mistakes::json_over_the_limit…` and `an_empty_file_is_no_change…` in `crates/cli`; `the_longest_record_passes…` in its `import_records.rs`.
