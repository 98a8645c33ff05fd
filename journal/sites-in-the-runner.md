# Sites and backlogs in the workload runner

## The problem

Every workload gave each tablet a link of its own, and let it bring almost nothing back. Real crews share a depot's uplink and have a shift's photos. A trial with a
packet link showed saves of 7 s and crowds that never got in step, and no benchmark of ours could see either.

## The uplink

| option | outcome |
|---|---|
| The runner's shaper, shared by a site's devices | It has no packets, so no queue that drops and no TCP that reacts. Both are the point. It is kept for the radios |
| netem | The kernel that we test on has none |
| A TCP proxy at the far end of a packet link, to avoid NAT | Not built. The node would write into the proxy's buffer, and its own congestion control would never meet the link |
| **A namespace for each site, and a thread between two TUN devices** | Chosen |

The namespaces have no names, the devices are not persistent, and the NAT rules belong to a process of `nft` that ends with its input. So the kernel clears up after a kill, and no code of ours has to run.
One thing did stay behind: a node that was paused when the runner was killed never read the end of its input. Each node now has a process group of its own, which the kernel wakes once it is an orphan.
Forwarding cannot be tied to a process, so the runner refuses to go on without it, and only `tools/split-run.py` sets it.

A device's socket stays alive in the site's kernel while the device is offline. It would go on acknowledging, and draw bytes over the uplink. The link therefore drops the packets of a silenced port.

An uplink lives in one process. So a split run gives one part all sites between which any device moves. A workload that moves devices at random among all sites is played by one part.

The link against its settings, on a machine whose 32 cores were nearly full:

| what | set to | measured |
|---|---|---|
| 40 datagrams of 1,250 bytes up, at 2 Mbit/s and 30 ms | 230 ms | 230.2 ms |
| the same down, at 10 Mbit/s | 70 ms | 70.2 ms |
| two downloads of 250 kB over one radio of 8 Mbit/s | 500 ms | 504 ms |
| TCP on a full uplink, second by second | 5 and 32 Mbit/s | 4.99 to 5.00, and 32.0 to 32.1 |
| the longest wait in a full queue | 500, 1,000 and 2,000 ms | the same |
| loss, of 1,000 datagrams; of 20,000 in the model alone | 10%; 5% | within 7 to 13%; within 4.5 to 5.5%, which the tests require |

## In step, but for the backlog

The library's `sync` ends only once all earlier writes are saved, so it cannot tell when a tablet has everything but is still uploading photos.

| option | outcome |
|---|---|
| Go by `sync` | Time to step would be the time of the upload |
| A `sync` that leaves some writes out | A change of the product, which 0.10.0 could not be measured with |
| **Read the status every 25 ms** | Chosen. The heads' age must reach past the return, nothing may be pending, and the other writes must be saved. The probes test that claim like any other, and found no false one |

The status cannot tell that the selected types are current before the heads are, so `content_step_ms` is an upper bound for such a tablet. `type_step_ms` is not affected. Nor does the status say
that what it shows is fsynced, so this claim is not tested again after a crash.

## Other choices

- A lag used to count from half a round trip before the author heard of the save. Behind a queue of 2 s that hides up to 2 s of it. At a site it now counts from no later than another device showed the change.
- The end of a cut wakes no device, since a tablet's own link has not changed. A move does.
- Light devices at sites measure their link with the product's estimator. They see only whole messages, so their estimate of the rate rises and never falls. Those that keep a link of their own still
  take it from the workload: a real one has learnt its link by loading a store, and the workloads with slow relays depend on that.
- A light device paces its payloads by marks and echoes, in its own code. In the small shift change it had sent 0.24 MB when it was in step, and a real one 0.87 MB. It has to follow when real uploads change.
- A run that was short of cores does not count, but `pool` only warns of that. Otherwise the manual's example would fail by chance on a busy machine.

## The baseline

These are single runs of a release build of the runner, with the device library as in 0.10.0 and nodes of 0.10.0, all without a box. **The machine was busy:** others kept its cores full for 74 s,
148 s and 75 s of the three runs, so none of them counts. The runner was at most 36 ms late. No promise was broken. thin-depot had its data in memory.

`tools/coming-back.sh ROW` repeats them. `shift-change-small` has 30 of 40 tablets return after 30 s, in a space of 300,000 objects and 900 changes a second, so that the uplink of 20 and 5 Mbit/s can keep them in step at all.

| | thin-depot | shift-change-small | van |
|---|---|---|---|
| time to step: median; longest | 126; 143 s | 15; 48 s | 117; 201 s |
| from the first return until half; 90%; all were in step | 133; 143; 147 s | 22; 41; 56 s | 117; 201; 201 s |
| until 90%, the uplink was busy: down; up | 52%; 87% | 96%; 97% | 98%; 37% |
| the same for the nodes' cores; a saving thread; a disk | 3% (1.1 cores); 25%; none | 2% (0.7 cores); 30%; 21% | 2% (0.6 cores); 17%; 18% |
| backlogs saved: median; last | 95; 125 s | 93; 137 s | |
| bystanders' saves: p99; longest | 2.7; 14.6 s | 3.5; 11.6 s | 0.15; 3.4 s |
| saves of the tablets that stayed, p99 | 3.7 s | 7.1 s | |
| bystanders' content lag, p99 | 65 s | 8.7 s | 14 s |
| saves at p99: in step; catching up | 6.0; 12.8 s | 6.3; 10.2 s | |
| the uplink's mean: down; up | 14.1; 3.3 Mbit/s | 16.9; 3.9 Mbit/s | 1.5; 0.25 Mbit/s |
| packets dropped | 0.5% | 5.9% | 4.6% |

A fluid model gives thin-depot's last tablet 38 s, and its photos 110 s. The photos are near that, and the crowd takes four times as long. The nodes were idle, and so was half of the way down.
The way up was full for as long as there were photos, with its queue at 2 s, and the way down filled only once they were saved. So the tablets waited behind the uploads, probably with their
acknowledgements and their credit. There is no long tail: all were late. In the other two runs the way down was full.

The office counts as a bystander, and makes most of the saves. So read the group that stayed, or `save_ms_by_state`, beside the bystanders' p99.

One thing is not explained. In thin-depot the nodes went on sending to tablets that had left, at their full rate and without an acknowledgement, for about 15 s. The likely cause is a congestion window
that had grown while the spaces were loaded over an uplink with no limit. It adds about 25 MB to that run's `down_bytes`, well before the crowd returns.

## Boxes, and where the time goes

A box is the shipped program inside its site's namespace, set up by the operator's commands. A wiped one is put back to its folder as `site init` left it. Its faults stay in the schedule of a run without boxes, so that the control draws the same nodes and devices.

A tablet reaches the box over loopback, where the kernel would buffer megabytes ahead of the radio. Those sockets get the least buffer at which TCP keeps going, so that a box's choice of whom to serve reaches the air within a few pieces.

Light devices used the operators' client, which gives credit but sends no marks, and paced uploads in code of their own. At full size their photos then took five times as long as real ones. They now run the product's `Path`, `Estimator` and `SiteChoice`,
and the client is gone from them. Only the pauses between dials of a box are copies, since the product's are bound up with its links.

A light device that starts in step has never been sent the members, which list the boxes. An empty cursor for them did not help, since a node takes such a device to be at the end. It pulls that tree once, before play.

| to tell whether a tablet computes | outcome |
|---|---|
| CPU time of the runner's process | All real and light devices share it |
| The library's own thread | Fsyncs, merges and the preparing of batches are on threads that come and go |
| **A mark that threads inherit, and 25 looks a second at their states** | Chosen. The mark is a few nanoseconds of timer slack. A thread that is ready to run counts as computing, so the shares are too high on a full machine |
