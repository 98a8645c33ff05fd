# Tables fill the disk, and keep it full

**Found by** a model testing apps, and a model reviewing the code.

**Symptom.** A table that did not fit kept all 12 MiB that had been free. After narrowing on a full disk, the next query took what was freed, and every query failed from then on. Overlapping queries let the log grow by 21 MiB in 30 s.

**Cause.** SQLite cuts its log only when it starts it afresh. That takes a later write that succeeds, at a moment with no reader. Removing rows needs a log as large as they are.

**Fix.** Closing the connections removes the log, so that is done after a write that found no room, and whenever the log is over 8 MiB. A query that has no room removes the database, and makes it afresh. If that does not fit either, it is removed again, and queries fail at once for a pause that grows from 1 to 60 s. The pause ends early once the free space has doubled.

A reader's lack of room is kept apart. The first draft took it for the writer's, so one large sort would have cost the database twice. SQLite reports a used-up quota only as a failed write, and the system's error number cannot be had without `unsafe`. So any failed write counts as no room.

**Test.** The cases `a_query_fills_the_disk_that_narrowing_has_freed`, `a_table_that_does_not_fit_leaves_the_disk_full` and `overlapping_queries_let_the_tables_log_grow_without_end`.

**Cost.** Once in 8 MiB of log, new queries wait for the running ones, which is up to 10 s. Tables have to be made again after a full disk.
