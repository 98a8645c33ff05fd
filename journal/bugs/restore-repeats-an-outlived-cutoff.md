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

**A slow clock, fixed in 0.11.0.** A node's folder from after an unnoticed rollback showed that it had outlived a deletion only by the times of its changes. With an edit from a tablet whose clock was behind, or one that was written offline before the expiry, the restore repeated the cutoff and deleted it.
[The logs](../dating-by-logs.md) could clear a folder, and now also convict it. A disk that is rolled back starts with a new boot. So an owner's folder has gone on if it lacks the deletion, and has reached a boot of its own or of a co-owner that the journal's entry does not know.
That needs no new record, and works for the folders of 0.10.0. We had first planned to store the time of each start, which would have trusted the node's clock instead.
The tests are `outliving_folders` in the simulator, and `timelines::a_slow_clock_does_not_let…` in `crates/cli`. The cost is that a very old folder, from before its node was last wiped, counts as having gone on. That keeps data, and the restore says so.

**What is left.** Without the journal's entry, only the clocks tell such a folder from an older one beside a backup that has the cutoff. `cluster repair` takes the entry out only after it has noticed the loss. The same holds for an entry of 0.9.0, which has no boots.

**A backup that has both.** Its runs since the rollback have failed, but have added the newer objects, and the restore dropped those in silence. No owner sends a deleted period's changes, so such changes after a cutoff, with a later full run that lacks it, show the loss without any clock.
The restore leaves that cutoff out, with the edits that descend from it, and fails with a warning. That was rejected above for a second source, but here the cluster had lost those edits too, and refusing would leave no way to the newer objects. The case is `backup_with_a_lost_cutoff…`.

**Test.** The cases `restoring_a_folder_…`, `a_restore_deletes_all_that_was_saved_since_a_lost_rule…`, `a_restore_deletes_objects_that_a_rollback…` and `a_restore_deletes_what_was_saved_while_it_asked`.
A model testing that found it struck from all sources, although a tablet had brought it back and a later backup had it. It is now left out of its own source only (`second_backups`), and another that has it is judged as any second source. Taking a later source for proof that it had come back lost the newer objects again (`copied_backups`).
