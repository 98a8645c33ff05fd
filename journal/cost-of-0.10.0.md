# What the fixes of 0.10.0 cost the main job

`tools/coming-back.sh headline SEED`, which is the main job's form of 90 s, with seeds 9701 to 9703. The two builds took turns on 32 cores. No run had a violation.

| | 0.9.0 (ad17d811) | 998704ef |
|---|---|---|
| getting in step, p99 in ms | 6,560, 5,602, 5,736 | 5,494, 6,144, 5,810 |
| saving, p99 in ms | 701, 226, 225 | 222, 241, 205 |
| the nodes' core-seconds | 213, 203, 206 | 201, 208, 210 |

The host was noisy, so a small cost is not ruled out. Later fixes are not in these figures. Each bug's file has the waits that its fix has brought.
