# Compaction: finding dead bytes, and keeping room to free them

## The problem

A pack could be written again without its dead records, but nothing knew which were worth it. And a node took writes until its disk failed, so it had no room left for a deletion.

## Finding them

| option | why not |
|---|---|
| bytes for each type in the index | it says nothing of files, and an old folder would have to be read through first |
| counting as records are appended | it adds to the saving thread, and is lost at a restart |
| the scrub alone | it takes up to a day |
| **a census in jobs, from packs' footers and one read of each recent segment** | chosen. It stores nothing. The scrub finds what is under a fifth of a file |

A space that moves away is in the ledger, but an index that is built again must not depend on that to know what packs omit. So the log gets a note. It also ends the reach of earlier deletions:
otherwise a node that got the space back from a cluster restored to before its deletion would count every change as held, and keep none.

## What it costs

`tools/freeing-a-space.py --changes 300000`, once, with a debug build on a machine whose load was four times its cores. Four fifths of the changes were deleted, all still in segments.

| measure | result |
|---|---|
| a node's folder, before and after | 219 MB, 26 MB |
| until 90% of that was freed | 3.3 s |
| at that rate, 90% of 10 GB; the target | about 3 minutes; 10 |
| a command that saves one write in the other space, median and worst: before; meanwhile | 215 and 346 ms of 40; 217 and 344 ms of 12 |

That is a fiftieth of the target's size. Packs hold twice the changes in a byte, so partly dead ones may take twice as long. The command's time is mostly its start, and would hide a few milliseconds.

## Full disks

"95% full" cannot be meant literally: a 2 TB disk would stop with 100 GB free, and large payloads, which leave 256 MiB, would stop every space. So the limits are parts of that headroom.

One limit for devices and peers would deadlock. A deletion is saved once a co-owner has all of the log before it, so followers must go on for longer than intake.
For the same reason a node takes no writes while both its co-owners are full.

The same tool filled an ext4 and a btrfs of 300 MB and a tmpfs of 250 MB. The revocation and the deletion were saved both times, and the node on ext4 freed 90% in about 30 s.

**The node on btrfs did not recover, in either run.** The first guess was that its follower had used up the reserve, which therefore no longer counts as room. That was not enough.
In the second run it indexed the deletion, but could write neither a flush nor a pack, and logged each failed flush. The cause is not known. Writes may fail there while free space still shows, and the log's unwritten end
then takes the reserve. A second reserve, for packs alone, is the next thing to try.
