# Slow saves during a crowd

**Problem.** In the main job, saves take 240 to 336 ms at p99, against 148 to 214 in 0.8.0. **The cause has not been found.** These runs narrow the search.

All are `tools/coming-back.sh headline` on a machine that other work filled, which stretches the tail tenfold or more. Each was made once.
The pair ran side by side, each version with its own runner, with a tenth of the objects and 204 returning tablets. Their crowds were not made to start together.

| ms at p99 | e7a5ff49, full size, seed 9101 | 0.8.0, seed 9102 | e7a5ff49, seed 9102 |
|---|---|---|---|
| all saves | 3,571 | 1,523 | 5,925 |
| the office's saves, which are nine in ten | 3,586 | 1,535 | 5,936 |
| its submissions to its own store | 384 | 384 | 1,184 |
| saves of the tablets that stay online | 216 | 231 | 285 |

**The p99 is that of one device,** the office, which writes 4,500 changes a second. Its backlog grows for seconds once the crowd begins, while the same cluster saves the tablets' writes.
Its median submission took 66 ms in the pair, against 30 in 0.8.0.

The first guess was that something new holds the saver's lock. The nodes' histograms do not bear that out. These are the pair's two surviving nodes, over the four seconds after the third died.

| | 0.8.0 | e7a5ff49 |
|---|---|---|
| seconds in the saver's turns | 0.98, 1.30 | 1.04, 1.16 |
| seconds in visits | 1.27, 1.94 | 1.20, 1.74 |
| fsyncs of the log | 166, 165 | 191, 194 |

So the next place to look is the office's path of writing and uploading, on a quiet machine, between f047549d and 40a52ad2. It has not been profiled.

In both versions, visits hold the lock of one node for a tenth of the time or more even without a crowd. Short runs of content are encoded inside them.
