# Conflicts, keys and the cursor of changed objects

Two people tried to build a crew's app on 0.6.0. Replication worked, but one of two concurrent edits won unseen, a create could not be repeated
safely, and a table of the app's own could not be kept right across a restart. The condition on every answer was that a catch-up does no more work.
None of the options below was timed. They were weighed by what they read and write, and the tests count reads.

## Conflicts are derived at a read

| option | cost | why not |
|---|---|---|
| store each object's conflicts as changes arrive | parses every selected patch during a catch-up, which today only copies it | it taxes the main job |
| compare the present heads | no more than the fork | the next edit of any field joins the heads, and the conflict vanishes unsettled |
| keep the last writer of each field in the value's checkpoints | doubles a checkpoint, and needs ancestry from behind it | a checkpoint is a place in the order, and knows nothing of who follows whom |
| **look only at forks, and carry the open conflicts past each waist** | a linear history needs no patch read | chosen |

What is open at a waist depends on its id alone, so what is remembered never has to be invalidated: a waist is used if every way back from the heads leads to it.
A test with 5,000 changes finds an old conflict and a new one in under a twentieth of the first read's disk reads.

Wrong guesses. I first let a merge into an object supersede an earlier removal of it. Then "remove, refill" on one side wiped the other side's edit with no
conflict shown, so a field now remembers where it was replaced. A shortcut for short linear histories remembered nothing, so a heavy document was walked again at the
moment that it became indexed. The test of reads for a document saved 120 times caught that: 261 reads where 158 are allowed.

Left: writers that never all catch up leave no waist, and each read of new heads then walks back to where they parted. Listing the conflicted objects reads every object of the type.

## A key is a stored record, not the root's nonce

Deriving the nonce from the key needs no storage. But a device that has lost or left its index would sign a second first change for the same root, with another
time or payload, and a history is listed as having one. A record in the write's own commit costs about 150 bytes for each keyed object, and changes nothing on the wire.
A [tag in the nonce](bugs/keyed-write-doubles-after-a-restore.md) stands in for a record that was lost with its folder.

The record can outlive its write, which is taken back if its fsync fails. So a key counts only while its object or its refused change is here. The first version answered
`not_held` after a restart on a device that had never been online, for ever. The test of a failed fsync showed it.

## The cursor reads a log that exists only once an app asks

| option | cost | why not |
|---|---|---|
| a sequence number in every stub | bytes in each of 3 million entries, and a scan or a second index to find the new ones | every device pays |
| offsets in the content files | nothing | a record does not name its tree, so each poll scans the type; removals leave no trace |
| a key for each object, moved at each change | a look-up and two writes for each change; never expires | three times the writes, in random order |
| **a log of ids, in the commit that changes them** | 32 bytes for each kept object in a commit, and nothing without an app that asks | chosen |

A change of selection is one note for the whole type, so narrowing stays quick. The log is bounded, and a cursor that it has outrun fails in so many words. A cursor is
given out only after an fsync, since a power cut would otherwise let the same note numbers be used for other changes.
