# An interrupted deletion takes all that was saved since

**Found by** a model reviewing the causes of other bugs, on real processes of 0.9.0.

**Symptom.** A machine crashed with `space delete` and the only owner that had logged it. The space went on saving, and nothing showed the deletion. When the node returned, the space went, with ten confirmed writes. No journal had it. `space erase` could do the same.

**Cause.** What is logged is finished, however late. The other two owners could not know of it, and the command wrote the journal only after success.

**Fix.** There are two parts.

1. An owner [claims](../../docs/internals/claims.md#deletions) the target before it logs a deletion. The others hold back writes to it until they know the outcome.
2. The command first writes a pending file to the journal, and holds a lock on it. One that is left behind fails `cluster status`. `cluster repair` records the deletion if an owner has it, and drops the file once all three lack it after a barrier. It never signs a deletion.

| option | why not |
|---|---|
| the returning node drops its unsaved deletion | a co-owner may have shown it |
| write the entry ahead, and let the timer finish it | a Ctrl-C before anything was sent would then delete the space |
| save a seal among the members first | this was the plan. But a late seal stops a space for nothing, until somebody withdraws it. A space's own admin has no folder from which to do that, and each erased id would stay among the members for ever |
| close the space first | its devices would not hear of the deletion, and opening needs a new map |

Claims to names already solved the same problem: something may be in the log of an absent owner. They need no new message, and end by themselves.

**Cost.** After such a crash, the space or object takes no writes until the owner is back or replaced, or the deletion is repeated. Nodes of 0.9.0 neither claim nor hold back, so all three owners have to be upgraded.

**Test.** `hidden_deletions::…` in the simulator, and `journal::an_interrupted_deletion_is_in_doubt…` in `crates/cli`. The case `interrupted_space_delete_takes_all_that_was_saved_since` crashes real processes.
