# A scripted rebuild ends the real cluster

**Found by** a model that played suspected faults on real processes of 0.9.0.

**Symptom.** A drill's script ran `cluster rebuild` on a copy of the folder, without `--separate`, and out of reach of the real nodes. When the networks met, the real nodes left for good.

**Cause.** The command asked whether the cluster was lost only on a terminal. Elsewhere it took silence for a yes.

**Fix.** It always asks, as the other commands that destroy something do. A script gives `--yes` or `--separate`.

We considered not asking if the new nodes take all the old addresses. But a drill in a network with its own DNS does just that.

**What is left is a limit.** A script that says `--yes` for a drill still ends the real cluster. Take two stories. In one, the cluster's site is cut off, the operator gives it up, and rebuilds from a copy of the folder with `--yes`.
In the other, a drill does the same in a network of its own. Later the networks meet. Every file, key, argument and message is the same in both, and the old nodes have served devices all along in both.
In the first they must leave, or two clusters go on confirming writes apart. So they leave in the second. To refute that, name an input that differs. We know only of the operator's word, which is what `--separate` is.

| tried on paper | why not |
|---|---|
| old nodes stay if they still serve devices | those are exactly the ones that must leave |
| old nodes leave only once the new cluster is opened | a drill opens its cluster too |
| refuse in a folder that is a copy | a real rebuild mostly runs in a copy |
| another word than `--yes` | it breaks the scripts of real rebuilds on the day that they are needed, and a drill's script can have that word too |

No saved change is lost by it. The old nodes keep their folders, and `slips::a_drill_that_says_the_cluster_is_lost…` plays the slip and the way back.

**A second reader has failed to refute this.** The old nodes could wait for a device that has used both clusters, since a drill has new devices. But the site that is cut off may keep all its devices, and would then go on saving apart for good.
The new nodes could call the old ones for a limited time only, but a partition can outlast any time, and a drill's network can be joined within it. Both trade the slip, which loses nothing, for two clusters that confirm writes apart.

**Cost.** Scripts for a real rebuild need `--yes`.

**Test.** `slips::a_script_has_to_say_whether_a_rebuild_is_a_drill` in `crates/cli`.
