# What real machines showed

[scale-0.6.0.md](scale-0.6.0.md) has the machines of the earlier runs here, and [docs/reference/scale.md](../docs/reference/scale.md) has today's figures. Relays gave way on real machines, and later so did saving under
overload. Nothing on one machine had shown either: in the simulator, work takes no time and links are not shared.

## Relays, in five rounds

The load is 10,000 tablets on one space of a 30-node cluster, with 5,000 changes/s that start all at once. That is 30 Gbit/s,
and a machine sends 9.

| round | what was seen | cause | change |
|---|---|---|---|
| 1 | No relay took a device. Three owners were at 90% of their core thread, and the space saved about 1,900 changes/s. | Only devices in step counted as load or could be moved, and under overload none is. | Count and move those that are behind. Each owner invites its own third of the nodes first. |
| 2 | Relays came and went. Owners sent up to 8.7 Gbit/s and lost their peers. Save p99 was 38 s. | On a full link a relay's stream is one TCP flow among 3,000. It got 2 to 8 Mbit/s, needed about 16, and went stale. | Relay streams and verdicts go first, in a wider window. An owner that sheds load brakes at twice its limit. |
| 3 | The brake held and saves kept up, but almost nobody moved. | Selected content took the whole allowance, so the cursors of skipped types stood still, before the point where a relay's copy began. | A relay's copy starts some way back, at an entry of each type. |
| 4 (5b63ce7) | Two owners shed their load within 10 s. The third kept 1,300 lagging tablets for 75 s. | Those were further back than the fixed 12 MB, or their content had begun to trail, which rules out a move. | The copy starts where seven devices in eight are. Content does not trail under the brake. A silent relay rests 5 s, not 20. |
| 5 (1338c9a) | All 40,000 devices of Larkspur were in step 10 s after the start, and the owners recovered from the loss of one of them. | | |

Rounds 2 to 4 used `hot-30.toml`. At 5b63ce7 it broke no promise, with save p99 at 3.7 s and the slowest returning tablet at 39 s.

Wrong guesses: round 1's diagnosis, that the core thread was the limit, was half of it, and giving relays priority inside
the node did nothing for the queue on the link. In round 3 the backlog was first cut at a plain log offset, which put it
ahead of the cursor of any type that rarely changes.

## A new map under a hot space

Both full Larkspur runs collapsed when the map with the added node came into force, and stayed so until after play. At 5b63ce7 that
broke a promise: digests agreed 62.4 s after the last write, and 151 s after play. With round 5 no promise was broken, but only because the 60 s count from the last
save: digests agreed 192 s after play.

Round 5 was meant to cure this, on the guess that the devices were too far behind. It did not. The second run showed all the
relays up and receiving their streams, with few or no devices, while about 4,000 devices were between connections. The
cause, from reading the code:

- Each stage of a map change drops the relays, so all the devices fall back on the owners. They recovered from the first stage in 10 s.
- A node that gives up spaces under a new map also renews its boot id. An owner understands cursors from its earlier boots, but a relay knew only the
  current one (`Mirror::locate`), and sent a device back if any of its cursors was older.
- The overloaded owner never reaches the skipped types, so those cursors stay old, and it hands the same devices over again.

The brake made it worse, since it holds the owners to less than half of what they could send. In 644a808 a relay takes cursors from its
owner's earlier boots. `hot-grow.toml` tries that at a quarter of the size, with both builds running at once on separate machines:

| build | stub lag p99 | save p99 | digests agreed after play |
|---|---|---|---|
| from the time of 5b63ce7 | 86.5 s | 34.6 s | 45.5 s |
| d54cda7 | 3.9 s | 98 ms | 1.3 s |

The older build also lacks round 5, so this does not separate the two changes; the full run had shown round 5 alone not to be enough.
`crates/sim/tests/relays.rs` now has a scenario for 644a808 and one for round 5, and each fails with its fix taken out. The brake
stands in for a full link there. They show devices stuck on their owners beside empty relays, not a miss of the 60 s itself.

## Larkspur again, on smaller machines

At ab2cce7, with relays that follow the load and outlast a lost link, and 4 cores for a node in place of 8. The start and the first
stage of the change of map went better than before, and so did most of the first crowd. The space collapsed all the
same, at 187 s, in the middle of the copy, and this time the 60 s promise was broken: digests agreed 100 s after the last write.

What was measured:

- The owner that had been killed came back to no devices, so two owners carried them all. Their core threads were 80 to 90% busy, and
  100% once they also read their logs for the new node. One of the two machines lost 0.4 of a core to other tenants throughout.
- At 187 s saving stalled, and by 192 s the relays had given all their devices back.
- For the next 50 s each owner had up to 6,000 subscriptions, nearly all catching up, and a full core thread, and sent almost nothing. The
  owners lost their links to other nodes several times. Sending resumed once the writes stopped.
- The wiped owner took in 8.1M changes in 140 s, and the change of map waited for it.

There is no profile of the collapse. From the code: a relay gives up after 3 s without a beat, an owner stops beating when it has
passed no barrier for 5 s, and `Feed::tick` went through every session that waits for a barrier, in nearly every turn. With thousands
waiting, little of the thread is left for the peers whose answers they wait for. What stalled the saves in the first place is not known.

34a9983 looked at a crowd less often the larger it was, which took the looks in 250 turns from 1,250,000 to at most 15,000.
That was not the cause, which [core-thread.md](core-thread.md) has. A first attempt to bring the collapse about on one machine failed: three nodes, 5,000 changes/s, 7,000
devices on an idle space, one node dead and another frozen for 6 s. Saving had caught up about 5 s after the thaw, with the change or without.

The report names all 2,000 spaces as late. That is the runner's doing, which reads no node's digests until the change of map is
complete. For the busy space it is real.

Pacing the copy's reading ([changing-the-map.md](changing-the-map.md)) had been thought enough, after a rehearsal on six nodes.
It still raised the mean core thread from 52 to 65% busy, and these owners had no such room. It should yield to all other work instead.

## Slow owners, before refills were copies

`hot-owners.toml` at dc194a1, on one 32-core machine, once as it is and once with each owner's core thread held to a quarter of a processor,
which is about what the virtual machines of the time gave. The collapse was gone. What was left was the wiped owner, which replayed the whole history.

| | whole cores | a quarter |
|---|---|---|
| longest save when an owner dies; when a node is added | 0.5; 0.3 s | 1.1; 13.8 s |
| slowest real tablet to get in step; slowest light one | 10.0; 52 s | 10.6; 56 s |
| digests agree after the last write | 21 s | 90 s, and 150 s at 1880ab6 |

The saves of 13.8 s were all of the one device that writes most, and their cause was not found. The last row led to [copying](copying.md).

## Larkspur in full

At e926db3, after serving had left the saving thread. [scale-0.6.0.md](scale-0.6.0.md#larkspur) has the figures. The run before, of 240 s with half the real tablets on the busy space, had crowds of up to 19.8 s and saves of up
to 7.5 s, and its wiped owner served the busy space 92 s after the last write. The two do not compare well: that run had 26 fleet machines that received all they could, and
wiped an owner of the busy space. Seeds 1 and 2 wiped other nodes.

**The first crowds are near their links' time, and the later ones are not.** The first guess was the change of map at 276 s, and the second the widening. It goes with the age of the relays instead.
These are the most streams that were catching up at once on each owner, in seed 1. Node 13 was dead from 94 to 134 s, so its relays are younger.

| crowd at | node 14 | node 28 | node 13 | age of node 13's relays |
|---|---|---|---|---|
| 190 s | 115 | 52 | 5 | 55 s |
| 290 s | 286 | 375 | 4 | 155 s |
| 390 s | 311 | 422 | 299 | 255 s |
| 490 s | 319 | 54 | 312 | 355 s |

At 490 s a single relay took 325 tablets. It was the wiped node, and had begun again less than a minute before.
The explanation below was written down before seed 2 reached its third crowd, which then went the same way: 352 and 375 on the owners with old relays and 9 on the other, and at least 251 on each at 390 s.

The cause, from the code and arithmetic, with no experiment: a relay has no store, so its history holds whole changes, about 3.1 MB a second here. That fills the 512 MB in about 170 s.
`fit` in `feed/src/space.rs` then shrinks the largest history, which is that of the type with half the writes. It is left about 50 s at 290 s, while quiet types keep everything. A tablet that was
away for 60 s falls short in that one type, and is sent back to the owner, where it stays for 15 s at least. Trimming a space's types to the same age would keep about 165 s of each. That change was made after these runs, with a unit test,
and has not been measured on machines. A run of 240 s could not have shown the fault.

Also seen, and left:

- When an owner dies, its nine relays stand idle, since each of the others may invite only a third of the nodes. The other 18 carried half as much again, the busiest with a full serving thread.
  The longest lags, 10.9 and 20.3 s, came then.
- In the crowd at 190 s, with all relays young, single tablets still took 15 to 19 s. The serving thread of one or two owners was full. There is no profile of that.
- Every real tablet that took over 38 s was widening at the time. Light tablets' records were not examined for this.
- These machines of 4 cores seem full at about 3.1 by their own count: measured from outside, an owner was then at 99%. A relay's profile in a crowd had 45% in the node, 26% in the tunnel and its driver, and 27% idle.
- 200 real tablets took up to 228 s to join the busy space before play, with the owners' processors full. Half of one owner's time was on its `instep-peers` threads.
- Five minutes of checking run mostly on one thread.

**The rehearsal** had the whole busy space with a thirtieth of the fleet, on three machines. It failed its check: one of twelve readers that shared a slow tunnel took the node for silent, and
left a type unread on one owner. The reader now dials again, as a device would, and says so. Neither large run needed that. Loading took 5.5 minutes, which nobody could have told beforehand, so parts can now take their start time from a file.

## Writers that offer too much

`machines/saves.toml` offers about five times what three nodes can save. Its first run, at 9d0c36b, saved over 100,000 changes/s for a few seconds and then 33,000 for
200 s. One node's counters showed why: it was offered 209,000 changes a second and turned 180,000 of them away. Once its room for waiting offers is full it
answers `Unavailable`, and each writer then took its whole window to the next owner.

It also broke promises, with no fault at all. Devices refused 450,000 of their own writes as following a lost change, and so hid them for a while. By the code, a late
`ParentMissing` counted against a tree even if the parent had been saved through another owner since, and no save reset the count. All were saved in the end. 0.5.0
had the same flaw: it refused 280,000, and about 50,000 of those were never saved.

| version | changes saved a second | verdict |
|---|---|---|
| 0.5.0 | 60,000 | writes refused and left unsaved |
| 9d0c36b | 35,000 | writes refused, heads moved backwards |
| f56acb4: a writer narrows its window, and only its current offer counts against a tree | 73,000 | no violation |

## The machines' network

The main job was first run with six machines for the tablets, and `aged.toml` with three. Every one of them then received a flat 1.7 to 2.3 Gbit/s, which is also all
that plain TCP could bring in. With ten, the limit moved to what the two surviving nodes could send, and the slowest tablets took 14 to 31 s, against 11. The
likely reason is that flows share a full link unevenly: so did the plain TCP flows of a test, by up to nine to one between receivers. Measure both limits before choosing the machines.

Six more nodes, as relays, shortened the longest save from 4 s to 1 s but not the waits. A new relay took 3 to 7 s to fill before it sent anything. In the second crowd
a relay that was left from the first sent only 1.6 Gbit/s for 20 s, while others were idle; why is not known.

`faults.toml` also ran whole on single 8-core machines, which it fills. Stalls then reached 5 s. In three of 21 starts a node could not listen, since those machines give outgoing
connections ports from 16,384 up and the runner chose its nodes' ports from the same range. One run never began, one was stopped, and seed 17 failed its check with `replica_failed`. The runner now
chooses lower ports. The other runs broke no promise.

## A check that was wrong

The first fault run reported `moved_backwards`: a device showed a head at 35.869 s, lost power, and came back with its parent.
A crash may take a device back to its last fsync, and the checker allows for that. But it dated the crash by the part's last
sign of life, 35.5 s, which was before the sighting. It now dates the crash no earlier than the device's last sighting, and a test shows
that a step back after the restart is still caught. That record was not checked again, since the format had changed meanwhile. The two
later runs, each with two such power cuts, used the corrected check.

The same mistake had a second form. A run at 12ad178 reported a change as fsynced and never saved, although every replica ended with
it. It was written at 210.97 s, the power cut took the news of its save, and the crash was dated 210.7 s. A crash is now also dated
no earlier than the device's last write. The same records then passed, and so did a new run.

Two runs each have content lags of minutes that stand alone: 311 s for a change reported saved a second after a part restarted,
and 458 s for one in the first second of play. Both mean that a device was never seen to show a change that it did hold at the end. The runner
records nothing before its own part begins play, and loses its last block in a power cut, which would explain both. That was not confirmed.

## Other limits that were met

- **Many joins at once.** Listing a 3M-object index keeps an owner's core thread full, and about 40% of that is hashing roots to check
  their ids. 100 tablets joined in 110 s. With 200 the load did not finish in the 190 s allowed, so the runs use 100.
- **Refilling an owner of the busy space** took 114 s for 8.1M changes, under overload, with its core thread full.
- **`malloc`** was 11 to 14% of an overloaded owner's core thread. Another allocator was not tried.

## Larkspur with 0.7.0

[slow-returns.md](slow-returns.md) has the two runs that shaped the pool of relays, and those after them.

## Capacity

Capacity had been inferred from a thread's busy share, as 73% at 30 nodes. Driven to saturation on one-core nodes it is 72% at 10 and 40% at 30. [scale-before-0.9.0.md](scale-before-0.9.0.md#capacity) has the method.

- The first try offered each node 15,000 changes a second beside 600 light tablets. It saved about 2,000, and had not settled 165 s after play. A part then took its swamped node's silence for the end of the run, which may be why.
- A node sent 10,000 to 13,000 TCP segments a second at every size, while its changes fell. At 30 nodes the tunnel had 30% of the profile's samples, against 19% at 3, and the node had twice as many device connections. The rest of the profile is flat, and led by the devices' threads.
- The fleet's machines were 86 to 91% busy while writing. The nodes were the limit all the same: they stayed full once the writers only drained, and the ratios were then 61% and 35%.
- Nothing was tried against it. Bounding a node's peers, by owner triples in the map, is the next step.

**100 one-core nodes never became ready,** with no space yet. The runner set that off, since its 138 parts each asked every node for its status five times a second. But it stayed so for 30 s with all of them stopped. The saving thread
took all the processor that it could get, mostly in walks of ordered maps. Each node lost one to three peers a second, and logged its whole table of pledges, 18 KB, at each change. The likely cause is that every lost peer makes a node review all its 4,851 pairs, which makes it lose more.

## Faults from outside, with 0.7.0

The first run failed: a rewound node refused to start, since its checkpoint failed its checksum. The runner had copied that disk without an fsync, and power had been cut since. It now syncs the copy. The second run, with a `sync` before play in place of that change, broke no promise.

A slow disk on one node now held a save up for 7.1 s in the first run and 14.7 s in the second, where an earlier version took 2.8 s. The cause is not known.
