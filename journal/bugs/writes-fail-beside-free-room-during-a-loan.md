# Writes fail beside free room during a loan

**Found by** a model testing the clients.

**Symptom.** Room was freed while a backlog left a full disk. Writes went on failing with `storage_full` for 10 to 12 s, beside 2 GB free.

**Cause.** A loan from the [backlog's reserve](../room-for-a-backlog.md) is guarded for 16 s, whatever is free.

**Tried, and undone.** Ending the guard once the free room covers what the backlog wants, unless a quota was met. The test still failed. The likely reason, not checked, is that a refusal with a stale figure for the free room is taken for a quota.

**Test.** `full_disk::writes_resume_during_a_loan_once_there_is_room` in `crates/replica` is expected to fail.
