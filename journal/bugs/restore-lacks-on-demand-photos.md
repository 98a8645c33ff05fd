# A restore lacks the on-demand photos that were saved since the backup

**Found by** a model that tried the product as a newcomer: 48 photos were missing, beside their work orders.

**Cause.** Their author freed them within a second of the save, and no other device selected the type.

**Fix.** `cluster backup` tells the nodes when a run begins and when it has succeeded, and verdicts pass that on. A device that has heard of a backup keeps each on-demand write that leaves its outbox, apart from the index, until a later run has succeeded. If the object vanishes, or its heads go back to their parents in a new restore epoch, the writes go back to the outbox.

| option | why not |
|---|---|
| pin own objects for a while | they would stay present and follow others' edits, which apps and tables would see |
| keep them for a fixed time | the replica has no time of day, backups can stop for longer, and clusters without backups would pay for nothing |
| compare the time of the save with that of the run | two machines' clocks. Runs are only compared with each other |
| note each run in the members | 24 edits a day in every space |

**What a tester found.** A node that had missed a run dated photos too early, and another node's word then freed them. A date now counts with another node only once that has raised it to its own. Being 1 MiB short freed all copies, and copies that took half of the disk kept out a large write. They now take a fifth at most, and only the excess goes.
A node on an empty disk knew of no backup until the next run, so a device that had only ever saved there kept nothing. Its peers now tell it.

At first any other heads in a new epoch sent the writes back. A record of clients then showed an old edit as a head beside its descendant. For a time a lost edit then stayed away if its object had other heads, and a tester lost one beside an edit that the backup had.
Now the device asks the node where the edit and its parents lie, whenever those heads move. It offers the edit once they cover the parents and not the edit. That costs a round trip for each such move.

**Cost.** In a cluster with backups, a photo's disk is freed at the first save after the next run, and no longer within a second. A short disk, narrowing, erasure and expiry free it at once.

**What is left.** Nothing is kept on a short disk, beyond 8 GiB, by a device of 0.9.0, or for copies of nodes' folders alone.

On a short disk the copies would take the room of unsaved writes, which have no other copy at all. Without any run, nothing would ever free them, and on-demand types would fill every tablet. That is a stated limit, which [a backup that follows](../a-backup-that-follows.md) narrows to two seconds. `a_photo_whose_author_was_short_of_disk_space…` plays both.

**Test.** `on_demand::a_photo_that_no_backup_has…` and `such_a_photo_leaves_the_disk…` in the simulator, and the case `a_restore_loses_a_saved_photo…`.
