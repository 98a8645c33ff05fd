# Tables need room outside the device's folder

**Found by** a model reviewing how SQLite is used.

**Symptom.** With the system's temporary folder full, `keep_table` said that the device's disk was full, beside 64 GB free. Field values also left the device's folder.

**Cause.** SQLite sorts in the system's temporary folder. Its pragma for another one holds for the whole process, which may have several devices.

**Fix.** [Our VFS](../checked-tables.md) names each temporary file, in the folder of the database that the thread is working on.
It also tells a quota from other failed writes. An earlier fix had taken all of those for a full disk, so that an I/O error read as `storage_full`.

**Test.** The case `table_needs_room_outside_the_devices_folder`.

**What failed.** The first form needed the folder's path to be UTF-8, as a model testing the fix showed in `sorting.py`.

**Cost.** A sort that does not fit fills the device's disk for a moment, and a write can then fail with `storage_full`.
