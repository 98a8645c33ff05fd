# Testing buckets, enrolment and an operator's commands, for 0.11.0

A model that had written none of it first followed the manual without reading the source, and then played faults on real processes, with the rig of `checks/bugs`.
The machine's load was 100 to 200 on 32 cores, so no time here is a measurement.

## Following the manual

`cargo install` from a git URL worked, and took 22 minutes on a few busy cores. That program ran a depot, a backup, a rebuild and a restore. The Python examples ran on a wheel from another tester's build.

| what stopped or misled | now |
|---|---|
| The manual's index had the markers of a merge conflict | removed |
| No example showed a rebuild, or said that `cluster up` starts the new nodes, or that `status --wait` then fails | the page on backups has a drill, which CI runs |
| `van.py` failed if the README's app had run on the same cluster | its query no longer matches that order |
| Only the steps of a rebuild said that the backup's machine needs the new cluster file | so does the page on changing nodes |
| The passages on grants by hand, on revoking a tablet that signs in, and on what repair takes out needed several readings | rewritten |
| The reference said that `sync` never returns beside a lost payload, and that a tablet at a box reports once an hour | corrected: it fails, and only an idle one is that slow |

## Found

| what | state |
|---|---|
| [`--when-drained` revoked a tablet with 24 of 30 photos unsaved](bugs/draining-backlog-is-not-reported.md), and `cluster devices` would have shown none | fixed |
| [It does not wait for work that is being brought back after a restore](bugs/drained-before-work-is-brought-back.md) | open |
| [A sign-in demoted an admin](bugs/sign-in-demotes-an-admin.md) | fixed |
| [The enrolment service lost a cluster whose nodes were replaced](bugs/enrolment-service-loses-the-cluster.md) | fixed |
| [A repeated sign-in whose record was erased failed for good](bugs/erased-sign-in-fails-others.md) | fixed |

## Left as it is, and now in the manual

- A backup that follows goes on through the replacement of all nodes, but then does not start again with its old cluster file. The shipped unit and manifest give it that file read-only, so the map would have to go into the backup. It fails loudly.
- A backup whose newest segments are deleted passes `verify` as an older one, since nothing lists them. The next run takes those changes again. A segment that is missing between others is reported.
- `--when-drained` takes out a tablet that has only refused writes, and one that has left the space, even if that has since joined again offline and written.
- `space history` dates a revocation that the journal has repeated by the restore. The original is listed too if a tablet brings it back.

Three smaller things are only here. A credential that may not delete is reported as a bucket that does not answer, although the message quotes the refusal. A token whose `iat` has a fraction is refused.
With two nodes paused and `lapse_after` at 20 s, a sign-in waited 100 s for its 503, behind sweeps that failed.

## Held

- **A bucket, with a backup key and `--follow`,** under writes of private types and a type with retention, while all three nodes were replaced, one was wiped, the backup was killed and the bucket paused. After the loss of the cluster all 216 objects were back, and a limited reader got only its type.
  A kill of everything at a random instant lost 0.51 s.
- **Erased data left the bucket** within about 10 s with `--undo-days 0`, as did a deleted space. Expired objects left at the next upkeep, after four minutes. So did erased data under eleven odd prefixes, such as `a b/ü`, `a%20b` and `a?b=1`, and after deletes had been refused for two runs.
- **Writers.** Of four followers that started at once, one stayed. It outlasted a pause of 9 s, and ended when its lock was deleted. A drill could not write into the real backup.
- **Restores** from a bucket that were killed together with a node, one with `--until` and `--undo-erasure` beside a follower, and one that lacked a payload and said so. A backup that was copied from a folder to a bucket and back.
- **Backup keys.** A follower ran on through a rebuild. A key that was revoked just before the loss stayed out. A key cannot sync as a device, ask for the status, or be stored with `put`.
- **Enrolment.** No sign-in readmitted a revoked tablet: not one that had already lost its spaces, not after a rebuild from an older backup, not if a space's own admin had revoked it, and a banned one not through a new service in a new space.
  A limit by hand outlasted a restore. Any one node could be paused. `checks/enrol` passed with RS256, and 40,000 tablets enrolled in 24 s. Of nine spellings of the rules, each was read or refused with its cause, but `"order, photo"` is taken as one type.
- **`--when-drained`** waited for a tablet whose link had gone silent, a thrifty one, and one with a long upload. It worked with a node down, and at a box.
- **`--payloads`.** The first disk lost while a photo was erased and a space deleted. The second emptied under a running node, put back from an old copy, moved to a third disk, and given up. Each time the node ended with just the right files.

## Not tried

Any server but SeaweedFS, a backup's speed and memory, temporary credentials, a second disk that hangs, nodes of 0.10.0, a provider that changes its keys or fails, alerts, containers, and `--accept-loss` and spares.
