# A restored device calls a saved write refused

**Found by** a model testing the clients.

**Symptom.** A folder was copied with a refused write in it. The write was retried and saved, and another device edited the object. The copy, which skipped the type, was restored and synced, and still called the write refused.

**Cause.** A change left the refused list only when it was shown as a head or as content. In a skipped object that has moved on, it is neither.

**Fix.** The cluster shows no object without its first change, so the arrival of the root takes a refused creation off the list.

For an edit, the heads of a skipped object prove nothing either way:

| option | why not, or why |
|---|---|
| answer `not_held` once the heads have moved | every true refusal in a busy skipped object would lose its reason, and the list would still have it |
| fetch such an object | content of a type that is not selected, and a fourth state for objects |
| ask the node whenever the heads move | a refusal can stay for good, and would stop the stream for a round trip at each beat |
| **ask the node once after each opening** | Chosen. The retry was made before the copy was opened. The device [already asks](../what-new-heads-cover.md) before it takes such heads, so `sync` waits for the answer by itself |

**Tests.** `lacking::a_refused_creation_is_saved…` and the three after it, in `crates/replica`.

**Cost.** 32 bytes up for each refused change of an object that moves, once after each opening, and about 100 bytes of memory for each refused change.
