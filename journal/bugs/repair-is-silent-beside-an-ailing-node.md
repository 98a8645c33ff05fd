# `cluster repair` says "nothing to repair" beside a useless node

**Symptom.** A node was cut off from its peers, or had a hung, full or failed disk. Repair printed "nothing to repair" and exited with 0, while up to 7 of 12 spaces lacked a copy.
An idle node on a failed file system also stayed ready, and the cluster "healthy". And repair could print those words and then fail over the journal.

**Cause.** Repair asked only which nodes do not answer. The node's idle probe dropped every error but "gone".

**Fix.** A survey counts a copy as working only if it is current and its node's disk takes writes, so the status, the status page and repair share one rule. Repair gives its verdict last,
and fails unless some survey within 10 s shows a working copy on every owner that answers. A failed probe counts like a refused write until a probe succeeds.
A lack of room or descriptors does not, since the log may still take writes.

Repair also fails during a refill. Telling a slow refill from a stuck one would need a stored record of its progress, and the space does lack a copy meanwhile.
A node that has been silent for less than `--after` still gives exit code 0, with the number of spaces that wait for it, or every restart would raise an alarm.

**Cost.** One more survey in each run of repair.

**Tests.** The three cases in `ailing_nodes/`, which all fail on 0.10.0.
