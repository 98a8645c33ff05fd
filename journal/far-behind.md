# An owner that is far behind

**Problem.** An owner that was away for 25 minutes of the busy space needed 71 s until its digest was right, against a promise of 60 s. It reported
its own index, and that moved at the speed of the replay, about 107,000 changes a second. So every absence of over 21 minutes broke the promise.

## Heads first

A wiped owner already reported a copy's digest before it had any record. An owner that is behind now [begins such a copy](../docs/internals/copying.md#an-owner-that-is-far-behind), and never lets it proceed.

One run each with real processes, data in memory, on a machine of 32 cores with a load of 40 to 70. Before the change the digest was current only when the replay ended, so
`whole_ms` of the same run stands for it. The old build was not run again.

| the large space | missed | `digest_ms` | `whole_ms` |
|---|---|---|---|
| `targets/owner-away-tenth.toml`: 300,000 objects | 150 s at 5,000 a second | 608 | 11,821 |
| 1M objects | 125 s at up to 12,000 a second | 876 | 17,305 |

In the second run the one writer offered more than was saved, and the median save took 28 s, so fewer changes were missed than were offered.
`targets/owner-away.toml`, the full size, has not been run. Its digest costs at most one pass over the giver's stubs, whatever the absence. A wiped
owner's [took 1.2 s](copying.md#under-writes-and-over-a-network) for 3M objects on one machine, and 4.6 s between three, with the roots, which are left out here.

What the digest stands for: the node has the changed entries in a file, and the rest in its index. But it took the sums from the giver, as a wiped owner did, and did not add
them up again. Both now [compute the digest](bugs/far-behind-node-reports-a-copied-digest.md), and the file is gone.

| option | why not |
|---|---|
| send the sums alone | It is cheaper still, but the node would report a digest of heads that it does not have. |
| send every entry, as to a wiped owner | Being behind is known for a pair of nodes, and not for a space. So every idle space of the pair would send its whole index. With the cursor, an idle type sends only its sums. |
| the taker names the spaces | It does not know those that were made while it was away. So the giver offers, and the taker asks. |
| take the heads from both co-owners | It doubles the bytes. The second connection stays open and idle, so it takes over without a dial. |
| a faster replay | It moves the limit, and some absence still breaks the promise. |

Two things were not obvious.

- **A clear giver can lack a change that the taker has.** Its log may be far ahead through other spaces. The taker would then report a digest without its own heads, and agree with
  the giver while a saved change is missing there. So it asks only once the giver has acknowledged its log. That is a planted bug.
- **A low threshold alone hardly reached this in random runs:** 1 seed of the first 100 was seen to, since their streams catch up in milliseconds. With a fault that holds the streams back, 12 were.

## The missed records as a copy: not built

The node is still whole at the speed of the replay, which misses the target of a copy's speed. In the second run its saving thread used 78% of a core, and other threads about as much again.
The profile of that thread is flat: no function has over 7%, and the largest are the kernel's copying, searches in blocks and the overlay, and checksums. Both co-owners also ship what was missed.
So tuning will not give the tenfold that is wanted. Small spaces share the stream, and were served only after 11.8 s too.

Installing a copy rests on the space being new, in five places. Each needs a change, and the first three change the disk's format.

1. **A record in an extent names its predecessor from the extent's start.** The first missed record of a tree has to name one before it, and the extent's place is not known until the install.
   A second kind of link, which counts from the log's start, would do.
2. **Stubs count from their type's one `content.start`,** and what lies before that reads as narrowed away. Many extents need a base for each run, or a place in the log that is reserved beforehand.
   Reserving would also remove the first item, but then the log has a gap until the install.
3. **A copy's types get new numbers,** so its runs cannot overlap any others, and a crash leaves nothing. A merge writes under the old numbers. Its runs have to be newer than the overlay, and count only with the commit.
   `has_installed` tells an installed extent by `content.end`, which holds only one.
4. **The giver's entry is right only for a tree whose own history is a prefix of the giver's.** Any other has to be placed record by record. That takes a lookup of every changed tree, in jobs, while nothing else
   logs in the space. The two logs also differ in order around the cursor, so some missed records are here already. Long histories need their ordinals and editions carried on, and the sums need the old heads taken out.
5. **A stream withholds only spaces that have nothing,** and moves no cursor meanwhile. A whole node would have to give up its vote for the space, and its unsaved changes would have to be saved or set aside first.

A mistake in the fourth loses the only other copy of a saved change. `copying::an_owner_that_is_far_behind_keeps_the_only_copy_of_a_change` guards against replacing the space, and would be the start for a planted bug in the merge.

## A copy that was shipped back

What lets a stream pass over an extent was kept in memory only: the giver's boot and position, and landmarks between the two logs. So a taker that restarted shipped the whole extent to any co-owner that had not acknowledged it.
It is now an entry in the index's metadata. The ledger would have needed a new format, and is written whole every second. Losing the entry only costs repeats.

Positions are still compared within one boot of the giver. So if the giver restarts in that time, the extent is shipped as before.
