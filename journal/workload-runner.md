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
