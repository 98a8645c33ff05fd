# Serving a hot space from more than three nodes

**Problem.** 10,000 tablets on a space with 5,000 changes a second need 30 Gbit/s, which three owners cannot send. Other
nodes have to take devices, without voting and without an operator.

## Options

**A follower** holds a whole copy of the space, shipped like an owner's log, and serves it with the ordinary feed. It answers
pulls and comparisons itself. The prototype is 05dc38f, switched on by `INSTEP_FOLLOWERS`; the next commit takes it out.

**A relay** (kept) holds only a copy of one owner's recent history, in memory, and serves it with the owner's positions.

Both played `workloads/fan-out.toml` once, from the same build, on a 32-core machine that had other work: six nodes, 300,000
objects, 2,000 changes/s and 300 tablets for 70 s. Each owner had one helper, which took two thirds of its tablets. Neither
run broke a promise.

| | follower | relay |
|---|---|---|
| first devices taken, after writes began | 5.3 s | 2.2 to 2.7 s |
| a helper's CPU over the run | 25 to 26 s | 5.8 to 6.5 s |
| the three owners' CPU together | 136 s | 118 s |
| a helper's peak memory | 517 to 553 MB | 138 to 165 MB |
| a helper's disk | 451 MB | 33 KB |
| comparisons caused by handing over | 0 | 0 |
| bytes while in step, the move included | 1.22× floor | 1.22× floor |
| a tablet back after 15 s: time, bytes | 1.1 s, 0.95× floor | 1.2 s, 0.95× floor |
| content lag p50, p99 | 68, 124 ms | 89, 175 ms |

The follower wins on lag, since changes gather for a flush once and not twice. It loses on all that a node pays, and its start
and its disk grow with the space: the headline space is ten times this one, and an append-only log never gives the room back.
The prototype was treated kindly. Its copy was not paced, it was never let go, and its barrier asked one owner only.

The estimate made before it was built was wrong in one point: that each device handed to a follower would have to compare. The
marks that a node keeps for making cuts can be read backwards, which turns the owner's cursor into the follower's.

The starting design has a relay cache the owner's frames. Frames here are made for each cursor, so what is copied is the
history from which they are made, entry for entry. The relay then runs the same session code as an owner. Its
subscription is a session like a device's, carried over the nodes' own link.

## When to hand devices on

At first an owner took relays only past a fixed 2 Gbit/s for one space. In `larkspur-tenth.toml` the busy space stays far below
that, and its owners used 4.8 times the mean CPU. In Larkspur itself they ran near the limit, with no room for a crowd.

The feed has no clock to measure CPU with, so load is bytes sent. What matters is how a node compares with others: an owner
sends its own total ahead of an invitation, and a node that is not at least twice as idle declines. So equally busy nodes do
not relay for each other. The figure travels in a message that existed, which an older node ignores. A floor of 10 Mbit/s and 32
devices for each node keeps small spaces from paying a relay's lag.

Devices used to be handed over once a second, half the gap at a time. They now go within 100 ms of arriving, so a crowd or a
dead owner's devices pass straight through. That could bounce a device for ever between an owner and a relay that cannot serve
it, so one that comes back stays for 15 s.

## An owner that has been down

Each owner takes at most a third of the free nodes, and devices on relays used never to go home. An owner that had been down came
back to few devices, while the other two kept theirs on two thirds of the nodes.

| option | |
|---|---|
| owners take more relays | not built: the third would have no help when it needed some |
| owners tell each other their counts, and send the excess over | not built: it would move older devices too, but through two nodes each, and needs damping |
| a device remembers which owner handed it on, and goes home from that owner's relay as it does from the owner | kept |

The device looks for its first choice every 30 to 120 s, only once it has caught up, and dials before it lets go. It is then home,
so it cannot bounce. No message changes, and a cluster of three has no relays. In the scenario, the owner and its relays get back all 10 of their
devices with no comparison; before, they got 4. An owner that answers but is still refilling turns the device away, which costs it a
reconnection each time.

## The busiest node, at a tenth of Larkspur

The busy space's owners use about three times the mean CPU in `larkspur-tenth.toml`, against a target of two. That was so up to 0.4.0;
[Saving with one co-owner](#saving-with-one-co-owner) has what was done about it.

An owner took 0.54 cores and a middling node 0.16. Half of that was in the peers' threads and disk jobs, a third in the core thread and the rest
in the devices' threads; 52% was in the kernel. For 540 changes a second it made 2,250 turns and 390 fsyncs, and its threads were woken
7,600 times. Making frames for devices and relays was under 3%, and checking signatures 3.5%. So the cost is that of rounds, which at this rate
carry fewer than two changes each, and fewer rounds mean slower saves.

The options below ran side by side with the code before them, on cut-down copies of that workload, at load averages of 50 to 160. Where the two
busiest writers land also differs from run to run, so only the first one's mean, with three pairs, is clear of the noise.

| tried | the three owners' CPU together | the mean | |
|---|---|---|---|
| a core that sleeps more than it works writes a step's few short frames itself (b5f480e) | -1, -5, -7% | -8, -7, -9% | dropped: it adds a quarter to the core thread, and does little for owners |
| one thread for all peers | -13% | -15% | dropped: the median save was a third slower |
| a gap of 8 ms between rounds, not 4 | -7% | -5% | dropped: it adds up to 4 ms to a save |
| pinging one co-owner, with no fallback | -9% | -3% | dropped: a save would wait for a slow peer |
| a relay acknowledges its stream with the beat, or after 128 KiB, and not frame by frame | +1% | -3% | kept: it can only send less |

**That workload is not a tenth of the writes.** Only the 234 depots with a real writer are written to, which makes 292 changes a second, so the
busy space has 63% of all. In Larkspur it has 5,000 of 13,797, or 36%. `larkspur-tenth-writes.toml` triples the depots' rate to restore that
share, and was written before it was run. Neither file can keep the share of serving, which is devices times changes and so falls to a hundredth.

**A full machine flatters the ratio.** Late turns carry more changes each, which helps the owners most. The runner's own lateness shows when that is so.
Each row is one run, on a 32-core machine with other work.

| workload | code | load average, median | busiest, mean CPU | ratio | in the half minutes when the runner was under 6 ms late |
|---|---|---|---|---|---|
| `larkspur-tenth.toml` | 3488bcb | about 70 | 164, 57 s | 2.89 | 2.8 to 3.0 |
| | 37e240f | 64 | 143, 53 s | 2.67 | 2.7 to 2.8 |
| `larkspur-tenth-writes.toml` | 3488bcb | 222 | 81, 45 s | 1.78 | 2.4 |
| | 3488bcb | 274 | 106, 64 s | 1.65 | 2.2 |
| | ae2a664, before its rebase | 138 | 106, 58 s | 1.82 | 2.2 |
| | 37e240f | 144 | 105, 57 s | 1.84 | 2.3 |
| | 37e240f | 69 | | 1.99 | 2.2 to 2.4 |

The first two rows show no gain that chance could not explain. The ratios under 2 are from a full machine and do not meet the target; with room,
that file gives 2.2 to 2.4.

## Saving with one co-owner

One small write took 16 frames between the three owners: two each of `Ping`, `Pong`, `Ship` and `Ack`, and then four more of `Ship` and `Ack`, by which
the co-owners pass it on and learn that it is saved. It also took three fsyncs. A frame wakes three threads: the sender's link, the receiver's link and its core.
Nothing in the profile stands out, so only having fewer of those helps. A cut that helps every node alike would leave the ratio where it was.

| option | |
|---|---|
| ping and ship to one co-owner, and to the other every 20 ms or when the first is overdue | kept, for streams |
| the same as soon as two offers overlap | dropped: a burst reached the third owner later for no gain, and with six nodes each change was shipped 3.2 times, where a test allows 3 |
| no timer for the fall-back, which is then the lazy `Ship` | not built: a hiccup would cost 20 ms |
| overdue after twice the *mean* time | replaced: on a full machine the long waits raise the mean, and the p99 of local saves was 76 ms against 48. A sample now counts for little more than one and a half times the usual |
| everything that no save depends on waits 25 ms | dropped: the spare owner waits twice before it shows a change. The empty `Ship` to the change's sender keeps its 10 ms, or goes with a `Pong` |
| an owner takes a change as saved once its sender says that it has fsynced it | not built: it would spare that `Ship` and its `Ack`, but it changes what a frontier proves |
| a gap of 8 ms in every stream | narrowed: at 5,000 changes/s it added 4 ms to a save, where rounds are full enough |
| a gap of 8 ms in thin streams | kept |
| an offer does not wake a core that is waiting for its next round | kept |
| putting off the fsync of what nobody waits for | not built: a follower cannot tell that without a new message, and lazy `Ship`s come at most 50 times a second |
| an owner hands all its readers to relays | not built: it already keeps a tenth of a relay's share, and making frames was under 3% |

No message changes, so older nodes need not know. The rows below are drafts of the final code, on eight cores of a machine with other work. Counts are for each second.
Where the two main writers land differs from run to run, so only rows with like saves compare.

Three nodes, `targets/steady.toml` cut to 500 changes/s and 43 devices, at a load average of about 45:

| code | the writers' owner: saves, turns, fsyncs, wake-ups | its CPU | each other owner's | a tablet's save, p99 | content lag, p99 |
|---|---|---|---|---|---|
| 0.4.0 | 465, 1,730, 265, 5,000 | 0.36 | 0.19 | 70 ms | 100 ms |
| one co-owner, gap of 4 ms | 469, 1,360, 260, 4,500 | 0.27 | 0.12 | 69 ms | 102 ms |
| and a gap of 8 ms | 458, 960, 179, 3,000 | 0.22 | 0.13 | 71 ms | 102 ms |

Fifteen nodes, `larkspur-tenth.toml` cut to 500 spaces, a third of the depots' devices and no faults:

| code | load average | the busiest node: saves, turns, fsyncs, wake-ups | its CPU | the three owners' | the mean | ratio |
|---|---|---|---|---|---|---|
| 0.4.0 | 102 | 261, 1,940, 393, 5,900 | 0.39 | 1.09 | 0.173 | 2.28 |
| 0.4.0 | 173 | 257, 1,360, 329, 6,100 | 0.34 | 0.91 | 0.166 | 2.02 |
| one co-owner, gap of 4 ms | 53 | 256, 1,510, 331, 5,800 | 0.31 | 0.83 | 0.148 | 2.08 |
| and a gap of 8 ms | 168 | 252, 890, 205, 4,100 | 0.26 | 0.70 | 0.148 | 1.75 |
| the same, with both writers on one owner | 55 | 468, 1,020, 174, 4,400 | 0.27 | 0.67 | 0.141 | 1.90 |

**The target is still missed.** The whole of `larkspur-tenth.toml` ran once with the final code, on all cores, at load averages of 90 to 180. It broke no promise. Both main writers
landed on one owner, which is the worst case. Over the run the ratio was 2.32, with 124 s against a mean of 53. Before the first kill it was 2.47: that owner took 0.47 cores and the
other two 0.34 and 0.31, against a mean of 0.19. For 476 saves a second it made 1,490 turns and 223 fsyncs, and was woken 4,500 times. 0.4.0 was not run beside it, and a
full machine flatters the ratio. The device threads, which check each offer's signature, now take over a quarter of that owner. Spreading one busy writer's offers over the owners is untried.

At full speed, `saving -- 1200000 128 4` on eight shared cores gave 75,000 saves/s against 69,000, and shipped 3% more bytes. The uncut `targets/steady.toml` overloaded those cores, at a
load average of 250: a tablet's p99 was 286 ms with a draft and 167 with 0.4.0. With 43 devices, three pairs in turn gave 91 to 97 ms against 90 to 92, before dense streams got their 4 ms gap back.
Neither was repeated on a quiet machine.

**The price** is latency. In the first table a writer beside the nodes went from a median of 4.2 ms to 5.8, and from a p99 of 9.5 to 12.4. In the second, on the full machine, the
busy space's tablets had a p99 of 143 ms against 109, before the fall-back was made less patient.

## Keeping relays through a change of map

Each stage closes every link between nodes. A relay now keeps its devices for a second, the owner calls it back, and it
subscribes again from the end of its copy. Two things make that safe:

- The owner agrees only if the copy was made from the history that it still has in memory. One that is built again does not say
  which older entries it supersedes, and the relay would send heads that go backwards.
- Notes are dropped while there is no link, so a stream may lose its beginning. A relay ignores a stream until it has seen
  `Started`, and takes a new channel for each link.

The price is that a dead owner's relays give their devices up a second later.

## What a relay cannot do

- **Compare.** An answer has to describe the same instant as the feed before it, and the relay's feed to the device may
  have moved on by the time that the owner's answer comes. The device is sent to the owner.
- **Pass on content that is ahead of its own history.** The owner therefore takes the type's feed to its end before each
  answer to a relay.
- **Take writes.** Devices offer those to an owner, on a second connection.

## Wrong guesses

- The first owner to get hot took every free node. Each now takes at most a third of them, and starts with its own third.
- Load was measured on devices that were in step, and only those were handed over, since catching up passes by itself.
  Under real overload nobody is in step, so the space looked cool and no relay ever started. The simulator could not
  show that: work takes no time there.
- A device with open requests was never moved. Under the brake its pulls are never all answered, so it stayed for good. A
  scenario written for another fault showed that.
- Holding the brake while new relays read their backlogs, so that the load would not seem to vanish, starved the devices for
  20 s in a scenario with slow links. It was taken out again.
- Offset 0 stood for "place unknown", and a space's first membership change can be at offset 0. No relay could start
  there, and the random seeds passed all the same, because giving up is safe. Only a test that asserts that devices *are*
  on relays found it.
