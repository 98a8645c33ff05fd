# A sound tablet reports damage after a copy

**Found by** a model recording clients' requests on the fixed code.

**Symptom.** With erasures beside changes of selection, a tablet logged that stored data was damaged and would be fetched again. `verify` found nothing.

**Cause.** When a type is stored again, a tree that has grown meanwhile gets a walk, which zeroes its newer records. Each of those is checked by the records before it. If the same step ended the copy, those were gone by then, and the walk took that for damage.
0.9.0 has the same code, but the case showed it only once copies could run in the pause between rounds.

**Fix.** A step that has planned a walk does not end the copy.

**Test.** `a_tree_that_grows_just_before_the_last_step_of_a_copy…` in `crates/store/tests/store/wiping.rs`, and the case in `false_damage.py`. The case needs a busy machine: on a shared core it showed in 3 of 4 runs without the fix, and in none of 4 with it.

**Cost.** One more step in such a copy.
