# The main job at 0.7.0, and what is still in its way

[The page of that time](performance-0.8.0.md#the-main-job) has the method. cc278ba and 0.6.0 took turns on one machine, each with its own runner. A cell gives seeds 1, 2 and 3.

| with JSON | target | 0.7.0 | 0.6.0 | |
|---|---|---|---|---|
| real tablets' time to step: median | | 5.23, 5.04, 5.05 s | 5.56, 5.51, 5.59 s | |
| **the slowest** | 6 s | **5.91, 5.23, 5.50 s** | 5.91, 6.49, 5.79 s | met |
| light tablets: p99 | 5.7 s | 5.91, 5.67, 5.59 s | 6.02, 6.39, 5.94 s | **missed** in one |
| the slowest | 6 s | 6.28, 5.90, 5.80 s | 6.33, 6.75, 6.40 s | **missed** in one |
| a return's bytes | | 12.2, 12.1, 12.2 MB | 13.5, 13.4, 13.5 MB | |
| until the selected types are current: median; most | 2.8 s | 1.9 to 2.0; 2.4, 2.1, 4.5 s | 2.4; 2.5, 2.5, 2.6 s | **missed** in one |
| longest save | 1 s | 0.71, 0.48, 4.46 s | 0.64, 0.33, 0.61 s | **missed** in one |
| saves at p99 | 85 ms | 259, 83, 82 ms | 375, 87, 310 ms | **missed** in one |
| the three nodes' CPU, in core-seconds | | 216, 201, 194 | 227, 222, 217 | |

**The median's gain is all bytes.** A return fell from 13.4 to 12.2 MB, which is 0.5 s of the link, and the median fell by 0.3 to 0.55 s. The runner took about the same CPU for both
(513 and 502 core-seconds on seed 1), so none of it is the runner's. The median is 0.2 s over the link's time, which is three round trips.

**The nodes' CPU fell by a twelfth, not by half.** The ring halves what a tablet in step costs, but in this workload 1,000 of the 1,100 tablets are away for most of the run. Its cost is saving and the returns, and a return got no cheaper.
The runs were cut to one crowd so that both versions played the same thing within the time; the price is 84 real returns where a p99 needs 300.

The tablet was measured at c1ee634. Later commits of 0.7.0 took 9 to 16% off its CPU in step, by runs on a busy machine.

## What was open at 0.7.0

0.8.0 has a fix for a cause of each row, in this order: [small writes](bugs/small-writes-wait-for-others.md), [the silent node](bugs/a-device-that-writes-does-not-leave-a-silent-node.md),
[the refilled owner](bugs/refilled-owner-sends-everything-again.md) and [the slow disk](bugs/a-photo-stays-with-a-node-whose-disk-is-slow.md). The runs were not made again.

| what | evidence | not yet looked at |
|---|---|---|
| a save of 4.45 s, in two of four runs with a kill; 0.6.0's longest was 0.64 | 4,447 and 4,462 ms, with little waiting for the host. In the second, one returning tablet's selected types also took 4,459 ms, and it was in step on time | whether it is the 4 s after which a silent node is given up, or the 4 s between the first returns and the kill. Either way a returning tablet's offer seems to wait on a connection that gives no verdict |
| a real tablet idle for 4.5 s beside a silent node | one of 28, and one more took 7.5 s. Light ones, which share the rule, took 6.9 s at most | whether its link counted as thin, which turns the race off |
| 125 MB in place of 12 at an owner that had been wiped | six tablets in two Larkspur runs, all within 13 s of that owner becoming whole | a cursor has no position for that owner's new boot, and a copied index may not let samples place it |
| saves wait longer for a slow disk | 14.7 s at 30 operations a second, where an earlier version took 2.8; Larkspur's longest rose from 3.0 to 3.9 and 4.8 s | the shared ticks, the probe of the disk, and the check of a file's name after each fsync are all new |
