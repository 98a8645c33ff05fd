# Large values, many heads and many pins

Figures are from a busy machine: `cargo bench -p instep-device --bench values` and `--bench heads`.

## Values

**Problem.** Checkpoints were placed by counting changes, only for stored histories of 128 or more, and each was a copy of the parsed value. So a document of 1 MB saved 120 times
was merged whole at each read, under the lock. A set of a million keys was copied at each of 500 stages.

| option | why not |
|---|---|
| merge from the end, and stop at a patch that replaces everything | a merge patch never says that it names every key |
| store checkpoints on disk | reads would write, and a second copy of content would need its own checks |
| **merge outside the lock, and keep checkpoints as text, placed by bytes as well as changes** | chosen |

A checkpoint is written only once replaying from the last would cost half as much as parsing it. Stages hand the live value on. Queued changes count too, since an offline editor has no others.

| | first read after opening | later reads | another call waits |
|---|---|---|---|
| the document, of 20,000 rows | 15 to 19 s | 0.03 s; after an edit 0.14 | 25 ms at most |
| the set | 13 s | 0.9 s | 25 ms at most |

The first read still parses the whole history, and a command that opens the device for one read pays that each time.

## Heads

**Problem.** Known and held heads are built apart, so `is_present` compared all of them for each change. A device that returned to 30,000 heads took 48 s, and 0.5 s for 3,000.

Making the two share memory would have mended one caller. A trie whose shape follows from its ids, with a hash in each part, mends all: 22 s. The rest was the sum of all heads that
the feed works out for each change, on nodes too. The trie now keeps that: 2.1 s, against 0.24 s for 3,000. Writing them went from 40 s to 4.
The digest still hashes all of a tree's heads once for each commit.

## Pins

**Problem.** Unpinning narrowed the type again, which rewrote every other pinned object in one commit.

Leaving the bytes until the type is next narrowed would leak without bound. Rewriting all at once whenever half is dead keeps the long step. So the dead bytes are counted on disk,
and the copy goes in slices that outlast a restart. Narrowing a type still copies all its pinned objects in one step, and one pinned history is moved or unpinned in one.
