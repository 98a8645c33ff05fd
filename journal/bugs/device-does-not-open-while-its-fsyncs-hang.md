# A device does not open while its fsyncs hang

**Open.** Found by a model testing the fixes to replication and saving.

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

**What stands in the way.** The two for the commit log could become the first job after opening, but the others would still hang. Those guard what opening deletes and mends, in the tables, the log and the content.
All of that would have to wait for a job, and every write with it. A mistake there loses unsaved writes in a power cut, while this bug only delays them. So it was read through, and not built.

A device whose fsyncs hang cannot stop cleanly, so passing the test would not be enough. After a kill the end of its log is not durable, and opening takes pins and leavings for durable.
It also frees stranded payloads and narrowed content only if that end is. Each of those would need a second step after the first fsync.

**Test.** `outcomes::a_device_that_was_stopped_cleanly_opens_without_an_fsync` in `crates/replica` is expected to fail.
