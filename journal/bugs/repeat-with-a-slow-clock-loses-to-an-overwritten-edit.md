# A keyed write loses to an edit that it had overwritten

**Found by** reading the manual's exceptions, and then reproduced in the simulator. **It is not fixed.** This file says why it cannot be, short of refusing work.

**Symptom.** The office sets a field, and a tablet overwrites that with a keyed batch. The tablet's folder is restored from a copy that has neither, its clock goes back, and its app repeats the batch offline.
For about half of the objects the office's value returns. Each of those shows a conflict with both values, and an edit settles it.

**Cause.** The oldest twin counts. That is now the repeat, which has not seen the office's edit.

**Why no rule of replay helps.** Take an edit E, a twin A that follows it, and a twin B that does not and has the earlier time. Let B lose to E by their ids. Two stories end with just these changes:

1. A is the original. The value is A's before B arrives. B is a repeat with a slow clock, so the value has to stay A's.
2. B is the original, and the value is E's. Then the folder is restored, receives E, and repeats the write as A, with a right clock. A repeat must undo no edit, so the value has to stay E's.

A value depends only on the changes, so one story has to go wrong. The second needs no wrong clock, and the other choice would undo an edit with no conflict. A release that chose otherwise would also disagree with 0.10.0 on stored values.

**Why the device cannot help.** When it repeats the write, it is offline, and has the very folder and clock that it would have for a first write.
Later it has given the change's id to the app, and further edits follow that, so it cannot sign it anew.

**Why the nodes do not.** Only the order of arrival tells the stories apart, so a node could refuse a twin that is older than a saved one. It would have to refuse every edit that follows that twin, and their batches.
That trades a conflict for refused work, makes each keyed edit search its object's history, and still misses twins that reach two owners at once.

**Keys of 0.7.0 and 0.8.0** double for a like reason. Those releases gave objects random ids, which a folder from before the write cannot work out. An object of 0.7.0 has no trace of its key, so the cluster holds the same bytes whether or not it had this one.
One of 0.8.0 has a tag, which the device uses once it has synced.

**Checked** by a model that had not written this. The two stories do leave the same changes, so the proof stands. But the loss was said to show as a conflict always, and that holds only for patches.
On real processes 8 of 20 objects went back to the office's opaque bytes, with two heads and no conflict, as for any concurrent bytes. The guarantees now say so.

**Test.** `repeats::with_a_clock_that_has_gone_back…` in `crates/sim` reproduces the loss, and checks the conflict and the way out.
