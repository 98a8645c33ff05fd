# A restore makes a replaced node's key valid again

**Found by** a review of the code.

**Symptom.** A node is replaced because its key has leaked, and the cluster is later restored from older backups. `cluster open` printed a warning after it had let the devices in, and the key could read all that they then saved.

**Cause.** The backups' map has the key, and no node knows of a later one.

**Fix.** The operator's folder does: `node-N.removed` now says whether the node was replaced or only removed. `cluster open` refuses while the map has a replaced node. The files of 0.7.0 do not say, and count as replaced.
Counting only the process at the node's address would not do, since a follower is sent the log before it counts.

**Second fix.** Until the node was replaced again, its key could still read what the backups hold. Now a node that starts on a backup compares its map with its cluster file, and takes no call from a key that the file has replaced.
The file may be a draft, so that ends once a peer that has kept its data is heard. The node still reads the replaced one's log, so no saved change is given up.

| option | why not |
|---|---|
| a list of replaced keys in the signed map | a draft would have it too, while the old node still has to hand over |
| refuse the key in both directions | that node may have the only copy of a change |
| refuse to start | one node on an old backup has to recover by itself |

**What we tried.** We first kept the advice to replace the node once more. That change never ended while the old node ran, since it could not catch up. And its successor, which starts empty, took the key's calls during the change.
Barring every leaver while spaces are closed would stop a removal in which the leaver is the only sound owner. So `cluster open` now advises a rebuild, which gives all nodes new keys.

A tester then added one node and removed another, which the file cannot tell from a replacement. The removed one never recovered. So `cluster open` tells the nodes which keys its folder does not have as replaced.

The next tester ran `cluster open` from a second folder, which has no marks, and so vouched for the replaced key, even when it refused to open. Our first mend had such a folder infer the replacement from its own cluster file. That failed for a folder from before the replacement, and after any command that overwrites the file.
Now a folder vouches only for what it has done itself, and the nodes answer with the keys that they still keep out. Those get an empty mark, so `open` refuses. 0.9.0's manual has the operator delete a mark to vouch for a key, so a missing mark counts as that where `node-N.toml` is there.
We took the folder's own inference out with that, to have one mechanism. That was wrong: the nodes may have an older file than the folder, or restart on one that `remove-node` has overwritten. Either may be the only one that knows, so both are asked. The cases are in `pardoned_keys`, `stale_folders` and `unaware_nodes`.
A folder still vouches wrongly if its own draft for that node has lost to another change, and another folder has then replaced the node. That is from reading only.

**Cost.** Whoever replaces the node once more has to stop it first, and may need `--accept-loss`. Two nodes that are restored beside a draft which replaces the third wait for `cluster open`.

**Left.** Nodes that start with a cluster file of the backups' time take the key, and so does one on an empty disk. No fix can help the first. Their disks, files and messages are those of a restore in which the node was never replaced, and there they must serve it.

**Test.** `a_cluster_is_not_opened_with_a_key_that_was_replaced…` in `crates/cli`. `former_nodes::folders_that_are_put_back_send_nothing…` in `crates/node`; the test after it is expected to fail.
