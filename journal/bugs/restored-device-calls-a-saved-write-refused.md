# A restored device calls a saved write refused

**Found by** a model testing the clients. **Fixed for a creation, open for an edit.**

**Symptom.** A folder was copied with a refused write in it. The write was retried and saved, and another device edited the object. The copy, which skipped the type, was restored and synced, and still called the write refused.

**Cause.** A change left the refused list only when it was shown as a head or as content. In a skipped object that has moved on, it is neither.

**Fix.** The cluster shows no object without its first change, so the arrival of the root takes a refused creation off the list.

**Left.** For an edit, the heads of a skipped object prove nothing either way. A retry or a pin sets it right. None of these has been tried:

| option | what stands against it |
|---|---|
| answer `not_held` once the heads have moved | every true refusal in a busy skipped object would lose its reason, and the list would still have it |
| fetch such an object | content of a type that is not selected, and a fourth state for objects |
| ask a node whether the history has the change | exact. A recall looks only at heads, so it takes a new message, which `sync` has to wait for |

**Tests.** `lacking::a_refused_creation_is_saved…` in `crates/replica`. `so_is_a_refused_edit…` is expected to fail.
