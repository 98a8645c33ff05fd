# A restore brings a cutoff that the space has gone on without

**Found by** a review, by a model testing the operator's tools, and by one testing clients.

**Symptom.** The restore exited with 0, and none of 20 newer objects was left. The cutoff came from an old node's folder, or from the journal after disks had been rolled back.

**Cause.** Only a source's cutoff was judged, only against an open space, and only before the command asked. The comparison with the journal hid lost cutoffs, and left them there.

**Fix.** The cluster and each source have a time at which the space is known to have been open. Whoever lacks an earlier deletion has outlived it. Such a source is refused, and such a cutoff leaves the journal, at a restore or at the next `repair`. The same goes for a space's deletion. A cutoff that reaches no object is judged again once the space is closed.

| option | why not |
|---|---|
| judge every cutoff that the cluster lacks | an interrupted restore, or a newer backup on top of old folders, could never end |
| never repeat a cutoff from the journal | every device would then bring one back, be refused, and close the space again |
| leave the cutoff out, and restore the rest | all later grants descend from it, and their objects need those |
| judge each epoch of a backup by itself | a full run that is half done lacks cutoffs too |

**What a tester found.** The first version refused a backup that had run during an expiry, and both timers fire on the hour. A cutoff that the backup's own rule allows, and a space's deletion, now get five minutes. The journal dated cutoffs by another clock than backups. And removing the journal's last file freed its number, so a restore could remove a new erasure in its place.

A space's deletion was dated by the operator's clock, and one that was 20 s slow made a restore refuse an ordinary backup. It goes by the nodes' too.

Another tester then rescued a space within those minutes, and lost it again. So a source with a later change in the deletion's reach gets none.

**Cost.** A restore reads the objects of its spaces once more. At first it read those of all spaces, and a tester had it fail for damage in one that was not chosen. A backup whose first run was killed can be refused beside an older one. Give only the older one.

**What is left.** A node's folder tells only when its cluster was last opened, so one from after an unnoticed rollback shows that it has outlived a cutoff only by the times of its changes. Devices' clocks set those, so they count only [if its log does not clear it](../dating-by-logs.md).

**A backup that has both.** Its runs since the rollback have failed, but have added the newer objects, and the restore dropped those in silence. No owner sends a deleted period's changes, so such changes after a cutoff, with a later full run that lacks it, show the loss without any clock.
The restore leaves that cutoff out, with the edits that descend from it, and fails with a warning. That was rejected above for a second source, but here the cluster had lost those edits too, and refusing would leave no way to the newer objects. The case is `backup_with_a_lost_cutoff…`.

**Test.** The cases `restoring_a_folder_…`, `a_restore_deletes_all_that_was_saved_since_a_lost_rule…`, `a_restore_deletes_objects_that_a_rollback…` and `a_restore_deletes_what_was_saved_while_it_asked`.
A model testing that found it struck from all sources, although a tablet had brought it back and a later backup had it. It is now left out of its own source only (`second_backups`), and another that has it is judged as any second source. Taking a later source for proof that it had come back lost the newer objects again (`copied_backups`).
