# A power cut empties a folder that has just been restored

**Found by** a model that checked a record of clients' requests.

**Symptom.** A folder was put back with `tar`, and writes were confirmed in it. After a power cut 10 s later, its keys, `format` and payloads were empty. A device or node did not open again, or all three owners had lost every photo.

**Cause.** Opening took the bytes of every file that it found for durable. That holds for files that instep has written, but `tar` and `cp` leave theirs in the system's cache for about 30 s.

**Earlier fixes.** 0.8.0 synced the folder only if it looked copied, by a note in the lock file's time and by the times of other files. Each tester found a restore that did not show:
`rsync -rc`, payloads alone, anything after a kill. Such files look exactly like a killed process's own last writes.

**Fix.** Every opening of a device or node makes the whole folder durable, and fails if it cannot. The guessing is gone. So a device whose fsyncs fail no longer opens to offer its outbox.

**Cost.** Medians of nine commands in ms, on ext4 and a loaded machine, against 0.8.0:

| files and folders | way | `put` | `ls` |
|---|---|---|---|
| 25 | an fsync each | 68 → 94; 21 → 26 when it was quieter | 44 → 37 |
| 325 | an fsync each | 64 → 167 | 51 → 43 |
| 925 | an fsync each | 57 → 504 | 41 → 40 |
| 20,025 | `syncfs` | 73 → 99 | 46 → 61 |

Even a clean file's fsync flushes the disk's cache, and 16 threads made a thousand no quicker. So `syncfs` now takes over at 100 files, not 1,000.
It waits for other programs' writes: 3 to 7 ms with none, and 0.9 s once beside several builds.

A command that only looks confirms nothing, so it puts the sync off until a request writes or needs the cluster. Opening read-only for those was not chosen: the damage that a read finds would be forgotten, and never mended.

Keys and cluster files outside the folder are not covered.

**Tests.** `device_damage/power_cut_empties_…` in `checks/bugs`, of which the one after a kill fails on 0.8.0; `mistakes::every_opening_syncs…` in `crates/cli`.
