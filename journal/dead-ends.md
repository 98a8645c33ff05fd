# Full disks, hung disks and a cluster that cannot save

Four faults stopped the main job, some for good. Each was a loop or a resource with no way out, so each is fixed for its kind.

## Bulk takes the last byte

A tablet with 60 MB that widened to 100 MB could no longer write, follow heads or even narrow. One 250 MB upload filled three nodes of 200 MB.

| option | why, or why not |
|---|---|
| react to `ENOSPC` alone | by then the log has no room either, and each retry downloads a window only to drop it |
| `fallocate` each payload first | not on every file system, and it too takes the last byte for a moment |
| **ask `statvfs` before a fetch begins, and count what begun fetches have yet to write** | chosen: nothing is sent for what does not fit |
| **a reserve file** | chosen as well, on devices: `statvfs` does not stop other programs, and does not show a quota |

The headroom began as a tenth of the disk. On 60 MB that is less than the swing of the commit log, which is freed in segments of 4 MiB, so it has a floor of 12 MiB.
The overlay shrinks with the disk for the same reason: at its usual size, the commits between two flushes take 36 MB.

A failed narrowing showed in the status because its commit was in memory before the fsync failed. A step that frees room now waits for its fsync. On a tight disk
every local commit is written at once, or one that is too large would stay in the log's tail and make every later fsync fail.

Remains of uploads are tracked in memory, and searched for once per process and only when they could go. A first version asked for room only on the node that the device
had offered to. That node then took the upload, and waited for ever for a second copy, since its co-owners never cleared theirs.

Whole payloads whose change was never logged are not removed. A co-owner's `Held` has no end in time, so nothing tells a node that such a file is not the second copy of a saved change.

## The outbox goes round and round

Each new subscription reset the pause and the window, and a cluster that cannot save ends its streams. So 1.4 MB of writes cost 149 MB a minute.

| option | why, or why not |
|---|---|
| a message that asks whether the node can save | a node answers yes while its co-owners' disks are full |
| one batch at a time after any failure | costs a round trip in every ordinary failover |
| **one batch at a time after two failed flights** | chosen |

In the simulator, with 1.4 MB unsaved, the first minute now takes 0.06 to 4.6 MB and each later one 2 to 250 kB (`dead_ends.rs`). The 4.6 MB is one batch, sent once to each owner.
Always probing with the oldest batch starved the others when the fault lay with that batch, so every other probe is for the newest write.

## A disk that hangs

Nothing fails, so the node has to time its fsyncs. With one threshold, either photos wait long or a busy disk costs a thousand devices their connections. So after 3 s
a node only takes no writes, and after 10 s it closes its links. An idle node fsyncs a clean file every 2 s, which also finds a folder that is gone.

## Checking it in the simulator

The seeds checked only that everything comes to rest after the faults, so a fault could stop all work for as long as it lasted. A passive watch would seldom fire, since
faults end within 20 s. So after a fault, each device that ought to be served writes, and the run waits for that with the faults held. It usually takes under a second.
The first 8,000 seeds with these checks, and with the mended limit for thin links, found:

| what | cause |
|---|---|
| a photo never arrived | the device's owner had no room for it, and the device kept asking there |
| a revoked device sent 18 kB/s for ever | each attempt to subscribe offered its saved changes again |
| a durable write was not offered while the disk hung | an earlier long write has lower numbers, and was not durable |
| digests took minutes on 20 kbit/s | up to 128 changes kept their content with their heads, however long they were |
| a device with a hung disk went round the owners | it took its own standstill for a stalled catch-up |

Two failures were the check's own. Where only some owners can talk, the two that can may be pledged to each other, so a device has to reach every such pair.
