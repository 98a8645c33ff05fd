# What the restructuring and packing cost the main job

The node and the replica were moved into parts, the ledger's writes became jobs, both protocols were framed anew, and nodes began to pack their logs. None of that was meant to change the main job's speed.

`tools/coming-back.sh headline SEED`, with seeds 41 to 43: 3M objects, 1,000 tablets after 60 s away, and a node dies. The [baseline](coming-back-in-0.8.0.md) and the commit "Have nodes pack the closed files of their logs"
took turns on one quiet machine of 32 cores, each with its own runner. Every run counted, and none had a violation.

| | 0.8.0 | restructured |
|---|---|---|
| the crowd's median | 5.26, 5.29, 5.24 s | 5.03, 5.39, 5.14 s |
| its p99 | 6.36, 6.26, 6.18 s | 5.56, 6.29, 5.82 s |
| a save: median | 16, 17, 18 ms | 19, 23, 17 ms |
| a save: p99 | 259, 237, 233 ms | 166, 236, 156 ms |
| the longest save | 587, 568, 594 ms | 495, 562, 468 ms |
| the nodes' core-seconds | 194, 203, 203 | 212, 240, 209 |
| the whole run, loading included | 268, 258, 261 s | 291, 298, 298 s |

The ranges of the crowd's p99 overlap, so no gain is claimed, and the target of 5.7 s was met in one run of three. The host took 86 and 92 s from the processors in the second pair.

The nodes use 3 to 18% more CPU, and the whole run takes 14% longer. Packing the loaded log is the likely cause of both, but no run had packing off, so the changes' shares are unknown.
Widening reads old changes, which takes 21 µs from a pack against 3. That has not been measured on a crowd.

## Without packing

A log of under 1 GiB is not packed. So both versions played 90 s of `targets/headline-tenth.toml` with JSON and 2,000 changes a second, once, side by side on an overloaded machine.
The nodes took 74 core-seconds before and 73 after, and no function's share of the profile differed by a point. So the restructuring itself costs nothing that this run could show.

That leaves packing, at [6 µs for each change and owner](packs.md). For the 450,000 changes of the full run's play that comes to 8 core-seconds, or 4%, and more if the loaded log is still being packed.
That share is computed, not measured. It is the price of half the disk space, and has not been won back.
