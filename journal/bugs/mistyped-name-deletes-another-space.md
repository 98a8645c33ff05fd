# A mistyped name deletes another space

**Found by** a model testing deletions on real processes of 0.9.0.

**Symptom.** Spaces were named for shop numbers. `space delete 3956 --yes` named no space, and deleted shop 1005, whose id began with 3956.

**Cause.** A name of four or more hex digits that no space had was taken for the start of an id. All of the operator's commands shared that look-up, so `grant`, `erase` and `retain` could hit the wrong space too.

**Fix.** A command that writes takes a name or a whole id, and that needs no question to the cluster. Only `space members`, and `space retain` when it shows rules, still take a prefix.

Dropping prefixes only under `--yes` was suggested. But `grant` and `revoke` never ask, and a grant in the wrong space is a way in. A device's commands keep prefixes, since they choose only among the spaces that it has joined.

**Cost.** A script that gives a prefix to a command that writes now fails with exit code 3.

**Test.** `slips::no_command_that_writes_takes_a_name_for_the_start_of_an_id` in `crates/cli`.
