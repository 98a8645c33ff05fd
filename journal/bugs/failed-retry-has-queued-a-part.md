# A retry that fails has queued a part of the refused writes

**Found by** a model testing the clients on a small disk.

**Symptom.** `POST S/refused/retry` answered 507, which says that nothing has changed. Yet 24,600 of 45,000 refused writes were queued, and then saved.

**Cause.** A retry commits 4 MiB of whole batches at a time, and passed on the error of a later commit as it was.

**Fix.** Any failure after the first commit is `unconfirmed`, with its cause and the advice to repeat the retry.

**Options.** The earlier commits cannot be undone, since the cluster may have saved them. One commit for all would hold up every read, and need room for the whole list twice, so on a tight disk no retry would ever succeed. As it is, each repeat gets further.

**Elsewhere.** A discard is one commit. A long batch is unseen until its last, and narrowing and leaving are decided by their first. But the routes that select, pin, unpin and retry read their answer after the commit, so a failure of that read is now `unconfirmed` too. No test forces that.

**Test.** `truthful::a_retry_that_stops_half_way…`.
