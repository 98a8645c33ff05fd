# `changed` misses objects after the device's folder is restored

**Found by** a model testing the device's store, and one that wrote an app against the manual.

**Symptom.** The folder was put back from a copy, and the app kept its cursor. Once the log had grown past it again, the cursor was taken, and a quarter of the edited objects were never listed.

**Cause.** A cursor was an epoch and a note's number, and the copy uses both again.

**Fix.** Each note has a random stamp of the opening that wrote it. A cursor has the stamp of the log's last note when it was read, and expires if that note differs. It must be the last note and not the cursor's own place, since objects are reported as they are now: a cursor that lags has still seen what the copy lacks. A hash chain of the notes would not do, as two different edits of one object make the same note. A list of openings would need a bound.

Notes and cursors of 0.7.0 count as having the stamp 0, so they go on.

**Tests.** `reads::cases::a_cursor_that_has_seen_more…`, `a_log_and_a_cursor_from_before_stamps…`, and the property test in `reads`.

**Cost.** Up to 10 bytes for each note, and one or two more look-ups for each step of `changed`.

**Beside it,** `changed` said `deleted` of an unsaved tombstone whose history had been narrowed away, and `get` did not. Both now count only a tombstone in the held history (`a_tombstone_without_the_history…`). `with=deleted` took the entry and the flag from two instants, and now takes both from one read.
