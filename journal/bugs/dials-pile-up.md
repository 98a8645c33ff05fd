# Dials and lookups pile up until sound nodes stop

**Found by** models testing platforms and stress.

**Symptom.** Beside 12 paused peers, nodes ran out of open files and exited. With a zone's name server dark, all sound nodes blamed their disks and stopped saving. `add-node` among 100 nodes on 10 cores grew to 643,000 sockets.

**Cause.** A missing peer is dialled every second, and a dial lasts 30 s. Each left a blocking lookup in the pool that also runs the fsyncs.

**Options.** With one dial at a time, the end of a partition is found only by the kernel's retries, up to 15 s late. Replacing the dial every second starves a slow handshake.

**Fix.** Each link keeps its oldest dial and its newest, and a dial that has reached the other machine gets 3 s to itself (`server/src/dials.rs`). Each name has one lookup at a time, on a thread of its own that nobody joins.
After a second a dial goes on with the addresses last found (`net/src/dial/lookup.rs`). Devices share that code.

**Cost.** Behind a proxy that accepts and then stays silent, a link comes back up to 3 s after the outage.

**Test.** `a_silent_peer_has_its_oldest_dial…` in `crates/server`, and `dials_share_a_hanging_lookup…` in `crates/net`. The case of 100 nodes was not run again.
