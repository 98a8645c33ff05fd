# After a restore, an object's heads are an ancestor of its held heads

**Found by** a model testing the core.

**Symptom.** After a whole cluster was restored, 30 of 30 watched objects had `heads` before their `held_heads`, for 6 to 9 s on a thin link.

**Cause.** A comparison set the known heads back. The content went to the outbox only when a later pull said that the cluster lacked it.

**Fix.** Before it takes heads that may not cover what it holds, the device [asks the node](../what-new-heads-cover.md). If they do not, the held history goes to the outbox in the same commit.

**What the first fix missed.** It looked only whether the held history had all the new heads, and more. If somebody had already edited the restored object, the new head was not held, and the object stayed so until a pull.

**Tests.** `reads::heads::heads_that_a_restore_sets_back…` and `heads_cover_what_the_device_holds_although…` in `crates/replica`.

**Cost.** That of the question. Only the node knows how much of a history it has lost, so all of it is offered, and changes that it still has count as unsaved until their verdicts.
