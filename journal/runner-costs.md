# What a run costs, and how `live_ms` is judged

Comparing two versions takes six runs of the main job within an hour, on a machine that also runs all the devices. So the
runner's own time and CPU decide how much can be measured. The figures are from `headline-json.toml` on 0.5.0, on 32 shared
cores at a load of 40 to 85, with the data in memory.

## Time outside play

A run took 506 s, of which 290 were play.

| phase | seconds | what bounds it | what was done |
|---|---|---|---|
| filling the spaces | 40 | signing, and the nodes' saving | twice as many lots at once made no difference at that load |
| bringing devices into step | 93 | 32 devices each verify their own copy | with `--cache` one device joins for each selection: 43 s |
| both, from a cache | 5 | | `--preload-seed`, so that runs of different seeds can share it |
| reading every replica | 50 | the device that selects everything, read through its one lock | nothing |
| checking, and clearing up | 27 | single threads | they overlap: 10 to 14 s |

Reading that device from several copies of its store would be quicker. It would check the disk and no longer the running
device, so it was left.

## CPU in play

The runner used four cores on average. Of that, the real devices' own threads took 46%, their writers 14%, light devices
with their links 20%, probes and watching 10%, and the real devices' links 7%.

Light devices looked like the thing to cut, and their profile is flat: a third is TLS and framing, a quarter the kernel, and
no function has more than copying's 12%. Pieces of 25 ms in place of 10, together with reusing each link's buffers, gave
42.6 core-seconds against 42.1 in two runs side by side. Neither was kept, until [a later look at the crowd alone](crowd-cpu.md).

## Time until live

A catch-up that ends at a fixed cut can claim to be in step while it is far behind, so `live_ms` must not rest on a claim.
Reading every tree that changes would add 5,000 reads a second to each device, under the lock that the catch-up needs. The
runner already reads about 300 changes a second as they arrive, and each frame holds many trees, so those reads are the
evidence. A sample can miss the very last change; the wait is therefore never put below the time to step, whose claim is
probed in full. On links slower than the space (`targets/outrun.toml`) the two part as they should: 11.9 s and 50.7 s.

## JSON payloads

One mix of fields cannot shrink by 2.5 to 3 times at every size: field names fill a patch of 24 bytes, and prose one of
9,000. So each type's share of prose and ids is found by bisection against zstd level 3, which is the only fitting. The
main job's payloads shrink by 2.76.
