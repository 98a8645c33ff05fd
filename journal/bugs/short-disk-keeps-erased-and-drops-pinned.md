# A short disk kept an erased object, and dropped a pinned one

**Found by** a model testing durability, with 15 MiB free. Our tests had roomy disks and full ones, and none between.

**Symptoms.** A connected tablet still served an erased object after 75 s. Another narrowed a type, kept its one pinned object, and dropped that a moment later.

**Causes.** A short disk takes heads and no content, so the signed purge never came, and only a full disk asked for purges.
And wiping dropped a type in place of copying it whenever the disk was short, even for a copy of 100 bytes.

**Fix.** A device asks for purges whenever it has no room for bulk. That begins before it stops taking content, since a returning device's purges count as bulk.
A copy goes on until the disk is really full, and there it may still take 128 KiB of the reserve, as narrowing does. On a full disk wiping waits for each flush, so that the copies of many types do not add up.

Estimating the copy's size first was the other option. But the store knows only the size of a type's files, strays included, and the copy of a few pins among many strays is what matters here.

**Again.** A model testing this fix saw a type of 9 MB dropped with 15 MiB free. Each copied byte is also in the commit log, and after a local write in its spare, until a flush.
A copy now asks for a flush once the commits take a quarter of the free space, and on a short disk waits for it (`a_copy_that_fits_a_short_disk…`).

**Cost.** A tablet with a short disk sends a small request for each space every 15 s. A copy that does not fit fills the disk for a moment before the type is dropped.

**Test.** `a_tablet_whose_disk_is_short_but_not_full…` and `narrowing_on_a_short_disk…` in the simulator's `erasure`, and the cases `…short_but_not_full` and `…drops_the_pinned_object…`.
