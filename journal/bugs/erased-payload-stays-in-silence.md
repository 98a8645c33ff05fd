# An erased payload stays on a node that shows as healthy

**Symptom.** A photo was erased whose file on one node had a damaged inode. The file stayed, only the node's log told of it, and `cluster status --wait` succeeded.
Writing the test showed a second fault: that one file also kept the erased payloads of all later types and spaces on the node. On a device it kept those of later types.

**Cause.** The job that removes dead payloads ended at the first folder that failed, and its error was only logged.

**Fix.** The job goes through all folders. Where a removal fails, it counts the dead payloads that are still there. The count is in the node's status, in the metric `unremoved_payloads` and in an alert, and makes the cluster unhealthy.
Nothing is stored: each start runs the job, and it repeats every 30 s while anything stays. No program can remove the file before `fsck` has run, since the file system refuses every call on it.

**Cost.** One added field in the status, and one more listing of a folder that has failed. A command of 0.10.0 does not see the count. A device still tells of such a file only in its log.

**Tests.** `payloads::files::an_erased_payload_that_the_disk_refuses_to_remove…` and the one after it in the simulator, and the case `unremovable_payloads/…` on ext4.
