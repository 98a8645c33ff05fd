# A name stays claimed after a clean restart

**Found by** a model testing writes on real processes.

**Symptom.** Beside a dead owner, a node was restarted during a long first put, whose tablet then went away. No other put of that name was saved.

**Cause.** A claim of an earlier boot is settled only once all three owners answer.

**Fix.** A node that is told to stop closes its claims, makes no more, and stays for three heartbeats after the last.

**Cost.** Such a stop takes up to a second longer. A crash during the upload leaves no claim either, since [none is kept for that long](../claims-to-names.md#claims-that-a-crash-leaves-behind) beside an absent owner.

**Test.** `claims::beside_a_dead_owner…` in the node, and the cases `name_stays_claimed_after_…`.
