# An object expires seconds after its saved edit, if a restore comes between

**Found by** a model testing the operator's tools. 0.9.0 has the same notes.

**Symptom.** An edit of an old object was saved after the last backup, and the cluster was lost. The first `cluster expire` after the restore deleted the object, before the tablet could bring the edit back.

**Cause.** The command's notes outlived the restore. The restored period had the digest that they knew, so it passed for one that had been left alone all along.

**Fix.** The notes count only in the restore epoch in which they were made, and a run that spans two epochs signs nothing. The epoch has a file of its own, so that 0.9.0 can still read the notes.

The first version let a run go on if no node answered after its question. A model testing the fix left one waiting across a rebuild, whose nodes have other keys, and it deleted the object. Such a run now fails, and the epoch is checked again before each seal and cutoff.

| not chosen | why |
|---|---|
| `cluster open` dropping the notes of the spaces that it opens | it can be run from another folder than the timer's |
| counting quiet from the epoch's time | that is an operator's clock, and one that was ahead would hold all expiries back |

**Cost.** After any `cluster open` that opens a space, no space expires anything for a quarter of `keep`. A period from before the rule that still has objects waits for all of `keep`. Under `--even-if-edited` only the second applies.
An edit whose holders stay away for longer is dropped, like any that is made offline.

**Tests.** The cases in `stale_notes` and `late_answers`.
