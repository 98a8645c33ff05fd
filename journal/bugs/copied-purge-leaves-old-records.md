# A purge that comes in a copy leaves old records

**Open.** `instep-sim --maps --first 7092` at 7771f3f9, one of 120 such seeds: a node's first segment still has an erased object after two minutes.

The node came back on a disk from before the purge. It swept its log, then copied the space, and never packed that segment.

**Likely cause, from the trace and the code.** The census walks an erased history only when the node indexes the purge itself. One that arrives in a copy's index starts no walk, and the sweep that follows a start had already passed.
The next sweep should find the records, which the seed does not wait for.

**To try.** Sweep the log again once a copy with purges has been installed over older records of its space.
