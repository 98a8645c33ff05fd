# If a removed node is down for a minute in its handover, `cluster open` opens half a space

**Found by** a model testing restores. The node was killed in its handover and stayed away for 65 s. `open` gave no warning, and about 500 of 3,001 objects were back. The node handed over no more when it returned, though its folder had the rest.

**Cause.** The cluster's nodes kept a former node in memory only, and forgot it after 60 s of silence or a restart. An open cluster took no parcels, so a node that was merely slow to start lost its backup in the same way.
It also logged that it could be switched off as soon as it learnt of its removal.

**Fix.** The time-out is gone. A call, the operator's trust and the end of a handover are stored with the closure, and spread to every node. `open` waits until the handover has ended, or is given `--accept-loss`.
A former node that turns up later is listed, and trusting it closes the cluster again, so no order of events loses a backup. It says that it can be switched off once an opening has named its loss.

| other option | why not |
|---|---|
| a longer time-out | a machine can be away for any time |
| a call alone closes an open cluster | a leaked key could stop every space |
| hand over into open spaces | devices would see half a batch, and members that nobody has checked |
| close again only what the restore had closed | every node would keep, and send on each link, the maps of all past closures |

**Cost.** A backup that is taken in after an opening [closes the spaces that it adds to](../late-backups.md). At first it closed all.
A former node that has nothing new makes `open` refuse once all the same.

**Test.** `recovery::former_nodes` in `crates/node/tests/cluster`, `removed_nodes_that_have_gone_away…` in `crates/cli/tests/restoring`, and `losses/half_of_a_handover_is_opened_in_silence` in `checks/bugs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.
