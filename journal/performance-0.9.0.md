# The page on performance of 0.9.0

This was the manual's page until 0.11.0.

These are the figures of 0.9.0, beside their targets. In the main job 0.10.0 [takes as long, and about 5% more CPU on the nodes](cost-of-0.10.0.md). [Workloads](../docs/internals/workloads.md) defines the measures, and [Scale](scale-0.9.0.md) has the runs on many machines.

Unless a section says otherwise:
- The space has 3M JSON objects and takes 5,000 changes a second. Tablets have 20 Mbit/s and a round trip of 60 ms.
- All nodes and devices share one virtual machine of 32 AMD EPYC cores, which runs nothing else.
- A crowd has 2 to 60 real tablets, and the rest are [light](../docs/internals/workloads.md#light-devices). Its time is until exact step, at p99.
- A cell lists each run. All crowds of 0.9.0 passed [the runner's checks](../docs/internals/workloads.md#what-is-checked) for lost changes and wrong answers.

The runs are of several commits during the work on 0.9.0, which are named. Commands follow `cargo build --release --bins --examples`, and `examples/` is in `target/release`.

## The main job

1,000 tablets return within 5 s after a minute away, and one of three nodes dies under them. The link needs 4.85 s.
`tools/coming-back.sh headline SEED`, with seeds 9701 to 9703, alternately on each version:

| | 0.8.0 (05f3fbe2) | 0.9.0 (3eea11bc) | target |
|---|---|---|---|
| **time to step at p99** | 7.10, 5.84, 5.80 s | **5.59, 5.80, 6.38 s** | 5.7 s: **missed** in two |
| the median | 6.04, 5.04, 5.15 s | 5.07, 5.12, 5.54 s | |
| the slowest | 7.58, 6.44, 6.59 s | 5.69, 6.05, 6.91 s | 6 s: **missed** in two |
| until work orders are current, at p99 | 2.4, 2.3, 2.0 s | 1.4, 1.5, 2.2 s | |
| the same for the last selected type | 2.56, 2.36, 2.18 s | 2.55, 2.56, 3.22 s | 2.8 s: **missed** in one |
| saves at p99 | 599, 92, 161 ms | 225, 214, 258 ms | 85 ms: **missed** |
| longest save | 1.12, 0.40, 0.42 s | 0.57, 0.48, 0.48 s | 1 s |
| the nodes' core-seconds | 201, 191, 194 | 195, 217, 216 | |

After a minute away, 0.9.0 is no faster than 0.8.0: the middle run of each took 5.8 s. In two pairs of the three, work orders come sooner, and in two, saves are slower at p99. Over all three, the nodes take 7% more CPU.

The job nearly fills the machine. In one run at de792b23, while the virtual machine often waited for its host's processors, the crowd took 11.4 s and saves 2.2 s at p99.

## Other crowds

`tools/coming-back.sh ROW SEED`, once each. CPU is what the crowd added to all nodes, in ms for each MB. Its target of 3 is **missed** where the figure is bold.

| row and seed | crowd | time | the link needs | target | CPU | commit |
|---|---|---|---|---|---|---|
| `burst 9403` | the main job's, within 2 s | 7.3 s | 4.85 s | 5.7 s: **missed** | 2.6 | d74e0a99 |
| `burst 83` | the same, on that busy host | 9.8 s | 4.85 s | **missed** | 3.0 | de792b23 |
| `slow-relays 9404` | 451, beside two relays on 0.3 of a core † | 4.0 s | 3.6 s | 4.3 s | **8.7** | d74e0a99 |
| `slow-relays 9402` | the same, on that busy host | 4.6 s | 3.6 s | **missed** | **10.0** | de792b23 |
| `cut-off-zone 71` | 1,000, beside a dead zone † | 4.3 s | 3.6 s | | | 9eda9258 |
| the same run | 1,000, while that zone reaches only devices | 4.9 s | 3.6 s | 1 s more than above | | |
| `tunnel 60` | 500 after 5 minutes | 20.8 s | 19.7 s | | **7.3** | ca40ac1b |
| the same run | 1,000 after 10 minutes | 36.9 s | 34.7 s | 42 s | **3.2** | |
| | their work orders | 8.6 s | 6.8 s | 9 s | | |
| `quiet-night 62` | 1,000 after a tenth of a night † | 9.9 s | 9.2 s | 12 s | 3.0 | ca40ac1b |
| `night-hundredth 81` | 1,000 after 12 hours at the peak rate, at a hundredth of the size. It fills the machine | 27.2 s | 13.8 s | | 0.9 | d74e0a99 |
| `new-tablets 61`, cut to 120 s | 200 that join | 76.5 s | 74.9 s | 105 s | **8.4** in all | ca40ac1b |
| | their work orders | 10.6 s | | 20 s | | |

† With a tenth of the objects, and targets scaled to match. The night has not been played at full size.

An object that the app fetched on its return was current after 0.3 to 1.0 s, against a target of 1 s. One fetch of 60 in `night-hundredth` **missed** it, with 4.1 s.
The three crowds at d74e0a99 received 0.35 to 0.51 of their floor's bytes, against a target of 1.15.

In `sync-beside-widening 72`, cut to 50 s and run once at 9eda9258, 1,000 tablets each add 400,000 objects on three nodes of one core.
The slowest of 32 bystanders' syncs took 0.25 s, against a target of 3 s. The widening took 34.5 s, where the link needs 19 s. That is a quarter **slower** than 0.8.0.

## The tablet

`examples/tablet away slow20 link20 in-step disk` at 7fda2ee4: one tablet in a process of its own, on a processor with AVX2 and no AVX-512. Nothing has been timed on Arm.

| measure | measured | target |
|---|---|---|
| time to step after a minute, on a whole core | 4.91, 4.91, 4.91 s | 6 s |
| the same on a quarter of a core | 7.4, 7.3, 8.2 s | 5.6 s: **missed** |
| its CPU | 1.72, 1.67, 1.93 core-seconds | 0.9: **missed** |
| its peak memory | 53, 52, 49 MB | 64 MB |
| CPU in step | 6.4% of a core | 4%: **missed** |
| a local read in step: median; p99 | 0.08; 1.17 ms | p99 1 ms: **missed** |
| a local write in step: median; p99 | 1.7; 4.4 ms | |
| disk for a selected change | 171 bytes | 180 |
| flash written in step over 15 minutes (`away cycle`) ‡ | 1.25 MB/s | 0.95: **missed** |
| peak memory after 25 minutes away (`away-long link20`) § | 53 MB | 64 MB |
| time to step on a quarter of a core, with only the 128-bit code that Arm runs § | 14.6, 14.6 s | 7.5 s: **missed** |

‡ Once, on an earlier build of 0.9.0 and a busy machine, with `--objects 1000000`.
§ On a busy Xeon, at about 7fda2ee4 and at e7a5ff49. The usual code took 10.4 and 11.2 s there.

An indexed query among 300,000 objects took 0.12 ms from Python, against a target of 1 ms. That is `bindings/python/benchmarks/operations`, also once, on an earlier build and a busy machine.

## The cluster

`tools/cluster-costs.py`, three times at e7a5ff49. The first four rows play Larkspur's small spaces on nine nodes.

| measure | measured | target |
|---|---|---|
| all nodes' CPU for a change | 950, 882, 861 µs | 550 µs: **missed** |
| its peer messages | 1.16, 1.17, 1.14 | 1.3 |
| its wake-ups | 3.21, 3.23, 3.16 | 3.5 |
| its save without the link: median; p99 | 21, 21, 21; 41, 41, 40 ms | 25; 60 ms |
| the cost of a change on 30 nodes, against 3 | 1.06, 1.07, 1.05 | 1.10 |
| changes that 30 nodes can save in a second | 94,000; 88,000; 77,000 | |
| the same, against ten clusters of three | 93, 93, 87% | 90%: **missed** in one |
| 300 idle nodes are ready after | 0.9, 1.2, 1.2 s | 5 s |
| the cores that each then takes | 0.0084, 0.0087, 0.0088 | 0.012 |

An owner that was away replays what it missed, which is slower than a copy. In `workloads/targets/owner-away-tenth.toml` it misses 750,000 changes.
In one run of an earlier build on a busy machine, its digest was current after 0.6 s, against a target of 10 s, and it was whole after 11.8 s.

## Serving

`examples/tablets seconds=4`, once at 7fda2ee4: 5,000 tablets in step on one node with four threads for devices, and then a crowd of 500.
The bare work is that of encrypting and writing the same bytes.

| measure | measured | the bare work | target |
|---|---|---|---|
| tablets in step for each further core | 2,875 | 3,616 | 2,800 |
| a node's CPU for a return | 19.3 ms | 12.1 ms | 9 ms: **missed** |
| the serving thread's busiest second | 36% | | 50% |
| the same for a thread for devices | 85% | | 50%: **missed** |
| bytes in step | 256 KB/s | | 245: **missed** |

## Peers

`examples/peers`, once at 7fda2ee4: 200,000 JSON objects of about 250 bytes, 12% of them selected. A tablet returns after 50,000 edits, joins, or widens by 25,000 objects.
The other products were measured earlier, on a busy machine, with programs that are not in this repository. CouchDB sends no heads for skipped objects, and no signatures.

| | return | join | widen |
|---|---|---|---|
| **instep** | 1.10 s, 2.06 MB | 4.67 s, 10.9 MB | 1.90 s, 4.10 MB |
| CouchDB 3.3.1 into PouchDB 9.0.0, tuned | 6.2 s, 4.6 MB | 16.7 s, 17.5 MB | 17.6 s, 17.9 MB |
| iroh-docs 0.101 | 59 s, 87.8 MB | 46.8 s, 59.4 MB | 3.7 s, 8.5 MB |
| target: half of the best peer's time | 3.1 s | 8.3 s | 1.85 s: **missed** |

Three earlier runs, at about a1c68c4b, widened in 1.76 to 1.80 s.
