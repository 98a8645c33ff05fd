# The simulated operator forgets an edit that a restore has lost

**Found by** seeds 25206, 42974 and 46006. **Fixed** in the simulator. The product was right.

**Symptom.** An edit of the membership lacked its parent for ever.

**Cause.** The operator repeats all edits after a restore. A verdict from a millisecond before the restore arrived after it, and took a lost edit off that list.

**Fix.** It ignores the connections from before the restore. No check has changed.
