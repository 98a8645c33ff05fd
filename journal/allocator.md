# One program, two allocators

## The problem

A join of the headline space peaked at 58 MB through the library and at 91 MB through `instep sync`, against a target of 64 MB.
The command line adds an HTTP server and its threads, which was the first guess. But the difference came and went with
`MIMALLOC_PURGE_DELAY`: `instep` used mimalloc for the node's sake, and it keeps freed memory for a second. A join frees an overlay
of 12 MB several times a second, so the faster the machine, the higher the peak: 147 MB in one run at 3M objects.

## Options

A join of 1M objects with three types selected, one run each, side by side on a machine with a load near 100:

| allocator | peak | user + system time |
|---|---|---|
| mimalloc | 105 MB | 7.0 + 0.9 s |
| mimalloc, giving memory back at once | 51 MB | 7.1 + 2.7 s |
| the system's | 51 MB | 6.4 + 0.9 s |

At 3M objects a delay of 10 ms gave 71 MB, and none gave 63 MB for a fifth more CPU.

## The choice

The library's buffers were already shaped for the system's allocator ([tablet costs](tablet-costs.md)), so commands use that, and
`node run` switches to mimalloc as it starts. The price is a small `unsafe` block, and a look-up for each block that a node frees,
since the few from before the switch belong to the system. Two joins of 3M objects, with 500 changes a second going on, then peaked at 54 MB each. A second binary for nodes would need neither, but would change every installation.

## Huge pages

One crowd of the main job, on 32 cores of family 25, one run each. The figures are core-seconds in its 9 s. The second run's host was the noisiest.

| mimalloc | the runner | the nodes | a node's memory | slowest real tablet |
|---|---|---|---|---|
| huge pages, and the runner never gives memory back | 154 | 51 | 987 MB | 6.5 s |
| no huge pages | 168 | 52 | 743 MB | 6.0 s |
| huge pages | 143 | 48 | 983 MB | 5.8 s |

So the runner has them, and a node turns them off. Keeping memory was meant to spare the clearing of fresh pages, and made more of it: the runner grew to 7.7 GB.
