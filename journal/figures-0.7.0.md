# The main job at 0.7.0, and what is still in its way

[docs/performance.md](../docs/performance.md#the-main-job) has the alternation of cc278ba with 0.6.0.

**The median's gain is all bytes.** A return fell from 13.4 to 12.2 MB, which is 0.5 s of the link, and the median fell by 0.3 to 0.55 s. The runner took about the same CPU for both
(513 and 502 core-seconds on seed 1), so none of it is the runner's. The median is 0.2 s over the link's time, which is three round trips.

**The nodes' CPU fell by a twelfth, not by half.** The ring halves what a tablet in step costs, but in this workload 1,000 of the 1,100 tablets are away for most of the run. Its cost is saving and the returns, and a return got no cheaper.
The runs were cut to one crowd so that both versions played the same thing within the time; the price is 84 real returns where a p99 needs 300.

## Open, with what is known

| what | evidence | not yet looked at |
|---|---|---|
| a save of 4.45 s, in two of four runs with a kill; 0.6.0's longest was 0.64 | 4,447 and 4,462 ms, with little waiting for the host. In the second, one returning tablet's selected types also took 4,459 ms, and it was in step on time | whether it is the 4 s after which a silent node is given up, or the 4 s between the first returns and the kill. Either way a returning tablet's offer seems to wait on a connection that gives no verdict |
| a real tablet idle for 4.5 s beside a silent node | one of 28, and one more took 7.5 s. Light ones, which share the rule, took 6.9 s at most | whether its link counted as thin, which turns the race off |
| 125 MB in place of 12 at an owner that had been wiped | six tablets in two Larkspur runs, all within 13 s of that owner becoming whole | a cursor has no position for that owner's new boot, and a copied index may not let samples place it |
| saves wait longer for a slow disk | 14.7 s at 30 operations a second, where an earlier version took 2.8; Larkspur's longest rose from 3.0 to 3.9 and 4.8 s | the shared ticks, the probe of the disk, and the check of a file's name after each fsync are all new |
