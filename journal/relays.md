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

The busy space's owners use about three times the mean CPU in `larkspur-tenth.toml`, against a target of two. **That is still missed.**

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
