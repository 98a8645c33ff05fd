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
