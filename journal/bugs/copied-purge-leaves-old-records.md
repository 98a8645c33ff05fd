# A purge that comes in a copy leaves old records

**Fixed.** `instep-sim --maps --first 7092` at 7771f3f9, one of 120 such seeds: a node's first segment still has an erased object after two minutes.

The node came back on a disk from before the purge. It swept its log, then copied the space, and never packed that segment.

**Cause.** The census walks an erased history only when the node indexes the purge itself. One that arrives in a copy's index starts no walk, and the sweep that follows a start had already passed.
The next sweep should find the records, which the seed does not wait for.

**Fix.** A purge that comes in a copy has the files of its space searched.

**Test.** `a_purge_that_comes_in_a_copy_takes_what_the_node_had_of_the_space_before`.
