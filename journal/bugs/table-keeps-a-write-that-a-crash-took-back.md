# A table keeps a write that a crash took back

**Found by** a model testing an app.

**Symptom.** An app that kept a table from `changed` and `get` had a value, after a kill, that the device did not, and `changed` never named the object.

**Cause.** A write could be read while it was only in memory. The kill took the write and its note together.

**Fix.** A write goes to the system before it can be read. Against power cuts, once an app uses `changed`, `get` waits away from the lock for the fsync of any write to that object which it shows.

**Options.** Listing everything again after each power cut is sound, and costs a whole pass. Listing only the last page again fails for an app that reads pages ahead.

**Left.** Lists and `entry` do not wait.

**Cost.** One system call for each write, under the lock. With `changed` in use, `get` of an object that is being written can take an fsync, and on a hung disk it waits or fails as that write does.

**Test.** `outcomes::a_kill_takes_back_no_write…` and `beside_a_log_of_changed_objects…`.
