# The catch-up: a fixed cut, brief names and compression

**Problem.** The main job ran at its link's limit. A tablet took 23.7 MB, which is 9.5 s at 20 Mbit/s, so no tuning of the node could bring it
to 6 s. Three things made up the excess. The feed chased the moving end, and so sent what changed during the catch-up as well. Each stub named its
tree in full, and each change its parents. And JSON went uncompressed. On a link a little thinner than the space, `sync` never returned.

[The feed](feed.md) describes the design that this one replaced; 3c8bf8e has its code. [The manual](../docs/internals/catch-up.md) describes what was built.

## Where a catch-up ends

| option | | |
|---|---|---|
| the moving end (3c8bf8e) | every frame is current when made, so nothing old can overwrite anything newer | 23.7 MB; on a link slower than the space, in step only after the writes stop (57 s in `outrun.toml`) |
| **a fixed cut** (6a2bdae) | entries never change, so their encodings can be kept and shared | 18.0 MB with brief names; `outrun.toml` in 11.9 s |

The price is freshness: a tablet is in step as of its barrier, and live 0.9 s later with JSON. `live_ms` was added to the runner first, so that this could not hide.
The other price is the trap that the moving end had avoided: heads as at a cut can take a device backwards. Hence the rule that a goal holds all
that the device has been shown, and the `furthest` offset that each session keeps.

feed.md had dismissed spans because progress within one does not carry to another node. It does, if the span is in order of id: the cursor
is then "up to this id at the goal, beyond it at the start", and both are cuts that any owner can translate. The next node takes its own first cut that reaches the goal,
and sends the small difference for the part already done. A fresh goal at each change of node would have been simpler, but a thin link that flaps would never finish.

## In what order, and by what names

Pieces in order of time can be shared between any two cuts, which is attractive with a thousand different cursors. But a hot tree then comes once in every piece, and a
name has to be unique among all trees. In order of id each tree comes once, and names can be sent as gaps. Content stays in log order, since all of it is needed anyway.

| a stub with one head, in the codec's test | bytes |
|---|---|
| 3c8bf8e | 40 |
| in order of id, 8-byte prefixes as gaps | 39 |
| brief names as gaps, with checksums | under 34 |

The starting design named a tree by the shortest prefix that is unique at the cut. That needs each changed tree's neighbours in the node's index, as they were at that cut:
a random read for each stub, and a record of creations. A fixed width needs only the type's count. Now and then two of the device's trees fit one name, and the checksum says which.
The device finds them in one scan of its index, which only pays where many have changed, so sparse runs keep full prefixes.

Order of id has a cost: a run depends on both its ends. So long rounds move their goal to a grid, and cursors come from beats in four phases.
Two grids were built. Each row is one crowd of the main job with JSON, on family 26, with the figures of each of the two nodes that were left.

| goals every | a span may start early by | jobs | their time | time to step, median |
|---|---|---|---|---|
| 250 ms (89852f2) | 1/256 | 3,870; 4,027 | 6.9; 7.0 s | 5.50 s |
| **500 ms** (6ee62ed) | 1/64 | 1,719; 1,681 | 4.0; 4.0 s | 5.54 s |

The coarser one stayed. Three core-seconds in a crowd are half a core of a small node, and on a full machine they cost more than 40 ms.
Touching a slice's entries first, so that their cache misses overlap, gained nothing: 1.87 s of jobs in the feed's benchmark against 1.81.

## Compression

6,678,378 bytes of the runner's JSON payloads, in pieces as the feed cuts them. 8bcf962 has the program.

| method | MB | time |
|---|---|---|
| zstd level 1 | 2.477 | |
| level 3 | 2.385 | |
| level 6 | 2.243 | |
| **level 9** | 2.188 | 139 ms |
| level 12 | 2.160 | 441 ms |
| level 9, each piece primed with the one before | 2.124 | |
| level 9 with a dictionary for each type | 2.065, and 0.074 for the dictionaries | |

Dictionaries save 0.05 MB of 13.3, or 20 ms, and would have to be trained, named and kept alike on three owners. Primed pieces cannot be resumed after any frame. Plain frames stayed.
On JSON that nobody here wrote (14,824 lines of crate index metadata), a return, a join and a widening went from 0.68, 3.01 and 3.18 MB to 0.26, 1.29 and 0.98.

Each step by itself, in one crowd of the main job on family 25. The second row is 7949f52 with full prefixes and parents, but with its shared authors and time deltas.

| step | a return | time to step, median |
|---|---|---|
| 0.5.0 | 23.5 MB | 9.6 s |
| a fixed cut | 19.9 MB | 8.2 s |
| and brief names, with random payloads (four seeds, on family 26) | 18.0 MB | 7.4 s |
| and compression, with JSON | 13.4 MB | 5.6 s |

## Then the processor was the limit

The first full run (f7c8dd7, one cycle, family 25) had the bytes right and the time wrong: 7.4 s at the median and 8.4 s at most, with the machine 89% full.

| found | change |
|---|---|
| a run's key could start before what the history reaches, and a session asked for it again for ever | keys stay within reach, and a session ends if its run is turned down |
| every session ended its content at its own offset, and encoded that last run privately: 2 cores on each node | content ends at cuts that all share |
| beats had as many phases as devices, so a beat's heads were encoded for each | four phases |
| a tenth of the machine expanded digests' terms with BLAKE3, one block at a time | a library whose extendable output uses AVX2: 6,500 instructions a term for 16,700 |

Expanding with AES would have been cheaper still, but changes every stored digest. After these, the same run gave 5.9 s and 6.4 s (3817042).

## What is left

The link needs 5.33 s for 13.3 MB, and the fastest tablet took 5.42 s. In the seconds in which the slowest end, the two nodes that are left have their saving threads at 90 to 96%,
and the runner takes 24 of the 32 cores. A tablet whose node dies has the next owner connected already, but pays for a barrier and for what was in flight.

That run had one return of the crowd. With three, at 83a052d, each seed's slowest took 7.2 to 7.8 s. Whether the later returns are the slow ones was not examined. A node that has been
killed has to build its history again, which made that seem likely; [it was the full machine](figures-0.6.0.md). The host was also noisier. So one cycle flatters the result, and should not be used to judge 6 s.

More than half of the bytes are heads, which are hashes and stay whole.

## Wrong answers on the way

- Heads at a goal are not enough for a whole batch: a type can be past the goal, or a tree pending. A `sync` now ends only with all types at one cut and nothing pending.
- A present tree kept a fork that was waiting for its payload, which its heads did not cover, and stored it later, when other changes had made the tree pending.
  Only the simulator's long run found it (seeds 43155 and 34173 at the time).
- Content that trails goes between rounds. Once beats began at flushes, a beat shorter than a flush left it no turn, for ever. One seed in 100,000 showed it, and only after the
  seeds had been given thresholds low enough for small spaces to take the paths of large ones.
