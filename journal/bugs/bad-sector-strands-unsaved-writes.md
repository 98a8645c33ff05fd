# One bad sector, or one lost record, strands sound writes

**Found by** a model testing damage to a device's disk.

**Symptom.** With `EIO` on a sector that held only saved data, or without `format` or `checkpoint`, the device never opened again. After a bit flipped in the commit of a joining, it denied having the space, with 30 sound writes in it.

**Cause.** Only nodes took `EIO` for damage, the two files had one copy, and lost spaces were looked for only in the index.

**Fix.** [second copies](../second-copies.md) stand in, and bad pages are written again whole. In what can be fetched again, `EIO` is damage. An unsaved payload that stays unreadable was offered for ever; it is now refused, and kept for a retry. A space is joined if it has any unsaved or refused write.

**Cost.** A disk that fails reads of the index or content for a moment has the device fetch those parts again.

**Test.** `spares::no_fault_in_one_file…`, `an_unreadable_sector…` and `a_disk_that_fails_reads_of_both_copies…` in `crates/store`; `damage::a_space_whose_joining_is_lost…` and `an_unreadable_payload…` in `crates/replica`.
