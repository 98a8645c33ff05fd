# Testing sites and bundles before 0.11.0

A model that had written none of it used boxes, bundles and private types on real processes, for half an hour. It had read the manual, and the pouch's code while the programs were being built, so two finds began as guesses from that.
The uplink was cut by a firewall rule in a network namespace, and disks were filled on small file systems in memory. The machine was heavily loaded, so no time here is a measurement.

## Found and fixed

Each has a file in `bugs/`. None was in the relay itself, and none lost a write.

| find | kind |
|---|---|
| [A shared edit of an erased object stayed on the disk after `instep sync`](bugs/a-shared-edit-outlasts-the-sync-that-erases-it.md) | erased content stays |
| [A private type stayed in a tablet's commit log after its grant had shrunk](bugs/a-withdrawn-private-type-stays-in-the-commit-log.md) | content without the right |
| [Mail that could not be taken at once never came](bugs/mail-that-cannot-be-taken-at-once-never-comes.md) | silently missing |
| [A create-only name that a rival had taken failed the whole bundle](bugs/a-lost-name-keeps-a-whole-bundle-out.md) | a false error |
| [Colleagues' photos kept a tablet from sharing](bugs/colleagues-fill-the-room-for-ones-own-bundle.md) | a false error |
| [A kill kept a part of a bundle, or lost an earlier batch](bugs/a-kill-keeps-a-part-of-a-bundle.md) | half done |

## Found and left

The first three are known issues, with expected failures.

- **Pins never come from a box.** A photo of 30 MiB that the box held crossed the uplink, and with that down a small one stayed pending. It would take a box that answers pulls for types that a tablet skips.
- **A box with no uplink turns away a tablet that selects one type which it lacks,** even a type with no objects. That tablet gets no other type, and no mail.
- **A saved edit of a skipped object can stay proposed.** A stub's heads cannot tell a child of the edit from a concurrent one. Dropping the proposal whenever the heads move would hide unsaved work in place of showing saved work, which is the worse mistake for a crew. It has [since been fixed](bugs/saved-edit-stays-proposed.md) by asking a node.
- **Thrifty tablets fetch a box's mail,** and that stays. An app turns thrifty on a van's metered link, but mail crosses only the van's own network. Holding it back would hide the photo that is to be countersigned, and the checklist in its batch.
- When a box is revoked, or loses a private type, the next `sync` there took 8 s. The first `fetch` after the uplink went silent took 18 s at a box and 8 s without. Both are within the 45 s that a box may cost.
- With a budget of 100 MiB, a box fetched 140 MB of a type of 157 MB before it gave that up, and 50 MB again after a restart.

## What held

| tried | result |
|---|---|
| Random faults under steady writes, with four tablets of different selections and rights: the box killed, paused, filled, damaged and put back on old disks; the uplink cut; tablets killed and reselected; erasures; grants of a private type to the box; nodes killed; the space moved; all nodes emptied and restored. About 270 faults in four runs, 14 of them restores. One run had a tablet of 0.10.0 too | After each, every `sync` ended with the writer's digest, and sampled objects had its heads and values. No `sync` ended while the uplink was cut. No erased marker was left in the folders of the box or the tablets |
| 250 random histories with puts, keyed batches, forks, deletions, bytes and concurrent edits | Each proposal had its author's unsaved changes, and the author's value unless that had forked on purpose. Each went once it was saved, and its countersignature then said so |
| A private type beside a box that may not read it, then may, then may not | Markers were only in the folders of those who had been granted it. Digests agreed, and pins and fetches failed clearly |
| A restore to before a revocation and an erasure, and then the box on a disk from before both | The revoked tablet got nothing new, and the erased object stayed so. The box brought back changes that no running tablet held |
| All three nodes replaced under a box, which was then restarted with and without its uplink | It followed, and served |
| A rolling upgrade from 0.10.0 and a roll-back, with a box and an old tablet | Every `sync` was right. Tablets used the box only while it could keep up. 0.10.0 opened a folder with a pouch |
| Mail through a box with no uplink, with restarts of either end | It came in 0.05 to 0.5 s, with 12 MB in the slowest. Erasure, revocation, expiry and leaving removed it |
| 31 spaces; a second box at the first one's address; `--offline-limit`; `--disk-mib`; a deleted space; `--when-drained` behind a cut uplink; `instep demo` | As the manual says |
| Empty, huge and endless bundles, bad countersignatures, bad addresses, folders of the wrong kind | Clear errors |

## Not tried

A lying box or forged bundles beyond the simulator's, crowds and their times, thin links, wrong clocks, power cuts, tablets that move between two sites, the box's unit and its page in a browser, enrolment, and every binding but HTTP and the command line.
