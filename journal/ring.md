# Rings: tablets in step, off the serving thread

**Problem.** One thread made the same frames again for every tablet at every flush. With 5,000 tablets it was 88 to 97% busy, a tablet cost
670 to 725 µs a second where encrypting and writing its bytes takes about 300, and a crowd on top took up to 9 s in place of 5.

`cargo run --release -p instep-server --example tablets` measures this against node processes, and runs the bare work beside it.

## What a ring is

The guess at first was that a ring needs an encoder of its own. It does not: it is a session for all selections. It has two of the sessions' own
tracks for each type, so cursors, brief names, jobs and trimmed histories work as they do anywhere, on relays too.

| question | options | chosen, and why |
|---|---|---|
| how a session leaves | work its tracks out from a few offsets; or keep the track that each piece led to | The second. In the middle of a type's heads a track has a prefix, a goal and bounds, and a second way to derive those would be a second way to be wrong |
| how one joins | only at the ring's end; or at any stop of its last second | Any stop. On an overloaded node a session is always a flush late, and would never get on just when that matters |
| one ring for a space, or four | with one, every tablet's heads leave in the same 0.36 s, at about twice the mean rate | Four, as the sessions had four phases. They share their content's runs |
| a new member | all seats are given up; or the ring checks them | The ring checks. Otherwise each grant would cost thousands of turns |
| a new type | seats learn of it; or the ring closes | It closes. That is rare, and a seat's selection stays a plain list |
| who writes | each connection's task is woken; or a few sweepers write on the spot | Sweepers. Only they were built, so the tasks' extra cost of about a tenth is an estimate. Thousands of woken tasks would also stand ahead of each verdict |
| TLS | seal records ourselves; or rustls | rustls. Given a write's parts it copies them once, into the record, which is what our own code would do |

A heartbeat had also shown that the serving thread and the saver's lock were alive. On the sockets' threads it would not, so a port gives
none unless the feed has had a visit in the last half second.

The first version sent a thin link's own writes back to it. Who "wrote much" of a run had depended on the size of the run's pieces, and a ring's
are of full size. Each seat now decides that by its own frames.

## Figures

On a quiet machine of 32 cores, ca83ecc and 31f35a2 took three turns each, with `seconds=4` and four threads for devices. The later commit also has codebooks, and so
sends 250 to 257 KB/s where the earlier sent 288 to 308.

| 5,000 tablets, then 500 more come back | before | with rings |
|---|---|---|
| a tablet in step, µs/s | 725, 670, 706 | 374, 306, 334 |
| so, for each core | 1,380 to 1,490 | 2,680, 3,260, 3,000 |
| the bare process, once, beside the first of those | | 312 µs/s |
| the serving thread: in step; its busiest second | 88 to 97%; 97 to 99% | 2 to 3%; 25 to 30% |
| the busiest of the four sockets' threads | 92 to 96% | 86, 71, 73% |
| age of content in step, p99 | 170 to 231 ms | 92 to 97 ms |
| the crowd in step, p99 | 9.4, 5.1, 8.8 s | 4.7 s each time |
| a return, on the serving and the sockets' threads | 12.7 to 13.4 ms | 18.3, 13.6, 14.4 ms |
| the crowd's encoding, core-seconds | 4.1, 3.2, 2.9 | 2.0, 1.5, 1.4 |
| an idle tablet that has a beat and a heartbeat each second, among 12,000 in 1,000 spaces, once | 41 µs/s | 41 µs/s |

The earlier returns look cheap because that node was full: what the crowd took was taken from the tablets in step. The host was disturbed in the first run of
each, and the bare process then took 16.4 ms for a return.

Idle tablets gained nothing in all. The serving thread's part fell from 12 to 4%, but a write, a read and a timer each second, all with cold caches, are nearly all
of their cost. Only sending less helps there, which an idle device now asks for.

With 200 connections taking 1 GB/s of pages from two threads, on a busy machine, content reached the tablets in step after 119 ms at p99, and a crowd of 100 took
4.3 s, as long as its links do.

## A return

A return cost 16.5 ms, and each frame of it woke the serving thread and then the link's task.

| change | by itself, on a busy machine |
|---|---|
| a turn makes what the link has lately taken in 0.25 s, up to four windows; content goes in aligned blocks of 1,024, 256 and 64 changes | Measured only together, under a profiler: the serving thread 2.6 to 2.1 core-seconds for 500 returns, the sockets' threads 10.7 to 9.9 with five times the tablets in step, and jobs 6.3 to 3.7. The blocks account for the jobs: the open end of each type had been encoded again for each of about 80 goals |
| frames between 64 and 112 KiB are rounded down to 64 | Not measured. Each such size had had runs of its own, and a returning link passes through them |
| the next chunk of content is encoded while one is sent | Not measured. It is for the first tablets of a crowd on a slow node |

| not kept | why |
|---|---|
| a depth that follows the size of frames that the device asks for | That is its estimate of its last link. After a move from a LAN to 2 Mbit/s, two seconds of frames stood in the port, and three stories failed |
| frames made beyond the credit, so that a renewal wakes no other thread | Not built. It would save about 30 wake-ups, under 1 ms, and put another 0.25 s ahead of an urgent pull |
| touching a slice's entries in a tight loop before its heads are encoded, so that their cache misses overlap | A tenth off that encoding, which is within the noise |
| a coarser grid for the spans of heads | Not built. A start on a grid of a 16th adds 3% to a return's bytes on average, and goals on a grid of 2 s about 1%. Both make the last byte later |

The target of 9 ms is missed. A profile of the sockets' threads has AES at 2.1 ms a return and the copy into the record at 1.6. The rest is the kernel's, and flat: no function of
it has more than 0.9 ms. The bare process has all of that too, and takes 7.2 to 7.5 ms for 10 to 11 MB. The node's further 5 ms are half on the serving thread, for the short
runs at each tablet's own cursor and goal and for its first rounds before it has a seat, and half in reading credit and polling cold tasks.

## Types on a thin link

A work order waited 22 s or more behind 18 MB of logs, since a round took the types one after the other, to a fixed goal. Moving the goal would have
ended the promise that a round ends. So types take turns, and in a slow round those that are through go on beyond the goal. Such a round does not end with all
types at one cut, which a `sync` needs. So of two rounds that a `sync` waits for, only the first is overtaken, and only on a thin link: a busy node gains nothing by a second round.

A tablet with no cursors gets its content in pages, and asks for the work order only after two of them, at 3.9 s. That is left.
