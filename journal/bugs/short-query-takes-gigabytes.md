# A short query takes gigabytes, and outlasts its 10 s

**Open.**

**Found by** a model that followed a lead about deep queries.

**Symptom.** A chain of 30 `WITH` tables, each of which uses the last one's column twice, is about 1 KB of SQL. It ran for 40 s and took 11.5 GB, until an allocation failed. With 20 tables it takes 175 MB.
A chain of 300,000 tables, which is 12 MB of SQL, had not been refused after a minute, and one of 50,000 was after 9 s. The machine was busy.

**Cause.** Both happen while SQLite compiles the statement, in parts that call no progress handler. It flattens each table into the next, which doubles the expression. And it compares each table's name with all before it.

**What was looked at, and not built.**
- SQLite has no limit for each connection on memory, or on the size of an expression. Its limit on depth does not see the doubling, and that on `WITH` tables is checked after parsing.
- `hard_heap_limit` would end the first. But it is for the whole process, so it would also limit a Rust app's own databases, and fail a sound query beside the bad one.
- Turning flattening off would keep indexes from serving a query that has a subquery.
- A limit on the statement's length would end the second, and break queries with long lists of ids that work today.

**Left to try.** An allocator for SQLite that counts for each thread. It has to be installed before anything in the process uses SQLite.

**Test.** The case `a_short_query_takes_a_gigabyte_before_it_runs`, which is expected to fail.
