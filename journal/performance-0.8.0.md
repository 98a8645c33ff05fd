# The page on performance, from 0.7.0 to early 0.9.0

This was the manual's page at e7a5ff49. Its sections are of different versions. [The figures of 0.9.0](figures-0.9.0.md) came later.

Commands follow `cargo build --release`. Machines were virtual, with 32 AMD EPYC cores, and otherwise idle unless a section says so. Each ran its nodes and all devices together.
The sections are of different builds, which they name by commit.

## The main job

3M objects and 5,000 changes/s. 1,000 tablets return within 5 s after 60 s away, on 20 Mbit/s links with a 60 ms round trip, and a node dies under them.
28 of the tablets are real, two of those without a cursor, and the rest are [light](../docs/internals/workloads.md#light-devices).

`tools/coming-back.sh headline SEED`, with seeds 8420 to 8422, alternately on each version:

| | 0.8.0 (05f3fbe2) | 0.9.0 (40a52ad2) | target |
|---|---|---|---|
| time to step at p99 | 6.16, 5.90, 5.58 s | 6.05, 6.26, 5.96 s | 5.7 s: **missed** |
| until work orders are current, at p99 | 2.5, 2.5, 2.1 s | 1.1, 1.7, 1.4 s | |
| saves at p99 | 214, 154, 148 ms | 253, 240, 336 ms | 85 ms: **missed** |
| longest save | 0.52, 0.47, 0.44 s | 1.07, 0.64, 0.62 s | 1 s: **missed** in one |
| the three nodes' core-seconds | 216, 208, 207 | 211, 218, 220 | |

The rest of this section is of earlier versions. Each run is `instep-fleet run workloads/headline-json.toml --seed N --preload-seed 2 --summary` at a8c9e80, cut to 98 s and so to one crowd, with its data on the disk.
The processor was of AMD's family 25. A cell gives seeds 1, 2 and 3. That makes 84 real returns, too few for a p99 of their own.

| with JSON | target | measured | |
|---|---|---|---|
| real tablets' time to step: median of those with a cursor | | 5.44, 5.15, 5.10 s | |
| **the slowest of all 28** | 6 s | **6.17, 5.35, 5.38 s** | **missed** in one |
| light tablets: p99 | 5.7 s | 6.25, 5.68, 5.51 s | **missed** in one |
| the slowest | 6 s | 6.53, 5.96, 6.10 s | **missed** in two |
| a return's bytes | | 12.1, 12.1, 12.1 MB | |
| until the selected types are current: median; most | 2.8 s | 1.9; 3.1, 2.2, 2.2 s | **missed** in one |
| longest save | 1 s | 0.46, 0.39, 0.35 s | met |
| saves at p99 | 85 ms | 211, 91, 109 ms | **missed** |
| the three nodes' CPU, in core-seconds | | 210, 221, 214 | |

The link needs 4.85 s for a return, and dialling and subscribing 0.18 s. Tablets that stay online saw content after 109 to 113 ms at p99, and stubs after 1.3 s.

| | target | real tablets: median; slowest | all 1,000: p99 | longest save | |
|---|---|---|---|---|---|
| the node falls silent (`targets/headline-silent.toml`), at 0b7b777 | 7 s | 5.1 to 5.6; 6.69, 5.91, 6.47 s | 6.98, 6.08, 6.43 s | 1.27, 0.99, 0.98 s | **missed** in two by light tablets, which took up to 7.7 s |
| random bytes (`headline.toml`), one run of 0.7.0 | p99 7.7 s; slowest 8 s | 7.40; 8.74 s | 7.64 s | 4.45 s | the slowest is **missed** |

0.8.0 fixes [the likely cause](bugs/small-writes-wait-for-others.md) of that save of 4.45 s.

With two busy loops on every core, the longest save took 3.7, 2.7 and 3.9 s, against a target of 4. That is `tools/slow-cores.py all` at 1891770, on `targets/scaled.toml` cut to 28 s.

## Longer absences and new tablets

`tools/coming-back.sh ROW`, one run of each on 0.8.0 (05f3fbe2) and then on 0.9.0 (ca40ac1b), with six nodes. The space and the links are those of the main job.
Each crowd has 3 to 16 real tablets. Times are at p99. CPU is what the crowd added to all nodes, in ms for each MB, against a target of 3.

| row | crowd | time to step: 0.8.0 | 0.9.0 | the link's own | target | work orders: 0.8.0; 0.9.0 | CPU: 0.8.0; 0.9.0 |
|---|---|---|---|---|---|---|---|
| `tunnel 60` | 500 after 5 minutes | 20.1 s | 20.8 s | 19.7 s | | 7.5; 4.0 s | 4.6; 7.3: **missed** |
| the same run | 1,000 after 10 minutes | 124 s | **36.9 s** | 34.7 s | 42 s | 16.1; 8.6 s | 9.7; 3.2: **missed** |
| `quiet-night 62`, a tenth of the size | 1,000 after a night | 334 s, with digests too late | **9.9 s** | 9.2 s | 12 s | 311; 3.0 s | 86; 3.0 |
| `new-tablets 61`, cut to 120 s | 200 that join | 130 s | **76.5 s** | 74.9 s | 105 s | 72; 10.6 s | all of it, 24; 8.4: **missed** |

An object that the app fetched on its return was current after 0.3 to 1.0 s. On 0.8.0 that took 8 to 16 s at the median. The night has not been played at full size.

Time, bytes and CPU [grow in step with what was missed](heads-for-any-cursor.md#against-absence), up to a week at a hundredth of the size, also after all nodes have restarted.

## Slow and cut-off nodes

The same script, once each at 05f3fbe2 and 9eda9258, with twelve nodes and a tenth of the objects. Times are at p99, and the link needs 3.6 s.

| row | crowd | 0.8.0 | 0.9.0 | target |
|---|---|---|---|---|
| `slow-relays 70` | 451, beside two relays on 0.3 of a core | 4.3 s | 4.0 s | 0.7 s over the link's time: met |
| `cut-off-zone 71` | 1,000, beside a dead zone | 4.4 s | 4.3 s | |
| the same run | 1,000, while that zone reaches only devices | 6.0 s | 4.9 s | 1 s more than beside a dead one: met |

## Widening

In `sync-beside-widening 72`, cut to 50 s and run once at each of those commits, 1,000 tablets each add 400,000 objects on three nodes of one core. The link needs 19 s.

| | 0.8.0 | 0.9.0 | |
|---|---|---|---|
| the slowest of 32 bystanders' syncs | 0.15 s | 0.25 s | meets 3 s |
| a widening at p99 | 27.9 s | 34.5 s | **slower** |
| the nodes' CPU meanwhile | 85 core-seconds | 104 | |
| saves at p99 | 127 ms | 176 ms | |

`tools/coming-back.sh widening-hour 54`, once, on a machine that other work kept at a load of 100 to 250. It had no large payloads, and one change in each object.
10,000 tablets, four of them real, each added 400,000 objects while a node died and the space took 200 changes a second.
All were through after 17 minutes, with no violation. The nodes got at most 6.6 cores, so a widening took 10 minutes at the median, where its link needs 20 s.
A bystander's `sync` took 0.5 s at the median, and the slowest of 189 took 3.8 s, which **misses** the target of 3 s.

## The link

`sudo target/release/examples/packets --repeats 5 --side-by-side 17` at 54df70c: one real tablet returns over kernel TCP, on a link with packets, of 20 Mbit/s and 60 ms. Both ends default to reno, since
the machine allowed no cubic there, and writes have stopped. A figure is the time over the link's own time for the bytes and their headers, which is 4.79 s for a return's 11.6 MB. Each has five seeds.

| a return | target | median | worst | |
|---|---|---|---|---|
| clean | 1.10 | 1.08 | 1.08 | met |
| a buffer of 20 ms; of 1 s | 1.10 | 1.08; 1.08 | 1.13; 1.08 | met at the median |
| 1% loss each way; 20 ms of loss about once a second | 1.15 | 1.11; 1.11 | 1.17; 1.15 | met at the median |
| 3% loss; jitter of 30 ms | 1.25 | 1.22; 1.16 | 1.30; 1.17 | met at the median |
| an outage of 2 s, left out | 1.15 | 1.18 | 1.18 | **missed** |
| the address changes, and the app calls `wake` | 1.25 | 1.19 | 1.20 | met |
| its node dies silently | 1.3 | 1.28 | 1.301 | met at the median |
| a 5 MB photo goes up at 1% loss: with BBR; without | 1.5; 2.5 | 1.35; 1.87 | 1.42; 1.96 | met |

A small save during a return or an upload, on the clean and the 1% links, took 0.13 to 0.17 s at the median and 0.29 to 0.37 s at p99, against targets of 0.25 and 0.5 s.
Each fresh connection costs 0.33 s, and an outage needs two. [The journal](packets.md) has the roofline.

## The tablet

`cargo run --release -p instep-fleet --example tablet` at c1ee634, once, on a processor with AVX2 and no AVX-512: three types selected in the main job's space, with JSON, in a process of its own.

| measure | target | measured | |
|---|---|---|---|
| time to step on a quarter of one core: at 20 Mbit/s; at 200 | 6; 3.6 s | 7.0; 7.1 s | **missed** |
| the same on a whole core, at 20 Mbit/s | 6 s | 4.97 s | met |
| CPU for that catch-up; with 2,000 authors | 0.9; 1.3 core-seconds | 1.66 to 1.78; 2.05 | **missed** |
| CPU in step | 4% of a core | 7.6% | **missed** |
| flash written in step, over 42 s with no large merge | 0.6 MB/s | 1.19 MB/s | **missed** |
| peak memory | 64 MB | 49 MB | met |
| a local read at p99: in step; in a catch-up | 1; 1 ms | 1.02; 5 to 8 ms | **missed** |

Signatures, the digest's terms and decoding need about 0.95 core-seconds on that processor, and the rest of the profile is flat.
[The journal](runs-of-heads.md) has the profiles, and what was tried.

Those figures are from before [the store of 0.9.0](tablet-store.md), which has been measured only on a busy machine, once, with `--objects 1000000`. It saves no CPU on x86.

| measure | stages | target | measured | |
|---|---|---|---|---|
| disk for a selected change | `away disk` | 180 bytes | 176 bytes | met at that size |
| flash written in step, over 15 minutes with their merges | `away cycle` | 0.95 MB/s | 1.25 MB/s | **missed** |
| peak memory after 25 minutes away | `away-long link20` | 64 MB | 54 MB | met at that size |

## Serving

`cargo run --release -p instep-server --example tablets -- seconds=4` at 31f35a2, three times: 5,000 tablets in step on one node with four threads for sockets, and then a crowd of 500.
The benchmark also runs the bare work of encrypting and writing the same bytes.

| measure | target | measured | the bare work | |
|---|---|---|---|---|
| further tablets in step for each further node core | 2,800 | 2,680; 3,260; 3,000 | 3,210 | met at the median |
| a node's CPU for a return | 9 ms | 18.3; 13.6; 14.4 ms | about 7.5 ms | **missed** |
| the serving thread's busiest second | 50% | 25 to 30% | | met |
| the same for a socket's thread | 50% | 71 to 86% | | **missed** |
| bytes in step | 245 KB/s | 250 to 257 KB/s | | **missed** |

With eight threads for sockets (`threads=8`, once, at cc278ba) it gives 2,880 tablets for each core (bare: 4,290), 22 ms for a return (bare: 11), and 48% for the busiest thread.

`--example steady -- busy` saves 5,000 changes a second. Each took 62, 55 and 51 µs of each owner's CPU in three runs, against a target of 55. `--example capacity 100 200000 800000` saved 224,000 to 251,000 changes a second.
The journal has the profiles of [serving](ring.md) and [saving](wake-ups.md).

## A change in a small space

`tools/cost-of-a-change.py --times 3` plays Larkspur's small spaces and their devices on nine nodes. These are three runs on a virtual machine of 32 EPYC cores that was half busy.

| measure | target | measured |
|---|---|---|
| all nodes' CPU for a change | 550 µs | 920 to 937 µs: **missed** |
| peer messages; wake-ups | 1.3; 3.5 | 1.19; 3.18 |
| its save without the link: median; p99 | 25; 60 ms | 25; 49 ms |
| a change in `flat-30.toml`, against `flat-3.toml` | 1.10 | 1.11 to 1.15: **missed** |
| `--example steady -- full` on 30 nodes, against ten clusters of three | 90% | 66%: **missed** |
| 300 idle nodes on that one machine: ready; cores each. Four runs beside a load of over 100 | 5 s; 0.012 | 2.6 to 7.1 s: **missed** twice; 0.009 |

[The journal](ticks.md) has the profile.

## An owner that was away

`instep-fleet run workloads/targets/owner-away-tenth.toml`, once, on a busy machine: an owner misses 750,000 changes of a space with 300,000 objects. Its digest was current after 0.6 s, against a target of 10 s.
It was whole after 11.8 s. It replays what it has missed, and so **misses** the target of a copy's speed.

## Peers

`cargo run --release -p instep-fleet --example peers` at ba6f195, once, on a busy machine: 200,000 JSON objects of about 250 bytes, 12% of them selected, over 20 Mbit/s and 60 ms. A tablet returns
after 50,000 edits, joins, or widens by 25,000 objects. The other products were measured beforehand, also on a busy machine, with programs that are not in this repository. CouchDB sends no heads for skipped objects, and no signatures.

| | return | join | widen |
|---|---|---|---|
| **instep** | 1.24 s, 2.24 MB | 5.50 s, 12.85 MB | 1.79 s, 4.10 MB |
| CouchDB 3.3.1 into PouchDB 9.0.0, tuned | 6.2 s, 4.6 MB | 16.7 s, 17.5 MB | 17.6 s, 17.9 MB |
| iroh-docs 0.101 | 59 s, 87.8 MB | 46.8 s, 59.4 MB | 3.7 s, 8.5 MB |

That meets the target of half the best peer's time in each.
