# Coming back in 0.8.0: the baseline

Commit **120d00ee** is 0.8.0 with [light devices that cost what real ones do](honest-light-devices.md). Its nodes and devices are those of
0.8.0, but for the option `--history-kib`. The tables below are of that commit. Later work on the catch-up is measured against its child **05f3fbe2**, which
only gives the pulls of light devices the window of real ones.

```sh
git checkout 05f3fbe2
cargo build --release --locked -p instep -p instep-fleet --bins
tools/coming-back.sh night-hundredth     # and so on, as in the tables
```

The script says how each row is cut to fit a quarter of an hour. Its `tunnel` has since become `tunnel-half`. `PROGRAMS=DIR` plays it with another build. Below, *tenth* stands for
`EDIT='s/objects = 3000000/objects = 300000/'`. All ran on one machine with 32 cores of AMD EPYC, and **each line is a single run**.
Links have 20 Mbit/s and 60 ms. CPU is that of all nodes, in ms for each MB that the crowd received: all of it, and what the crowd added.

## One minute away

| `tools/coming-back.sh` | crowd | p50 | p99 | MB (floor) | CPU |
|---|---|---|---|---|---|
| `headline` | 1,000, a node dies | 7.7 s | 9.7 s, disturbed | 11.9 (24.4) | 5.3; 3.2 |
| `headline 11`, tenth | the same | 3.9 s | 4.6 s | 9.0 (19.7) | 4.8; 3.2 |
| `headline 12`, tenth | the same | 3.9 s | 4.8 s | 8.9 (19.7) | 5.3; 3.5 |
| `burst 13`, tenth | within 2 s | 4.5 s | 5.4 s | 9.0 (19.8) | 4.6; 2.8 |
| `slow-relays` (a tenth) | 451, two relays on 0.3 of a core | 3.7 s | 5.9 s | 8.8 (19.2) | 24.7; 12.0 |
| `cut-off-zone 13` (a tenth) | 1,000, a zone is dead | 3.9 s | 4.5 s | 8.9 (19.4) | 8.2; 5.3 |
| the same run | 1,000, that zone reaches only devices | 4.2 s | 6.5 s | 8.9 (19.4) | 8.8; 5.9 |

In the run at full size the host took 207 s from the machine's processors, against under 5 s in the runs of `headline` at a tenth, and the runner's timers were 783 ms late.
Its times are no baseline; [the manual's](performance-0.8.0.md#the-main-job) were 5.5 to 6.2 s. At a tenth the link's own time is 3.6 s.

The report's floor counts payloads as they are written, so compressed JSON comes to half of it. It compares runs, and is no roofline.

## Against absence

`tools/coming-back.sh absences`: a hundredth of the objects and of the history, and crowds of 200. The bytes include the live traffic of 3,000
changes a second during the wait. The host took 995 s from this run, and timers were up to 3.3 s late, so trust its bytes and CPU more than its times.

| stands for | p50 | p99 | MB (floor) | the link's time for those | nodes' core-s | CPU | a named object: median; slowest of 6 |
|---|---|---|---|---|---|---|---|
| 1 minute | 0.1 s | 0.1 s | 0.22 (0.24) | 0.1 s | 5 | 117; 14 | 0.1; 0.2 s |
| 5 minutes | 0.7 s | 0.9 s | 0.69 (1.09) | 0.3 s | 8 | 59; 26 | 0.3; 0.4 s |
| 10 minutes | 1.2 s | 1.5 s | 1.12 (2.00) | 0.4 s | 13 | 58; 32 | 0.7; 0.8 s |
| 25 minutes | 6.7 s | 8.5 s | 2.87 (5.02) | 1.1 s | 38 | 66; 39 | 1.0; 2.1 s |
| 1 hour | 21.7 s | 23.6 s | 9.10 (12.1) | 3.6 s | 120 | 66; 43 | 8.1; 9.9 s |
| 3 hours | 62.4 s | 77.2 s | 20.8 (30.8) | 8.3 s | 319 | 77; 60 | 21.4; 35.3 s |

From 25 minutes on, the nodes and not the link set the time: 6 to 9 times the link's.

## Long absences and new tablets

| `tools/coming-back.sh` | crowd | p50 | p99 | MB (floor) | CPU | work orders at p99 | a named object: median; slowest |
|---|---|---|---|---|---|---|---|
| `tunnel` (a half) | 500, after 150 s | 10.1 s | 10.3 s | 24.5 (51.7) | 7.6; 5.1 | 4.1 s | 4.0; 4.1 s |
| the same run | 1,000, after 300 s | 94 s | 104 s | 64.4 (115) | 16.8; 13.5 | 12.4 s | 9.6; 12.4 s |
| `quiet-night` (a tenth) | 1,000 | 233 s | 274 s | 32.4 (55.8) | 75; 72 | 263 s | 8.5; 240 s |
| `night-hundredth` | 1,000 | 467 s | 487 s | 51.3 (99.5) | 52; 43 | 325 s | 44; 134 s |
| `new-tablets`, a third | 200 join | 36.6 s | 39.3 s | 84.2 (173) | 20.4 | 33.5 s | |

The last had `EDIT='s/objects = 3000000/objects = 1000000/; s/^duration_s = 240/duration_s = 120/'`. Its link needs 34 s.

At half size, twice the absence takes ten times as long, where the link needs 26 s for the bytes.

**Both nights break a promise on 0.8.0**, so they do not count: a digest agreed only 209 and 110 s after the last write, where 60 s are
allowed. Their links need 13 and 21 s. The nodes used 2,445 and 2,675 core-seconds, and never more than 12 cores.

`quiet-night` also fails the check of its light devices. They received what the real ones did, 32.4 against 32.8 MB, but sent 19.4 MB against 7.9.
So its times and CPU may be too high. Both kinds send requests again that a full node has answered with `Later`, and light devices are put off more often.

| runner | sent: real; light | p50; p99 | CPU |
|---|---|---|---|
| 120d00ee | 7.9; 19.4 MB | 233; 274 s | 75; 72 |
| 05f3fbe2: pulls use the product's window, and not eight at a time | 7.7; 13.9 MB | 179; 229 s | 71; 67 |

**That still fails the check.** The rest is comparisons. Nodes that counted requests by kind, with a tenth of the crowd and of their room for requests, showed equal pulls and equal answered asks.
But the median light device had 282 asks put off, and the median real one 89. Both follow the same rule, and why they differ was not found. It was not that real devices take their links for thin and ask for less.
In that run the real devices alone took 68 s at the median and the light ones 85, so take about a fifth off this row before comparing with it.

## A sync beside a widening crowd

`sync-beside-widening` with `EDIT='s/objects = 3000000/objects = 600000/; s/^duration_s = 90/duration_s = 50/'` **did not reach the case**.
The 1,000 widenings of 9.4 MB each took 4.6 s at p99 and were over about when the syncs began, of which the slowest took 136 ms. It needs the full size, or
a smaller share of a core.

## Not measured

The rows with long absences at full size, any row more than twice, and the workloads for many machines. Of the new files, `back-from-a-shift`,
`larkspur-thrice` and their tenths have been read and unrolled, but not played.
