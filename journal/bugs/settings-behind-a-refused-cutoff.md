# Labels and stricter rules are lost behind a refused cutoff

**Symptom.** A space's admin expired a type, and then labelled a tablet, shortened a rule and gave another type its first. A restore lost all that, and an old object was edited. When a tablet brought the edits back, the cutoff was refused, and the rest was lost with it.

**Cause.** An edit cannot be logged without its parents. `cluster open` signed afresh only what guards rights and objects.

**Fix.** Those edits now close the space too, and `cluster open` signs them afresh. It works them out from the signed edits, since a stricter rule must not rest on a node's word.
A first rule counts from the opening. With its old time, it would have let the objects expire at once that were made without it.

| other option | why not |
|---|---|
| keep them at the node, and leave the space open | The device gives them up at once, so they would need a stored record, and a command that somebody thinks of running |
| put them in the journal | That has only what the cluster's key has signed, or `cluster repair` has seen |

**Cost.** A label alone can now close a space a second time after a restore. A rule for a type that has had named objects is still left out, since nodes may refuse it, and the space would then close for ever.

**Test.** The case `labels_and_stricter_rules…` in `stranded_edits`, and `retention::a_label_and_stricter_rules…` in the node.
