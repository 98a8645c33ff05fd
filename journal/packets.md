# The main job over real packets

## The problem

The runner's links delay and pace bytes, but have no packets. Over kernel TCP, with a congestion control like a stock
server's, the same return took nine times its link's time at 1% loss, and twice it after a silent death or a change of address.

`examples/packets` now measures that, with TUN devices between network namespaces. The machine that it was written on lets a namespace default
to reno but not to cubic, so reno stands in for cubic in all figures here. A ratio is the time over the link's own time for the bytes
and their headers: 5.41 s for 13.06 MB before, and 4.79 s after, since the encoding had meanwhile shrunk a return to 11.57 MB. That makes the same
start-up a larger share. "Before" is one run on a busy machine, with 0.6.0's links and restarted nodes. "After" is 54df70c on a quiet one, over five seeds
(`--repeats 5 --side-by-side 17`).

| a return | before | after: median; worst | target |
|---|---:|---:|---:|
| clean | 1.33 | 1.08; 1.08 | 1.10 |
| a queue of 20 ms | 2.20 | 1.08; 1.13 | 1.10 |
| a queue of 1 s | 1.31 | 1.08; 1.08 | 1.10 |
| 1% loss each way | 9.2 | 1.11; 1.17 | 1.15 |
| 20 ms of loss about once a second | 3.1 | 1.11; 1.15 | 1.15 |
| 3% loss | 18.5 | 1.22; 1.30 | 1.25 |
| jitter of 30 ms | 1.48 | 1.16; 1.17 | 1.25 |
| an outage of 2 s, left out | 1.57 | **1.18**; 1.18 | 1.15 |
| a new address, and `wake` | 2.42 | 1.19; 1.20 | 1.25 |
| its node falls silent | 2.09 | 1.28; 1.30 | 1.3 |
| packets of over 1,400 bytes vanish | not in 200 s | 1.20; 1.21 | |
| a photo of 5 MB goes up at 1% loss: with BBR | not run | 1.35; 1.42 | 1.5 |
| the same where the tablet has no choice | 10.0, just before the lanes | 1.87; 1.96 | 2.5 |

Small saves, one every 50 ms, took 0.13 to 0.17 s at the median and 0.29 to 0.35 s at p99, during a return or an upload on the clean and the 1% links.
Each of the returns' figures rests on over 500 saves. The uploads' have 250 and 290, and their longest took 0.37 s. On the busy machine the p99 at 1% was 0.41 to 0.62 s.

## Each change by itself

Each row of the benchmark is moved by one change, so the table above separates them, with these additions.

| change | what it gains |
|---|---|
| BBR on each socket | all of the gain in the rows with loss, a short queue or jitter, and of the photo where the tablet may choose |
| lanes | the photo without a choice, from 10.0 to 1.6 on the busy machine, with all else the same. Six were chosen from reno's 2.4 Mbit/s for each; other numbers were not tried |
| the stall watch | the silent node and the outage. In the simulator a silent node costs a catch-up under 0.8 s, where it cost 4.3 |
| testing connections at a wake | the new address |
| short packets after a stall | a path of 1,400 bytes, from never to 1.2. Half a second of that is finding out |
| a rate that rises by steps | at 20 kbit/s, a head after a stall of 2.5 s, from 49 s to within 2 s of the usual 3 |

## The roofline of a return

TCP, TLS and the subscription take a round trip each, 180 ms. Slow start needs four more to reach 150 kB on the way, and they carry 217 kB,
which is 87 ms of the link: 150 ms lost. Together that is 1.07, and a clean return takes 1.08. Every fresh connection costs the same 330 ms, so

| mishap | finding out | fresh start | floor |
|---|---|---|---|
| outage | 50 ms to the next knock | 330 ms | 1.15 |
| new address | 150 ms | 330 ms | 1.17 |
| silent node | 500 ms | 210 ms, on the connection that stands by | 1.22 |

and the frame that was cut comes twice, 30 ms. So the outage misses its target by 130 ms, and its floor lies at that target. Its timelines show
2.2 s without a byte and then slow start. Waiting for TCP's own retry took 1.57, and nothing else was tried. TCP Fast Open and TLS early data would each save 60 ms. Neither was built: the first makes a
`connect` succeed before the path is known, which defeats the race between addresses, and the second needs tickets shared by the owners.

## Choices

**Ask two nodes, and do not shorten the time-out.** A shorter silence cannot tell a dead node from a link in an outage, or from a node that is
waiting for a barrier, and would make a crowd flap. An echo from the node rules out the last, and one from a second node the first. An echo
comes from the socket's thread, so it had to be tied to the feed's pulse. Otherwise asking would have kept a device on a hung node for ever.

**Fresh dials in an outage.** After 2 s, TCP's next try is up to 2 s away, on the standby connection too. `TCP_RTO_MAX_MS` cannot go
below a second, and only a recent Linux has it. New SYNs every 100 ms need nothing from the system.

**Short packets only after a stall.** Always asking for 1,280 bytes is simpler, and costs every return 0.7%, or 35 ms. `tcp_mtu_probing` on nodes
helps only the way down.

**Lanes carry answers, and nothing else.** Striping the byte stream beneath TLS would make every small save wait for the slowest lane. Here a
lane is an ordinary connection, and a node takes an answer from any connection of the device that it asked. No message was added.

**Idle links are hushed by the device.** Slower beats for all would have made every failover of an idle device slower and its heads older.
Resubscribing with a longer beat would have delayed the first change after a lull. A hush ends with the first real frame, either way.

## What failed

- Limiting the rate's rise to a doubling for each window left a link of 1 Mbit/s and 5 s 8% short. The limit now holds only for as
  many bytes as a stall could have held back.
- That change halved a long history's join. The cause was older: a window of requests counted expected bytes against a rate of real ones, and
  stuck at two requests whenever answers were half full.
- Leaving a node that trickles also left a sound one when the tablet's own link had become thin. Arrivals cannot tell the two apart, so the
  next node is now asked for a burst.
- The first lanes failed each photo over to another node. A fetch kept four chunks in pieces, and took a fifth for a wrong answer.
- A lost lane moved the whole photo to the next node, which took "missing" for a refusal. Its test passed most of the time, since co-owners
  had much of the photo. A node now asks again, a bounded number of times for each lane.
- With restarted nodes, a change of node in the middle of the content brought 3 MB twice. A node remembers how far it had read its
  peers' logs only while it runs, so its cursors have nothing new for them. The benchmark now keeps its nodes running. The cost after a real restart remains.

## An owner that has just rejoined

Tablets on 1 Mbit/s took five times as long as others if they came back to an owner that had been cut off from its peers. A first scenario
did not show it, because its tablet was away for the whole cut. It has to follow another owner meanwhile. Its cursor's position in the
cut-off owner's log then stands still, and that owner sends everything since the cut: 10.8 s against 2.1. The device now notes which positions move, and comes back to an owner
whose position did. Always coming back to the last node would be simpler, but crowds would then pile up on the owners that have not died lately.

A better cure is for that owner to leave out what it has read from the cursor's maker. It would also cover a tablet whose fresh owners are dead,
and was not built. An owner that was cut off only from devices showed no loss in the simulator.
