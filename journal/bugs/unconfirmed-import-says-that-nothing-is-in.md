# An import that is unconfirmed says that no record was imported

**Found by** a model testing the clients.

**Symptom.** On a disk that failed every fsync, `import --records` said "no record was imported", and then that the write may have been done. After earlier batches it gave a `--skip` that could double one.

**Cause.** Only a lost connection counted as doubt.

**Fix.** `unconfirmed` does too, so the message gives both numbers to skip, and how to choose.

**Test.** `handing_over::an_import_whose_records_are_unconfirmed…` in `crates/cli`.
