# Heads wait behind what was queued for a faster link

**Found by** a model testing the core.

**Symptom.** A connected tablet's link falls to 20 kbit/s, and then 800 kB are saved. The digests agree after 72 to 130 s, where the heads need 2 s.

**Cause.** An idle link's rate is never lowered, so the node queued about 300 kB under its old credit. A lower credit takes nothing back.

**Fix.** A device replaces a connection once frames have trickled in for 10 s under a credit that would take 20 s more. To have the node drop its queue would leave what is in the sockets, and need both ends upgraded.

**Cost.** One dial, which is needless if the node had queued little.

**Tests.** `staleness::heads_do_not_wait_behind…` in the simulator, and `falling_links/`.
