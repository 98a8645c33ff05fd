# A tablet of 0.9.0 stays out of step once its lost cutoff is refused

**Found by** a model reviewing [the fix that brought it](lost-cutoff-is-judged-by-guesswork.md). **Open.**

**Symptom.** A restore has lost a cutoff, and one of its objects is edited before the tablet returns. The tablet reads and saves. But it lacks those periods, its `sync` waits, and its status says only that the cluster is not saving its changes.

**Cause.** The nodes may not take that cutoff, and never tell such a tablet to give it up.

**Why no node can end it.** To be in step, the tablet and the nodes must have the same periods. If the nodes drop them, they delete a saved edit. So the tablet has to take them back.
But 0.9.0 passes over all that comes of a period at or before its `cutoff_ms`, and the only write to that is a maximum. It is made anew only when the device is opened or the space is joined. A failed commit reloads into the same value, and no message leads to either.

| option | what came of it |
|---|---|
| telling it to give the cutoff up | that was built first. The tablet says that it is in step with a wrong digest, until its app restarts. A wait is better |
| doing so only if those periods are empty | an offline device can add to them later, with the same result |
| doing so, and keeping its beats back until it has restarted | not built. No message says whether it hides a period, so owners and relays would have to state a wrong digest to find out |

It ends when the tablet is upgraded, or those periods expire again.

**Test.** `old_tablets_cutoffs/old_tablet_stays_out_of_step…` is expected to fail. It also checks that an upgrade ends it.
