# A running device ignores a new cluster file

**Found by** [following the manual](../a-newcomers-trial.md). **Fixed.**

**Symptom.** A cluster was restored at new addresses, and its `cluster.toml` was copied into two tablets' folders, as the manual says. Three minutes later
both still dialled the old addresses. They went on only when their apps were restarted.

**Cause.** The file was read only when the folder was opened.

**Fix.** The driver reads it again, in a job, once dials have gone unanswered for 3 s. The first idea, to pass it to `learn_map`, was wrong: that stores the map,
and a cluster file can hold one that never comes into force. It is now treated as at an opening, and only once after each change of the file.

**Test.** `a_running_device_finds_the_nodes_of_a_cluster_file…` in `crates/device`.
