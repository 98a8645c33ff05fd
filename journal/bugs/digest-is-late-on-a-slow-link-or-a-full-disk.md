# An owner's digest was minutes late on a slow link, or on a full disk

**Found by** a model testing stress.

**How it showed.** An owner that was 60 MB behind on a link of 4 Mbit/s needed two minutes for the digest, where one that was 80 MB behind needed seconds. On a full disk it never had it.

**Cause.** Being far behind was measured in bytes, while the promise is one of time. And taking heads began by making files, and failed at the first write.

**Fix.** A stream also counts as far behind if its last answer is to a round from over 5 s ago, or if the disk has refused writes for that long. Entries that the disk does not take are left out, as nothing reads them back.

**Tests.** `far_behind::on_a_slow_link…` and `on_a_full_disk…` in the simulator's scenarios.

**Cost.** A node that is overloaded for over 5 s now opens a connection for heads to each such peer. On a full disk the digest is that of heads which the node has been sent and could not keep. It is marked `"lack": "content"` as ever.
