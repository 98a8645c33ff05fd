# Healing half-written pairs

**Problem.** 100,000 pairs that have lost a half should heal online in 30 s. Tests had damaged 1,500 of 2,000, which any scrub
finds at its first step.

`cargo bench -p instep-device --bench healing` removes the halves from a stopped device, opens it beside three real nodes, and
times it until it is in step. Nobody reads or writes, which would only help.

| objects | the 100,000 lie | the scrub alone | with spot checks (d5a1f7f) |
|---|---|---|---|
| 600,000 | scattered | 2.8 and 4.8 s | |
| 600,000 | in the last type | unnoticed after 90 s | |
| 3M | scattered | | 10.0 and 10.6 s |
| 3M | at the end of the last type | | noticed after 2.2 s; 10.9 and 12.7 s |

The two figures are for lost skip records and lost stubs, one run each on a busy 32-core machine. On b81f24b, with
short skip records and the data in memory, the four runs at 3M took 9.3 to 12.9 s.

Mending was never the trouble; noticing was. The scrub reads 480 entries a second, in order, so it needs 100 minutes for 3M.
A faster scrub would cost battery for ever, and a full pass at each opening would cost seconds of CPU. Each step now also reads
four entries at a place that moves on by the golden ratio, over all types by their sizes. Unlike random places, these leave no
large gap, so a damaged thirtieth is certain to be hit within some dozens of steps.

A spot check sees a missing half, or a root that does not hash to its id. Wrong heads under a right checksum show only in a
type's recount.
