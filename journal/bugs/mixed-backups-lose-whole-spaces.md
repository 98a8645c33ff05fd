# Backups from before and after a change of map lose whole spaces

**Found by** a model testing restores.

**Symptom.** Three nodes grew to seven, and one had a later backup. After the restore 3 or 4 of 40 spaces were in no list, and status said healthy.

**Cause.** The nodes with early backups took up the later map, and set aside what it did not give them. Nobody read a former owner, and three empty owners counted as whole. The next change of map would have dropped those copies.

**Fix.** A former owner keeps each closed space, and hands it to a present owner before it is ready. [restoring.md](../restoring.md) has the options.

A node that the newest map leaves out [does so too](removed-nodes-backup-is-not-used.md).

**Cost.** Such a node reads its log once more, a mebibyte for each save, and begins again after a restart. A node that was recovering as a change of map ended keeps its former spaces until the next.

**Test.** `backups_from_before_and_after…` and `a_restored_node_keeps_a_space…` in `crates/node/tests/cluster/recovery/closures.rs`; the planted bug "a former owner hands nothing over". `restores/mixed_backups_lose_whole_spaces` in `checks/bugs`.
