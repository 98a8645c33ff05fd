# A late job leaves a file of a box's old copy

**Found by** seed 17300183 of `--private` at 3cc38020.

**Symptom.** A box kept expired content in a pack, in the folder of a served copy that it had thrown away. It served none of that, and its next start would have removed it.

**Cause.** Jobs run in any order. The one that removed the folder ran before one that packed the old copy's log, and that made the folder again.

**Fix.** If a job still has the old folder when the copy is thrown away, the box removes it once more when the last such job has ended.
Only putting the removal off was the other option. One job that hangs would then keep the whole copy on the disk.

**Test.** `failing_boxes::a_job_that_outlasts_a_served_copy…` sees the file appear, and then go.
