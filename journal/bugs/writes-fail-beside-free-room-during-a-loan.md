# Writes fail beside free room during a loan

**Found by** a model testing the clients.

**Symptom.** Room was freed while a backlog left a full disk. Writes went on failing with `storage_full` for 10 to 12 s, beside 2 GB free.

**Cause.** Room that was lent to a backlog was guarded for 16 s, whatever was free.

**Tried, and undone.** Ending the guard once the free room covered what the backlog wanted, unless a quota was met. The test still failed.

**Fix.** [There are no loans](../room-for-a-backlog.md). Writes fail only while the reserve is short and the disk takes no more of it.

**Test.** `full_disk::writes_resume_while_a_backlog_leaves_once_there_is_room` in `crates/replica`.
