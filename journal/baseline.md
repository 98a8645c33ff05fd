# The baseline

Later versions are measured against commit `530ebac`, the first to play `workloads/headline.toml` at full size with no
violation.

```text
cargo build --release
target/release/instep-fleet run workloads/headline.toml --dir scratch --report headline.json
```

One run, seed 2, on a virtual machine with 32 cores and 125 GB. Builds and simulations shared it throughout (load average
43 to 67), and the run got about a third of its cores. The times show where the system gave way, and are no fair
measure of its speed.

| measure | samples | p50 | p99 |
|---|---|---|---|
| `step_ms`, `returning` | 78 | 62,685 | 299,587 (the maximum) |
| `content_step_ms`, `returning` | 78 | 32,595 | 243,321 (the maximum) |
| `step_ms`, `hintless` | 6 | 74,591 | 147,417 (the maximum) |
| `light_step_ms` | 2,922 | 310,478 | 352,846 |
| `save_ms`, `on_shift` | 84,033 | 79 | 725 |
| `save_ms`, `office` | 1,304,587 | 92,998 | 186,583 |
| `content_lag_ms`, `on_shift` | 27,419 | 65 | 9,292 |
| `stub_lag_ms`, `on_shift` | 225,654 | 507 | 7,867 |

| | |
|---|---|
| bytes to catch up, over the floor | 1.02 with a cursor, 1.27 without |
| bytes while in step, over the floor | 1.13 (`on_shift`) |
| writes offered and saved | 5,020.7 a second, both; but only 2,000 to 4,500 were saved in most seconds of play, and the rest after it |
| `settle_ms` | 207,844, of which about 185,000 went by before the office had made its last write |
| node CPU | 285, 500 and 274 s |
| node peak memory | 873, 1,266 and 1,619 MB |
| node bytes sent | 23.5, 118.6 and 12.8 GB |
| node disk | 4.53 GB each |
| evidence | 12.6M trees probed, 2.65M sightings, 420 full listings |
| the run itself | 78 s to fill, 144 s to bring devices into step, 777 s to read every replica; 41 GB of scratch |

## Where it gave way

- **The crowd's catch-up collapsed.** Each node's core thread was saturated, so rounds outlasted the 10 s after which
  selected types flow as heads alone. Devices then fetched that content a second way, which took more of the same
  thread. Most light devices were not in step again until long after play. Part of that load was the runner's: a light
  device counted a tree again each time it changed, where a real one fetches it once.
- **Devices piled up on one node,** since none moved back after a restart: it sent three quarters of all bytes.
- **The office fell three minutes behind.** It alone writes the nine types that tablets skip, 4,400 changes a second.
  Each write took the device's lock twice, and waited out a slice of the device's own work each time.
- **Finding a tree by its id alone** tried the filters of every run of every type: 12 to 15% of the devices' CPU.
- **Reading a tree's payloads** walked its history again for each, which is why the last reading took 13 minutes.

That commit takes 25 minutes for one run. To time it alternately with a later one, scale `objects` down for both.

## The first full runs of the other workloads

On the same machine, as loaded (load average 80 to 130), one run each and none with a violation.

| workload | commit | figures |
|---|---|---|
| `faults.toml`, seed 4 | `79fce90` | 2,177 saves a second; `step_ms` p50 679, p99 5,799 over 414 samples; settled in 1,137 ms |
| `widen.toml`, seed 3 | `4016bf9` | `widen_ms` p50 20,559, maximum 53,705 over 12 samples; light devices p50 13,361, p99 23,827 over 488; bystanders' save p99 126 ms and content lag p99 91 ms; node peak memory 1.65 to 1.81 GB |
| `larkspur-tenth.toml`, seed 5 | `96d152f` | 30 nodes and one added, 2,000 spaces, 502 real and 3,500 light devices, 829 saves a second; `step_ms` p50 274, p99 1,365 over 186 samples; settled in 1,137 ms. The hot space's three owners used 237 to 292 CPU seconds and the other first 27 nodes 32 to 43, so the busiest had 4.8 times the mean |

## `faults.toml` on seeds 1 to 20

The seeds were chosen beforehand, each ran once, and none broke a promise. The data was on tmpfs, and two to four runs
shared the machine with other work (load average 130 to 260).

Seeds 1 to 14 ran on `5b63ce7` and were starved of CPU: the runner's own timers were up to 1.1 s late, saves stalled for
up to 105 s, and settling took up to 50 s. They count for their checks alone. Seeds 15 to 20 ran on `cb4b3cf` at a raised
priority, with timers at most 55 ms late, and settled in 1.2 to 1.4 s. Their slowest save among those due from a second
before each fault to four seconds after it, returning tablets' saves included:

| fault | median of 6, ms | worst, ms | target, ms |
|---|---|---|---|
| killed | 527 | 585 | 1,000 |
| rewound | 556 | 584 | 1,000 |
| wiped | 1,206 | 1,601 | 1,000 |
| paused | 1,878 | 4,122 | 2,500 |
| cut from nodes | 1,174 | 3,167 | 2,500 |
| cut from devices | 2,228 | 4,269 | 2,500 |
| cut from all | 2,426 | 4,370 | 2,500 |
