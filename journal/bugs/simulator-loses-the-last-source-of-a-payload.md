# The simulator took the last source of a payload, and then waited for it

**Found by** the simulator, with seed 821 of one commit.

**How it showed.** Two tablets never got in step. One object was pending, and all owners had its payload as lost.

**Wrong guesses.** The holder answered no request for the payload for 16 s, which looked like a lost wake-up. The simulator was holding its reads on purpose. The dozens of dials within a millisecond were those that a cut had held up.

**Cause.** The run was outside the guarantees. A change was logged by one owner, its second copy left with a change of map, that owner was wiped, and then its author was put back to an old folder. Nobody had been told that it was saved.
The guarantees say that such an object can stay pending, and no fix exists: the bytes are nowhere.

**Fix.** A device is not put back while a change that a node has logged, and that lost a copy on its way, has fewer than two on its owners. One is too few, since that owner may still be wiped (`is_last_source` in `sim/src/payloads.rs`).
Excusing the pending object instead would have taken an exception in each check of progress and of the end, where it could hide a real loss.

**Later.** A fix did exist: [deposits](../deposits.md) keep the bytes from getting that far. The simulator's exceptions went with it.
