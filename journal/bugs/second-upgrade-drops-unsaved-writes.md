# A second upgrade drops unsaved writes

**Found by** a model testing upgrades.

**Symptom.** A device went back to 0.7.0 by unpacking a backup over its folder, wrote offline, and was upgraded again. All those writes were gone, and the status was `in_step`.

**Cause.** 0.7.0 left the first upgrade's spares alone. Of a file and its spare the later one counts, so the old `spare-checkpoint` passed over the new commits.

**Fix.** A sound `format` from before spares shows that an earlier program may have had the folder, so opening deletes all spares first, and makes them anew. If that file alone has gone back, nothing is lost by this either.

**Test.** `format::a_backup_of_an_earlier_format…` in `crates/store`.
