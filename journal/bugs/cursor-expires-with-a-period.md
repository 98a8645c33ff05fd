# A cursor expires with a period, after a change of selection

**Found by** a model checking its record of requests.

**Symptom.** `changed` gave `cursor_expired` once one object had expired.

**Cause.** A change of selection logs one note for a whole period, which is read from the index. After an expiry the index no longer had its objects.

**Fix.** The device stores which periods have such a note, and logs their objects when they expire, even if they are skipped. The note can then be passed over.

**Cost.** A later cursor hears once more that narrowed objects are gone. A skipped period of over half a million objects is not logged, so the older cursor still expires.

**Tests.** `retention::a_cursor_from_before_a_change_of_selection…` in `crates/sim`; `recorded/a_cursor_expires_with_a_period_after_a_change_of_selection`.
