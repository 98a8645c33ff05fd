# How the workload runner knows that a run was right

## Playing records, and judging comes later

A run has to be checkable when it is split over hundreds of machines that cannot talk to each other, some of which lose
power. A checker inside the playing process would know only its own writes.

| option | why not, or why |
|---|---|
| compare the product's digests | all replicas can agree on having lost a change. `amnesia.toml` in the tests does just that, and must fail |
| mirror each device's heads in memory, from its events | exact, but only for one process; an estimated 1 GB for the headline's 32 devices |
| **record facts, and judge the merged records** | one code path for one process and for many. The headline's record is 570 MB |

Three things keep records small. Preloaded objects follow from the seed, so a final listing holds only what differs from
the preload. Replicas that show the same share one listing. Ids are kept as 64-bit hashes, except in the writes
themselves, which give the evidence its names.

## Testing a claim to be in step

The product's `in_step` flag cannot time a step: it wants nothing unsaved, and a tablet that writes 150 times a second
over a 60 ms link always has something unsaved. The runner starts a sync when the link returns, and the sample ends when
the device reports it done.

The claim is then tested by reading every tree that changed meanwhile. That takes seconds, during which the device goes on
receiving, so a claim that was only milliseconds early can escape for the trees read last. The latest changes are read
first, since they are the ones that an early claim lacks. The reads are not free, and can only make the measured times
worse. Looking each tree up took 10 cores while the headline's crowd returned, so after the latest 2,000 a densely changed
type is read by listing it. That saving is an estimate (a fifth of the cost), and was not measured.

Every part draws the whole stream of writes from the seed and keeps its own share. It therefore knows which preloaded
trees the other parts are changing, and probes those too.

## Lag is sampled by tree

Reading every change on every device would be 46M reads in the headline. Watching whole trees, chosen by id, keeps
each watched tree's sequence complete, which the check for backward moves needs. About 300 changes a second gave 2.65M
sightings and cost about 1 core at the peak. A change counts as saved half the author's round trip before the author
hears of it. Dating it from the hearing would flatter lag by that much, and weaken the test of claims.

## A part that dies

An intent logged before each write would need an fsync per write, and would still not name a new tree. Instead the record
is fsynced ten times a second, and a part that was started again recognises its unrecorded changes at the end by their
signatures. No promise attaches to them, except that every replica has them if one does.

## Cutting nodes from each other

A proxy in front of a node cannot tell who is dialling, and the map is signed, so it cannot give each node other
addresses. Looking up the caller in `/proc/net/tcp` would work on one machine only. Nodes got a `--route` option, and the
runner starts a proxy for each ordered pair, only in workloads that isolate a node.

## A shaper that keeps its rate on a busy machine

`cargo run --release -p instep-fleet --example links` floods 1,100 TLS connections of 20 Mbit/s, 2.75 GB/s in all. One
run each, on 32 cores at a load average of 90 to 100; it uses about 7 cores, the sender included.

| option | GB/s | least, median and most of a link's rate |
|---|---|---|
| book the link 20 ms ahead, and start again from now after a late wake-up (`c637e89`) | 2.29 | 77.5%, 83.2%, 88.6% |
| **the same, but bytes that were already queued follow straight on those before** | 2.71 | 95.0%, 98.4%, 100.2% |

Booking further ahead would also ride out late timers, but lengthens the queue that every urgent frame waits in.

## The runner's own share of the machine

Links and light devices took a quarter of the machine in [the main job](main-job.md). Since fe7fc2e a piece reaches a device
without a copy, gates are read without a lock, and light devices have threads of their own. With the changes in
[transport.md](transport.md#what-a-link-costs) that saved about a tenth, less than was hoped. Three alternations, on 8 cores of a busy 32-core machine:

| cores used by links and light devices, over 10 s | 5fcfa8f | 1567605 |
|---|---|---|
| `steady.toml` | 1.63, 1.52, 1.69 | 1.43, 1.51, 1.54 |
| the crowd of `scaled.toml`, cut to 400 tablets and 30 s away | 1.52, 1.26, 1.49 | 1.28, 1.28, 1.26 |

That crowd's slowest device took 4.5 to 4.6 s with either. What is left is flat: on the light threads, a quarter to a third is the
kernel, 12 to 14% copying and 4 to 7% decryption. Light devices that skipped decryption would not speak the real protocol.

## Where a save's time goes

Saves in `steady.toml` took 26 to 31 ms more than the round trip at p99, against a target of 25. To split that without tracing, one run had
groups of three tablets that differed only in their links, beside 300 light devices. At a91d9bc, 20 s each, on the same 8 cores:

| link | median and p99, data in memory | on disk | what it adds to p99 |
|---|---|---|---|
| unshaped | 4.0, 8.8 ms | 5.3, 11.1 ms | 9 ms for the device, the round and the second owner; 2 ms for fsyncs |
| 60 ms round trip | 65.7, 70.4 | 66.6, 72.7 | 1.6 ms beyond the round trip: the shaper's timer |
| 20 Mbit/s | 6.4, 16.7 | 7.1, 19.1 | 8 ms, with that timer: a verdict behind one flush of the feed, about 25 KB or 10 ms of the link |
| both | 66.3, 76.7 | 67.2, 78.6 | |

Three things come on top.

- **Waiting for a core.** With all 1,100 tablets on those 8 cores, most threads waited for a core about as long as they ran, and the runner's
  timers were 7 to 10 ms late in the median second. A node flushes to all its devices at once, so the work comes in bursts.
- **The first 150 ms**, which are 0.5% of a 30 s run. Each tablet's first commit sets off the flush of the 5.5 MB of index that its join
  left in memory. All do so at once on one disk, where fsyncs then take 8 to 19 ms. With the data in memory it does not show.
- **The first full beat**, in second 1, has saves of up to 100 ms, in memory too. Its pace comes from the idle beat before, so by the code
  the rest leaves in one burst at the deadline; that was not traced.

| tried | result |
|---|---|
| **a kernel timer for real devices' links** (1567605) | the median on the link with a rate alone fell from 6.7, 7.3 to 5.3, 5.3 ms. This corrects the measure, and the product is no faster |
| the feed flushes every 30 ms, in slices of half the size | the worst save of a usual second fell from about 78 to 75 ms, and content lag by 30 ms, for 6 to 19% more node CPU. p99 did not move beyond the noise: 82.6, 85.7 against 82.9, 84.5 ms. Not kept |
| a warm-up before samples count | not built: it would hide what a device really does after joining |

| tablets' save p99, three alternations on 8 cores | 5fcfa8f | 1567605 |
|---|---|---|
| `steady.toml` | 94.6, 98.9, 100.7 ms | 90.9, 92.9, 95.6 ms |
| the same with 300 tablets | 82.5, 82.3, 80.2 ms | 78.1, 79.8, 76.5 ms |

About 1.5 ms of each gain is the timer. The commits differ in nodes and devices too, so the rest is not the runner's alone.

## Digests during a change of map

Settling used to read no owner's digest until the last map was in force, so a slow change of map was reported as a late digest in
every space. Digests are now read throughout, and the map has the same limit as a violation of its own. An owner that is not serving
when the map comes into force loses its earlier reading, or it could return after the limit with the same digest and pass.

## Light devices are timed too

They were meant as load alone. Their own time to step then showed what the real devices' times hid: in a scaled-down
headline at `4016bf9` real devices took 14.8 s at the median, and light ones 41.6 s. In the node's scheduler each verdict
left a connection one more turn in the queue, and only real devices write.

## Loading once

A full-size run spent 70 s filling 3M objects and 87 s bringing 32 real devices into step. `--cache` keeps the stopped nodes
and one store for each selection; a store holds nothing of its device's key, so one serves all devices. Loading from it takes
4 s. Finished files are hard links. Should a store ever write to one, the next run notices the file's time and refuses the entry.

Reading every replica at the end still takes about two minutes, nearly all in one thread: the office's 3M histories, each
under that device's lock.

## Joins and widenings

A fill's link time is taken from the lesser of its bytes and its floor. By bytes alone, waste would excuse slowness. By the
floor alone, a widening could idle its link for a quarter of the time unseen, since it takes only 0.75 of the floor.

Bytes fetched twice could have been counted inside the device, which would have missed whatever the counter did not think of.
`refetch.toml` has no writes, so all its widenings have the same to fetch, and any excess on the wire over an undisturbed one is
the answer, handshakes included.

In `overload.toml` the first figures measured the runner: with it and the nodes on the same 6 cores, the bystanders' median save took 311 ms
and the runner's own timers were up to 184 ms late. With two cores for each node alone, both of them full, it took 76 ms.

## Wrong guesses

- One thread calling `submit` was expected to manage 4,400 writes a second. It made 2,000 to 4,000 on a busy device
  (`baseline.md`). A device that is 16 writes behind now makes them as one batch.
- Reading a device's types in parallel at the end only made threads queue for its lock: 18% of the time went to
  switching between them.
- Light devices first fetched one tree's worth of pages for each head that came without content. In an overload that
  grew without bound, unlike a real device's pending set.
- Links first had no delay while devices were brought into step. A device sizes its fetch window by the quickest answer on
  the connection, so those that never reconnected kept the smallest window. Four tablets widening by 400,000 trees took
  33.7 to 38.9 s; with the delay there from the start they took 11.8 to 11.9 s. The widening times in `baseline.md` are
  from before this. The weakness was the product's too: see `payload-window.md`.
