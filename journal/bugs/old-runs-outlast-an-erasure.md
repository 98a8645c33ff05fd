# A run that could not be deleted outlasts an erasure

**Found by** a model reading the fix that lets a device open while its fsyncs hang.

**Symptom.** An old run of the metadata stays on a device until its next opening. It may have what has been erased since. This was shown on a simulated disk, and not on real processes.

**Cause.** A crash can leave the runs that a merge has replaced. An opening deletes them, but one whose fsyncs hang deletes nothing, and nothing tried again. Nor did anything after a merge had failed to delete one.

**Fix.** Once a deletion has failed, a job follows the opening and each new run of the metadata. It deletes the files that have only a part of a sound run's flushes.
Trying the same paths again would be simpler, but a later flush or merge can take such a name. Failing the opening would keep a device shut whenever its disk hangs after a crash.

**Test.** `a_run_that_an_opening_could_not_delete_goes_without_another_opening`.
