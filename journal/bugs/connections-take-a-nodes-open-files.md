# Connections take a node's open files

**Found by** models testing overload and writes.

**Symptom.** Saving stopped with "Too many open files", under a crowd larger than the node takes, or with idle connections to its status port.

**Cause.** A caller's permit was dropped when its connection moved to a task of its own, so permits counted only handshakes. `serve_http` counted nothing, for a device's API either.

**Fix.** The permit goes with the connection. The status port serves 24 connections, and a device's API as many as leave 320 files. A plain semaphore would have let idle callers shut out `/readyz`, so the connection that has been idle for longest gives way. One is busy until its answer's body has ended, and a new one has 100 ms to send its request.

**What failed.** The first form dropped the connection that gave way, and only after 100 ms of idleness. A model testing the fix broke both. hyper takes a body of one frame long before it has sent it, so an answer of 11.7 MB was cut off at 4. And 24 pollers that were never idle for 100 ms shut out `/readyz`. A connection that has been answered is now asked to close, and is dropped only after 30 s and if no other can go. The cases are in `crowded_reads.py`.
The second form asked at once. A model testing the clients showed that this lost 13% of the writes of 80 busy clients, whose next requests were on their way. So a connection is idle only after a second, and while none is, answers say `Connection: close`.
Two in 2,400 were still lost, to new connections that took over 100 ms to send. That time now grows with the number of places.

**Test.** `the_longest_idle_connections_give_way…` in `crates/net`, and the cases `a_crowd_at_a_full_node_takes_its_last_open_files` and `idle_connections_to_the_status_port…`.

**Cost.** Behind a flood of idle connections, the status port takes about 240 new ones a second.
