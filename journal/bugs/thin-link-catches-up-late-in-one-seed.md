# A tablet on a thin link catches up late in one seed

**Found by** the simulator. **Open.**

**Symptom.** In seed 188, digests agree 80 s after the last fault, where the limit is 68 s. Given more time, the run passes all its checks.

**What is known.** At the limit, a tablet on a thin link is still pulling a space's membership in slices, while pieces of a large payload take much of the link.
That membership has many edits of retention. The seed took this course once `cluster expire` began to wait for late objects. The cause has not been confirmed.

**Test.** `instep-sim --first 188 --trace`, until a change alters that seed's course. It has no scenario.
