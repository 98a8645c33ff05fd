# The feed: a compacted history in place of spans

This is the design up to 3c8bf8e. [The catch-up](catch-up.md) says why the moving end and the compacted history were replaced.

**Problem.** A tablet that was away for 60 s has missed 21 MB, 8.5 s of its link. Its node is killed up to 4 s into that.
Starting again would take 13 s, over the target of 12, so progress has to survive a change of node. A thousand do this at
once, with different cursors, and the node may keep no queue for any of them.

## Options

1. **Cached spans**, as in the starting design: merged sets of heads between aligned cuts, built once and shared. A span
   is a snapshot, so it may only go to a device whose barrier it follows, and it only counts once it is whole. Devices
   that return over 5 s, with cursors from three nodes, need some 120 distinct spans of 9 MB (an estimate: 6 starts by 20
   ends). Progress within a span does not carry to another node. Not built.
2. **The log itself**, uncompacted. It resumes anywhere, but pays for each change: 264,000 for the 222,800 changed
   stubs after a minute, and far worse after ten or under stronger skew. Not built.
3. **A compacted history** (kept). A tree stands only at its latest change, with its current heads, so a reader pays
   once for each tree and can stop after any frame. Since every frame is current when it is made, nothing old can ever
   overwrite something newer, and two of the design's traps cannot arise. It costs a little more than a span, because a tree that
   changes again during the catch-up is sent again.

Two details make option 3 work.

- *A tree also stands at its first change, with its root.* Otherwise a cursor could pass a tree's creation, skipped as
  superseded, and the later entry would name by prefix a tree that the device had never seen.
- *A cursor has one position for each owner.* Every node ships its whole log to its peers, so each knows up to where a
  peer's log is contained in its own. No translation table is needed.

The history is only a cache. Each stub records where its tree was created and last changed, so a restarted node builds it
again by one scan, and a cursor outlives a restart of all three owners. A journal of changes on disk would have spared the scan, for one
more write with every change.

## Sharing among a crowd

The first guess was that no cache was needed: walking an array at 5 ns an entry is 1.2 s for a thousand tablets. That forgot
the selected content, which is scattered on the heap, and three copies of every byte. The first full-size run showed the
core thread saturated. `cargo bench -p instep-feed --bench crowd` (500 devices, a busy machine, one run each):

| version | core thread, over the crowd's 16 s | longest stall |
|---|---|---|
| each frame encoded for its device (commit ecab3c3) | 15.2 s | 731 ms |
| runs shared, and dropped when an entry in them changes | 3.5 s | 4 ms |

Sharing had been dismissed on paper because a cached run goes stale, and schemes that tolerate staleness need to know the
newest state that a device has seen. The way out was to count: a block of 128 selected changes is superseded about once in
2 s and read about 70 times a second (both estimates from the headline's rates). Exact invalidation is enough.

The stall was the scan that rebuilds the history, on a node that nobody had subscribed to since its restart. A large space's
history now starts with its first change.

## Frames cost more than bytes

With shared runs, the first run on an idle machine still gave only about 0.46 GB/s from each node, where the crowd wants
1.25: real tablets took 12.1 s at the median, and light ones 26.6 s. Two faults hid in that.

- The gap between real and light devices was a bug that flattered the result. Each verdict left a spare place in the
  scheduler's queue, so devices that write, which are the real ones, got many times their share.
- The benchmark above has no sockets, and so missed what a frame costs to allocate, to wake a writer for, and to
  acknowledge. Three frames in four were 40 ms flushes of selected types to devices that were still catching up. Those now
  go every 500 ms, full frames are twice as large, and the binaries use mimalloc, since the system's allocator took about 15%
  of the core thread. On a loaded machine, at a tenth of the objects, the light devices' median fell from 43.7 s to 14.8 s in one
  run and 19.9 s in another. [main-job.md](main-job.md) has the runs on an idle one.

Each shared run was still copied into each frame. The benchmark put that at an eighth of the core thread, and a profile of the
real job at a quarter. A frame now points at the run, and the link writes its three parts together (9c1c725).

## Heads that run ahead

Digests must not wait for content, so at first a device that had been behind for 10 s got heads alone and pulled the rest.
That collapsed in the baseline run ([baseline.md](baseline.md)). The nodes, not the links, were slow; the whole crowd passed
10 s together; and each device then asked for pulls and pages, which cost a node many times more than the shared feed. One
node sent 118 GB, and the slowest tablet took 300 s. A fallback must not be dearer than what it replaces. Now the heads run
ahead and the content keeps coming from the same shared runs, for 40 bytes more for each changed tree.

## One connection, not two

The design has a second connection for bulk. On a thin link both share one bottleneck queue, which the second connection
does nothing to shorten, and every device would cost the node two handshakes. What keeps a sign-off from waiting behind a photo is
that bulk is pulled in a window of about two round trips, and that little is ever queued ahead of the socket.

For the same reason a beat is paced. A second's skipped heads are 177 KB, or 70 ms of a 20 Mbit/s link; sent at once they
would hold up 7% of verdicts. They now go in slices over five sixths of the beat.

The slices were first sized by what was waiting when a round began. That was wrong twice over. Types keep growing until their turn,
so rounds overran and stubs lagged by 2 s at p99. And after a short round almost nothing was waiting, so the next went at the least
pace, which is about the rate of the largest type, and chased that type's end for up to 16 s. The lag was blamed on the crowd until
it showed on an idle machine, after the crowd had gone. Slices now follow the last beat's number of changes, and pacing ends at a
deadline (e5d54ab). Stub lag in `steady.toml` went from 2.04–2.05 s to 1.06–1.15 s at p99, in three alternations.

## Left out

Heads always travel in full. The design sends a very large head set as a delta and a hash. A tree with 1,000 concurrent
heads costs 32 KB in each beat in which it changes, until some writer merges them.
