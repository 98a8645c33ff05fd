# The salvage of a damaged log saves a write that was refused meanwhile

**Found by** a model checking a record of clients' requests.

**How it showed.** An owner logged a write and died, and its author was revoked. The node came back with a damaged log, set that apart, and copied the space.
Meanwhile the write was refused and discarded. Then the salvage logged it from the old log, and every device got it.

**Cause.** Peers drop a node's [intents](../intents.md) once they have read its log. They read the new, empty one, and nothing told them of the old.

| option | why not, or why |
|---|---|
| Salvage nothing unsaved unless a peer has lost data | The mark of what is saved lags, and an absent peer may have lost data. A wrong guess loses a saved change |
| Release no intents until the salvage has ended | Peers forget them when they restart, and the node itself has none |
| Count as having named every batch until then | All refusals in its spaces would wait for the whole copy |
| **Name the batches at the old log's end** | Chosen |

**Fix.** A start reads each old log from its mark of what is saved (`node/src/salvage/salvageable.rs`). Those batches are the node's intents, towards its peers and in its own refusals, until a pass has left nothing unsaved to try.

**Test.** `refusals::it_waits_at_each_owner_while_it_lies_in_a_log_that_is_set_apart` in the simulator.

**Cost.** Such a start first reads about the last second of the old log, and at most 128 MiB. Past that or 65,536 batches, as when the ledger was lost too, the node counts as having named every batch.

**Not covered.** A record that cannot be read at the start, but can in a later pass, has no name.

That was the fix of 0.8.0. Such a write is now [in doubt](../refusals-in-doubt.md) and waits for nothing, so that code and its tests have been replaced.
