# `cluster open` opens spaces that were never listed

**Found by** a model testing restores.

**Symptom.** With one restored node slower than the others, status listed 3 of 12 spaces, and `open` opened all. A space made after the backup was not listed either, could not be revoked in, and came back with a revoked member.

**Cause.** Status hid spaces whose owners were still reading, and `open` cleared a mark for the whole node. A device could create a space again from the admin's old edit.

**Fix.** Status lists both kinds. `open` refuses until all has come back, and names the losses that it has seen. A space that a device brings back is closed, and `space revoke` creates a missing one while it is closed.

**Cost.** A space that the backups lack can need a second `open`.

**Test.** `opening_does_not_cover…` and `a_space_that_a_device_brings_back…` in `crates/node/tests/cluster/recovery/closures.rs`; `folders_that_are_copied_back…` in `crates/cli/tests/restoring`.

**Again.** A model testing the operator's tools had a device bring a space back while the operator was checking the list. `open` compared only with its own first look, a moment earlier, and opened it.
`cluster status` now notes what it has listed in `closed-spaces.json` in the cluster's folder, and `open` refuses once if there is more. A monitor that runs `status` from the same folder counts as the operator.
The test is `a_space_that_comes_back_after_the_operator_has_looked…` in `crates/cli/tests/restoring`.

**And again.** A model testing the operator's tools ran `status` while too few nodes were up to list anything, and `open` then opened a space at once. With no list in the folder, the command took the operator to know what was closed.
That exception is gone, so a first `open` with no `status` before it refuses once too. The test is `a_clusters_first_closure_is_not_opened…` in `crates/cli/tests/restoring`.

**A fourth time.** The note had every closed space, including those shown as "cannot be checked", whose members nobody could read or revoke. Once their owners were up, `open` took them for seen.
So it did with those past the twentieth, which the table only counted. The note now has only spaces that two owners served, under a new field so that no older note is believed, and the table names all of those.
`open` also waits until every closed space can be checked. The tests are `a_space_that_could_not_be_checked…` and `closed_spaces_are_not_healthy…` in `crates/cli/tests/zones_and_cuts`.
