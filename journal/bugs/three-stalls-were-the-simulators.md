# Three kinds of stall were errors of the simulator

**Found by** a sweep of 46,000 seeds. **Fixed** in the simulator. The product is as it was.

| seeds | symptom | cause | change |
|---|---|---|---|
| 25206, 42974, 46006 | An edit of the membership lacks its parent for ever. | The operator repeats all edits after a restore. A verdict from a millisecond before the restore arrived after it, and took a lost edit off that list. | It ignores the connections from before the restore. |
| 7116, 27550 | A tablet that is granted again still says that it is revoked after 60 s. | It had been revoked for many minutes, and asks again after a quarter of that. | The limit grows by what that pause has over 30 s. |
| 8522, 13849, 16350, 18870, 36357 | A tablet with a hung or full disk does not get a write saved. | The write is in, or follows, a batch with an expired change. The node turns the batch down, and the tablet cannot store the cutoff and split it. | Such a write is excused once a node has turned the batch down, if the disk hangs or half its reserve is spent. |

Both waits are real, so the guarantees now list them. A shorter pause would break the revoked device's budget of 1 MB a day.
The simulator's reserve is 8 KiB, where a real one is 1 MiB. `retention::a_tablet_whose_disk_is_full_or_hangs…` still requires the split with a real one.
With a real reserve and up to 3 MB of expired writes, on a full disk or at a quota, the rest was saved within 0.3 s in ten trials.
