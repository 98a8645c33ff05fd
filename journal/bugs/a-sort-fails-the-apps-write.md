# A sort that does not fit fails the app's write

**Found by** a model testing SQL.

**Symptom.** With 167 MB free, one query with a large sort failed with `storage_full`, and so did 1 of 60 photos that the app wrote beside it.

**Cause.** Sorts had just been moved into the device's folder. SQLite writes until the disk refuses, so the disk was full for a moment. A table that does not fit did the same.

**Fix.** The VFS looks at the disk every 256 KiB of a file, and answers "full" early. A call leaves half of the headroom free, or half of what was free at its first look if that is less.
The first plan was a fixed floor. But a tablet whose disk other apps have filled would then lose even its small tables, since a database that finds no room is removed.

**Test.** The case `a_sort_that_does_not_fit_takes_the_room_of_the_apps_writes`.

**Cost.** One `statvfs` for each 256 KiB that SQLite writes. A table needs up to 128 MiB more free disk than before.
