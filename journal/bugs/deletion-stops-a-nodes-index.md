# After a deletion, a node cannot write its index

**Found by** about one seed in 150, before any release had deletions. **Fixed.**

**Symptom.** After `space delete`, one owner called its disk full and was not ready until it was restarted. Nothing was lost.

**Cause.** A change that waits to be saved remembers its type's shard of the index. The deletion removed the type, and a later commit that was shared among threads asked the shard for it. That commit failed at each try.
The first guess was the new stop at a nearly full disk, since the status says `storage_full` for any failure to write.

**Fix.** A commit with dead changes is not shared.

**Test.** `deletions::changes_of_several_types…` in the simulator.
