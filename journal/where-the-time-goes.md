# Where the time goes

## The question

`shift-change.toml` had never been played at full size: 3 million objects, 5,000 changes a second, and 200 tablets behind one uplink. What limits it without a box, what limits it with one, and how far is each from
what the links could do? That needs 32 cores with no other work, so it is played on one borrowed machine. Its speed can differ by a factor of two from another's.

`tools/coming-back.sh shift-change` repeats a run, and every run prints these tables. docs/internals/workloads.md says how each figure is measured. Of the 200 tablets, 15 are the real library and 185 are light.

## How the limit is counted

A tablet cannot do with less than a signature and the compressed payload of each selected change, and one head for each other tree that changed. That is 50.2 MB for five minutes away, and 1.74 Mbit/s to stay in step.
Each radio has 100 Mbit/s for five tablets that stayed and fifteen that return. It serves returns in order of arrival, and those in step first. The photos have the whole way up. There are no headers, faults or processors in that.

An earlier model gave 48 s at p99 and 104 s for the last. It charged a tablet in step the 2.2 Mbit/s that the product takes, and not the least that it could.

## Without a box

This is 0.11.0 before uploads yielded to delay and before the owners' gate. The nodes had 12 cores and the runner 20, and it was at most 66 ms late. It is one run.
Writes stop 175 s after the first return. 1,800 s after that, photos were still trickling in, so the run was ended by freezing the nodes for a minute. That is the time put down to "its node". It broke no promise but by timing out.

| seconds | time to step, p99 | the last is in step | all backlogs are saved |
|---|---|---|---|
| measured | never | never | never |
| limit | 34.5 | 95.8 | 524.1 |
| limit with no box | never | never | 524.1 |

The limit gives each device 50.2 MB for its absence, in order of arrival, and 1.74 Mbit/s once it is in step. The backlogs have 327.6 MB.

| phase | devices | finished | from the first return: half | 90% | last | from its own: median | p99 |
|---|---|---|---|---|---|---|---|
| dial | all | 150 of 150 | 37.2 | 59.4 | 71.4 | 1.98 | 9.14 |
| dial | real | 12 of 12 | 32.3 | 56.8 | 60.4 | 1.60 | 2.05 |
| dial | light | 138 of 138 | 37.3 | 59.5 | 71.4 | 2.04 | 9.14 |
| first type current | all | 135 of 150 | 1185.1 | 1993.5 | never | 1157.1 | never |
| first type current | real | 12 of 12 | 1124.1 | 1775.5 | 1803.2 | 1121.0 | 1790.9 |
| first type current | light | 123 of 138 | 1185.1 | never | never | 1157.1 | never |
| content | all | 5 of 150 | never | never | never | never | never |
| content | real | 0 of 12 | never | never | never | never | never |
| content | light | 5 of 138 | never | never | never | never | never |
| heads | all | 0 of 150 | never | never | never | never | never |
| heads | real | 0 of 12 | never | never | never | never | never |
| heads | light | 0 of 138 | never | never | never | never | never |
| in step | all | 0 of 150 | never | never | never | never | never |
| in step | real | 0 of 12 | never | never | never | never | never |
| in step | light | 0 of 138 | never | never | never | never | never |
| backlog saved | all | 105 of 150 | 1290.0 | never | never | 1262.2 | never |
| backlog saved | real | 12 of 12 | 284.9 | 352.2 | 371.8 | 256.6 | 326.9 |
| backlog saved | light | 93 of 138 | 1450.3 | never | never | 1421.6 | never |

| single requests meanwhile, in seconds | n | median | p99 | longest |
|---|---|---|---|---|
| saves, in step | 801045 | 0.01 | 19.1 | 118.1 |
| saves, in step at the site | 26639 | 12.9 | 101.5 | 118.1 |
| saves, catching up | 69258 | 16.0 | 73.3 | 117.8 |
| content lag, in step | 22488 | 1883.8 | 2033.3 | 2037.0 |
| content lag, in step at the site | 16787 | 1921.2 | 2034.1 | 2037.0 |

| until 90% were in step | computing | on disk | waiting | cores each | sending |
|---|---|---|---|---|---|
| nodes | 27% | 0% | 73% | 0.38 | 9.6 Mbit/s each |
| real devices, while behind | 1% | 0% | 99% |  |  |
| the uplink, down |  |  | 2% |  | 98% |
| the uplink, up |  |  | 50% |  | 50% |
| radios |  |  | 98% |  | 2% |
| the busiest radio |  |  | 98% |  | 2% |

| a return's mean, in seconds | n | back after | MB | hang-ups | waited | dialling | receiving | full uplink, down | full uplink, up | its node |
|---|---|---|---|---|---|---|---|---|---|---|
| real, until 90% were in step | 12 | 33.1 | 23.0 | 3.9 | 2003.9 | 1.52 | 9.19 | 1956.1 | 0.57 | 36.5 |
| light, until 90% were in step | 138 | 32.0 | 23.6 | 1.7 | 2005.0 | 2.58 | 9.45 | 1956.1 | 0.39 | 36.5 |
| the first 90% | 135 | 29.3 | 23.5 | 1.9 | 2007.7 | 2.39 | 9.40 | 1959.0 | 0.45 | 36.5 |
| the last 10% | 15 | 57.5 | 24.2 | 1.7 | 1979.5 | 3.45 | 9.68 | 1929.9 | 0.00 | 36.5 |

**Nobody is late by chance, and there is no tail: all wait for the way down.** It carried 20 Mbit/s from the first second, for 200 copies of the same bytes, and 15% of packets were dropped. The nodes used a third of a core each, and the radios
were idle. In half an hour each tablet got 23 MB of its 50, and those that had never left fell as far behind. No tuning helps that: the bytes have to cross once.

Saves at the site took 13 s as a rule, so the full way down starves the way up too. The light tablets' photos are not to be trusted here. They still paced uploads in their own code, and took five times as long as the real ones.
They now use the product's.

## Through a box

This is the first version in which all parts were there, with uploads that yield to delay. The nodes had 10 cores, the box 4 and the runner 18, and it was at most 30 ms late. It is one run, and it counts.
A node died 20 s after the first return, and the box was down for 3 s from 45 s on.

| seconds | time to step, p99 | the last is in step | all backlogs are saved |
|---|---|---|---|
| measured | 58.7 | 108.4 | 621.1 |
| limit | 34.5 | 95.9 | 517.9 |

The limit gives each device 50.3 MB for its absence, in order of arrival, and 1.74 Mbit/s once it is in step. The backlogs have 323.7 MB.

| phase | devices | finished | from the first return: half | 90% | last | from its own: median | p99 |
|---|---|---|---|---|---|---|---|
| dial | all | 150 of 150 | 33.6 | 55.5 | 58.8 | 0.04 | 0.54 |
| dial | real | 12 of 12 | 31.4 | 55.8 | 58.4 | 0.03 | 0.54 |
| dial | light | 138 of 138 | 33.6 | 55.5 | 58.8 | 0.04 | 0.39 |
| first type current | all | 150 of 150 | 35.6 | 64.0 | 100.8 | 2.67 | 46.0 |
| first type current | real | 12 of 12 | 34.9 | 69.1 | 83.4 | 3.62 | 37.0 |
| first type current | light | 138 of 138 | 35.6 | 63.9 | 100.8 | 2.57 | 46.0 |
| content | all | 150 of 150 | 42.5 | 78.7 | 101.0 | 11.5 | 46.2 |
| content | real | 12 of 12 | 55.1 | 78.0 | 84.1 | 18.4 | 37.7 |
| content | light | 138 of 138 | 42.0 | 79.7 | 101.0 | 11.2 | 46.2 |
| heads | all | 150 of 150 | 71.1 | 97.0 | 108.4 | 35.8 | 56.7 |
| heads | real | 12 of 12 | 79.9 | 94.4 | 100.5 | 33.5 | 49.6 |
| heads | light | 138 of 138 | 70.0 | 97.1 | 108.4 | 35.8 | 56.7 |
| in step | all | 150 of 150 | 73.4 | 97.2 | 108.4 | 36.0 | 58.7 |
| in step | real | 12 of 12 | 82.6 | 94.4 | 100.5 | 33.5 | 52.8 |
| in step | light | 138 of 138 | 72.7 | 97.7 | 108.4 | 36.0 | 58.7 |
| backlog saved | all | 150 of 150 | 553.0 | 608.4 | 621.1 | 515.0 | 605.6 |
| backlog saved | real | 12 of 12 | 427.8 | 529.2 | 538.3 | 396.5 | 507.6 |
| backlog saved | light | 138 of 138 | 556.5 | 609.3 | 621.1 | 522.9 | 605.6 |

| single requests meanwhile, in seconds | n | median | p99 | longest |
|---|---|---|---|---|
| saves, in step | 524413 | 0.02 | 34.9 | 111.3 |
| saves, in step at the site | 41455 | 3.59 | 101.6 | 111.3 |
| saves, catching up | 17513 | 1.49 | 58.3 | 68.7 |
| content lag, in step | 27787 | 0.10 | 7.11 | 8.04 |
| content lag, in step at the site | 24774 | 0.10 | 7.18 | 8.04 |

| until 90% were in step | computing | on disk | waiting | cores each | sending |
|---|---|---|---|---|---|
| nodes | 42% | 4% | 54% | 0.51 | 25.9 Mbit/s each |
| boxes | 66% | 0% | 34% | 1.38 | 868.6 Mbit/s each |
| real devices, while behind | 25% | 2% | 73% |  |  |
| the uplink, down |  |  | 84% |  | 16% |
| the uplink, up |  |  | 0% |  | 100% |
| radios |  |  | 13% |  | 87% |
| the busiest radio |  |  | 8% |  | 92% |

| a return's mean, in seconds | n | back after | MB | hang-ups | waited | dialling | receiving | itself | full radio | full uplink, up | its box | own writes, last round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| real, until 90% were in step | 12 | 33.1 | 53.3 | 1.0 | 31.0 | 0.11 | 4.22 | 0.33 | 22.9 | 0.71 | 2.14 | 0.63 |
| light, until 90% were in step | 138 | 32.0 | 51.1 | 0.4 | 29.5 | 0.04 | 3.99 | 0.00 | 22.0 | 0.11 | 2.58 | 0.76 |
| the first 90% | 135 | 29.8 | 52.2 | 0.4 | 27.9 | 0.04 | 4.07 | 0.03 | 20.2 | 0.13 | 2.61 | 0.79 |
| the last 10% | 15 | 52.3 | 52.0 | 0.3 | 48.6 | 0.08 | 4.07 | 0.00 | 40.7 | 0.36 | 2.72 | 0.61 |

The uplink carried 3.12 Mbit/s down on average, and 3.03 before the crowd. The box had at most 876 MB of memory, and 1.9 GB of disk at the end.

**The bottleneck has moved to the radios,** which is where the limit has it. They were 87% busy, and three quarters of a return's wait was for others' bytes on its radio. The time to step is 1.7 times the limit, and the last tablet 1.13 times.
A tablet took 52 to 54 MB, where 50 is the least, so little is left to gain in bytes. What is left is order: returns share a radio where the model serves them one by one. The box's restart also left all radios idle for 5 s.

**The last were last because they came late,** 52 s after the first, into the longest queue. They got no more bytes than the others and lost no more connections. The slowest single returns are those that the restart caught half done: they fetched 9 to 13 MB twice,
since a step that is not yet proven is thrown away.

**Two things are far from their targets.**

- Saves at the site took 3.6 s as a rule, and 102 s at p99. The uplink's queue was never over 0.44 s, so they waited on the tablets. Each real tablet writes 33 small changes a second, which is 115 kbit/s.
  With 150 uploaders, a tablet that yields has less than that, and its small writes yielded with the photos. So its outbox grew for as long as it wrote. The small version of the workload had shown 0.5 s, since each tablet there writes a fifth as much.
- Work orders were current after 2.7 s as a rule, but after 46 s at p99. Returns around the restart got 0.5 to 1 MB/s for all of their wait.

Light and real tablets agree to within 4% in bytes, and their medians to within 8% in time to step. The light ones' photos took a quarter longer.

## The smaller workloads

These are single runs of the version of the next section, on a machine that had other work, with the data in memory. The first two were short of cores for 6 s, so they do not count. None broke a promise.

| workload | measure | measured | target |
|---|---|---|---|
| `van.toml` | the crew has all that the box has, while the uplink is down | 3.0 s | 5 s |
| | in step once the uplink is back | 15.8 s | 35 s |
| `targets/box-restart.toml` | a box is down for 3 s: fetched; all current again, from its death | 1.04 MB; 6.7 s | 2 MB; 15 s |
| `targets/box-dead.toml` | saves at the site, p99 | **1.2 s** | 1 s |
| `targets/box-join-and-night.toml` | a return after a night adds to the uplink | 1 kB | 50 kB |
| | a join adds | **61 kB** | 50 kB |

A new tablet has to get the members from an owner before it can find the box, and the owner's stream flows meanwhile. With the box dead, the way down was full, with a queue of up to 0.96 s. Neither miss has been profiled further.

## Through a box, with small writes let past

Two changes were made for the two misses. Offers no longer yield unless the outbox is long. A box moves a return's goal once it has caught up, and gets a cut at every second flush; that last part was a trial version of what is in the product now.
It is one run with the same cores, on another machine, which loaded the space in twice the time. The runner was at most 86 ms late, and the run counts.

| seconds | time to step, p99 | the last is in step | all backlogs are saved |
|---|---|---|---|
| measured | 60.8 | 108.6 | 614.5 |
| limit | 34.5 | 95.9 | 517.4 |

The limit gives each device 50.3 MB for its absence, in order of arrival, and 1.74 Mbit/s once it is in step. The backlogs have 323.4 MB.

| phase | devices | finished | from the first return: half | 90% | last | from its own: median | p99 |
|---|---|---|---|---|---|---|---|
| dial | all | 150 of 150 | 33.6 | 55.5 | 58.8 | 0.04 | 1.02 |
| dial | real | 12 of 12 | 31.4 | 55.8 | 58.4 | 0.04 | 2.26 |
| dial | light | 138 of 138 | 33.6 | 55.5 | 58.8 | 0.04 | 0.82 |
| first type current | all | 150 of 150 | 40.2 | 82.4 | 84.4 | 12.1 | 32.5 |
| first type current | real | 12 of 12 | 40.1 | 81.6 | 82.4 | 12.6 | 31.6 |
| first type current | light | 138 of 138 | 40.2 | 82.6 | 84.4 | 12.0 | 32.5 |
| content | all | 150 of 150 | 43.3 | 90.1 | 91.8 | 16.1 | 40.5 |
| content | real | 12 of 12 | 42.6 | 89.3 | 89.6 | 14.9 | 39.4 |
| content | light | 138 of 138 | 43.3 | 90.2 | 91.8 | 16.1 | 40.5 |
| heads | all | 150 of 150 | 67.6 | 99.6 | 108.6 | 32.2 | 60.8 |
| heads | real | 12 of 12 | 66.7 | 103.6 | 105.6 | 30.7 | 55.7 |
| heads | light | 138 of 138 | 67.6 | 99.6 | 108.6 | 32.2 | 60.8 |
| in step | all | 150 of 150 | 77.1 | 99.6 | 108.6 | 38.6 | 60.8 |
| in step | real | 12 of 12 | 77.0 | 103.6 | 105.6 | 30.7 | 55.7 |
| in step | light | 138 of 138 | 77.1 | 99.6 | 108.6 | 38.8 | 60.8 |
| backlog saved | all | 150 of 150 | 510.8 | 604.1 | 614.5 | 475.6 | 607.8 |
| backlog saved | real | 12 of 12 | 187.7 | 222.0 | 238.6 | 152.2 | 207.3 |
| backlog saved | light | 138 of 138 | 521.7 | 605.2 | 614.5 | 480.4 | 607.8 |

| single requests meanwhile, in seconds | n | median | p99 | longest |
|---|---|---|---|---|
| saves, in step | 526337 | 0.05 | 14.0 | 100.1 |
| saves, in step at the site | 42375 | 2.37 | 89.7 | 100.1 |
| saves, catching up | 16700 | 1.66 | 12.7 | 20.5 |
| content lag, in step | 29522 | 0.71 | 29.5 | 30.9 |
| content lag, in step at the site | 26320 | 1.87 | 29.6 | 30.9 |

| until 90% were in step | computing | on disk | waiting | cores each | sending |
|---|---|---|---|---|---|
| nodes | 52% | 4% | 44% | 0.53 | 26.2 Mbit/s each |
| boxes | 73% | 1% | 26% | 1.36 | 846.5 Mbit/s each |
| real devices, while behind | 39% | 5% | 56% |  |  |
| the uplink, down |  |  | 86% |  | 14% |
| the uplink, up |  |  | 0% |  | 100% |
| radios |  |  | 15% |  | 85% |
| the busiest radio |  |  | 12% |  | 88% |

| a return's mean, in seconds | n | back after | MB | hang-ups | waited | dialling | receiving | itself | full radio | full uplink, up | its box | own writes, last round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| real, until 90% were in step | 12 | 33.1 | 50.2 | 0.9 | 28.6 | 0.28 | 4.02 | 1.69 | 18.1 | 0.75 | 2.21 | 1.55 |
| light, until 90% were in step | 138 | 32.0 | 51.7 | 0.4 | 31.7 | 0.05 | 4.10 | 0.00 | 21.8 | 0.00 | 3.23 | 2.47 |
| the first 90% | 135 | 29.7 | 52.4 | 0.4 | 29.9 | 0.07 | 4.15 | 0.15 | 19.4 | 0.07 | 3.38 | 2.66 |
| the last 10% | 15 | 54.1 | 54.4 | 0.3 | 49.3 | 0.04 | 4.36 | 0.05 | 43.3 | 0.00 | 1.55 | 0.00 |

The uplink carried 2.95 Mbit/s down on average. The box had at most 912 MB of memory.

**Neither miss is mended.** Saves at the site still took 90 s at p99. The queue on the way up now reached its 500 ms, and 4.8% of packets were dropped, where none had been. Content at the site was up to 31 s late, where it had been 8 s, and all were current only 45 s after the box's death.
Work orders took 12 s as a rule, where they had taken 2.7 s. The time to step is just over its target of 60 s. The causes have not been traced, and the two changes were not measured apart.

Real tablets' photos were saved three times as fast as light ones' in this run, so the two no longer put the same load on the way up. Light tablets make no small writes in this workload.

**What stands in the way** is the way up. It is full for ten minutes with 150 flows, and small writes, which need 1.7 of its 5 Mbit/s, get no share of their own. Turns for uploads that the box hands out have not been tried at this size.

## With turns to upload

Do turns bring saves at the site within 0.5 s at full size, and does a box whose stream never yields bring work orders and content lag within their targets? The short form of the workload says nothing of ten minutes of photos, or of returns of 50 MB.

This is one run of bfb79124. **It does not count:** its machine lost over half of the processor time that it asked for to other tenants, and the runner was up to 997 ms late. The office wrote only 3,100 changes a second, and fell 211 s behind,
so a return had 40 MB in place of 50. No promise was broken.

| seconds | before | with turns | target |
|---|---|---|---|
| saves at the site: median; p99; longest | 2.4; 90; 100 | **0.25; 0.45; 0.73** | 0.5 at p99 |
| the longest wait in the queue up; packets dropped | 0.50; 4.8% | 0.31; none | |
| all photos are saved | 615 | 657 | 700 |
| content lag at the site: median; p99 | 1.9; 30 | 0.25; 8.6 | 1 at p99 |
| all are current after the box's death | 45 | 11 | 15 |
| work orders: median; p99 | 12; 33 | 2.7; 39 | 10 at p99 |
| time to step, p99; the last | 61; 109 | 74; 135 | 60; 120 |

**Turns mend the saves,** and cost the photos 7%. Real tablets' photos were still saved sooner than light ones', after 308 s against 532 at the median. The lag is that of the box's restart.
The returns say little of the product, since the box waited for its cores: the radios were 66% busy, where they had been 85%. The three slowest were light tablets that left the box 18 s after they had come, and then took 55 s through the uplink.

One large machine is the same slow machine for everything. Does the workload also fit three small ones for the nodes, one of 8 cores for the site and one for the office? Three runs could then be played side by side.

## Why tablets leave a box that works

Which of its clocks runs out when a tablet leaves a busy box, and what takes the box's three cores? The short form has returns of a fifth of the size, which end before any clock does. So this is traced at full size, on one borrowed machine.

Before the trace, this code had given a p99 of 204, 151 and 150 s on machines that lost 17 to 26% of their time to other tenants; the third run did not count. On one quiet machine, with two photos each, it gave 77 s.
Over those runs work orders took 52 to 110 s, content lag was 11 to 13 s, and bystanders' saves took 0.57 and 7.3 s. The uplink carried 7 Mbit/s down, the box took 3.3 cores and 1.1 to 1.3 GB, and all photos took 664 to 682 s.

The three traced runs have two photos each and 440 s of writes, and are otherwise whole. They are single runs on one machine, built without link-time optimisation. None broke a promise. The first did not count, since its runner was 617 ms late.

| | before | with four changes | with all five, and a box of two cores | target |
|---|---|---|---|---|
| processor time lost to other tenants | 22% | 6% | 9% | |
| time to step, p99; the last | 89; 143 s | 53.0; 110 s | 58.4; 112 s | 60; 120 s |
| tablets that left the working box | 17 at one time | 16, each as it finished | none | |
| work orders, p99 | 17.4 s | 12.8 s | 13.9 s | 10 s |
| at the site: saves; content lag, p99 | 0.61; 5.0 s | 0.27; 4.6 s | 0.26; 5.2 s | 0.5; 1 s |
| the uplink, down | 5.3 Mbit/s | 4.2 | 3.1 | 3 |
| the box's cores until 90% were in step; its busiest second | 2.0; 3.3 | 1.2; 3.7 | 1.2; 2.0 | 2 |
| its memory | 1,094 MB | 767 | 825 | 1,000 |

The first four changes were made together, and the machine was calmer for them, so **the gain in time cannot be split among them.** Each has a measure of its own:

| change | by its own measure |
|---|---|
| [A return that rests is told so](bugs/tablets-leave-a-box-that-makes-them-rest.md) | Rests still reach 30 s, and no tablet leaves during one. In the simulator, this change alone keeps a crowd of 24 at its box |
| Heads cannot push content out of the memory for runs | A crowd that comes one by one shares few heads: it had 1,000 runs made in a second, which filled the 128 MiB every two seconds. So the 23 MB of content that all share were coded again and again. zstd and the codebook had 31% of the box's samples, and now have 5%. In the same 20 s of the crowd, the box went from 2.6 cores to 1.2 |
| On a box, jobs for content and for tablets nearly in step go first | **No gain has been shown.** The line of jobs was mostly empty once the content stayed in memory. It is for a slower box |
| A box gives freed memory back at once | 270 to 330 MB less at the peak. Before, it still had 900 MB when it held no run at all. Page faults and unmapping now take 5% of its samples, where they took 3% |
| [The end of a long round keeps what that earned](bugs/a-long-round-ends-a-box-s-allowance.md) | The last 16 departures, and 1.1 Mbit/s of the uplink's mean |

**Wrong guesses.** That the box's own thread was full: it waited for a third of the time or more in most seconds of the crowd, and four fifths of the CPU were in jobs. That tablets in step crowd out the returns there: they cost the box 0.35 cores, though they do take two fifths of the radios.

**Tried only in a fluid model, and not built.** It has the box's rule, the restart and steps of the real sizes, and is the mean of 16 seeds. It is about 15 s slower than the product, so only differences count.

| policy | time to step, p99 | work orders, p99 |
|---|---|---|
| as built | 70.4 s | 11.3 s |
| all share fairly | 76.8 | 22.1 |
| all other crowded returns rest while any is on its first type | 71.7 | 11.5 |
| a link counts as crowded at 55% while three first types are | 72.9 | 11.0 |
| rests of at most 5 s | 71.0 | 11.8 |
| no rest once the tablet has under 20 s of allowance, in place of the bound of 35 s | 68.9 | 12.4 |

So order alone does not bring work orders to 10 s. The slow ones are those that come around the restart: they wait 3 s for the box and 2 to 3 s for its first runs, and then 20 to 30 of them need 9 MB each at once.

**The office's lag is not the site's.** Its p99 was 18, 0.1 and 7.7 s in these runs, and 40 s in the quiet one before them. It grows steadily from before the node's death, and goes with the time that the machine loses. The office signs 4,500 changes a second
and applies 5,000, so it may be at the limit of one thread. That has not been traced.

## Against the code before, on a steady machine

This is a shift change with a million objects, an absence of 100 s, returns within 12 s, one photo each and six real tablets. The box has two cores. Both runs count.
**It is one pair, where three were meant.** The other four runs refused to start, since the first had written to a file of their `--cache` through a link, and there was no time for more.

| | be617f11 | with the five changes |
|---|---|---|
| time to step: median; p99; the last | 21.1; 42.9; 55.9 s | 23.1; 32.6; 41.5 s |
| work orders, p99 | 30.5 s | 30.5 s |
| at the site: saves; content lag, p99 | 0.66; 6.3 s | 0.65; 4.0 s |
| the uplink, down | 5.0 Mbit/s | 3.1 |
| the box: core-seconds; memory | 65; 638 MB | 66; 550 MB |

The box's CPU gains nothing here. A crowd that comes within 12 s probably shares its heads, which then push nothing out. The work orders showed [a third bug](bugs/a-return-just-after-a-restart-keeps-an-old-goal.md).

## The whole shift change, with all six changes

This is one unedited run of 870683f9, built without link-time optimisation, on a borrowed machine without AVX-512. The nodes had 10 cores, the box 2 and the runner 20. No promise was broken.
**It does not count,** since the runner was 208, 194 and 551 ms late at 14, 420 and 440 s. The returns lasted from 305 to 415 s. Meanwhile it was at most 18 ms late, and the machine lost 3% of its time to other tenants, against 38% in the minute after.

| seconds | time to step, p99 | the last is in step | all backlogs are saved |
|---|---|---|---|
| measured | 57.2 | 110.0 | 651.8 |
| limit | 34.6 | 95.9 | 515.3 |

The limit gives each device 50.3 MB for its absence, in order of arrival, and 1.74 Mbit/s once it is in step. The backlogs have 322.1 MB.

| phase | devices | finished | from the first return: half | 90% | last | from its own: median | p99 |
|---|---|---|---|---|---|---|---|
| dial | all | 150 of 150 | 33.6 | 55.5 | 58.8 | 0.04 | 0.32 |
| dial | real | 12 of 12 | 31.4 | 55.8 | 58.4 | 0.04 | 0.32 |
| dial | light | 138 of 138 | 33.6 | 55.5 | 58.8 | 0.04 | 0.31 |
| first type current | all | 150 of 150 | 35.3 | 59.2 | 63.0 | 2.41 | 15.2 |
| first type current | real | 12 of 12 | 35.1 | 60.8 | 63.0 | 3.75 | 12.2 |
| first type current | light | 138 of 138 | 35.3 | 59.2 | 62.5 | 2.37 | 15.2 |
| content | all | 150 of 150 | 61.2 | 87.4 | 97.7 | 13.2 | 40.7 |
| content | real | 12 of 12 | 43.8 | 79.1 | 95.0 | 12.5 | 36.6 |
| content | light | 138 of 138 | 61.2 | 87.8 | 97.7 | 13.3 | 40.7 |
| heads | all | 150 of 150 | 74.4 | 101.4 | 110.0 | 38.6 | 57.2 |
| heads | real | 12 of 12 | 74.0 | 103.4 | 105.1 | 34.8 | 47.7 |
| heads | light | 138 of 138 | 75.2 | 101.4 | 110.0 | 38.6 | 57.2 |
| in step | all | 150 of 150 | 74.4 | 101.8 | 110.0 | 38.6 | 57.2 |
| in step | real | 12 of 12 | 74.0 | 103.5 | 107.9 | 34.8 | 53.5 |
| in step | light | 138 of 138 | 75.2 | 101.4 | 110.0 | 38.6 | 57.2 |
| backlog saved | all | 150 of 150 | 544.9 | 640.1 | 651.8 | 508.7 | 635.6 |
| backlog saved | real | 12 of 12 | 380.6 | 524.5 | 534.5 | 327.1 | 488.1 |
| backlog saved | light | 138 of 138 | 553.3 | 642.3 | 651.8 | 517.5 | 635.6 |

| single requests meanwhile, in seconds | n | median | p99 | longest |
|---|---|---|---|---|
| saves, in step | 531528 | 0.02 | 0.38 | 1.29 |
| saves, in step at the site | 41552 | 0.15 | 0.74 | 1.29 |
| saves, catching up | 18310 | 0.16 | 0.74 | 1.17 |
| content lag, in step | 31926 | 0.19 | 5.34 | 6.42 |
| content lag, in step at the site | 28392 | 0.19 | 5.43 | 6.42 |

| until 90% were in step | computing | on disk | waiting | cores each | sending |
|---|---|---|---|---|---|
| nodes | 56% | 6% | 39% | 0.75 | 25.0 Mbit/s each |
| boxes | 84% | 1% | 15% | 1.38 | 850.0 Mbit/s each |
| real devices, while behind | 34% | 4% | 62% |  |  |
| the uplink, down |  |  | 83% |  | 17% |
| the uplink, up |  |  | 1% |  | 99% |
| radios |  |  | 15% |  | 85% |
| the busiest radio |  |  | 10% |  | 90% |

| a return's mean, in seconds | n | back after | MB | hang-ups | waited | dialling | receiving | itself | full radio | full uplink, up | its box | own writes, last round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| real, until 90% were in step | 12 | 33.1 | 50.9 | 0.9 | 31.4 | 0.08 | 4.11 | 1.41 | 20.5 | 3.18 | 1.59 | 0.47 |
| light, until 90% were in step | 138 | 32.0 | 49.6 | 0.4 | 31.6 | 0.04 | 3.97 | 0.00 | 22.7 | 0.00 | 4.82 | 0.00 |
| the first 90% | 135 | 29.5 | 50.9 | 0.5 | 29.9 | 0.04 | 4.08 | 0.11 | 20.7 | 0.25 | 4.70 | 0.01 |
| the last 10% | 15 | 55.5 | 50.9 | 0.3 | 50.7 | 0.06 | 4.00 | 0.15 | 42.2 | 0.33 | 3.31 | 0.60 |

The uplink carried 3.13 Mbit/s down on average, and dropped nothing. The box had at most 950 MB. No light tablet got more than 12 kB from an owner during its return.

**The time to step is 1.65 times the limit, the last tablet 1.15 times and the photos 1.26 times.** Two thirds of a return's wait are for others' bytes on its radio, and the way up is 99% full. The last were last because they came late, 55 s after the first, and got no more bytes.
The slowest single returns came from 31 to 58 s after the first, around the restart. The limit has no restart.

| what stands in the way of | is | the measurement |
|---|---|---|
| a shorter time to step | the radios | They are 85% busy, with the start and the restart counted in. A return takes 50.9 MB, where 50.3 is the least. Knowing who shares a radio is worth about 7 s [in a model](order-of-returns.md) |
| work orders in 10 s (15.2) | the restart | The median is 2.4 s. In the traced run on two cores, the box sent next to nothing for 6 s, and both its cores were then full for 3 s more, making its runs again. About 30 tablets then needed their first type at once. Moving the goals of the first second gained nothing here: it was 13.9 s without |
| content lag of 1 s (5.4) | the restart | The median is 0.19 s. **The limit of 0.08 s that was set for this row leaves the restart out.** A box that is down for 3 s of 102 makes 3% of the samples late, so p99 is at least 2 s while tablets wait for it. Going to the cluster meanwhile would need about 200 Mbit/s |
| saves at the site in 0.5 s (0.74) | not traced | The queue on the way up was at most 0.28 s. The two runs before gave 0.27 and 0.26 s, with two photos each and before boxes shared their rounds |
| 3 Mbit/s down (3.13) | the box's own stream | With 50 tablets there and no uploads, the uplink carries 2.88. With all 200, and the photos, it carries 3.45. Rounds twice as far apart would spare about 0.07, by reading |

The box's margin is small: its two cores were full in the seconds after its restart, and it had 950 of its 1,000 MB. The office's content lag was 8.9 s at p99 over the whole run. It arose outside the returns, during which no lag was over 6.4 s.
