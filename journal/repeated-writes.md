# A repeated write is the same object

**Problem.** A key was known by a record in the device's folder. A folder that was restored from a copy lacked the later records, so a repeat made a second object.
0.8.0 told a copy by a file's time of birth, and then took no new key before a sync. That missed rollbacks and `rsync`, and never fired on Android or musl.
No better detection exists: after a rollback the folder is the very one that made the first write. So the repeat itself has to be harmless.

## Options

| option | result |
|---|---|
| Derive the object's id from the write, and nothing else | The repeat is a second first change, concurrent with all later edits. It undid 14 of 40 in a trial |
| The same, with a fixed time, so that the change is the same | Passed a trial of single writes. Every keyed change has a false time. An edit within a keyed batch still differs if the restored folder has other heads, and undoes later edits |
| Twins by structure: equal payloads on twin parents, under roots of a new kind | Not built. It misses the same edits, protects no object that is older than the rule, and needs a hash for every change that is replayed |
| Twins by author, payload and concurrency | Not built. It is not transitive, moves stored values, and misses a repeat that follows its original, as in a folder that has half caught up |
| **A signed operation id in each change of a keyed write** | Chosen. No older change has one, so no stored value moves and roots stay as they are |

The nonces and operation ids are hashes of the device's secret, the key and the whole write. So a counter that was restored with the folder, and gives a key again for other content, loses nothing.
Chosen parents are left out of that hash, since an app may name the changes that its own repeats gave it. They still count for `key_reused`.
A keyed batch is therefore staged whole before any of it is signed. Its caller had all of it in memory already.

## The order of twins

Applying only the first of two twins is enough to keep every later edit, since each follows one of them. But the repeat usually follows less history, so it is ready first,
and the write would then lose to an edit that its original had overwritten.

The first rule was a fixed rank: keyed changes last, by their time. It is local, so checkpoints needed no change. It was dropped before it ran, for two reasons.
One other device with a fast clock made the write lose all the same. And it changed the documented order of histories that have no repeat at all.

The second rule had twins wait for each other, which needs no clock ("Make a repeated keyed write the same object in any copy of a folder"). It passed the simulator, which let either side of a true conflict win.
A model testing real processes found the flaw. A restored folder can receive an edit that is concurrent with the original, and then repeat the write on top of it. The original then waited for that edit,
and so won a conflict that it had lost, in 3 of 10 objects.

The two cases look the same but for the times: in each, one twin follows an edit that the other does not. So now the oldest twin has its usual turn, and the others wait for it.
A repeat then moves nothing. That trusts one device's clock not to go back, and no other's at all.

A twin with an earlier time, or one that is refused, can reorder changes before its own parents. So a checkpoint keeps the operations before it and the twins after it, and is void if those differ.
The operations are a persistent trie, so checkpoints share them.

For conflicts, whoever has seen a repeat has seen the original's writes, but not what the original follows. Making the repeat a child of the original was simpler,
and would hide a true conflict between the restored device's next edit and the history that it had lost.

## What else had assumed one first change

- A failed write freed a new object's payload at once. That deleted the file of a repeated photo.
- A root that came from the cluster proved a refused first change saved.
- A write took its new objects to be absent from the index and the outbox. Part of a batch can be back already.

## Cost

2 bytes for each change that starts a keyed object, and 10 for a keyed edit. A repeat is stored, and is a head until the next edit. A patch under a key is parsed once more, for its value's hash.

## Tests

`repeats` in `crates/sim` plays three tablets, one of which keeps going back to old copies and repeats its writes in any order, offline and while it catches up.
After each step, values, bytes and conflicts are compared with definitions that use only the simulator's own record. Over 1,250 repeats are saved in a run.
It also found an [older stall](bugs/history-comes-with-pauses-after-an-edit-of-its-start.md).
Each of its planted bugs was seen caught, and so was a checkpoint that ignores new twins.
On real processes, keys and tags that 0.8.0 had made were still known after an upgrade.

## Left

- If the restored device's clock is before the original's time, the repeat counts. No edit without a key is undone, but one that the original overwrote can show as a conflict, and win.
  Keyed edits that are repeated in another order then end in that order.
- If the original is saved only after its repeat, it is in conflict with an edit that only the repeat has seen, and can lose to it. That history is the very one in which the original has to keep its turn,
  and only the order of arrival differs. So no rule of replay can serve both.
- A key that 0.8.0 has stored matches only the same bytes, since its record has no more than their hash.
- With [retention](retention.md), a root's type has the period. A restored device's repeat in a later period is another object, unless the key ends in a time.
