# A newcomer's trial of the manual

The reader was a model, not a person. It had seen neither the source, the journal nor the internals. It began at the README of 0.9.0, and was to do each task from one
folder of `docs/`, with real processes on loopback. It read whole pages, so the trial says little about what a person who skims would find.

| task | outcome | had to leave the folder, or guess |
|---|---|---|
| an app in Python, from `docs/apps` | worked at its first run: named objects, a query, an on-demand photo, offline writes, a conflict, and a refused write with its retry | the Python reference, for `put_named`, `named_id`, `fetch`, `open_bytes` and the refused list; `docs/operating`, to get a write refused |
| three zones, one killed and replaced at new addresses, from `docs/operating` | worked on six idle nodes, and on nine with two tablets writing. The slowest save took 1.1 s. A mistyped address was corrected as the page says | how to start zoned nodes without systemd; whether the other nodes need the new map |
| back up, destroy and restore, on three nodes at new addresses | the commands worked, but the apps went on only once they were restarted | that restart |
| say what "saved" means, from `docs/apps` | see below | no |
| install from a git URL, from a source archive and as a wheel | all worked, and both commands ran the demo. On four cores of a busy machine the command took 8 min 41 s, and the wheel about 7 min more | the README did not say how to install the Python package |

## What "saved" means

From `docs/apps`: a write is saved once two of its space's three nodes have fsynced it, and until then it waits in the device's outbox. It then survives the loss of any one
machine, and only then do other devices see it. `wait_saved` tells when, while `sync` also returns if the write was refused.

The guarantees agree. They add the assumptions, and one exception: after a lost disk, a change can be shown before its large payload is safe.
The README disagreed. Its example said that after `sync` "ours is saved".

## What the restore lost

The tablets had 364 records and 364 on-demand photos saved. All the records were there afterwards, and three devices, one of them new, had the same digests. The 48 photos from the five seconds between the backup and the loss
were gone, since no running device held them. That is what the manual says, but an operator had to put it together from two folders. [The page on backups](../docs/operating/backup.md#what-comes-back) now says it in place.
In a second run, with a running device that selected all types, all 108 photos were there afterwards.

## Mended

- [A running device ignored a new cluster file](bugs/a-running-device-ignores-a-new-cluster-file.md).
- [A query with a tuple of parameters silently gave no rows](bugs/a-tuple-of-parameters-matches-no-row.md).
- `no such table` did not say how to get one.
- The README's example failed for want of `clip.jpg`, which in CI an earlier example had left behind.
- The guide has a program for the calls that had to be looked up, and the operators' pages answer the two guesses.
- The Python reference lacked `expires_ms`, and half of the changelog's first instruction stood under another heading.

## Left as it is

- In the library, a time-out says only `timed out`. The cause is in `status().problem`, and the table of errors now says so.
- At a cluster's first start, the status says of a node that has never run that it "may hold the only copy of a saved change". An empty node cannot know that the cluster is new.
- A folder that the same process has open is said to be "in use by another process".
- A write that was made offline, and refused after the folder was opened again, was marked as in doubt, although it had been offered only once.
- The installed command takes 266 MB, with its line tables.
- The systemd units were not tried, nor were Kotlin, Swift and HTTP.
