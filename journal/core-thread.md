# What runs on a node's core thread

**Problem.** Larkspur's busy space [collapsed](real-machines.md#larkspur-again-on-smaller-machines) when its owners' core
threads were full. They stayed full and sent almost nothing, and saves waited for a minute. There was no profile, and a
storm of 7,000 devices on one machine had not brought it about.

## Getting it onto one machine

What the small storm lacked was slow cores. An owner's thread was 55 to 77% busy on the virtual machines with work that takes
about 20% here. `tools/slow-cores.py` gives the three owners' threads a quarter of a processor each, and
`workloads/targets/hot-owners.toml` has Larkspur's events with half its busy space's tablets. At 5fcfa8f it collapsed at the
same event as Larkspur had, the added node. All three threads were full, saves fell from 5,000 to between 750 and 4,000 a second, and
the relays from 15 to 5. The longest save took 8.0 s, and light devices up to 105 s to get in step.

## The cause

The driver took inputs for 500 µs, ran the node's turn, and then carried out outputs until the 500 µs *from before the turn* were
over. So a turn that took longer than the slice, as one that read the log for a new node did, let exactly one output out. Fsyncs,
acknowledgements and the relays' streams queued up behind it. After 3 s the relays gave their devices back, those made the turns
longer still, and nothing could end that but the end of the writes.

The earlier guesses were the walk over waiting sessions, and the copy's pace. Both cost time, but neither was the loop.

| change | why |
|---|---|
| all of a turn's outputs leave, and saving and serving share the thread 2 : 1 by measured time (7f07a3e) | steps of either can take a hundred slices, so taking turns lets the one with longer steps starve the other |
| the log is read back in jobs (3f43b7b) | it was the long turn |
| a relay keeps its devices for 20 s while its stream lags, and withholds beats (7d6d55a) | giving 500 devices to an owner that is behind helps nobody |
| waiting sessions are kept in the order of their barriers (3a72b1b) | only those that have passed are looked at |

With these four the added node passed with saves at 5,000 a second and every relay kept. They were not timed one by one.
The relay's first version cleared its lag on any beat. A beat that comes late may have been long on its way, so devices were told
that they were in step with old heads; the scenario written for it showed that.

## What was left on the thread

| seen | change | effect |
|---|---|---|
| In the main job, the node that answered the two tablets with no cursor was 80 to 99% busy, and the other 40 to 55% | comparisons are answered in jobs (6f0d40f) | see [main-job.md](main-job.md) |
| While 140 tablets widened one after another, the slowed owners were 24 to 66% busy in the first 15 s, and later full | pages are built in jobs (8a62534) | 16 to 22% in those 15 s, together with the next |
| After an owner's loss another had 276 of its 303 devices behind for 18 s, with its relays at 25 to 55% | an owner with N relays keeps 1/(N + 1) of a relay's share, not half (802441b) | it had 116, in step within 6 s |

These runs shared the machine with builds, at loads of 20 to over 100, so they show what waits for what and not how long. [The journal of real machines](real-machines.md#slow-owners-before-refills-were-copies)
has a run with all of these, on a machine that was otherwise nearly idle. Nothing collapses in it, but the wiped owner's refill on a quarter of a core still takes 160 s.

An answer to a comparison must describe the instant of the feed before it. The job reads an excerpt taken at that instant, and
the connection stands still until the answer is out. A page has no such need, so its request simply comes back when the page is cached. A
scripted story could not make the feed overtake an answer, with the hold taken out, in three attempts; the random seeds do within 200.

## Building history again

A cursor from before a node's start made it scan the whole type on the core thread. That took 89% of
[a refilled owner's thread](write-path.md#a-refill-on-a-slow-core). It is now a job (ba03147), and answers, pages and these share one kind of queue.

- **The session waits at its first barrier,** so nothing else needs to know of a half-built history. Starting it with the other types
  would have needed beats and comparisons held for one type, and was not built.
- **The job reads the index as it was at one instant.** Each later entry names the entries that it outdates, so those are applied again
  when the older part is joined on. If the history has been trimmed or reset meanwhile, the result is dropped.
- **Joining moves one chunk,** since the job lines its chunks up with those that stay.
- **One scan goes as far back as there is room for,** and says how far that was. Before, a scan that found too much was repeated for
  a later cursor, and cursors close to the end each went back only half as far again.
- **The job keeps the changes that it has read,** which the core thread used to read a second time.
- **A relay could be given rebuilt entries,** if its place was trimmed away and then built again for a device. It then kept heads that were
  out of date. This was found by reading, and its stream now ends there.

`cargo bench -p instep-feed --bench crowd -- restarted` has 3M trees and 500 devices. One run each, at a load average of about 50:

| version | longest step of the core thread | core thread, over the crowd's 16 s | jobs |
|---|---|---|---|
| a0f4fe1 | 726 ms | 2.98 s | |
| in jobs | 167 ms | 3.09 s | 0.31 and 0.70 s |
| and the overlay copied page by page | 27 ms | 2.24 s | 0.28 and 0.65 s |

The 167 ms were the excerpt, which put each of the overlay's entries in singly. What is left of it grows with the overlay, not the type.
The benchmark's jobs take no simulated time, so it does not show that the first devices wait for them, as they did for the scan.

With real nodes: one cycle of `headline.toml` with 200 returning devices, no large payloads, and all three owners restarted while the devices
were away. One run each, on 8 cores that other work left about half of (load 240 to 300), so only the first row says much.

| | a0f4fe1 | with all of this page's changes |
|---|---|---|
| CPU of each core thread, in the 18 s from the crowd's start | 3.8, 6.1, 5.8 s | 2.8, 2.9, 2.8 s |
| longest save in the crowd's first 4 s | 1.4 s | 0.4 s |
| longest save; longest wait in the runner's own queue | 6.2 s; 0.6 s | 10.6 s; 3.8 s |
| time to step, slowest real and light device | 16.6, 20.4 s | 12.9, 21.5 s |

## The feed in a crowd

In a profile of the main job's crowd, the feed was 48% of the core threads, and encoding batches half of that: the selected types' newest
changes for each device that is behind, and spoilt runs. Most of it was waiting for changes that lie all over the heap, one after another. They are now
fetched into the cache 32 at a time. The benchmark's crowd went from 3.65 and 3.75 s of the thread to 3.01 and 3.19 s, alternately, at a load of 260.
**With real nodes no gain showed.** `scaled.toml` with 600 returning devices took two turns against a0f4fe1, on 8 shared cores at a load of about 150. The two surviving
threads used 13.0 and 13.4 s, against 12.4 and 14.4, and still reached 100%. The slowest device took 12.5 and 12.0 s, against 12.5 and 13.9.
Three runs at 3M objects were starved of cores, at loads of 180 to 250: longest saves of 19 and 31 s, against 4 s for a0f4fe1. In the scaled turns saves were alike.

## Not done

- Pulls, and shared runs that a change has spoilt, are still made on the core thread. Patching a run in place was not tried.
- Entries that are trimmed, or replaced by rebuilt ones with content, are freed there.
