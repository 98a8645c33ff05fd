# Full, hung and lost disks in the black-box check

The simulator has these faults, but its disk is a model, and the people who wrote the fixes wrote it too. `checks/promises` had only faults that stop a process or a link.

## How to make a real disk fail

| fault | chosen | not chosen, and why |
|---|---|---|
| full | a tmpfs for each process, in the run's own mount namespace, shrunk by a remount | a ballast file costs memory. Moving a folder to a small disk needs a restart, which hides what a running node does |
| hung | a preloaded `fsync` that waits while a file exists | freezing a file system needs a block device and real root |

Small disks are an option, since fsyncs cost nothing on a tmpfs and all data is in memory. The preloaded library stops only fsyncs, while a real disk can stop reads and writes too.

## Can the new faults fail?

Each of these was played on 0.6.0, with `--instep OLD --seed 12 --seconds 1 --faults NAME`.

| fault | on 0.6.0 |
|---|---|
| `recall_from_starter` | a `sync` ends without changes that were called saved |
| the restore, in every run | a revoked device brings its grant back, and saves |
| `remove_folder`, `remove_device_folder` | the node runs on; the device takes a write |
| `stop_beside_silent_node`, `fill_pledged_disk` | nothing is saved for two minutes |
| `leave_logs_unread` | the node never answers |
| `hang_disk`, `upload_too_much`, `widen_past_disk` | the cause is never named. That ends the run, so their later checks were not put to the test |

`recall_from_starter` passed on 0.6.0 in six earlier forms, so it would have checked nothing. It needs all of these:

- The third owner is frozen and not dead, since a starter's acknowledgements do not count.
- The link to the partner is thin and not cut. A node asks a peer before it logs an offer, so over a cut link it logged nothing.
- More than two frames are unanswered, or the device just sends them again.
- Only some batches are called saved, so the evidence is the `saved` event and not an empty outbox.

## What it found

A node whose disk hung within a second of a start never said so, in two of six tries. The first look into each folder of payloads
fsynced it on the saving thread, which also runs the watch on the disk. Peers dropped the node and saving went on. `hang_after_start` aims at that moment. It failed at its first play, and passed seven plays once the folders were synced at the start.

`waiting_costs_little` once counted 2.6 MB against a tablet that had just said that its disk was full. The record showed four more photos becoming present in
those seconds, and 124 bytes in the next four. The check was wrong, and now leaves out what the device keeps.
