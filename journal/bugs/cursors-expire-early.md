# Cursors and events expire long before the stated counts

**Found by** a model testing the library.

**Symptom.** With one write at a time, a cursor of `changed` expired after 334,000 ids and not a million, and events were missed after under 5,000 and not 30,000.

**Cause.** Both were bounded by bytes, and the manual's counts held only for large batches.

**Fix.** Both count ids. Events are also bounded in number, at two for each id.

**Tests.** `changed::nothing_is_logged_until…`, and `thirty_thousand_lone_writes…` in `crates/device`.

**Cost.** With lone writes the log takes up to about 100 MB of disk in place of 35, and events about 9 MB of memory in place of 1.
