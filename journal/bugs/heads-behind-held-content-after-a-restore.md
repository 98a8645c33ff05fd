# After a restore, an object's heads are an ancestor of its held heads

**Found by** a model testing the core.

**Symptom.** After a whole cluster was restored, 30 of 30 watched objects had `heads` before their `held_heads`, for 6 to 9 s on a thin link.

**Cause.** A comparison set the known heads back. The content went to the outbox only when a later pull said that the cluster lacked it.

**Fix.** If the held history has all the heads that a comparison gives, and more, it goes to the outbox in that same commit.

**Test.** `reads::cases::heads_that_a_restore_sets_back…`.

**Left.** If somebody has already edited the restored object, the new head is not held, and only a pull can tell whether it follows what is. The object is pending until then, as any other that is behind.
Showing the held heads too would put a false head beside its child in every ordinary case, and heads may not wait for content. A fix needs the comparison to say whether the device's heads are in the cluster's history, and has not been tried.
`heads_cover_what_the_device_holds_although…` in the same file is expected to fail.

**Cost.** One search of the held history for each object that a comparison leaves pending.
