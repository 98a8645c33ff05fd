# Two processes with one key each count, across a partition

**Found by** a review of the detection of twins.

**Symptom.** Each of the two had a peer of its own. One pair saved a change, and the other went on serving without it.

**Cause.** A twin that starts afresh has to read both co-owners, which makes both bar its predecessor. But a node forgot its bars when it restarted, and then counted the predecessor again.

**Fix.** A node tells each new follower the last four boots that it has barred of each peer, ahead of any `Pong`. A node that restarts reads its co-owners, and so learns them again. Its own ledger would not do, since any start may be on an old disk.

**No fix** for a process that is resumed from a snapshot of the node's memory. It has the same boot and is whole already, so each peer hears exactly what it would hear if the third owner were down, and has to go on.

**Test.** `a_peer_that_restarts_does_not_count…` in `crates/node/tests/cluster/twins.rs`. `a_process_from_a_snapshot…` there is expected to fail.
