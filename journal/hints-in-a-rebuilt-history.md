# A return after a restart cost 29 bytes more for each change

**Problem.** `a_cursor_outlives_a_restart_of_every_node` allows a tenth more bytes than an undisturbed return. It began to fail, with 441,827 against 350,336, after work that had not touched the feed.

**Cause.** A change whose parent was a head names it by a hint of 3 bytes. A history that is built again from the index did not know which parents had been heads, so it listed all 32.
The frames showed it: the rebuilt part was longer, and the part that the start had replayed from the log was not. That code was the same in 0.8.0. The test presumably passed because
its power cut left the start more of the log to replay; which change made more of the index durable was not looked for.

**Wrong guesses.** That the cursor was translated too early on another owner, and that the codebook came late. The cursor was exact.

| option | outcome |
|---|---|
| Hint every parent that is the record before | Not built. The device resolves a hint against the heads that it was told, and a rebuilt entry that has a later one tells none. |
| Walk back from a tree's one head for as long as each change follows only the record before | Chosen. The heads after each of those changes are then known, so the entry is what a live one would have been. The walk already read those records. |

The test passes again with its limit unchanged. Trees with several heads, and changes before a fork, still list their parents.
