# A long payload stays with a node whose disk is slow

**Found by** a review of the guarantees, which let a large payload wait about 5 s beside a slow or hung disk and gave no reason.

**Symptom.** A photo moved after 1.1 s on real processes, so for it the 5 s were only left over from before [its fix](a-photo-stays-with-a-node-whose-disk-is-slow.md).
But a payload of 20 MB waited 2 s, and one of 1 GB would wait 51 s, or 5 s if the disk hung outright and the node noticed.

**Cause.** The device gave a node 1 s more for each 20 MB. A node fsyncs a payload as it comes, so it needs that only to check what it has of one after a restart.

**Fix.** The wait no longer depends on the length. It doubles with each move, now far enough for the longest check. The exception is gone from the guarantees.

**Test.** `stalls::a_payload_of_any_size_leaves_a_node…` in the simulator.

**Cost.** A long upload leaves a node that takes over a second to check its part, or whose fsync of 16 MiB does. The other owners have followed it, so little goes up twice.
