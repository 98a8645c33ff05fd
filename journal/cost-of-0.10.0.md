# What the fixes of 0.10.0 cost the main job

`tools/coming-back.sh headline SEED`, which is the main job's form of 90 s, with seeds 9701 to 9703. The two builds took turns on 32 cores. No run had a violation.

| | 0.9.0 (ad17d811) | 998704ef |
|---|---|---|
| getting in step, p99 in ms | 6,560, 5,602, 5,736 | 5,494, 6,144, 5,810 |
| saving, p99 in ms | 701, 226, 225 | 222, 241, 205 |
| the nodes' core-seconds | 213, 203, 206 | 201, 208, 210 |

The host was noisy, so a small cost is not ruled out. Later fixes are not in these figures. Each bug's file has the waits that its fix has brought.

## At 3b73cffe

That has the fixes for lost cutoffs, saved work after a restore, and starved widenings. The same job ran with a cached preload, so these figures do not compare with those above. No run had a violation.

| | 0.9.0, seed 9701 | 3b73cffe, 9701 | 9702 | 9703 |
|---|---|---|---|---|
| getting in step, p99 in ms | 6,033 | 6,150 | 5,352 | 5,504 |
| the slower of two tablets without a cursor | 6,041 | **8,466** | 5,440 | 5,521 |
| saving, p99 in ms | 1,045 | 753 | 107 | 139 |
| the nodes' core-seconds | 189 | 195 | 183 | 193 |

**That is one pair, not three.** 0.9.0's later runs refused their cache, one of whose files had changed; we did not find out why. Only the runs of seed 9701 made their cache, so only those compare: 1.9% more time, and 3.2% more CPU. The return of 8.5 s is unexplained.
The cache was meant to save machine time. Three pairs without it take about 18 core-hours.

## At b69064da

Three true pairs, as in the first table, with no cache. No run had a violation. The few fixes that came later are in the operator's commands and in what a node does on a full disk.

| | 0.9.0 (ad17d811) | b69064da |
|---|---|---|
| getting in step, p99 in ms | 7,427, 5,854, 6,140 | 5,728, 5,913, 6,195 |
| the slower of two tablets without a cursor | 6,942, 5,974, 5,822 | 5,240, 5,758, 6,071 |
| saving, p50 in ms | 22, 19, 21 | 22, 23, 24 |
| saving, p99 in ms | 1,294, 685, 251 | 229, 228, 241 |
| the nodes' core-seconds | 218, 211, 224 | 213, **235**, **230** |
| seconds that the machine waited for its host | 39, 30, 17 | 11, 10, 22 |

Getting in step takes 1% longer in the two quieter pairs. **The nodes' CPU is 5.5% higher at the median,** and above 0.9.0's range in two runs; we did not look for the cause.
0.9.0 had the noisier host, so its worse runs show no gain of ours. The return of 8.5 s did not come again.
