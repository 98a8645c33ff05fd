# Larkspur and a returning shift, at full size

## What only many machines can answer

One machine of 32 cores plays a tenth of Larkspur. The whole of it sends 20 to 40 Gbit/s and takes about 150 cores for its devices alone.

1. With 0.7.0 a crowd's p99 was 7 to 19 s, because small spaces filled the relays' machines. Ticks have halved that cost on one machine.
   Does that leave 30 uneven machines of 4 cores the room for a crowd, beside 9,000 tablets in step and through an owner's death, a change of map and a wipe? If not, what fills them now?
2. Can 20 nodes bring 10,000 tablets back from a million missed changes at their links' speed, while a zone is down? Relays then fetch stored runs from two owners, which a tenth of the crowd on six nodes does not strain.

The smallest cluster for the first is that of 0.7.0: 31 machines for nodes and 78 for devices, of which some were full in each crowd.

Each first run found a fault, and each fix left one question that needs the same machines again.

3. Relays no longer change owner every 30 s. Do two owners then keep up with 18 relays to the end of the shift?
4. Devices are now handed to the idlest relay. Does that shorten a crowd's tail where a fifth of the relays are weak? The one earlier try of this kind had gained nothing.

The second run of Larkspur gets 120 machines for devices. With 78, a fifth of the returns were on machines that were over 80% busy, and those set the tail.

5. Can 10,000 tablets each widen by 400,000 trees while the space takes 5,000 changes a second? One machine has played that at 200 only. At the full rate the tablets in step alone take 20 Gbit/s,
   pages go stale between two edges, and 27 relays fetch them from three owners. `machines/full-widening.toml` packs the hour into ten minutes, on 30 machines for nodes and 40 for devices.
6. Question 4 is still open, since its run checked no promise. Does Larkspur keep every promise on today's code, and are its crowds within 6 s, once status queries no longer hold up saving and the devices' machines have room?
   The long tail of its widenings, and the silence in its last crowd, have not shown on one machine.
7. Relays that are past their limit now hand on devices in step first. Does that bring the shift's last 100 s within 30 s? A tenth of the shift never fills a relay's limit.
8. The run for question 6 collapsed once an owner had been wiped. Do two owners keep 28 relays current beside a refill, if they read each change once for all of them?
   That takes owners on 4 weak cores, and 10,000 tablets that fall back on them. It shares one cluster with questions 5 and 7, each on machines of its own.
9. The run for question 5 stalled. [Three causes](bugs/widenings-stall.md) have been found and fixed on one machine, each scaled down. Does the full widening now end, with every promise kept?
   One machine cannot carry its 30 Gbit/s, nor 27 relays on three owners. It takes the same cluster as before: 30 machines of 4 cores for nodes, and 25 for devices.

About 119 core-hours went on a run between questions 5 and 6 whose results were lost before they had been fetched. Nothing is known of it.

## Larkspur

[scale-before-0.9.0.md](scale-before-0.9.0.md#larkspur) has the figures. The nodes took 24 cores between crowds, where 0.7.0 took 33, and no return took a minute any more. The p99 was still 6.5 to 10.7 s, against a roofline of 5.0.

**Full machines of the fleet explain a part.** Real tablets took 5.1 s at the median where their machine's host stole under a quarter of a core, and 10.7 to 13.2 s where it stole over one.
The machine with the main writer lost 4.6 of its 8 cores for the last minute, and that writer's saves queued for 9 s in front of the library.

**The rest were sent to the wrong relays.** A node named the relay with the fewest devices, weighted a little by how busy it was. That was the weak machine that had just shed its own, and all nodes chose the same one.
One such went from 19 catch-ups to 70 in two seconds, became hot, and shed them again. The slowest tablets saw five relays, while others had two idle cores and got none.

| change | by itself |
|---|---|
| choose by a running mean of how busy and starved a relay is, and count what has just been sent to it | in a test of seven relays, 24 devices go in equal parts to the four idle ones, and none to the emptiest |
| a relay that is often hot or starved passes arrivals on in between too | tested, but not measured by itself |
| a light device forgets its failures after 2 s of a stream, as a real one does | no gain of the product. It had paused for about 0.8 s at its third redirect |
| prefetch a run's entries before its heads are encoded | 146 to 195 ns an entry, against 183 to 225. That is 1% of a relay's machine in a crowd, so it was dropped |
| open a payload's file once to see that it is there | the second opening was 2% of a node's profile |

A crowd adds 0.27 of a core to each relay for encoding, two thirds of it for heads. Only 37 tablets share a relay's runs, and they come over ten goals.

**What a relay does between crowds,** as shares of its process. The tunnel takes half as much again on top.

| work | share |
|---|---|
| writing to devices | 23% |
| the saver's turns | 18% |
| the feed | 15% |
| reading from devices, with signatures | 11% |
| looking for payloads, sweeping the log and measuring the folder | 8% |
| writing the log, with 115 to 165 fsyncs a second | 5% |

The profile is as flat as [on one machine](ticks.md#what-is-left). Relays on the best machines took 0.55 to 0.6 of a core, so thirty such would still take 17 cores against the target of 14.
A change took 2.1 to 2.8 peer messages, where one machine shows 1.2. That includes the relays' notes, and the rest is not explained.

## Back from a shift

The first run had a median of 27.3 s and a p99 of 99 s. Content came at the link's rate, and then heads trickled.

The owners took turns, every 30 s, at making 200 stored runs a second. Eight relays fetched four times as many runs as the others.
A relay looks for its first choice of owner every 30 s, and took the first in reach that was not its present one. So with that choice dead, it went to and fro between the two others.
Stored runs are named by one owner's log, and each change had them all fetched again, with new edges for their stubs. The tenth on one machine had ended after 100 s of that, under a load that hid it.

| | before | a relay changes only to a better owner |
|---|---|---|
| median; p99; longest | 27.3; 99; 154 s | 25.8; 36.8; 51 s |
| within 30 s | 64% | 88% |
| runs that the owners made, each second | 189 | 110 |

The second run had another seed, other machines, and other changes, such as the choice of relays above. In the first, returns of the middle 100 s had a p99 of 66 s if they met one of the eight relays, and of 30 s if not.

The bottleneck then moved. In the last 100 s most relays were past their limit of 2 Gbit/s, with one or two cores idle. Such a relay handed on its newest connections, which are the catch-ups.
Those were the newest on the next relay too, so some were moved eight times, at about a second each. Relays now hand on devices in step first. A story in the simulator shows that; it has not been run on machines.

## Larkspur again

**Loading stalled.** One owner of the busy space fell behind, and lost its peers for seconds at a time. A profile had 72% of it in listing its spaces for the runner's 151 parts, under the saver's lock.
The name of each idle space was read from the log every time, which now inflates a packed block. With the parts paused, that owner caught up in 20 s. A node now reads each name once.

Meanwhile another owner, which was far behind, once refused a co-owner's heads because they did not add up to that one's sums. It asked again, and went on.
That happens when it has a change that the giver [has yet to index](bugs/givers-lag-taken-for-damage.md).

The stall left no time to read the replicas, so the run was stopped 48 s after it had settled, and [its figures](scale-before-0.9.0.md#with-relays-chosen-by-their-spare-time) do not count.
On sound machines of the fleet, the first two crowds had a p99 of 6.1 and 5.4 s, against 8.2 and 7.8. The next two were as before, at 5.9 and 5.7.
Each run had other machines, and this one had fewer weak relays and other changes too. So that agrees with a gain from the choice of relays, but does not prove one.

Left unexplained:

- In the last crowd, the slowest tablets were those that were still catching up when writes stopped. Their streams fell silent just short of the end, and they then went round owners and relays for 3 to 6 s.
  At that moment 6,500 other tablets return at once, and every part begins to ask every node for its spaces.
- Widenings had a far longer tail over their links' time than in the first run. Between the two, pages had become stored runs.
  But this run's report ends at 500 s with widenings under way, which may distort that ratio.

## A collapse beside a refill

The run for question 6, at e7a5ff49, had four crowds with a p99 of 5.5 to 6.9 s, and 22.0 cores between them. Then an owner was wiped, and [the busy space was hardly served](bugs/each-relay-has-every-change-read-again.md) for the last 200 s.
The same seed then broke no promise with two fixes. [scale-0.9.0.md](scale-0.9.0.md) has those figures. What still misses its target:

- **The fourth crowd.** Its slowest tablets were on full machines of the fleet. Without the 54 on such machines its p99 is 5.6 s, against a roofline of 5.0.
- **Saves.** Those of over 1.5 s came from 395 to 430 s, and from 530 to 541 s. The longest of both spells was one real tablet's. Its machine accounts for 3.4 of the 8.0 s, and the rest is not explained.
- **CPU.** A relay took 0.19 of a core for serving, 0.17 on its peers' threads with their jobs, 0.11 for devices' sockets and 0.03 on the saving thread. The 27 relays alone are the target's 14 cores. Nothing new was tried against that.
- **Widenings.** They slowed from 320 s on, and most while an owner was away.

## The shift again

The p99 went from 36.8 to 32.0 s, and the share within 30 s from 88 to 98.6%. Seed, machines and much code differ, so that is not the gain of one change. The link needs 27.3 s at p99.
Two machines of the fleet played 130 of the 144 slow tablets. On machines under 80% busy the p99 was 28.0 s. The fleet had been cut from 48 machines to 44, which left it less room.

## The full widening fails

A tenth of the tablets, arriving at the same rate for one minute, passed on one machine: 1.34 times the link's time at p99, with no violation. That was too short. In full, the first 100 s went as well.

| began at | widenings of one part | median | never ended |
|---|---|---|---|
| 0 to 100 s | 64 | 25 s | 0 |
| 100 to 150 s | 29 | 29 s | 1 |
| 150 to 200 s | 42 | 100 s | 5 |
| later | 265 | | 251 |

So it began before the owner died, at 309 s. A stuck tablet received about 18 MB a minute, little more than one in step. In the eight minutes after the last write, one more widening ended.
The others got 1 or 2 MB a minute or nothing, and changed nodes some 30 times in all. That part's machine was about half busy in play, and nearly idle afterwards.
All the stuck ones were light devices. Its two real ones widened early, so a fault of the runner is not ruled out. Its three real returns were in step in time, but never counted as live, which may come from the missing records.

The cause is not known. A guess: a slower widening has more trees change under it, each is pulled, and relays pass all pulls on to the owners. In the collapsed run of Larkspur, pulls took 0.15 of a core on each of three owners,
and 0.58 on each of two, at a sixth of this rate. That does not explain why nothing ended once writes had stopped.

The machines were switched off at a time set beforehand, two minutes before the parts would have given up and handed in their records. That was a mistake: it lost all the nodes' traces and profiles. Fetch those first.
Next, play the tenth for five minutes at this rate of arrivals, with slowed owners. The hour itself has not been played at 5,000 changes a second; Larkspur has five minutes of it.

## The full widening passes

The run for question 9 had the same seed and as many machines, and took 65 core-hours. All 10,000 widenings ended, at 1.01 times their links' time at the median, and no promise was broken.
[scale-0.9.0.md](scale-0.9.0.md#many-tablets-widen) has the figures. A light widening sent 0.41 MB, as a real one did.

No request was put off, so admission control played no part. Relays fetched a whole pass of pages within 10 s, so longer edges can have played little.
**The first run's stall was therefore most likely [the runner's](bugs/widenings-stall.md).** The guess above had the pulls right and their cause wrong. Larkspur's long tail of widenings may have had the same cause.

In two samples, each owner answered pulls of 25,000 to 37,000 trees a second, and spent 20 to 40% of its time in visits. That is the next limit.

## Larkspur in depots

10. Do sites reach nodes on other machines at all, and what does a site's machine need? Their NAT has only been tested between namespaces. Five of the 50 sites beside six nodes answer that, with the busy space at full size, in two minutes of play.
11. With a box at each of 50 depots, do Larkspur's crowds take 4 s, and do all nodes together send 0.7 Gbit/s in place of 21? Fifty boxes then follow three owners through a death, a change of map and a wipe, and 10,000 tablets can fall back on those.
    The boxes send 22 Gbit/s to their tablets, which one machine cannot play. It takes 31 machines for nodes, and one for each site.

### Two false starts

Five sites passed, and showed that a site's machine needs 3 cores, and 6 at its peaks. The first two runs of all 50 were stopped as play began, which cost 100 core-hours. Both faults were the runner's.

| what was seen | cause | change |
|---|---|---|
| One part found that the start had passed | It had said that it was loaded, and then waited 20 s for its tablets to go to their box | It says so after that wait |
| No light tablet went to its box | The members of a space with 10,000 tablets take several answers, and the boxes come last. Light tablets read only the first | They pull on from the heads that they have |

The second was also why that part had waited, but its slow machine was blamed, and replaced. One look at another part's log would have saved the second start. A tenth has a tenth of the members too, so it could not show this.

### The run

The nodes and boxes were of b2278e4d, before a box's stream stopped yielding and before turns to upload. There were 31 machines of 4 cores for nodes, and 50 of 6 or 8 for the sites and all other devices. It took 185 core-hours.
**It does not count.** The fleet's machines were short of cores, and 20 of them lost from 0.3 to 2.2 cores to other tenants. One tablet, on the worst of those, agreed only 189 s after the last write.
Nothing was lost, and no answer was wrong, in 8.6 million changes and 170,000 listings.

| measure | with a link each, 0.9.0 | measured | target |
|---|---|---|---|
| the six crowds' p99 | 5.3 to 6.5 s | **83 to 498 s** | 4 s |
| the longest save | 8 s | **18 s**; 2.6 s for a tablet | 1.5 s |
| all nodes send, between crowds and before the widening | 21 Gbit/s | 0.64 to 0.77 Gbit/s | 0.7 |
| their CPU between crowds | 19 cores | **16.8 cores** | 10 |
| a box: its mean; its most memory | | 0.5 cores; 1.2 GB | |

The links allow a crowd 1.5 s at p99. These are the median, the p90 and the p99 in seconds:

| crowd at | meanwhile | all 50 sites: median; p99 | the 30 whose machines lost under 0.3 of a core |
|---|---|---|---|
| 90 s | an owner is killed | 1.3; 83 | 1.3, 5.0, 7.0 |
| 190 s | the widening begins | 1.3; 202 | 1.2, 2.6, 12.9 |
| 290 s | five boxes restart | 6.8; 498 | 3.3, 15.1, 26.2 |
| 390 s | an owner is wiped | 1.5; 397 | 1.4, 4.5, 11.7 |
| 490 s | that owner refills | 5.7; 295 | 4.0, 86.6, 95.2 |
| 590 s | writes stop | 8.0; 197 | 7.4, 15.8, 21.7 |

**The boxes load the three owners, and the other nodes cannot help,** since only owners sign cuts. At 200 s the first tablets widen, and each box fetches the new type. The owners' serving threads went from 22, 27 and 91% busy to about 90, 90 and 100%, and the last stayed full to the end of play.
It ran for half of that time, and waited for a core for a third. While the third owner was wiped and refilling, from 400 to 557 s, about 20 boxes got 0.2 to 2 Mbit/s where they need 2.4.
Their tablets had what the box had within a second, and then waited 85 s for it to be current. The two writers of all types had the long saves, in the same spells.
A box then still took a busy owner's delay for a queue, and yielded. How much of its starving came from that has not been measured.

**A starved box loses its tablets, and they do not come back.** Four sites set the p99 of all 50. Their machines lost 0.9 to 2.2 cores, and tablets left their boxes for the owners. One that is in the middle of a round there stays,
and a widening is 80 MB. At one site 16 such tablets still filled the uplink four minutes after the last write, beside an idle box.

**A box that has restarted is slow.** In the run of five sites it had caught up within a second, and then gave each return 1 to 2 MB/s for 6 s, where 25 are usual. Those returns took 8 to 11 s. A tenth of the boxes restart in the workload, so that alone sets its p99.

**Even calm returns wait for the box.** In the first two crowds a return spent 0.5 s receiving, and 1.0 to 1.2 s with room on its radio. The box shared its machine with 800 devices.

**The CPU goes to the small spaces.** The 27 nodes that own no part of the busy space took 13.5 cores, for 9,400 changes a second and 30,000 devices. Boxes cannot change that, so the target of 10 needs cheaper small spaces.

## Three times Larkspur

It has not been run. Its 30,000 busy tablets have no boxes, so they take 66 Gbit/s. By the runs above, that needs about 100 machines of 4 cores for devices, beside 60 for nodes. The first six of those have the writers of all types, and should have 8 cores.
With 18 minutes from the start to the last record, that is 200 core-hours.

12. Does a tenth of it hold its promises? Its 12,000 tablets need more sockets than one process is allowed, so that takes six machines for devices, beside six for nodes.

It did not. A node with about 9,000 subscriptions fell behind under a returning crowd, most of which stayed out of step, and it gave no status. We have no trace of that run.

## With shared rounds, and sessions by space

[The causes that were found](boxes-and-subscriptions.md) have been shown only by counting, since the one machine at hand had a load of 150 to 240. These questions share one cluster, each on machines of its own.

13. Do three owners of 4 cores keep 50 boxes current through the widening and the refill, now that the boxes share their rounds? If not, what fills them? The sites' machines get 8 cores this time.
14. Does the tenth of three times Larkspur now hold? It runs twice, with and without the changes, and is profiled in its first crowd.
15. Does a returning shift take 30 s at p99 with this release? It has not been played since 0.9.0.

The build had b81cf6ca's changes and the box's fixes up to 276f2b1d, with frame pointers and no link-time optimisation. The 181 machines took 383 core-hours, of which 70 went on starting them and copying the programs.
The tenth of Larkspur in depots was tried first only in miniature, between namespaces. [The manual](../docs/reference/scale.md) has the main figures.

### Depots again: no

| s | meanwhile | owners' serving threads, ran and waited for a core | what the owners sent devices |
|---|---|---|---|
| 0 to 200 | an owner is killed | 10 to 40% on two, and 40 to 55% on the third | 130 to 180 Mbit/s |
| 200 to 400 | all boxes widen | 65 to 87% on each from 220 s, about half of it waiting | 670 to 1,300 |
| 420 to 460 | the wiped owner refills | 72 to 84% on the two others | 190 to 240 |
| 460 to 600 | up to 11,000 subscriptions come to the owners | 82 to 89% | 30 to 350 |
| 600 to 800 | no writes | 90 to 97% | 90 to 490 |

| crowd at | all: median; p99 | the six sites whose machines lost under 0.3 of a core | the first run, all |
|---|---|---|---|
| 90 s | 1.1; 28 | 1.0; 2.5 | 1.3; 83 |
| 190 s | 1.1; 59 | 0.9; 2.0 | 1.3; 202 |
| 290 s | 6.3; 32 | 2.9; 15 | 6.8; 498 |
| 390 s | 1.7; 49 | 1.2; 2.4 | 1.5; 397 |
| 490 s, 590 s | most never | the same | 5.7, 8.0; 295, 197 |

**The first four crowds were better than in the first run, and the end was far worse.** The longest save was 146 s against 18, and saves of 55 s came before the wipe. Those were not traced.
The runs differ in their machines and in two sets of changes, so neither difference can be given to one. That these changes made the end worse is not ruled out. The runner was up to 2.8 s late.

- **While boxes widen,** a serving thread ran for 0.37 of the time, and 35% of that encoded content for rounds. That is about seven times what the rings took, so boxes still share less than in the test. Their links are full then. Two guesses: their rounds end at different flushes, and they ask for frames of different sizes, each of which has its own runs.
- **Tablets that fall back make their owners fill relays that none of them can use.** A stream that names a site is never handed on, but it counts among a pool's devices. At 480 s, 32% of the thread went into relays' entries, and 8% into looking for devices to hand on. Leaving those streams out of the pool is the next thing to do.
- **The gate looks at every waiting stream at each flush:** 12% at 480 s, and 17% later.
- After play, 41% answered the runner's 50 parts, which ask for all spaces. That may have kept the run from settling.
- Why the boxes got so little from 460 s on is not known. A box that is behind has a lower class than live frames, and gets nothing while the sockets' threads are behind.

The run had not settled 230 s after the last write. Its nodes were switched off to stay within the budget, so no replica was read and no promise checked. The nodes' figures are from their traces.

The first run had 16.8 cores between crowds, 0.64 to 0.77 Gbit/s, and one tablet that timed out.

### A tenth of three times Larkspur

Each version had six machines for nodes, and six of 8 cores for devices. The nodes of the first are of a commit shortly before these changes, and the runner is the same.

| | before | after |
|---|---|---|
| the serving thread ran, at about 70 s | 42 to 52% | 26 to 39% |
| pools' share of it in the first crowd | 61% | 8% |
| changes saved, of 8,460 a second | 3,120 | all |
| the busy spaces' first crowd: median; p99 | most never | 4.6; 707 s |
| the small spaces' first crowd | most never | 95; 716 s |
| the longest save | never ended | 314 s |
| the end | no node answered for 60 s, and the runner gave up | every replica was read, and nothing was lost or wrong. 21 waits timed out, 10 minutes after play |

So the collapse is milder, and the workload still fails. Each crowd also brings about 600,000 changes that it wrote offline. The nodes were still saving those two minutes after play, with windows of 0.5 MB/s.
The thread ran for 0.3 to 0.45 of the time and waited for a core for as long, on machines whose tunnels take a core too. Its profile is now flat: rings 18%, single turns 11%, metrics 10%, notices 10%.
Two real devices that timed out had some hundred objects pending and nothing unsaved. Whether they were stuck or only slow was not found out.

### The shift with 0.11.0

The median was 26.4 s and the p99 47.6, against 25.8 and 32.0 with 0.9.0. 1,488 tablets took over 30 s, against 144. The runner was 1.0 s late, but the tablets on machines under 80% busy had a p99 of 39 s too.

| returned from | 200 s | 260 | 320 | 380 | 440 |
|---|---|---|---|---|---|
| p99 on machines that lost under 0.3 of a core | 24 | 27 | 30 | 38 | 45 |

Saves took 4.9 s at p99 and 8.7 at most, against 2.2 at most. **This may be a regression since 0.9.0.** The nodes were not profiled, and one run on other machines cannot tell.
The owner in the dead zone came back when play ended, had 1.9 million changes to read, and agreed after 89 s. Its machine lost 0.7 of a core. That breaks the promise of 60 s, and is in the known issues.
