# A new object expires with those from before the rule

**Found by** a model testing real processes, before any release had retention. **Fixed.**

**Symptom.** A tablet was offline when `--keep 40s` was set. Thirty seconds later it created an object and saved it. That was deleted after 11 s.

**Cause.** A device that knows no rule puts its objects in a period that tells no age. That period was due `keep` after the rule was set, and the late arrival counted only as an edit, which holds it back for a quarter of that.

**Fix.** `cluster expire` notes each period's number of objects. It holds that period until `keep` after it last saw it grow. The later periods wait too, since one cutoff covers all before it, so the type is larger for that time.
Objects that it has no notes of count as growth. So that this does not delay every new rule, `space retain` makes the first count.

**The price.** A trickle of devices that write before their first sync holds the type back for as long as it lasts, and `cluster expire` warns of that.
At first `--even-if-edited` overrode the wait for that reason. But it then deleted new objects, which is worse than keeping old ones.

**Test.** `retention::an_object_lives_for_all_of_the_rule…` and both `retention::an_object_whose_author_had_not_heard…` in the simulator.
