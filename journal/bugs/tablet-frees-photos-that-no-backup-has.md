# A tablet frees on-demand photos that no backup has

**Found by** a model testing the operator's tools, in two ways. Both were holes in [keeping such photos](restore-lacks-on-demand-photos.md).

**Symptom.** A tablet returned after a restore and one more run of the backup. Its ten saved photos were gone for good. In the other way, a node missed a run, saved a photo and was refilled, and the next restore lacked that photo.

**Cause.** A photo was freed on the word of any later run.

1. The run was one of the restored cluster, which had lost the photo. The verdict that told of it came before the comparison that would have shown the loss.
2. The node had dated the photo by the run before the one that it missed, and its peers then told it of that one.

**Fix.** A run frees only the writes of its own restore epoch. One of an earlier epoch joins it once all digests have matched, if it is then a head, an ancestor of a kept head, or a change that the node has located. It waits for the next run from there.
And a node dates a write no earlier than its own clock, so it takes both a missed run and a slow clock to date one too early.

Waiting only for the digests would not do. An edit whose lost parent is on another tablet is in step, and is not in the cluster.

**What that fix missed,** as another model testing the operator's tools found. The tablet took a verdict's runs to be of its own map's epoch. Nodes that keep their keys send the new map only with a stream, and a verdict can come first. So 4 to 9 of 24 tablets freed their lost photos.
A verdict now names its node's epoch, in about 5 more bytes, and its runs count only in that one.
The same model then emptied all nodes of a cluster's first map, which begins no epoch, and backed that up to a new folder. So a run also counts only while all digests match on a standing connection, by when a lost photo is back in the outbox. A tablet that never catches up keeps its photos until their room is needed.

That has a regression, which a model testing it found, and which 0.11.0 has [fixed](device-that-only-saves-keeps-photos.md). A device that is opened only for `put --wait` ends before its digests match, and never frees them for a backup: 10 of 10 stayed after six. The limits on their room are unchanged. The fix stays, since the loss was worse.


**Cost.** After any `cluster open`, photos stay for one more run. One that others had edited before then, and whose heads stay, is kept until its room is needed. A node whose clock is fast keeps photos for longer.

**Test.** `on_demand::a_kept_edit_comes_back…`, `a_run_of_the_restored_cluster…`, the one after it and `a_run_whose_beginning…` in the simulator, and the cases `tablet_frees_…`.
