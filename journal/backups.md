# Backups, and restoring from outside

## The problem

The only backup was a copy of each stopped node's folder: three times the data, never incremental, and good for one map alone. To make folders of different maps fit, nodes *handed over* what they no longer owned.
That took trust for removed nodes, receipts, and a count of additions, all inside a closure that every node merged. Restores caused 59 of the bugs that were fixed in 0.8.0, and each forgot later revocations unless the operator remembered them.

## A restore is a run of offers

| option | why not |
|---|---|
| the handover's parcels, sent by the command | a second intake: no signature check off the saving thread, no look-ahead, and a parcel could end inside a batch |
| build a folder offline, as a copy does | it cannot add to a cluster that has some of the data, which is the usual case |
| **offers, on a connection that is declared a restore** | chosen. Intake gained about 40 lines: "ever allowed" in place of "allowed", and payloads that the sender says it lacks |

Intake logs a batch with large payloads only once those have two copies, and answers its children `ParentMissing` meanwhile. Sending a window again after each would be quadratic for an object with many photos.
So the command holds back just the batches that touch such a tree, and those that touch theirs.

The design repeated "while any source adds something". A verdict does not say whether a change was new, and need not: the command repeats only the trees that had a change left over, while their number falls.

The command is plain blocking code over a small trait, and no state machine. The simulator runs its world inside that trait's `receive`, so it plays the shipped code and can kill it at any message.

## The backup's files

The design had a folder of packs for each space. With 2,000 spaces and a run every hour that is 17 million files a year, and 4,000 fsyncs a run. So all spaces share a pack, and a block has one space.
The price is that pruning one space writes its neighbours' blocks again.

It also had a run count only once it was complete. A first run of 2 TB would then begin again after any failure. A prefix of a log is closed under parents and has whole batches, so the catalog is replaced after each 64 MiB, with cuts to match.

And it had a digest in each run. Checking that takes an index of heads in the backup, a second store. It was left out, which makes a cut more than the hint that it is for devices.
So it names a co-owner only by the marks that copies already rely on, and never while the space moves. The simulator checks each run against its own record.

**Wrong guess.** An incremental run was to cost what is new. But a new space has no cut, so each one had its owner's whole log read: 2 TB, at 2 µs a change about two hours.
Starting at the space's creation is not sound, since salvage and backfill can log objects before it. Now each pass says which spaces its log has so far, and a later space starts there.

A full run replaces earlier ones only within an era. That missed one case: nodes that all start empty on the first map notice nothing, and stay in era 0. A week of an hourly timer would then have deleted the only copy.
So the full run must also have every earlier edit of the members, and a creation differs by its time.

## The journal

It has the last role that each device was given, and not only revocations. Otherwise a restore would revoke a reinstated device again, or bring a lowered one back as an admin. It never raises a role.
A command that cannot find or write the cluster's folder warns and succeeds, since scripts for 0.8.0 keep the key on a read-only mount.

## What went with the handover

The parcels, the calls of removed nodes, trust, receipts, additions, a map's lineage, and a removed node's last map.

Folders can still be put back in place, so something has to notice a space that has been left behind. "The node has a closed space that it does not own" was the handover's test, and is too wide for a refusal:
it also holds after `replace-node` in a closed cluster, which the manual asks for. A space is kept only if the node had it unowned while it knew of its own loss, or lost it in a stage that it skipped.

What is worse than in 0.8.0: a restore closes every space that it is given, also one to which it adds nothing. And nobody tells the operator of a removed node's folder.

## Speed

`tools/backup.sh`, three local nodes, changes with 100 bytes of payload. The machine had 32 cores and a load of about 200, so the CPU times say more than the rates.

| | time | rate | the command's CPU | all nodes' CPU |
|---|---|---|---|---|
| backup: one space, 590,000 changes | 2.0 s | 294,000 a second | 1.5 µs a change | 2.5 µs |
| 1,000 spaces, 221,000 changes | 1.25 s | 176,000 | 1.7 µs | |
| the same with nothing new | 0.05; 0.2 s | | | |
| 3,000 payloads of 100 kB, fsynced in turn | 24.5 s | 12 MB/s | 4.4 s | |
| the same, fsynced 64 side by side, as now (a dev build, at a load of 150) | 5.5 s | 52 MB/s | 3.5 s | |
| restore: one space | 14.5 s; 11.7 s for 527,000 | 41,000; 45,000 | 3.3 µs | 50 µs, of which 6 on the busiest thread |
| 1,000 spaces | 8.2 s | 27,000 | 6.9 µs | |
| those payloads | 7.2 s | 42 MB/s | 0.7 s | |

The targets were 200,000 changes a second for a backup and 100,000 for a restore. The restore's has not been shown. The nodes got two cores between them, and saved ordinary offers no faster in the same run (40,000 and 20,000 a second).
By their CPU times, five free cores would reach it, and the saving thread would end it at 165,000. What a backup costs saves and catch-ups beside it has not been measured.

## Not built

- Three folders with the same space send it three times, and each signature is checked.
- A pack has no parity, and a run does not read old packs. Only `verify` finds a flipped byte before a restore does.
- A node does not slow a backup down under load. It gives it one job at a time.
