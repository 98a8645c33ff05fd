# Backups in a bucket

**The problem.** An operator could not back up off-site. Through `rclone mount` a run failed, and with that tool's write cache it
exited with 0 while the bucket held 110 bytes of 231 MB. The backup's machine also needed the admin key, which can delete everything and
is never replaced. [Format 2](a-backup-that-follows.md) had been laid out for a bucket, but all of its code wrote to a `Disk`.

## The seam

Only the last was built. The others were ruled out on paper.

| option | why not |
|---|---|
| `Disk` on a bucket, uploading at `sync_dir` | No change to the backup. But the code for payload files takes any error for "missing", and a listing that fails for an empty one. An outage would have passed for damage, and a prune would have left erased photos behind without a word. Each miss also costs a second request, for a second name |
| A local folder that is mirrored | It needs a disk as large as the data, and two states to keep in step |
| Stage each file locally, then upload it | A video takes 8 GiB of disk, and its upload begins only when all of it has come |
| **A `Storage` trait, streamed from memory** | Chosen. A folder is one implementation, so the simulator's scenarios still cover the shared logic |

A bucket's failure is an error of its own kind. Seven places in the backup had swallowed errors, rightly for one bad file and wrongly for a
whole place. A case now fails every request from the n-th on, for each n, in a run that prunes, in `verify` and in a restore.

## Two writers

A conditional put of the catalog was the plan, and is not enough. A writer that is paused and wakes up would overwrite `packs/N` of its
successor, or delete the successor's packs as unlisted. Its late segment would count, with old cuts.

| option | |
|---|---|
| Create-only puts | They do not cover deletes, nor a segment's number that a merge has freed |
| A lease alone | Safe only if no pause falls between the check and the request |
| A range of numbers for each opening | Safe without clocks. But the newest writer always wins, so a single run and a supervised follower would oust each other |
| **Both of the last two** | Chosen. The ranges keep the files sound. The lease makes a newcomer give way, and costs 6 s after a kill |

Some servers ignore conditions, so each opening tries a put that has to fail.

A backup that followed went on writing after its catalog had been deleted. It said that it was 2 s behind, and devices free on-demand writes for such runs.
It now looks for the catalog every 5 s, and ends if that is gone. The upkeep comes only every four minutes. Beginning again by itself would have meant writing into a place that is not empty and not known to be its own.

## The backup key

The plan was one numbered list. Two folders could then each sign number 5, or a command could build on a stale node's list, and bring a revoked
key back. So each admission and revocation is signed by itself, and lists merge as sets. That needs no number and no quorum.
Nodes also pass the list to their peers. Otherwise a node that was down would admit a revoked key until the next repair.

At first a revocation was only in those lists, and neither is in the backup. So a rebuild from an older copy of the cluster's folder admitted the key again,
while a device that was revoked at the same moment stayed out. Now the journal has it too, as a revocation in all spaces, which 0.10.0 can read.
Ending all keys at a rebuild would not have covered nodes whose disks are put back. A copy of the list in the backup would have been a second way for the same thing.

## Measured

`tools/bucket-speed.py` backs up one space of 498 MiB (1,200 photos, a video and 100,000 small objects) into SeaweedFS, with no local disk. It alternates that with `rclone copy` of the same files, 64 at a time.
**These are builds with little optimisation, on 32 cores that other builds kept at a load of 70 to 290.** So only times within a row compare.

| | plain copy | backup | restore |
|---|---|---|---|
| at first, on loopback | 4.3, 4.1, 4.2 s | 6.2, 6.3, 7.1 s | 14.8 s |
| at first, with 30 ms more for each request | 3.6, 7.7, 7.7 s | 10.1, 14.5, 15.3 s | 41.3 s |
| now, on loopback | 2.8, 2.2, 2.0 s | 2.9, 2.7, 2.9 s | 8.6 s |
| now, with 30 ms more and 200 Mbit/s | 21.8, 22.0, 21.9 s | 25.0, 24.9, 25.0 s | 31.6 s |

The aim was 80% of the copy's speed. On the capped link, whose own limit is 20.9 s, it is 88%. On loopback it is 97, 81 and 69%, and a backup to a folder takes 2.5 s there, so
the one node that gives the space is the limit. The backup peaked at 127 MiB of memory, and the restore at 382.

Two changes lie between the rows, and were not timed apart. A first run used to scrub all that it had just written, which cost a further request for each payload. And a restore made a
request for each chunk and for each list of hashes, where it now reads a mebibyte at a time. Fetching one space's payloads from all three owners was not tried.

With 50 ms more for each request, a kill of everything at a random instant lost the last 0.24 s.

## Wrong guesses

- **That a 404 means a missing file.** A missing bucket and a proxy give the same status, and `object_store` makes all three `NotFound`. Only the
  body tells them apart, so nothing uses `HEAD`.
- **That an unfinished upload is harmless.** Its parts stay, out of sight of listings, and may hold a video that is later erased. `object_store` cannot
  list them, so each is noted in an object first.
- **That the first failures were ours.** Test servers in separate network namespaces reached each other through sockets in a shared `/tmp`.

## What is left

- It has run only against SeaweedFS 4.18.
- A restore keeps 16 bytes in memory for each payload, and reads those a mebibyte at a time.
- The weekly check trusts the bucket with a payload's bytes, and looks only at its length.
