# A draft hides a space's owners

**Found by** setting up a tablet while `replace-node` waited for its new nodes. It was never released.

**Symptom.** From the draft of a map that drops all running owners of a space until its seal, `space grant` and `space revoke` failed with "no node could do it", and a new tablet could not sync.
If one new node had started at its predecessor's address, tablets that had long been in use lost the space too.
While a space was copied to three other nodes, as in a rebalancing, `cluster backup` failed for it, and a new tablet could not save.

**Cause.** Clients take only higher versions, and a redirection has only the owners' numbers. That sufficed while a map changed one owner at most. And an empty node showed its cluster file to whoever expected another key.

**Fix.** A node sends its map ahead of a redirection to any client that has another. A device whose map is from its file goes back to the one before, without storing it. A command tries that one's owners in every second round.
Those that ask all nodes anyway go by the map in force. A node shows no map to strangers before a peer has confirmed it.

At first only the map just before the file's was taken, since an older one may have a key that has leaked. So a draft that waited behind another change still hid the owners.
Such a file now names the map that was in force, as `drafted_under`. That is outside the signed map, so a command that is run again after the first change still drafts the same map.

**Tests.** `a_cluster_file_whose_draft_replaces_all_owners…`, `a_cluster_file_that_is_ahead_of_a_move…` and `a_new_node_at_an_old_ones_address…` in `crates/cli`, and `a_draft_behind_another_change…`.
