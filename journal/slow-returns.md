# Why returns were slow in Larkspur

**Problem.** With 0.6.0, half of a crowd was in step after 6 to 9 s and the slowest took a minute. The report could not say whether those tablets were widening, which node
served them, or whether the fleet's own machines were full. Three earlier explanations had come from reading the code.

## What the runner now records

| option | |
|---|---|
| events from the device library | not built: light devices have none, and the library's view ends at its socket |
| the nodes' logs, for each connection | not built: a starved node logs late, and says nothing of a dial that it never answered |
| a trace in the shaper, which real and light devices share | kept. It costs a device in step one atomic load for each piece. It cannot see inside TLS, so only light devices name their redirects |

A part also records its machine's busy share, with stolen time counted as busy. [docs/internals/workloads.md](../docs/internals/workloads.md#why-a-wait-was-long) has the keys.

## One run of 0.6.0's feed

`larkspur-json.toml` on 31 nodes of 4 cores and 80 machines for the fleet. Loading took 11 minutes, so play was cut at 204 s. It has the crowds at 90 and 190 s, and no widening, added
node or wipe. The replicas were not read, so it checked no promise. The crowds' medians were 9.1 and 6.4 s.

**The fleet's machines were not the cause.** They were 60% busy at the median. On the six healthiest relays, light tablets took 6.10 to 6.21 s at the median, whether their machine was under 50% busy or over 80%.

| cause | evidence |
|---|---|
| a sick relay keeps its tablets, and is sent more | 75 of the 78 returns of over 60 s in the first crowd went through one relay, whose host took 2.3 of its 4 cores. It sent 0.05 to 0.5 Gbit/s for 90 s. Bytes still trickled, so no tablet left |
| equal shares on unequal machines | relays with the same load gave medians of 6.0 to 7.0 s where the serving thread was under 70% busy, and 7.6 to 12 s where it was over 90% |
| an owner's death moves tablets twice | 415 of 980 light tablets were redirected, and took 10.5 s at the median against 7.1. A redirect at a full owner took 1.35 s, and the new relay 1.7 s more to start |
| a slow owner starves its relays | one owner's serving thread was full throughout, with 550 subscriptions. Its nine relays sent 0.51 Gbit/s where the others sent 0.95 |
| the best case | 5.87 s: 5.50 for 13.7 MB, 0.14 for the dial, and the rest between the handshake and the first of the feed |

A thread that the node's metric calls fully busy got 0.3 to 0.45 of a core, and the machines were full at about 3.1 of their 4 cores. The tunnel took 0.8 of those. On a full
machine TCP's own round trip through it rose from 14 ms to between 60 and 130.

| plain TCP from a 4-core machine, 31 at once | rate | the machine's cores |
|---|---|---|
| 16 flows at full speed | 1.4 to 9.8 Gbit/s, median 4.2 | about 1.5 |
| 320 flows of 17 KB, 17 times a second, as for tablets in step | 0.74 Gbit/s | 0.64 to 1.58, median 0.85 |

[relay-pool.md](relay-pool.md) has what was built on this.

## The first run with the pool, the ring and codebooks

At 92008f2, on 72 machines for the fleet.

| crowd | median, p90, p99 | what was slow |
|---|---|---|
| at 90 s, with an owner killed | 5.3, 6.2, 19.8 s | 4 fleet machines were full, since their hosts took up to half their processors: all waits of over 17 s. Of the other 93 over 6 s, 80 were on four hot relays that passed no return on |
| at 190 s | 5.2, 6.0, 8.0 s | three of the same relays |
| from 290 s on | never in step | the change of map |

A crowd added 0.5 of a core to a relay's jobs, and 0.2 to its sockets and serving thread together.

**The busy space collapsed when the new map came into force, and broke the 60 s promise.** The relays stopped sending at the second and third stage, which came a second apart. Three seconds later 9,000 tablets were on the owners,
whose serving threads then made 4 to 30 turns a second and never restarted the pool. The record showed no wrong answer, but the replicas were not read. `machines/larkspur-map.toml` plays that moment in 75 s. With the fix, no relay stopped there, nor when all three owners were killed for 2 s.

The collapse also showed what the small spaces cost by themselves: with no relay working, a node still used 0.7 to 1.2 cores. So they are nearly all of the 33 cores between crowds, and no work on the feed could have halved that.

**Wrong guess:** that full fleet machines could be found and left out beforehand. Time stolen in a test of 5 s did not predict time stolen in play.

## Two whole runs

At e011028, hot relays pass arrivals on and shed catch-ups. [scale-0.7.0.md](scale-0.7.0.md) has the figures: medians of 5.1 to 5.4 s, and p99s of 7.2 to 18.9 s against a target of 6. The roofline is 5.0 s, which is 4.8 for the bytes and the rest for the dial.

- In the first crowds the slow returns sat on about five relays a run, whose serving threads were 60 to 80% busy and whose hosts took up to 1.2 cores. Those examined were moved after 3 to 9 s, some to another hot relay, and some three or four times.
- **A refilled owner can send a returning tablet ten times its bytes.** Three returns that were examined got 125 MB at their link's full rate, each from the owner that had been wiped, once it was whole. That is about all of the run's changes, so it probably could not place their cursors. This was not fixed. In seed 6 such a tablet returned just before the end, and digests agreed only 54 s after play.
- The longest save and the wiped owner's digests are worse than with 0.6.0: 3.9 and 4.8 s against 3.0, and 14.5 and 13.1 s against 9.4. Each 0.6.0 figure is of one run on other machines. Neither was looked into.

## One return in a hundred

In the main job about one return in a hundred had taken a second longer. **The root was not found.** A small copy of the job, on one 8-core machine with a node killed in each of 12 crowds, gave 1,200 returns with a median of 1.9 s, and none more than 0.9 s above that. The
slowest had either met a full machine just after the kill, or changed node late in their catch-up. Those that changed node received up to 0.3 MB more at the median, and 0.5 MB at most, on 1.1 MB. That is 0.7 s of their link, and the place to look next.

## The runner's own changes

None of these is a gain of the product.

| change | effect |
|---|---|
| light devices use the devices' rule for stalls, race slow dials, and try every relay of a redirect | they no longer wait 22 s for a silent node. They also dial a spare connection where a real one would, which is a little more work for the nodes |
| a part watches its devices from 2 s before play | a change that a part with a faster clock saved at once was never seen, and counted as a lag of minutes |
| a few parts join the busy space, and the others copy their stores | 200 joins took 8 minutes, because an owner lists about 30 MB/s on these machines. This takes 2.5 |
| light devices' threads go ahead of real devices on a machine without nodes | meant for the full machines above; not measured by itself |
| the checker spreads the busy space's devices over all cores | merging 3.5 GB of records takes 3 minutes, from about 6 |
| the parts of a large run ask the nodes at most 40 times a second, together | 700 handshakes a second had swamped one-core nodes |
| a part keeps its nodes up while they do not answer | it took their silence under overload for the absence of devices |

**Not made cheaper: the devices themselves.** On a fleet machine between crowds, the real devices' library took 0.97 of a core, light devices 0.33, the real devices' links 0.12, and the rest of the runner about 0.15.
Light devices' profile is flat. In a crowd on one machine, the largest single cost of their threads was the kernel's clearing of fresh pages, and keeping freed memory did not lower it.
