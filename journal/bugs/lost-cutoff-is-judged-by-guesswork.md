# A lost cutoff deletes an edit, or is refused for nothing

**Found by** models testing the mends of restores on real processes, and by reading.

**Symptom.** After two restores, a tablet's cutoff deleted an object with two saved edits, of which the last had been made offline. After a node's restart, a harmless cutoff was refused, and its objects were back for good if the rule had been lifted. A tablet of 0.9.0 then said that it was in step, and lacked them.

**Cause.** One owner judged by a place in its log, which only one process knew, and by the times that devices had put in their edits. It asked one co-owner, and nothing held back the third.

**Fix.** [The seal names each period's digest](../late-cutoffs.md#the-third-design-a-seal-names-what-it-covers), and the owner compares them while all three hold writes back. A device of 0.9.0 keeps a cutoff that may not come back.

**Cost.** A lost cutoff takes a second offer and all three owners. One without a seal, as 0.9.0 signs them, is refused if it reaches objects that were not restored from a backup. The `sync` of a device of 0.9.0 waits for the next expiry of those periods.

**Test.** `retention::lost_cutoffs` in the node, and the cases of `covered_edits`, `lifted_cutoffs` and `old_tablets_cutoffs`.
