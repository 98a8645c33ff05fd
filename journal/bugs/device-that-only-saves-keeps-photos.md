# A device that only saves keeps its backed-up photos

**Found by** a model testing 0.10.0. **Fixed.**

**Symptom.** A tablet that was opened only for `put --wait` still had 10 of 10 on-demand photos after six backups.

**Cause.** A photo goes once a verdict has told of a later run, and all digests have matched. The news was only in memory, and such an
opening ends at its verdict, before the match.

**Fix.** The news is stored with the last write that it covers, in the record that already said that the cluster is backed up, so any later opening that catches up frees the photos.
That alone does nothing for a device that never syncs. So closing an online device also waits up to 2 s, if only the match stands between a
large payload and its removal.

Freeing without the match would need no wait. But only the match shows that the cluster has not lost the photo since, as after a rollback, and 0.10.0 lost photos that way.

**Cost.** Such a close takes a round trip or two longer, once for each backup run that has new photos. On a link too thin to catch up in 2 s, each close takes those 2 s until it has.

**Tests.** `on_demand::the_news_of_a_run_outlasts_a_restart…`, and the case in `unfreed_photos`.
