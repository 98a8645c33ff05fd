# An export of records waits for ever behind a stopped import

**Found by** a model testing the commands.

**Symptom.** If a device's disk hung during an import, every `export --records` waited without a word for as long as it hung.

**Cause.** [Another fix](import-again-doubles-files-on-a-slow-disk.md) had made it wait for an import's last write, with no end.

**Fix.** The command says what it waits for. After 30 s the export warns that the write may yet add records, and gives what is there. A folder's import fails instead, since it could double files.

**Cost.** Behind a write that takes over 30 s and then ends, a folder's import has to be run again.

**Test.** `meanwhile::a_write_of_an_import_that_never_ends…` in `crates/cli`.
