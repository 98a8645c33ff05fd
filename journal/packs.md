# Segments and packs

## The problem

A node's log only grew, at 570 bytes for a JSON change of 250, so a busy space filled 2 TB in 8 days. Nothing could be freed either: the files had 1 GiB each, records spanned them,
and one run of parity covered them all. Stubs, history links, cursors and acknowledgements all hold offsets, so whatever replaces a part of the log must keep every offset.

## Files

| option | why not |
|---|---|
| keep the grid, with 64 MiB cells | a segment could not close early, as it must once it holds erased bytes, without a jump in the offsets that peers take for a backlog |
| named segments on the grid of stripes, padded to it | parity's code stays as it was, but closing costs up to 1 MiB, also on a full disk |
| a manifest | one more file that can be old or lost. Names are enough if the files tile the log |
| **files named by their first offset, each with its own parity** | chosen. It also ended the padding before a copy |

An earlier log is one long first segment, so there is no migration. It is packed from its end and cut at the next stripe, which keeps the parity of the rest valid. 5 MiB of free space are enough to begin.

The design had each pack note the log's length when it was written, and a shorter log make it damage. That would set a log apart whenever its last segment is lost, deletions or not.
A pack notes only where the last deletion ends that it relies on. It also lists those deletions, so an index that is built again reads a few footers first, and not the whole log twice.

Readers take no lock across a read. A read that fails looks the offset up again, and goes on in the pack if one has taken over.

## Blocks

A block keeps signatures and ids apart from what can shrink, and leaves out what a hash gives back: each change's id, and a first change's tree and parent.
`cargo bench -p instep-store -- packs 500000` has changes of 250 bytes in six types, one in eight of which starts an object. Bytes include parity and 26 of the index. Times are CPU time on a loaded machine, good to about 15%.

| block, in bytes of the log | the workloads' JSON, one schema | six schemas | the bench's own JSON | packing | in order | one change alone |
|---|---|---|---|---|---|---|
| not packed | 570 B | 570 | 570 | | 0.4 µs | 3 µs |
| 4 KiB | 318 | 338 | 296 | 7.2 µs | 2.6 | 12 |
| **16 KiB** | **276** | **289** | **256** | **6.1** | **2.2** | **21** |
| 32 KiB | 266 | 275 | 245 | 5.7 | 2.1 | 33 |
| 64 KiB | 260 | 267 | 238 | 5.4 | 2.1 | 57 |
| 256 KiB | 251 | 256 | 231 | 5.4 | 2.1 | 170 |
| 16 KiB, 5,000 authors | 308 | 321 | 288 | 5.9 | 2.0 | 20 |

The target was 310 B with one author. 16 KiB is the smallest of these that meets it. Doubling that saves 5% and makes a single read half as slow again. The size is not part of the format.
The floor is about 92 B of signature and parent, plus 28 for the tree's id, so what is left to gain is in the payloads and the authors.

A change that is read alone costs seven times what it did, and pages for a widening device read every history that way. That is why the newest gibibyte waits. [Pages are now built from the last one](widening-from-packs.md), which hides that.

Not built:

- A dictionary for each pack would allow smaller blocks. It keeps no erased bytes, since a pack is only ever rewritten whole. A cold read would have to load it first. The footer has a zero byte for telling such packs apart.
- A table of authors for each pack would save 30 B with many authors, at the same cost.
- A parent is mostly the tree's previous change, but leaving it out would make each read a walk.

## What the simulator found

Half the seeds have segments of 1.5 or 6 kB, and make about 100 packs each. The whole log is read from a copy of the disk before and after each job.

| seen in | what | fix |
|---|---|---|
| 4 of 1,450 seeds that damage logs | a page that parity had mended was never fsynced. That used to ride on the log's own fsyncs, which leave a closed file | the scrub fsyncs a closed file after a write-back |
| 1 of 3,000 of those | the same, if the node was killed in between | and once after each start |
| 2 of about 1,900 others | the last pack of a copy was the log's last file, and was lost. The other packs' names put the copy's end beyond the log's, and opening panicked | the log goes on after the copy, so the lost part reads as damage |

One seed failed the comparison itself, wrongly. A new pack began just after a damaged record, so opening dropped the index, and without that it took other damage in the last segment for a torn write.
The files after the last pack are now compared byte for byte, and not through an opening.

Otherwise the last sweep passed: 2,030 seeds that pack, and 3,016 that also damage logs. Three planted bugs are caught within the first seven seeds that pack: no fsync of the pack, none of its name, and a pack that forgets its extent.

## Wrong guesses

- Deleting a pack was to show as damage. In two tests it did not, and rightly: the segment beneath was shorter than a stripe, so it had not been cut and still had every record.
- The first tests took `take_damage` to show that opening had dropped the index. It does not, so those assertions could not fail. They look at the index now.
- The first rule for a full disk packed everything once a quarter was left. On a large disk that gives up the quick end of the log for nothing. The unpacked part is now at most half of what is free.

## On real folders

Three nodes of 0.8.0 took 83,000 changes of 14 kB, which crossed the first gibibyte, and one was wiped on the way, so that it had an extent of 342 MiB. The new program packed all three logs, from 1,136 MiB to 480,
in 38 s and through 24 kills. `verify` found the two that it was run on sound, a wiped node refilled from the packs, and a new device got every object.

`tools/packing-old-folders.py` was later run once for each of 0.5.0, 0.6.0, 0.7.0 and 0.8.0. Each node had 172 MB, and from 0.6.0 on one had an extent too. An erasure made those files due.
All twelve logs were packed to 93 MB, through about a dozen kills each. `verify` found them sound, and the old writer and a new device had all 40,002 objects.

## A false alarm

The simulator's check that packing changes no later file failed in one seed of 12,000 (209943, which has since shifted). The next segment had been damaged half a second before, and the first bytes that differed were
exactly the first damaged ones. So the job seems to have read into that file, and parity mended it. The simulated disk now remembers what each flipped byte was, and the check allows only that byte to be put back.

## Copies as packs

A copy took twice the room of the log that it came from. Packing all of it as it arrives would cost 6 µs a change, in order, so only what comes after an eighth of the free space is packed. The result looks like a long copy
that is being packed from its end, which readers already knew. Two things had to change. A pack in an extent is bound to offsets within it, since its place is not known yet. And many renames are not atomic,
while a part of an extent reads as damage, so a marker file disowns the extent until all are done. In the test, a copy of 10 MB arrives on a disk of 4 MiB.
