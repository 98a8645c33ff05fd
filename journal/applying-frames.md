# Applying frames under one lock

**Problem.** The library keeps the replica behind one mutex, and a local read should take about a millisecond while a
catch-up, a join or a widening runs flat out.

## Slices

The first version (`db8fd5a`) applied 400 stubs a slice, and read and hashed each frame in one go under the lock. On the
tablet benchmark, with 600,000 objects on a busy machine:

| under the lock | mean | longest |
|---|---|---|
| a slice of 400 | 1.5 ms | |
| reading and hashing a frame | 0.8 ms | 6 ms |
| taking in one answer of a comparison | 5.7 ms | 23 ms |
| one turn of the sweep for pending trees | 1.1 ms | |

Reads had a p99 of 5 to 9 ms. Slices of 64, with nothing else changed, took one stage from 5.4 to 3.0 ms for 12% more CPU.
That CPU is the cost of a commit and of a look at every timer for each slice. So the version kept has slices of 96, skips
the timers between the slices of one frame, and reads frames in jobs. Later, slices came to [end when a caller waits](tablet-costs.md#local-calls).

A pure decoding step on the socket's thread, as nodes have, does not fit a device. The feed names trees by 8-byte prefixes,
and a change cannot be hashed until the index has given the full id. So a frame with such changes takes two jobs, with the
look-ups between them. A frame is not one commit: its cursor goes with the last slice, and applying an item twice is harmless.

## When to fsync

Received data can be fetched again, so it first waited a full second for its fsync, to spare the flash. But the store keeps
commits in memory until they are durable, and a join on a fast link makes tens of megabytes of them in a second (an
estimate). A megabyte now starts the fsync, and four pause the inbox.

## Long histories

A history is a chain that can only be walked from its end, and each read walked it all. With 20,000 changes a value took
58 ms, 21 pages of history 1.1 s, and reading every payload was quadratic. The positions, order and value found by a walk are
now kept for long trees, and extended as the tree grows. Keeping the changes themselves would have been simpler, but has no
useful bound at 16 KiB each.

## Finding pending trees

A stored queue of pending trees is ruled out, since a crash could leave a tree off it. Scanning the type whenever something
is pending costs a pass over a million stubs for one late change. So memory holds up to 32,768 hints for each type, and the
count in the store's summary says whether they are all. Only if not does a sweep run.

The simulator found two ways for a tree to stay pending for ever, both with a large payload: one was asked of a connection
that had closed while its frames were still queued, and one belonged to a change that a restored cluster no longer had.

## Content that moved the heads

A device could report `in_step` with a head that the cluster did not have. A change waited in the stash for its parent, and outlived a
restore of the whole cluster. When a pull brought the parent, the lost change was stored on top and became the known head, after
the type's last digest check. The first cure checked a quiet type's digest again at each beat (5c2e8c1), which left the answer wrong until
then. Now content stops at the known heads, whatever its source, so a match holds until the next frame (8729efe).

## Coming back to a node

Devices first stayed wherever a failover had put them, so each restart would have left a node nearly empty. They now go
back after 30 to 120 s, and dial before they let go. A device that slept while all three owners were replaced could not
come back at all until it also tried the other nodes of its map.

## Content beyond the heads

One seed in several hundred thousand took a device backwards. A pending object held a change that its known heads did not cover, the device wrote on top of it, and the write was refused.
A check that held heads are always covered then failed 11 seeds in 2,000, so the state was common and only its consequence rare.

| cause | cure | seeds that still failed |
|---|---|---|
| the feed gives heads with a tree's last change only | the earlier ones wait for them, if the tree is pending | 6 in 8,000 |
| a pull reaches beyond the known heads, and a later concurrent change overtook one that waited for its payload, or sorted before it by id | content is stored in the node's order, so it meets the heads first | 0 in 12,000 |

The first cure at first dropped what did not fit in its 2 MB, to be pulled later. But heads often run ahead of content, for new objects and on slow links, and
a review measured catch-ups of 6.5 MB in place of 3.7. 0.4.0 stored at once what did not fit in 1 MB, which left the fault possible in a large catch-up.

"Telling the two cases apart needs a mark from the node" was a wrong guess. Heads cover all that the log had when they were given, and every frame has a position:

| heads that are ahead | how the device knows |
|---|---|
| of all trees, when content trails | the frame's position is before that of a state whose digest matched |
| of a new tree, which come with its first change | the position is before that of the stream's first state, and the tree's content ends after the point at which the catch-up began to store |

The second needs no memory for each tree, and outlasts a change of node. A set of the new trees would have had a limit, and so a cliff. A relay's first state proves nothing, since its copies of
the types move one by one. All other changes wait in the stash, and past its room are pulled. Four seeds in eleven have little or no room.

"The node's order" was not enough for pulls either. A scripted node showed two more ways past the heads: a head that cannot be stored yet is never met, and an urgent pull can
be answered by another node than the one that gave the heads. A tree's run of changes is now cut by ancestry, and order counts only for a run that ends before this node's heads.

A review found two more. Narrowing stores pinned trees anew, so they seemed to have been stored in the catch-up. And a tree that is listed after its page was read has
changes with no ids yet, so its run seemed to end early.

| on 4 cores of a busy machine | 0.4.0 | now |
|---|---|---|
| `scaled.toml` with 5 returning tablets and no crowd, two seeds: bytes against the floor; median time to step | 0.97×, 0.98×; 7.6, 7.8 s | 0.97×, 0.97×; 7.6, 7.5 s |
| 80,000 missed changes to 5,000 objects and new ones, at 12 and 40 Mbit/s, and a node dies: bytes; slowest | 0.93×; 23.4 s | 0.91×; 23.0 s |
| CPU of `instep sync` for 90,000 objects, three runs: catching up; joining | 1.8 to 2.3 s; 1.9 to 2.1 s | 1.9 to 2.2 s; 1.9 to 2.0 s |

Two catch-ups can now cost more, and neither was measured: one that begins at a relay, and one that goes on after a restart of the device. In those, edits to new objects beyond the stash's 4 MB come twice.

Advancing the known heads with each such change was rejected: they may already be ahead of it, and would then list an ancestor. Calling the check too strict was
tempting, since the heads that came back were those of the last beat. But the device's own documentation said that content goes no further than the heads.
