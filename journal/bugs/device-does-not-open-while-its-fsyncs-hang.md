# A device does not open while its fsyncs hang

Found by a model testing the fixes to replication and saving.

**How it shows.** A running device whose fsyncs hang goes on reading, and offers its outbox, as the guarantees say. If it is restarted meanwhile, the opening hangs.
So it offers nothing, and its status does not answer, until the disk does. Nothing is lost.

**Cause.** Opening waits for several fsyncs. It cannot tell what the last process left in the system's cache alone, so it makes that durable before it builds on it.

| fsync | without it |
|---|---|
| the store's folder, in `Folder::lock` | a power cut could take the name of a file that later commits rely on |
| the index's folder, in `Index::open` | the commits before a checkpoint would be deleted while a power cut could still undo the checkpoint |
| the commit log's second copy and its length, in `Spare::follow` | unsaved writes could have one durable copy, after an upgrade or damage |
| the end of the commit log, after a crash | those writes could not be offered yet |
| the whole folder, in `Device::open`, and the payloads' folders | [files that were put back](power-cut-empties-a-restored-folder.md) could be emptied under a confirmed write |

**Fix.** Each of those only has to come before the device removes a file of its store, or calls anything durable. So `Device::open` waits 5 s for an fsync, and then goes on. `ImpatientDisk` owes the fsyncs of folders from then on, and makes them before any later fsync, removal or rename.
A file's fsync counts as failed, which the store can bear anyway. The device then reads, answers and offers what was durable before, as one does whose disk hangs while it runs.

**Wrong guess.** That every step of opening which deletes or mends would have to become a job. Keeping the order at the disk needs none of them changed.

**Left.** An opening that cannot do without the disk is made again, and waits. That is the first, an upgrade, one that has to clear away files after a crash, and one that mends the key or drops tables.

**Cost.** Each fsync of an opening takes a thread.

**Tests.** `device_disk/a_device_that_is_restarted_while_its_fsyncs_hang_offers_nothing`, and `nothing_is_removed_or_called_durable_before…` in `crates/disk`. They replace a test that asked the replica to open with no fsync at all.

**Left.** `instep get` on a stopped device prints its answer after those 5 s, and exits only once the disk answers. Closing waits for the opening's fsyncs, and a process cannot end while one of its threads is stuck in one.
Opening the folder for reading alone would make none. That is not built, since it would show writes that a killed process had never fsynced, on sound disks too.
