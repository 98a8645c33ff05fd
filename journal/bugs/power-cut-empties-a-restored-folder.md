# A power cut empties a folder that has just been restored

**Found by** a model that checked a record of clients' requests.

**Symptom.** A folder was put back with `tar`, and writes were confirmed in it. After a power cut 10 s later, its keys, `format` and payloads were empty. A device or node did not open again, or all three owners had lost every photo.

**Cause.** Opening took the bytes of every file that it found for durable. That holds for files that instep has written, but `tar` and `cp` leave theirs in the system's cache for about 30 s.

**Fix.** Opening a store makes the whole folder durable, unless it has done so before in this very folder. The lock file's time of modification notes that: it is set to an hour before the inode of `store/format` last changed, which no copy keeps.
`rsync` may leave that file alone, and shows in a file of the index that is backdated and was born after the note.

**Second fix.** A model testing that fix restored with `rsync -rc`, and with `rsync -a` where only payloads differed. Neither showed. The note now also tells of a clean close, after which any change under `store/` or `payloads/` is another program's.
A node that is given `--recover` goes by no note. Another model found that `syncfs` left out a `payloads/` that is a mount point.

| not chosen | why |
|---|---|
| `syncfs` at every opening | Each command would wait for all other programs' writes. It is used only for a folder of over 1,000 files |
| An fsync of each file at every opening | Even a clean file costs a flush of the disk's cache, and a folder can have millions |
| Take any change after a kill for a copy too | Tablets kill apps all the time, so most openings would sync everything |
| The signs of a copy that nodes and devices already have | They need birth times, and a device's lasts until it has synced |

**Cost.** The first opening of a new, copied or upgraded folder takes an fsync for each file, or one `syncfs`. So does every opening on exFAT through FUSE, where the note does not hold. If those fail it goes on with a warning, since a full disk has to open. Keys and cluster files outside the folder are not covered.

**Left.** After a kill, files that `rsync` puts back without their times, in place, or among the payloads alone look like the process's own last writes. `sync` after such a restore makes it safe. `and_after_such_a_change…` is expected to fail.
So do payloads that `cp` puts back. After a clean close, two restores still go unnoticed, and have no test: a payload that is overwritten in place, and `rsync -a` from a snapshot of a running device, which brings back its note.

**Tests.** `device_damage/power_cut_empties_a_folder_that_was_just_restored` in `checks/bugs`; `real::copied::tests` in `crates/disk`.
