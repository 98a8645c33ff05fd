# Testing the backup that follows, the digest in each beat, and what operators are told

Somebody who wrote none of this played it on real processes, with the rig of `checks/bugs`. The machine was overloaded, so no timing here is a measurement.

## Found

| find | state |
|---|---|
| After a lack of room, the backup left out some photos for up to four minutes, and called itself complete | [fixed](bugs/backup-is-called-fresh-when-it-is-not.md) |
| The lag was 1.5 s although the backup had been dead for 22, once a paused node woke | the same |
| It was 0 s beside a node whose clock was an hour behind | the same |
| `verify` said that a backup lacked photos which had come since its last segment, so `--strict` failed on a sound one | fixed: it looks for the files |
| A refused cutoff counted as saved work that a restore from the tablet's folder would bring back | [fixed](bugs/refused-cutoff-is-reported-as-lost-work.md) |
| A revoked tablet was listed as never in step | the same |
| An idle node on a file system that `fsfreeze` has frozen stays ready, since the fsync of a clean file returns. The first write shows it | [fixed later](bugs/idle-node-stays-ready-on-a-frozen-file-system.md) |

## Tried, with nothing wrong

- **The loss of the cluster** under writes of orders, photos and batches, after a killed, a paused and a wiped node, an added and a removed one, a deleted space, and a killed, a paused and a second backup. Two runs lost 0.44 and 0.45 s.
- **The backup's disk:** full, without power four times, removed, and with lost and damaged segments and a damaged catalog. No object was lacking afterwards. Damage is reported until its undo time is over, as the manual says.
- **Erased, expired and deleted bytes** left the backup when they were due. `--until` undid a space's deletion. Nine restores and some `verify` ran beside the backup.
- **A rebuild** with the backup still running, and a second one from what it then took. A backup that 0.10.0 began, beside nodes that were upgraded one by one.
- **Videos of 120 MiB,** batches of 10 MiB, and far links. The lag was under 1.5 s at round trips of 0.2 s, and 3 to 8 s at 0.7 s.
- **All three nodes replaced while the backup was paused.** It then knew no node, warned, and showed no lag. It went on once it was started with the new cluster file.
- **Digests:** relays of both releases over owners of both, with grants, cutoffs, a paused and a killed owner. Selections that changed during comparisons on a thin link that was cut. A cutoff that a restore had lost, taken back and refused, while a `sync` waited. No `sync` ended without its object, and no mismatch was counted.
- **`repair`, `status` and readiness** beside a frozen disk under writes, a removed folder, and one cut link. With that link the cluster is not healthy, and there is nothing to repair, since all copies are current.
- **Reports** of refused writes and lost stubs, which fall again when the objects come back. Three retries as new at once made each object once.

## Not tried

Thousands of spaces, the systemd unit itself, the alerts in Prometheus, and a payload that no owner had and a device brings later. By the code, the backup asks for that only at its next upkeep, and its lag does not show the wait.
