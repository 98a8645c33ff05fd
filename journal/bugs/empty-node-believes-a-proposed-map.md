# An empty node believes a map that is only proposed

**Found by** models testing votes and restores.

**Symptom.** A wiped node that was started with the file that `add-node` had written never joined, and the others would not vote without it. After a restore, commands took such a node's file for the map in force, and said that all was done.

**Cause.** An empty node took no map older than its file, and its status did not say that its map was a guess.

**Fix.** It takes any confirmed stage that has it in it, as it would with an old file. Commands prefer confirmed maps, and propose the file's map again if that does what is asked.

**Test.** `a_wiped_node_whose_file…` in `crates/node/tests/cluster/maps.rs`.
