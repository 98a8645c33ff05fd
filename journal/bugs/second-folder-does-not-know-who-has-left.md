# A second folder does not know which nodes have left

**Found by** a model testing changes of the map, and one testing the cluster's folders.

**Symptom.** `add-node` gave out a number again. `replace-node` exited with 0 and no new node, after the timer's folder had removed the old one.

**Cause.** Only marks in the folder told of either, and no mark passed for a replacement.

**Fix.** Each node keeps the highest number that it has seen, in a section of its ledger that 0.9.0 skips, and commands ask for it. A section of the map could not cover a withdrawal, which has to be the old map unchanged. A replacement counts as done only if the map has a new node that can be the heir.

**Test.** The cases `reshaping/second_folder_gives_out…` and `cluster_folders/replace_node_succeeds…`.
