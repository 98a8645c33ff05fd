# Connections take a node's open files

**Found by** models testing overload and writes.

**Symptom.** Saving stopped with "Too many open files", under a crowd larger than the node takes, or with idle connections to its status port.

**Cause.** A caller's permit was dropped when its connection moved to a task of its own, so permits counted only handshakes. `serve_http` counted nothing, for a device's API either.

**Fix.** The permit goes with the connection. The status port serves 24 connections, and a device's API as many as leave 320 files. A plain semaphore would have let idle callers shut out `/readyz`, so the connection that has been idle for longest gives way. One is busy until its answer's body has ended, and a new one has 100 ms to send its request.

**Test.** `the_longest_idle_connections_give_way…` in `crates/net`, and the cases `a_crowd_at_a_full_node_takes_its_last_open_files` and `idle_connections_to_the_status_port…`.

**Cost.** Behind a flood of idle connections, the status port takes about 240 new ones a second.
