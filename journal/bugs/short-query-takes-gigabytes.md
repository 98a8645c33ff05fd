# A short query takes gigabytes, and outlasts its 10 s

**Found by** a model that followed a lead about deep queries. **Fixed.**

**Symptom.** A chain of 30 `WITH` tables, each of which uses the last one's column twice, is about 1 KB of SQL. It ran for 40 s and took 11.5 GB, until an allocation failed. With 20 tables it takes 175 MB.
A chain of 300,000 tables, which is 12 MB of SQL, had not been refused after a minute.

**Cause.** Both happen while SQLite compiles the statement, in parts that call no progress handler. It flattens each table into the next, which doubles the expression. And it compares each table's name with all before it.

**Fix.** Every such loop allocates. So SQLite's allocator counts for each thread while a query is compiled, and refuses after 256 MiB or at the query's deadline.
SQLite takes an allocator only before its first use, which may be a Rust app's own. So it is installed before `main`. An app that then gives SQLite an allocator of its own, and does not call ours, has no such limit.

**Not built.**
- `hard_heap_limit` is for the whole process, so it would also limit an app's own databases, and fail a sound query beside the bad one.
- Turning flattening off would keep indexes from serving a query that has a subquery.
- A limit on the statement's length would break queries with long lists of ids.

**Tests.** `huge_programs`, `a_statement_is_not_compiled_past_the_deadline`, and the case `a_short_query_takes_a_gigabyte_before_it_runs`.
