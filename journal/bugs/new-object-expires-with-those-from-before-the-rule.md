# A new object expires with those from before the rule

**Found by** a model testing real processes, before any release had retention. **Fixed** for the default rule, and **open** under `--even-if-edited`.

**Symptom.** A tablet was offline when `--keep 40s` was set. Thirty seconds later it created an object and saved it. That was deleted after 11 s.

**Cause.** A device that knows no rule puts its objects in a period that tells no age. That period was due `keep` after the rule was set, and the late arrival counted only as an edit, which holds it back for a quarter of that.

**Fix.** `cluster expire` notes each period's number of objects. It holds that period until `keep` after it last saw it grow. The later periods wait too, since one cutoff covers all before it, so the type is larger for that time.

**What is left.** A trickle of devices that write before their first sync would hold everything back for ever. So `--even-if-edited` overrides this, as it does for edits.
And a run sees no growth if there was no run before it, or if its notes are lost.

**Test.** `retention::an_object_lives_for_all_of_the_rule…` in the simulator. `retention::an_object_whose_author_had_not_heard…` is expected to fail.
