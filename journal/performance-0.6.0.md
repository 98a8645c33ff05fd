# The manual's figures of 0.6.0

The page on performance as it stood at d17b030. Its tables of peers, thin links, age, size and saving have the last figures of those benchmarks.

Every target, beside what was measured. [Workloads](../docs/internals/workloads.md) defines the measures, the floors and the shaped links, and [Scale](../docs/reference/scale.md) has the
runs on many machines, with faults, refills and the rate of saving. No run on this page broke a promise. A p99 of waits needs 300 samples
from real devices and four seeds; with fewer, the maximum is quoted.

Commands follow `cargo build --release`. Machines were virtual, with AMD EPYC processors. Each ran its three nodes and all devices together over loopback.

## The main job

3M objects and 5,000 changes/s. 1,000 tablets return within 5 s after 60 s away, on 20 Mbit/s links with a 60 ms round
trip, and a node dies under them. That happens three times in a run. 26 of the tablets are real; the rest are [light](../docs/internals/workloads.md#light-devices), and keep no second connection.

Each run is `instep-fleet run workloads/FILE --seed N --preload-seed 2 --summary`, alone on 32 cores, with its data in memory. Each column has seeds 1 to 4, and so
336 returns of real tablets, 24 of them without a cursor. JSON is `headline-json.toml`, and random `headline.toml`. The commit is 7949f52. On the slower family 25 it is e926db3, which lacks one fix to offers.

| measure | target: JSON; random | JSON, family 26 | random, family 26 | JSON, family 25 |
|---|---|---|---|---|
| **time to step, p99** | 6 s; 8 s | **5.91 s** | **7.72 s** | **6.05 s: missed** |
| the median | | 5.5 s | 7.4 s | 5.5 to 5.6 s |
| each seed's slowest | | 5.9, 6.3, 6.3, 5.8 s | 7.8, 7.7, 7.7, 7.9 s | 6.2, 6.5, 6.1, 5.9 s |
| the link's time for a return's bytes | | 5.3 s for 13.3 MB | 7.2 s for 18.0 MB | 5.4 s for 13.4 MB |
| until the selected types are current, p99 | 2.8 s; 4.5 s | 2.66 s | 4.503 s: **missed** | 2.6 s |
| until live, p99 | none; 9.5 s | 6.7 s | 8.8 s | 7.1 s |
| time to step with no cursor, at most | none; 10.5 s | 5.9 s | 7.9 s | 6.0 s |
| longest save | 1 s | 0.79 s | 0.59 s | 1.36, 0.47, 0.92, 0.45 s: **missed** in one |
| a saving thread's busiest second in a crowd | 50% | 31 to 50% | 34 to 45% | 43 to 56%: **missed** in one |
| tablets in step for each node core | 800 | 434 to 474: **missed** | 349 to 426: **missed** | 495 to 524: **missed** |
| a node's peak memory | 2 GB | 1.0 GB | 0.9 GB | 1.0 GB |

The median is on the link's limit. In the crowd the runner takes up to 25 of the 32 cores and the nodes 7, so on family 25 the machine is full. A saving thread's share includes time spent
waiting for a core. About one return in a hundred takes up to a second longer, for a reason that is not known. [The journal](figures-0.6.0.md) has the roofline and the profiles.
[In Larkspur](scale-0.9.0.md#larkspur), where the busy space has 10,000 tablets, crowds take much longer.

**With two busy loops on every core, saves miss their target of 4 s by far.** In one run of 90 s on family 25 (`tools/slow-cores.py all`, random bytes), they fell further and further
behind, and the longest took 48 s. No promise was broken. In a run of 30 s on family 26 the longest took 7.6 s, of which 7.5 passed before the write was made: the one thread that signs
the office's 4,500 writes a second waited for a core most of the time. At a tenth of the size (`targets/headline-tenth.toml` on 4 cores), the longest took 1.9 s.

The tablets that stay online in the JSON runs on family 26, crowds and kills included, give these figures. A range gives each seed's p99.

| measure | target | measured |
|---|---|---|
| write until saved | 85 ms | 82 to 83 ms |
| saved until readable elsewhere | 160 ms | 104 to 105 ms |
| saved until its stub shows it | 1.5 s | 1.27 to 1.28 s |
| bytes while in step, over the floor | 1.15× | 1.03× |

### Against 0.5.0

0.5.0 took turns with the JSON runs on family 25. Its runner was changed only to give these measures, and takes more processor time than today's. It played one return of the crowd in each run, where 0.6.0 played three.
Each cell gives seeds 1, 2 and 3.

| measure | 0.5.0 | 0.6.0 |
|---|---|---|
| time to step, median | 9.6, 9.6, 10.1 s | 5.6, 5.6, 5.6 s |
| the slowest with a cursor | 9.7, 10.1, 10.7 s | 6.2, 6.5, 6.1 s |
| the slowest with none | 12.1, 12.6, 12.2 s | 6.0, 5.9, 5.8 s |
| bytes for a return | 23.5, 23.5, 23.8 MB | 13.4, 13.4, 13.4 MB |
| longest save | 0.50, 0.49, 0.86 s | 1.36, 0.47, 0.92 s |
| a node's peak memory | 0.7, 0.7, 0.5 GB | 1.0, 0.9, 0.9 GB |
| waiting for the host's processors | 3, 13, 50 s | 29, 41, 126 s |

## Peers

`cargo run --release -p instep-fleet --example peers`: 200,000 JSON objects of about 250 bytes, 12% of them selected, over 20 Mbit/s and 60 ms. A tablet returns
after 50,000 edits, joins, or widens by 25,000 objects. The first row is the median of three runs on 32 cores of family 25, which differed by 0.11 s at most.
The other products were measured beforehand, on a busy machine, with programs that are not in this repository. CouchDB sends no heads for skipped objects, and no signatures.

| | return | join | widen |
|---|---|---|---|
| **instep** | 1.20 s, 2.27 MB | 5.49 s, 12.86 MB | 1.79 s, 4.12 MB |
| target | 1.3 s, 2.5 MB | 5.5 s, 13 MB | 1.85 s, 4.2 MB |
| CouchDB 3.3.1 into PouchDB 9.0.0, tuned | 6.2 s, 4.6 MB | 16.7 s, 17.5 MB | 17.6 s, 17.9 MB |
| iroh-docs 0.101 | 59 s, 87.8 MB | 46.8 s, 59.4 MB | 3.7 s, 8.5 MB |

The link alone needs 5.14 s for the join and 1.65 s for the widening. With `-- --lines` and 14,824 lines of the crate index's metadata, which make 11,858 objects of 1,715 bytes,
the three take 0.37 s and 0.26 MB, 1.20 s and 1.29 MB, and 0.69 s and 0.99 MB.

[A comparison](../docs/internals/comparison.md) is what is left when neither a cursor nor a sample helps. `cargo bench -p instep-compare --bench peers` has 3M entries in one process, without framing.
These are bytes per changed object, for d changed, from before 0.6.0. The last two rows were measured with programs that are not in this repository.

| method | d = 1 | 100 | 10,000 | 150,000 | round trips | node CPU at 150,000 |
|---|---|---|---|---|---|---|
| instep | 2,414 | 237 | 105 | 69 | 7 to 12 | 0.20 s |
| negentropy, ordered by time | 3,272 | 1,116 | 539 | 233 | 3 to 4 | 0.76 s |
| rateless IBLT, with a maintained sketch | 240 | 109 | 107 | 108 | 1 | under 0.01 s |
| the same over 8-byte hashes, then stubs | 112 | 95 | 91 | 91 | 2 | under 0.01 s |
| any-sync `ldiff` 0.13.1 | 17,488 | 14,245 | 10,483 | 2,583 | 6 | 2.4 s |
| iroh-docs 0.101 | 11,414 | 7,612 | 4,652 | 2,909 | 12 | 75 s |

A sketch beats instep on up to 10,000 differences, on round trips and on node CPU. instep ends with the new heads on the device, while negentropy and the plain sketch end with hashes of what differs.

## Links

From here on, each figure is from one run on an otherwise idle machine with 8 cores of family 26, unless it says more. The first three rows are from
`cargo run --release -p instep-fleet --example thin`: a catch-up, a backlog, an upload and a download of 60 s each, on links of 20 kbit/s to 1 Mbit/s. They ran on a busy machine.

| measure | target | measured | |
|---|---|---|---|
| time on a steady link, with round trips of up to 5 s | 1.3× the link's time + 8 round trips | all 24 cases within it, at 1.00 to 1.09× the bytes | met |
| the same with jobs a tenth as long | the same | 23 of 24; one download took 47.9 s of 47.8 | |
| bytes on a link that is cut every 10 s, with round trips of up to 1.5 s | 1.3× | 1.04 to 1.29× in 15 cases, and 1.31× in one; 1.36 to 1.60× in the four at 20 kbit/s and 1.5 s, where [the floor is 1.3 to 1.4×](links.md#the-worst-link-20-kbits-15-s-and-a-cut-every-10-s) | **missed** there |
| bytes that a writer receives for its own backlog (`workloads/targets/own-backlog.toml`, and `thin`) | 0.2× | 0.15×; 0.30 to 0.34× at 20 and 64 kbit/s | **missed** on those |
| `sync` on a link slower than the space (`workloads/targets/outrun.toml`) | returns | after 12.3 s, while the writes go on | met |
| the main job's tablet at 5 Mbit/s, with random bytes (`targets/thin-link.toml`, 32 cores of family 25) | 33 s | 29.2 s at most, of four | met |

## Age and size

`cargo run --release -p instep-fleet --example age -- --changes N --heads H` gives the history of one object N changes.

| changes | 20,000 | 200,000 | 2,000,000 | target |
|---|---|---|---|---|
| a tablet joins | 0.16 s | 1.5 s | 13.8 s | 5 s at 200,000: met |
| `sync` after 100 edits | 2 ms | 3 ms | 7 ms | 0.1 s: met |
| a node restarts | 0.14 s | 0.9 s | 2.6 s | at most 12× for each step: met |
| a node is refilled | 0.11 s | 0.9 s | 9.0 s | met |
| nine tablets widen | 0.5 s | 6.0 s | 49.6 s | met |

While nine tablets widen to 200,000 changes, another space's median save takes 4.7 ms, against 2.6 when idle, which is within the target of 2×. That run had 32 cores, shared with work of lower priority.

| measure | target | measured | |
|---|---|---|---|
| 10,000 heads on one object: node disk; added memory; join | 20 MB; 50 MB; 3 s | 5 MB; 33 MB; 0.16 s. With 1,000 heads 0.4 MB; 7 MB; 0.04 s | met |
| draining 300,000 offline edits (`cargo bench -p instep-device --bench drain`, family 25) | 10 s | 14.4 s; in batches of 1,000, 9.1 s. A tenth as many take 0.9 s | **missed** for single edits |
| an idle device in 500 spaces (`--example size`): CPU; open files | 1%; 200 | 0.46%; 147. In 50 spaces 0.16%; 150 | met |
| a grant or revocation among 40,000 members (the same) | 0.2 s | 13 to 131 ms, in six. Among 4,000, 13 to 20 ms | met |
| healing 100,000 half-written pairs among 3M (`--bench healing`) | 30 s | 7.7 to 12.7 s | met |

## Tablet

`cargo bench -p instep-device --bench tablet`, on two machines: three types selected in the main job's space, an unshaped link, a process of its own.
[The journal](tablet-costs.md) has profiles.

| measure | target | measured | |
|---|---|---|---|
| peak memory | 64 MB | joining 58 MB at most, and 54 by the command line; catching up and widening 51; a batch of 20,000 new objects 63 | met |
| time to join | 20 s | 17.8, 18.5, 18.5 and 22.0 s | **missed** in one |
| time to step after 60 s away; with no cursor | 2 s | 1.0; 1.1 s. With none 1.3; 2.7 s | met with a cursor |
| CPU for that catch-up | 2 core-seconds | 1.91; 2.01 | **missed** in one |
| CPU while in step | 10% of a core | 8.4; 7.5% | met |
| flash written, over bytes received | 5× | in step 3.4×; joining 4.6×; widening 6.7× | **missed** in widening |
| disk used, over what is held | 1.3× | 1.13; 1.15× after widening | met |
| open after a crash and read one object | 300 ms | at most 47 ms, with a warm page cache | met |
| local read, p99 | 1 ms | in step 0.38; 0.34 ms. Catching up 1.1; 1.4. Widening 3.9; 17. During the batch 39 | **missed** under bulk work |
| local write, p99 | one fsync + 1 ms | in step 2.2; 1.7 ms, where a bare fsync's was 0.9; 0.6. Widening 10; 22, beside 2.4; 8.8 | **missed** |
| traffic in an idle space | 300 B/s | 114 B/s just after a catch-up, and then about 60 | met |

The table is of a build from before the last changes to the device. On 7949f52 and the slower family 25, joining took 21 s, the catch-up 1.8 s and 2.6 core-seconds, and being in step 8.7% of a core.
The batch and the idle space are from one machine. The command line's figure is from a space with 500 changes a second.


## Node

`cargo run --release -p instep-server --example saving -- 3000000 128 5`, twice, with its data in memory.

| measure | target | measured | |
|---|---|---|---|
| small changes saved per second, in one space | 100,000 | 123,000; 126,000 | met |
| refilling an empty node with those 3M changes | 100,000 changes/s | 2.6; 3.2 s | met |
| restart until serving, under load | 5 s | 0.10; 0.16 s | met |

## Last measured before 0.6.0

[The journal](figures-0.5.0.md) has the method for each.

| measure | target | measured then |
|---|---|---|
| time to step after 10 minutes away | 1.3× the link's time | 1.14× |
| trees served per second in a widening | 1.1M | 1.24M |
| one tablet's widening among 500 | 1.5× its link time | at most 1.07× |
| fetched twice after a crash or a change of node | 5% | 0.2% |
| bystanders' save and content lag during a widening, p99 | 2× | 1.15× and 1.0× |
| a 4 GiB payload on a 50 Mbit/s link: speed; added memory | 90%; 16 MB | 97.6% up and 99.3% down; 6.6 MB |
