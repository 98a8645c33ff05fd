# A deep query overflows the stack

**Found by** a model testing queries.

**Symptom.** A sum of 990 terms killed the app, on a thread with 512 KiB of stack, as iOS gives.

**Cause.** SQLite recurses as deep as a statement nests, on the caller's stack.

**Fix.** A query gets a stack of its own if the caller's is short. A fixed 6 MiB looked enough, since SQLite limits expressions and subqueries to 1,000 levels. But it walks a chain of `WITH` tables before it adds their depths up, and 990 tables of 900 terms still crashed. So the stack grows with the statement's length.

**Test.** `no_query_overflows_a_small_stack`.

**Cost.** A mapping of memory for each query on a thread with under 4 MiB left.
