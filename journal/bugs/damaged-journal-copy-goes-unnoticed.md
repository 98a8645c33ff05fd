# A damaged copy of the journal goes unnoticed

**Symptom.** One bit was flipped in each file of a backup's `journal-copies/`. `verify` called the backup sound, and a restore from an outdated folder exited with 0 and said nothing. A revoked tablet was let in again.

**Cause.** `verify` did not read those files. A restore took a file with a bad signature for no file, and so noticed only a sound piece whose base was gone.

**Fix.** Both list each piece that the admin key has not signed for any fork, or that another piece needs and lacks. The restore counts that as damage to its source, and fails once it has restored the rest.

**Cost.** `verify` reads the copies. A copy that is deleted whole still leaves no trace.

**Test.** `journal::damage_to_the_backups_copy…` in `crates/cli`.
