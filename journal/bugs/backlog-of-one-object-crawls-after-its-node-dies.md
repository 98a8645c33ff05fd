# A backlog of edits of one object crawls after its node dies

**Found by** killing the node that was taking 300,000 edits of a sensor log, on 0.8.0. **Fixed.**

**Symptom.** Saving fell from 40,000 to 290 changes a second, and the device spun on a whole core.

**Cause.** The feed names a device's own changes by 8 bytes of their ids. The device searched for each among all its tree's queued changes, oldest first. That is quick while
the named change is the oldest. After a change of node the feed names many that have left the outbox, and each of those cost a whole scan.

**Fix.** The outbox has an index by those 8 bytes. It costs about 25 bytes for each queued change. In one run of each on a loaded machine, 0.8.0 saved 156 edits a second after the kill, each for 193 times the CPU of one before it.
A debug build with the index saved 28,000 a second, for 0.8 times.

**Test.** `large_data/backlog_of_one_object_crawls_after_its_node_dies` in `checks/bugs`.
