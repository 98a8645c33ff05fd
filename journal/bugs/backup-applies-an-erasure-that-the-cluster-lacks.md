# A backup applies an erasure that the cluster lacks

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** Runs and the restore exited with 0, and a live object was gone. Its erasure had been undone, or had been made in a drill whose run went
into the real folder.

**Cause.** The command asked the cluster about deleted spaces and cutoffs, but not purges. A backup knew its cluster by the admin key, which a fork
shares.

**Fix.** The first run of an epoch is a full one, and [its comparison](../pruning-on-proof.md) finds any lacking deletion. A file names the fork. A
folder of 0.9.0 has none, so it refuses a fork that is younger than any of its packs.

**Cost.** A separate cluster that has become the real one needs a new folder.

**Tests.** `backups::losses::…whose_erasure_the_cluster_lacks`, and the cases `…erasure_was_undone` and `a_drill_erases…`.
