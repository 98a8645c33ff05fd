# Timing the main job

[The baseline](baseline.md) ran on a machine busy with builds, where real tablets waited up to 300 s. That could not tell
the system's limits from the machine's, so the job was timed again on an otherwise idle 32-core machine.
[docs/performance.md](../docs/performance.md) has the current figures and commands.

## Two full-size runs

| | 1750db8, `variants.toml`, seed 2 | f190bd3, `headline.toml`, seed 1 |
|---|---|---|
| real tablets, median and maximum | 12.1, 13.7 s (52) | 12.5, 16.5 s (78) |
| light devices, median and maximum | 26.6, 29.9 s (1,948) | 12.1, 16.7 s (2,922) |
| no cursor, maximum | 15.1 s (4) | 28.6 s (6) |
| longest save | 2.1 s | 0.73 s |
| longest stub lag of a tablet that stayed online | 1.5 s | 16.4 s |

The first run nearly met the target only because it was unfair. The feed's scheduler favoured devices that write, and only
the real ones do. So 26 measured tablets went ahead of 974 unmeasured ones. The light devices' own waits gave it away.
With that fixed, and with fewer and larger frames for a crowd (9627a8d), the crowd is through in little more than half the time,
and the measured tablets are slower. Always read `light_step_ms` beside `step_ms`.

The runs also differ in seed, cycles and extra groups, so the table does not isolate one change. The doubling of the wait
with no cursor, and the stub lag, have not been explained.

## Against the baseline

A baseline run takes 25 minutes, so the two commits took three turns each at `scaled.toml`. The chosen measure, the slowest
real tablet, showed no gain: medians of 9.2 s (8.9 to 9.8) for the baseline and 9.5 s (9.4 to 10.2) for f190bd3. On an idle
machine and in a tenth of the objects, the baseline does not collapse. It leaves the light devices for 24 to 26 s and the office's saves for 45 s,
against 10 s and 0.1 s now. The scaled job is easier than the full one, as fewer distinct trees change, so its 9.5 s does not meet the target.

## Where the time goes

In the first run, tablets with no type selected took 10.7 to 13.3 s, though their link needs 4 s, and an unshaped tablet
took 5.4 s against 2.7 s alone. Selected content arrives close to its floor. So the rest is spent waiting for the two
surviving nodes to serve stubs, not on the link. That is an inference; these runs were not profiled.

## What to try next

None of this has been tried.

- The scheduler gives a connection one frame a turn, whatever its size. A comparison is hundreds of small answers, and
  their number doubled when slices were halved, while the crowd's frames doubled in size. That would explain the wait with
  no cursor. Turns should be counted in bytes.
- A tablet that was in step on the node that dies needs a second's worth of changes, yet queues with the crowd.
- Each shared run is copied into each frame on the core thread, and one thread makes all of a node's frames.

## A wrong guess

Real tablets' widenings ranged from 12 to 41 s, and seemed to slow as the run went on. But a report's samples are sorted, not
in order of time. The cause was in [the runner's links](workload-runner.md).
