# The figures of 0.5.0

This was the page on performance at 3c8bf8e. [The manual](../docs/reference/performance.md) has the current figures.

Every target, beside what was measured. Times come from 32-core virtual machines (125 GB, Linux 6.18, ext4), each of which ran the three
nodes and all devices together over loopback. Their processors were AMD EPYC of family 25, or of the faster family 26 where a run is marked *.
[Workloads](../docs/internals/workloads.md) defines the measures, the floors and the shaped links. [Scale](real-machines.md) has the runs on many machines. No run on this page broke a promise.

A p99 of waits needs 300 samples from real devices and four seeds; with fewer, the maximum is quoted. For saves and lags, a
range gives each seed's p99.

| run | command, after `cargo build --release` | commit | seeds | other work on the machine |
|---|---|---|---|---|
| H | `instep-fleet run workloads/headline.toml --seed N` | 80e38f6 | 4 | none, but seeds 2 and 3 waited 52 and 70 s for the host's processors |
| G | the same | 4066469 | 1 | none, but it waited 158 s for the host's processors |
| S* | `instep-fleet run workloads/targets/steady.toml`: 1,100 tablets, 300,000 objects, no fault | 95e03df | 3 | a little |
| V | one cycle of H with 8 real tablets, and the group `heads` of `workloads/targets/variants.toml` | e5d54ab | 1 | builds |
| L | `instep-fleet run workloads/targets/long-absence.toml`, with its data in memory | 2444937 | 1 | builds |
| J | `instep-fleet run workloads/targets/joining.toml`, cut to 600,000 objects | 12ad178 | 1 | much |
| W* | `instep-fleet run workloads/widen.toml` | 8a26fdf | 1 | builds and the simulator |
| F* | `instep-fleet run workloads/faults.toml --seed N`, two at a time | 80e38f6 | 20 | none; load 25 to 57 |
| E* | the same | 7d43391 | 20 | builds, tests and other runs; load 48 to 390 |
| N* | `cargo run --release -p instep-server --example saving -- 3000000 128 5` | 1313658 | 2 | load 20 to 70; on 12 cores, with its data in memory |
| T* | `cargo bench -p instep-device --bench tablet`, twice, on 8 cores | a15b254 | | load 10 to 115 |
| X* | the same, twice; the first was stopped after its catch-up | 80e38f6 | | none; a run of H and the tests |
| U | the same, twice | c966df9; 12ad178 | | load 20; load 88 to 176 |
| P* | `cargo bench -p instep-compare --bench peers` | e3cd79d | 1 | load 25 |

## The main job

3M objects and 5,000 changes/s. 1,000 tablets return within 5 s after 60 s away, on 20 Mbit/s links with a 60 ms round
trip, and a node dies under them. 26 of them are real; the rest are [light](../docs/internals/workloads.md#light-devices).

| measure | floor | target | measured | run, samples | |
|---|---|---|---|---|---|
| **time to step (`returning`)** | 8.5 s | 12 s | median 10.5 s, **p99 12.5 s**; each seed's slowest 11.5, 11.4, 12.5 and 11.3 s | H, 312 | **missed**, in one seed of four |
| time until the selected types are current | 5.0 s | 7.5 s | p99 5.8 s | H, 312 | met |
| time to step with no cursor (`hintless`) | 8.5 s | 20 s | max 13.7 s | H, 24 | met |
| bytes to catch up: with a cursor; without | 1× | 1.2×; 2× | 0.94×; 1.34× | H | met |
| bytes while in step | 377 KB/s | 1.15× | 1.11× for tablets that stay online; 1.63× for the office, which makes most writes | H | met for tablets |
| time to step, heads alone, in the crowd | 4 s | 5.7 s | 4.8 s | V, 2 | met, in a lighter run |
| time to step, one unshaped tablet | | 2 s | 1.0; 1.3 s | U | met |
| time to step after 10 minutes away | 72 s | 1.3× | 81.8 s, or 1.14× | L, 2 | met |
| bytes per changed stub, with a cursor | 36 | 42 | 40 on the wire; heads alone took 1.00× their floor | V, 2 | met |
| bytes per changed tree with no cursor, at 150,000; at 10,000 | 36 | 80; 200 | 69; 105, without framing | P | met |
| joining: bytes per stub, with its root | | 64 | 54.6 | J | met |
| joining: time unshaped | | 20 s | 17.0; 20.03 s | U | met but for the starved run |
| joining: time on a shaped link | link time | 1.2× | 1.02× | J | met |
| write until saved, no fault | 60 ms | 85 ms | p99 75 to 76 ms | S | met; not measured on the slower processor |
| saved until readable elsewhere, no fault | 30 ms | 160 ms | p99 102 to 103 ms | S | met |
| saved until its stub shows it, no fault | 1 s | 1.5 s | p99 1.08 to 1.12 s | S | met |

![Time to step of the returning tablets in H, to a tenth of a second](plots/headline-waits.svg)

What is left is mostly the link. A tablet takes about 23.7 MB, since the space goes on changing while it catches up, and that is 9.5 s.
There is no margin. The same seeds gave a p99 of 11.6 s at d1b2caf. Seed 3 then waited 20 s for the host, not 70, which is the likely cause of the
difference; the two commits have not taken turns. In the crowd the one machine is nearly full, and a node's core thread reaches 100%. [The journal](main-job.md) has the profiles.

**This version has had one run on that kind of machine, G, and it was worse.** Its 78 returns took 11.8 s at the median and 13.5 s at most. The office, which makes most writes, waited up to 29 s for a
save, where no save in H took 1 s. The host was twice as noisy as in H's worst seed, but a regression is likely and [its cause is not known](main-job.md#long-saves-in-050). On the faster processor, with its data in memory,
the same seed at 7d43391 gave a median of 9.5 s, at most 11.9 s, and no save over 0.7 s.

### Against the baseline

The first working version (530ebac) takes 25 minutes for one run of H. So it and 80e38f6 took turns at `workloads/targets/scaled.toml`, on an idle machine: one cycle of H, with the
full crowd and rate, in a tenth of the objects. Each cell gives seeds 1, 2 and 3.

| measure | 530ebac | 80e38f6 |
|---|---|---|
| time to step, slowest of all 1,000 | 23.1, 24.7, 28.8 s | 8.6, 8.2, 11.2 s |
| the same, of the 26 real tablets | 8.6, 9.3, 9.6 s | 8.4, 8.1, 9.7 s |
| time to step with no cursor, slower of 2 | 9.8, 9.8, 10.5 s | 9.7, 9.6, 9.8 s |
| the office's saves, p99 | 44, 44, 56 s | 0.07, 0.06, 0.31 s |
| digests identical after the last write was due | 45, 45, 57 s | 1.0, 0.9, 1.0 s |
| CPU of the three nodes | 537, 543, 576 s | 221, 230, 226 s |
| peak memory of a node | 664, 729, 675 MB | 720, 720, 899 MB |
| time that the machine's processors waited for their host | 7, 13, 136 s | 23, 4, 113 s |

The real tablets alone show no clear gain, since the baseline served them ahead of the crowd. Each commit ran its own `instep-fleet`, and the newer one takes less of the shared machine, so the gain includes that.

## Tablet

Three types selected in the headline space, an unshaped link, a process of its own. Pairs of figures are the two runs of T, whose tails
are noisy. [The journal](tablet-costs.md) has the profiles, and what limits each miss.

| measure | target | measured | |
|---|---|---|---|
| peak memory | 64 MB | joining 58 MB at most. Catching up, comparing and widening 51. Writing a batch of 20,000 new objects 53 (X) | met |
| CPU while in step | 10% of a core | 7.9; 9.0% (X) | met |
| CPU for the 60 s catch-up | 2 core-seconds | 2.15; 1.93 (X). On the slower processor 2.44; 2.53 (U) | **missed** |
| flash written, over bytes received | 5× | in step 4.7×. Widening 6.4× with a merge of the whole index, and 4.0× without | **missed** in widening |
| disk used, over what is held | 1.3× | 1.19× at p99. At the end of a merge 1.48; 1.44× | met, but for merges |
| open after a crash and read one object | 300 ms | at most 70 ms, with a warm page cache (X) | met |
| local read, p99 | 1 ms | in step 0.43; 0.32 ms. Catching up 0.57; 2.7. Widening 2.8; 5.9. During a batch of 20,000 new objects 4.0; 4.4 | **missed** under bulk work |
| local write, p99 | one fsync + 1 ms | in step 15; 3.8 ms, where a bare fsync's was 1.1; 5.8. Widening 6.0; 14, beside 1.6; 2.6 | **missed** |
| traffic in an idle space | 300 B/s | 52 B/s (X) | met |

A batch of changes to existing objects holds up other calls for as long as it takes to store.

## Node

| measure | target | measured | run | |
|---|---|---|---|---|
| tablets in step, per core | 250 | at least 400: 1,100 for 30 s took 76 to 81 core-seconds, saving included | S | met |
| small changes saved per second | 100,000 | 118,000 to 122,000 | N | met; 0.2.0 gave 98,000 to 108,000 there, and 75,000 on the slower processor |
| peak memory | 2 GB | 1.56 GB; 1.68 GB | G; W | met, in one seed; H had up to 2.05 |
| refilling an empty node | 100,000 changes/s | 198,000 to 230,000 | N | met; 0.2.0 gave 162,000 to 178,000 there, and 97,000 on the slower processor |
| restart until serving | 5 s | 0.22 s at 3M objects, stopped under load, with a warm page cache | N with `-- 9000000`, once, at ab2cce7 | met |

[The journal](write-path.md) has the profiles of saving and refilling, and [of memory](main-job.md#over-12-s-again-and-a-nodes-memory).

## Widening

| measure | target | measured | run | |
|---|---|---|---|---|
| trees served per second | 1.1M | 1.24M | W | met |
| one tablet's widening | 1.5× its link time | real: at most 1.07×, of 12; 16.0 s with time dead. Light: at most 16.4 s, of 488 | W | met |
| fetched twice after a crash or a change of node | 5% | 0.2% | `workloads/targets/refetch.toml`, 12ad178 | met |
| bystanders' save and content lag, p99 | 2× the run without widening | 86 and 102 ms, against 75 and 102 | W; `workloads/targets/widen-twin.toml` at ab2cce7 | met |
| a 4 GiB payload on a 50 Mbit/s link: speed; added memory | 90%; 16 MB | 97.6% up and 99.3% down; 6.6 MB | `cargo run --release -p instep-fleet --example payload -- --mib 4096 --mbit-s 50`, with its data in memory | met |

## Failures

| measure | target | measured | |
|---|---|---|---|
| changes lost, wrong heads, partial or missing trees | 0 | 0 in E and F, and in every other run | met |
| longest stall in saving when a node is killed | 1 s | H: at most 0.91 s in 12 kills. [On real machines](real-machines.md), 0.8 and 1.0 s. F, with wipes, rewinds and the returns: 0.6 s in the median seed, and 1.1 to 1.2 s in 3 of 20. [Larkspur](real-machines.md): 1.2 s. G: 29 s. E: up to 1.3 s in its first eight seeds, and 33 s on the overloaded machine | met in H; **missed** elsewhere |
| the same when it freezes or is cut off silently | 2.5 s | F: median 1.5 s, at most 2.2 s. E: up to 1.6 s in its first eight seeds, and 34 s overloaded. [On real machines](real-machines.md), 0.9 s | met unless overloaded |
| digests identical once faults and writes end | 5 s | F: at most 1.6 s. E: 1.4 s, and 6.2 s overloaded. H: 1.0 s. G: 2.9 s. While a wiped node refills 7 to 8M changes, 21 s; on slow cores [100 s](real-machines.md) and [90 to 150 s](real-machines.md), which breaks the promise | **missed** in such a refill |
| healing 100,000 half-written pairs among 3M | 30 s | 9.3 to 12.9 s (`cargo bench -p instep-device --bench healing`, b81f24b) | met |

![Seed 3 of F, second by second](plots/faults-timeline.svg)

## Scale

[Scale](real-machines.md) has all six targets.

## Peers

Comparison alone, with no cursor: 3M entries in one process, without framing. Bytes per changed object, for d changed.

| method | d = 1 | 100 | 10,000 | 150,000 | round trips | node CPU at 150,000 |
|---|---|---|---|---|---|---|
| instep | 2,414 | 237 | 105 | 69 | 7 to 12 | 0.20 s |
| negentropy, ordered by time | 3,272 | 1,116 | 539 | 233 | 3 to 4 | 0.76 s |
| rateless IBLT, with a maintained sketch | 240 | 109 | 107 | 108 | 1 | under 0.01 s |
| the same over 8-byte hashes, then stubs | 112 | 95 | 91 | 91 | 2 | under 0.01 s |
| any-sync `ldiff` 0.13.1 | 17,488 | 14,245 | 10,483 | 2,583 | 6 | 2.4 s |
| iroh-docs 0.101 | 11,414 | 7,612 | 4,652 | 2,909 | 12 | 75 s |

The first row is from P, and the next three from the same benchmark at 55a8276, on the slower processor. The last two were measured once beforehand, with programs that are not in this
repository. A sketch beats instep on up to 10,000 differences, on round trips and on node CPU. instep ends with the new heads
on the device, while negentropy and the plain sketch end with hashes of what differs.
