# After a restore, an object's heads are an ancestor of its held heads

**Found by** a model testing the core.

**Symptom.** After a whole cluster was restored, 30 of 30 watched objects had `heads` before their `held_heads`, for 6 to 9 s on a thin link.

**Cause.** A comparison set the known heads back. The content went to the outbox only when a later pull said that the cluster lacked it.

**Fix.** Before it takes heads that may not cover what it holds, the device [asks the node](../what-new-heads-cover.md). If they do not, the held history goes to the outbox in the same commit.

**What the first fix missed.** It looked only whether the held history had all the new heads, and more. If somebody had already edited the restored object, the new head was not held, and the object stayed so until a pull.

**Tests.** `reads::heads::heads_that_a_restore_sets_back…` and `heads_cover_what_the_device_holds_although…` in `crates/replica`.

**Cost.** That of the question. Only the node knows how much of a history it has lost, so it is [asked about that too](restored-changes-are-listed-as-unsaved.md).

## Heads that come by the feed

**Found by** a review, for a link that is cut during the comparison. Writing its test showed that no cut is needed.

**Symptom.** A pinned object, or one whose heads ran ahead, had been edited in the restored cluster. Its heads then left out what the device held, until the next pull.

**Cause.** The device trusted a session's first round unless it had sent samples. But a restored node takes a later cursor of a boot that it knows for the end of its backup. It also gives cursors of its own before a comparison is over, and the next session went on from those.

**Fix.** A restored cluster admits no device before its map has a new era. So the device stores the era in which all digests last matched, and asks the node while the map has another. Doubting every new boot of a node came first, and [stalled thin links](owner-restart-stalls-a-thin-link.md).

**Not chosen.** Having the node turn down a cursor that lies beyond its log: that also follows a plain power cut, and would have a whole crowd send samples. Marking only while the digest differs: that misses the case without a cut.

**Tests.** `reads::heads::so_do_a_pinned_objects…` and `and_if_the_comparison…`.

**Cost.** In its first catch-up after a restore, a device asks about held objects whose heads come without their changes. If it is on a relay, it goes to an owner for that.
