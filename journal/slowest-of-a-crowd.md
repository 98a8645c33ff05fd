# Where the slowest returns of the main job lose their time

**Problem.** The main job's median is within 0.2 s of its roofline of 5.0 s, but its p99 is 6.0 to 6.3 s, against a target of 5.7.

## A trace

Light devices printed each message of their return, in one run of `tools/coming-back.sh headline 102` at e7a5ff49. It had a tenth of the objects and 200 light devices, on a
machine that other work kept full. The runner's timers were at most 19 ms late. The link needs 3.5 s, the median was 3.77 s, and the p99 4.26.

| part | who pays | time |
|---|---|---|
| TCP, TLS and the subscription: three round trips | all | 0.2 s |
| chasing live changes | none of the ten whose traces were read. Each ended with its first round | 0 |
| a change of node: the link idles, and 0.12 MB more come | 49 of 200 | 0.27 s at the median |
| both surviving nodes paused together, shortly after the kill | seven of the eight slowest | about 0.2 s |
| heads that were sent twice | the other one | 0.9 MB, or 0.35 s |

The pause was not traced on the nodes. The code suggests this: a node that writes its ledger hosts no visits, and once eight catch-ups wait for a visit, no other catch-up
gets a turn (`MOST_VISITORS`).

**That guess was wrong.** 4496f7cf has no such limit. It ran alternately with the same code that has it, at full size on a quiet machine, with seeds 9601 to 9603:

| | with the limit (e0143873) | without |
|---|---|---|
| time to step: median | 5.57, 5.33, 5.12 s | 5.44, 6.07, 5.10 s |
| p99 | 6.43, 6.09, 5.89 s | 6.99, 7.91, 5.86 s |
| processors waited for the host's | 35, 44, 37 s | 30, 367, 8 s |

So the limit stays. In all six runs most of the slowest had begun within a second of the kill, and lost their time in many pauses of 0.1 to 0.5 s, not in one.
Those are the returns that spend all their time on two nodes with the whole crowd. Their threads have not been profiled over just those seconds.

## Heads that are sent twice

The sizes of that device's frames show what happened. It had gone offline in the middle of a beat, so its cursor said that the first 18 of a type's 32 slices were one second ahead.

1. Its first node sent slices 18 to 31, and then began on slices 0 to 17.
2. A cursor holds only one break. From then on it no longer said that slices 18 to 31 were current.
3. The node died after slice 6. The second one sent 7 to 31, so 14 slices came twice.

At full size, two of the six slowest of 1,000 received 14.6 MB in place of 11.9, which is 1.1 s. Those were not traced. This may be [the one return in a hundred](slow-returns.md#one-return-in-a-hundred) that takes a second longer.

A node now ignores a lead of under a sixteenth of the span, and starts at slice 0 (e0143873).

| a simulated return of 210 kB, cut after four fifths | bytes sent |
|---|---|
| the tablet had left in the middle of a round, before | 379 kB |
| the same, now | 276 kB |
| it had left between two rounds | 270 kB |

The change first seemed to do only half its job, since its test compared it with a return that is never cut. The last row shows that any cut costs 60 kB there.
In six runs at full size, none of the slowest 2% received over 12.8 MB. The crowd's p99 did not improve, since idle links decide it.

## Full size, on machines that were short of processors

| one run each | p50; p99 | the link idles: median; p99 |
|---|---|---|
| e7a5ff49, beside other work | 7.9; 9.5 s | 3.0; 4.6 s |
| de792b23, whose host took 569 s from the processors | 8.8; 11.4 s | 3.8; 6.1 s |

The idle times are of light devices that kept their node. Neither run had 0.8.0 beside it, so they cannot tell the machine from a regression.

## Three other crowds

One run of each at d74e0a99, on a fairly quiet host, without 0.8.0 beside it.

| `tools/coming-back.sh` | p99 | |
|---|---|---|
| `burst` | 7.30 s, against a target of 5.7 | The runner took 23 of 32 cores and was up to 920 ms late. The eight slowest all paused for 0.4 to 1.6 s in their first 2 s |
| `slow-relays` | 4.00 s, where the link needs 3.6 | |
| `night-hundredth` | 27.2 s, where the link needs 13.8 | The runner took 26 cores. The crowd added 0.9 ms of the nodes' CPU for each MB. A named object took 0.38 s at the median, and one of 60 took 4.1 s |
