# What the fixes of 0.11.0 cost the main job

## At 533843bc

Two pairs of runs show no cost beyond the noise. **That is two pairs, not three:** the third run of 533843bc was far slower,
and does not count because it was short of cores. We did not play it again. No run had a violation, and each saved all that it offered.

We played `tools/coming-back.sh headline SEED`, which is the main job's form of 90 s, with seeds 9711 to 9713 and no cache.
The old build is 0.10.0 (ad5eec24). Both were built with
`CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release -p instep -p instep-fleet`. They took turns, the old one first and with
no warm-up, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants.

**Each build was driven by its own runner.** The workload is the same in both, but the runner changed between them, so a difference
may come from the runner as well as the product. Changes after 533843bc are not in these figures.

Each cell has the three seeds in order, and times are in milliseconds. The run that does not count is in bold.

| | 0.10.0 (ad5eec24) | 533843bc |
|---|---|---|
| the run counts | yes, yes, yes | yes, yes, **no** |
| getting in step, 28 real tablets, p50 | 5,529, 5,550, 5,317 | 5,187, 5,405, **7,185** |
| the same, p90 | 5,881, 5,998, 5,657 | 5,493, 5,746, **8,269** |
| the same, p99, which is the last of 28 | 6,051, 6,134, 6,003 | 5,630, 6,318, **8,916** |
| the crowd of 1,000, real and light, p50 | 5,473, 5,462, 5,268 | 5,185, 5,326, **7,683** |
| the same, p99 | 6,054, 6,118, 5,788 | 5,710, 5,900, **10,353** |
| the same, the longest | 6,167, 6,358, 5,913 | 5,811, 6,048, **10,708** |
| the slower of two tablets without a cursor | 5,718, 6,134, 6,003 | 5,414, 6,318, **8,176** |
| saving, p50 | 19, 20, 21 | 21, 20, **24** |
| saving, p99 | 278, 245, 286 | 216, 230, **3,112** |
| saving, the longest | 550, 606, 687 | 525, 773, **3,431** |
| content lag, p99 | 205, 226, 182 | 152, 189, **904** |
| the nodes' core-seconds | 206, 211, 216 | 213, 207, **223** |
| the largest node's memory in MB | 1,964, 1,522, 1,450 | 1,435, 1,504, **1,412** |
| the runner's core-seconds | 433, 429, 435 | 432, 426, **476** |
| how late the runner was at worst | 150, 103, 65 | 54, 40, **562** |
| seconds that the machine waited for its host | 17, 12, 22 | 13, 26, **466** |

### What differs

- In the two pairs that count, the p99 of getting in step is 7.0% lower and 3.0% higher. The nodes' CPU is 3.4% higher and 1.9% lower, and within
  0.10.0's range in both. Over all three runs, the median of that p99 is 6,318 against 6,051. That is 4.4% higher, and above 0.10.0's range.
- In those two pairs the crowd's p99 is 4 to 6% lower, and the p99 of saving is lower too. But 0.10.0's own runs differ by 6% and 17% in these,
  and its runner was later in both pairs, so we claim no gain.
- With seed 9712, one tablet without a cursor took 6,318 ms, and one save took 773 ms. Both are single samples, and above all of 0.10.0's.
- Only the third run differs by much more than the noise. Its machine waited about twenty times as long for the host as in the other runs, and its runner was
  562 ms late while the crowd returned. The host is the likely cause, but without another run of seed 9713 we have not shown that.

### Where the crowd's time went

Only the new runner reports this. The times count from the crowd's first return, and its returns are spread over 5 s.
The shares are those until all were in step. Those until half and 90% were in step are within 2 points of them.

| 533843bc | 9711 | 9712 | 9713, which does not count |
|---|---|---|---|
| until half were in step | 7,740 | 7,881 | 10,674 |
| until 90% | 9,724 | 9,873 | 12,513 |
| until all | 10,646 | 10,791 | 13,447 |
| the nodes' share of the machine's cores | 16% | 16% | 14% |
| the cores that the nodes used | 5.2 | 5.0 | 4.6 |
| the busiest saving thread | 30% | 29% | 32% |
| the disk, with the requests of the nodes and the real tablets | 74% | 75% | 93% |

## With sites, admission and yielding

The same row, with seed 2, at 32e0482c against 0.10.0, alternately on an idle machine. All six runs count, and none broke a promise.

| | 0.10.0 | 32e0482c |
|---|---|---|
| the crowd's time to step, median, s | 5.38, 5.21, 5.20 | 5.16, 5.57, 5.19 |
| the same at p99 | 5.96, 5.89, 5.75 | **6.62, 7.52, 7.02** |
| the slowest of 28 real tablets | 5.84, 5.73, 5.86 | **6.15, 6.90, 6.33** |
| saves at p99, ms | 285, 196, 213 | 189, 254, 193 |
| the nodes' core-seconds | 206, 212, 210 | 201, 218, 211 |

**The tail is a fifth longer.** The median and the nodes' work are as before. Each build had its own runner, whose light devices now use the product's pacing, but the real tablets are slower too.

### A likely cause: yielding on a link of one's own

One more run, at bc5225ac on an idle machine, had a p99 of 8.0 s. Its runner was 301 ms late, so it does not count as a time, but it shows where the time goes. `tools/slowest-returns.py` prints this.

| returns | n | MB, median | the link stood idle: median; p99 |
|---|---|---|---|
| light, on one node | 726 | 11.9 | 1.0; 2.6 s |
| light, that changed node | 248 | 12.0 | 2.5; 3.4 s |
| real | 28 | 12.0 | 1.3; 2.8 s |

The bytes are as before. The slowest waited for no time-out, but received too little, second by second. Their link carries 2.5 MB/s:

| MB in each second | |
|---|---|
| on one node | 0.5, 0.1, 0.4, 0.6, 2.1, 2.4, 2.5, 2.4 |
| before its node died; on the next | 1.9, 2.4, 1.8; 0.3, 0.4, 0.4, 2.1, 2.4 |

That looks like the start of a connection whose first echo is late: 32 KB for each round trip, no growth during a probation of 2 s, and then a ramp. A busy node makes an echo late. So does the tablet's own catch-up, behind which it dials its spare connection,
and that is why those that change node lose most. With 200 tablets and idle nodes, only the second shows, as 0.47 s for each change of node. A trial with yielding switched off was built, but its runs failed on a fault of the runner's cache.
[yielding-to-delay.md](yielding-to-delay.md) has the change.

**So this is an inference, and no experiment has confirmed it.** It rests on the shape of the slowest returns in one run, which did not count and was of another commit. No pair of runs differs in yielding alone.
Admission, sites and the runner changed between the same two builds.

The same start held up a box after its restart. Its first echo met the queue of the photos on the way up, and it then got under 1.3 Mbit/s for 12 s, on an idle way down of 20.

## After the change to yielding

The same row at 281b7d2d, alternately with 0.10.0. Only these figures were kept.

| | 0.10.0 | 281b7d2d |
|---|---|---|
| the crowd's time to step at p99, s | 6.3, 5.4, and a run that does not count | 5.8, 6.1, 5.6 |
| the office's saves at p99, against a target of 60 ms | | 81 to 122 ms: **missed** |

The longer tail has gone, and no gain is claimed: each of the three lies within 0.10.0's range. Many other commits came in between, so this agrees with the cause above but does not prove it.

## The release

The same row with seed 2 at 870683f9, in turn with 0.10.0, by the method at the top. All six runs count, and none broke a promise. The machine waited 8 to 19 s for its host in each.

| | 0.10.0 | 870683f9 |
|---|---|---|
| the crowd's time to step, median, s | 5.36, 5.22, 5.42 | 5.38, 5.17, 5.12 |
| the same at p99 | 6.07, 5.90, 6.27 | 6.34, 5.90, 5.78 |
| the slowest of the crowd | 6.21, 6.00, 6.58 | 6.99, 6.64, 6.28 |
| the slowest of 28 real tablets | 6.05, 6.38, 6.20 | **6.99, 6.35, 6.44** |
| all saves at p99, ms | 271, 328, 301 | 228, 194, 197 |
| the office's | 274, 342, 314 | 193, 121, 128 |
| the longest save | 752, 661, 587 | 716, 546, 425 |
| the nodes' core-seconds | 204, 214, 223 | 220, 195, 203 |
| the largest node's memory, MB | 1,717, 1,451, 1,457 | 1,745, 1,639, 1,891 |

The crowd's p99 has a median of 5.90 s against 6.07, and its worst run is above all of 0.10.0's. So no gain is claimed. The slowest real tablet was slower in two pairs of three, and the largest node took more memory in all three.
Saves at p99 were quicker in all three, but 0.10.0's own were 196 to 285 ms in the earlier comparison, and each build had its own runner.
