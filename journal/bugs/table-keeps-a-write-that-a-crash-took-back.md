# A table keeps a write that a crash took back

**Found by** a model testing an app.

**Symptom.** An app that kept a table from `changed` and `get` had a value, after a kill, that the device did not, and `changed` never named the object.

**Cause.** A write could be read while it was only in memory. The kill took the write and its note together.

**Fix.** A write goes to the system before it can be read. Against power cuts, once an app uses `changed`, each read or list of objects waits away from the lock for the fsync of any write to them which it shows.

**Options.** Listing everything again after each power cut is sound, and costs a whole pass. Listing only the last page again fails for an app that reads pages ahead.

**Cost.** One system call for each write, under the lock. With `changed` in use, a read that shows an object which is being written can take an fsync, and on a hung disk it waits or fails as that write does.

**Test.** `outcomes::a_kill_takes_back_no_write…` and `beside_a_log_of_changed_objects…` in `crates/replica`; `local::beside_changed_no_read…` in `crates/device`.
