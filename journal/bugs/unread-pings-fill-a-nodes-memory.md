# A caller that pings and does not read fills a node's memory

**Found by** testing the new WebSockets with a client of our own, before they were released.

**Symptom.** One connection, with no key, took a node from 12 MB to 3 GB in 17 s.

**Cause.** The library answers each ping, and by default keeps any number of answers that the socket does not take.

**Fix.** That buffer now holds two messages of the longest kind. Beyond that only the last ping is answered, as the standard allows.

**Cost.** None: a write waits until the one before it has left the buffer.

**Test.** `gateways::a_node_keeps_few_answers…` in `crates/net`.
