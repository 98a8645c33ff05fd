# Widenings stall if many begin together

**Symptom.** In [the full widening](../full-size.md#the-full-widening-fails), the first 100 s went well. Most widenings that began after 200 s had not ended eight minutes after the last write.

There were three causes, one in the runner and two in the nodes. That run's traces were lost, but [the next](../full-size.md#the-full-widening-passes) points to the first.

## Light devices pulled all that had changed since the run began

A light device pulls the trees that have changed since its page was made. It dated a page by the first change in its part's chronicle that the page lacks.
In a split run, the chronicle takes other parts' writes from the plan. But a writer that is still widening may lack the planned object, and then changes another.
Each such write dated its page for the rest of the run. So the pulls of a widening grew with the time played, and did not stop with the writes. Neither shows in a run of one part.

A page is now dated by the first change that it lacks after its own newest. 900 tablets widened by 80,000 trees within 150 s, on six nodes and in six parts. Each run was made once, on a busy machine.

| MB | before | after |
|---|---|---|
| received by the nodes in each 30 s, mostly pulls and answers to relays | 104, 254, 326, 447, 636 | 104, 174, 209, 176, 190 |
| for a light and a real widening that began after 120 s | 15.1, 12.9 | 13.4, 13.1 |

## Edges moved on faster than their pages were made

Tablets that begin at different times are spread over the whole type, and share a page only while its edge lasts. That was 30 s, however long a pass over the type took.
On a slower node each tablet thus waited for pages of its own. Six starved nodes on two shared cores served 575,000 trees for each core-second at first, and 256,000 after two minutes.

An edge's 30 s now begin again whenever several of its pages are awaited. In `crates/feed/tests/widening.rs`, a tablet a second begins on 256 pages. So many of 400 have ended after 400 s:

| a pass takes | before | over 16 pages awaited | over 3, as chosen |
|---|---|---|---|
| 13 s | 389 | 389 | 397 |
| 32 s | 300 | 313 | 368 |
| 64 s | 60 | 244 | 371 |
| 128 s | 0 | 0 | 311 |

Sixteen failed because tablets bunch up behind the first page that is missing, and then await no more pages than one tablet does. The price is older pages, and so more pulls.

## All shared an overloaded node equally

With three times the pulls that a node can read, it did its full work but ended 24 widenings in a time that had room for 133. Newcomers now queue, and it ends 116.

Sharing had a second price, which was read from the code and not measured. A tablet that gets under 300 kB/s races its node, and names a relay that has lost as slow. After three it stays with an owner, which is the bottleneck.
A tablet that queues is owed nothing, and so does not race.

## Starved nodes still collapsed

Six nodes shared one core, on a machine with a load of 40 to 180. 900 tablets each widened by 275,000 trees within 150 s, at 200 changes a second to that type. Writes stopped at 170 s, and the run gave up at 290 s.
Rows were not all run side by side, and the last run of the first row shared the busiest spell with the last row.

| nodes | millions of trees served in the first 150 s | in all, of about 257 | runs in which all ended |
|---|---|---|---|
| before both changes | 51, 60, 31 | 257, 256, 203 | 2 of 3 |
| **as released** | 66 | 258 | 1 of 1 |
| no longer life for an edge while more pulls wait than pages | 54 | 145 | 0 of 1 |
| a longer life only until a sixteenth of the type has changed | 67 | 181 | 0 of 1 |
| that, and only while the type keeps changing | 45, 48 | 158, 181 | 0 of 2 |

**So these runs show no gain from the two changes to the nodes, and perhaps a loss.** The test has pages or pulls to spare, and these nodes had neither.
Runs that gave up with real tablets unfinished also report `wrong_content`. That was the checker's error: see [its file](runner-calls-pending-trees-wrong.md).

- An old edge causes pulls, which have four jobs where pages have one. So the pass takes longer, and the edge grows older, even after writes have stopped.
- A relay keeps a quiet type's pages for good, even if its owner made them for an older edge. This was read from the code.
- A relay's six requests wait behind all the pages that its owner's own devices want. Relays fetched under one page a second for a minute.
- A wait for pages is no backlog, so everybody is admitted during one.

## Pages pay for their pulls

A model testing overload made that a case, and found the `wrong_content` to be the checker's error. Three owners share one core, and 450 tablets widen by 200,000 objects while that type gets 3,000 changes a second for 30 s.

**Cause.** An edge's life went by the clock and by the share of the type that had changed. Neither counts the devices, and each of those pulls that share for itself. A page of 390 trees takes 4 ms to make, and a pull 3 ms to read.
So to spare an owner one pass of 2 s, each of 150 tablets had it read up to half of the type. And the slower that made the node, the longer the edge lived.

**Fix.** Types have no edges any more, and no clock takes part. Each page adds up the pulls that it causes, and is made anew once those have cost as much as that does, as in renting skis. So pulls cannot outgrow pages, and after the last write a page is made at most once.
A page's edge is taken when its job begins, since all who wait for it would pull what changes while it is in line. It goes to relays in a field that pages did not use, so a relay knows how stale its copy is.

Each of these was run once, on a machine with a load of 30 to 90. The crowd takes 30 core-seconds on a quiet type.

| a tree in a pull counts as | core-seconds after the last write | the last tablet ends after it |
|---|---|---|
| before | 61, and then the run gave up | hardly any has |
| 1 in a page | 39 | 44 s |
| **2** | 36 | 42 s |
| 8 | 41 | 48 s |

So the weight hardly matters. With 1,500 changes a second for 150 s, all tablets end while the writes go on. Before, hardly any had a minute after them.

**Cost.** A lone device can get a page of which half is stale, where that was an eighth. A small crowd on a very busy type has more pages made. The rates at full size have not been measured again.

**What it does not change.** A node that is offered more than it can send shares its time, so all end late. With 900 tablets on six nodes and one core, which that crowd fills to 83% on a quiet type, 500 changes a second left 347 unfinished a minute after the writes. The nodes then still served 1.1M trees a second over the run, against 2.2M for each core-second on a quiet type.

**Tests.** `a_starved_node_…` in `crates/feed/tests/widening.rs`, `relays::serving::a_relay_does_not_keep_pages_for_good…` in the simulator, and `overload/widenings_on_starved_owners…`.

## Not built

| idea | why not |
|---|---|
| serve the last edge's page while the new one is made | it spends pulls to save pages. By arithmetic, pulls already cost an owner about three times what pages do at 17 tablets a second |
| give turns by seniority | the queue may be on an owner, which does not know a relay's devices. And the last of a crowd would start late and then be limited by their links |
| relays answer pulls from their copies | it would take most pulls off the owners, but is a second way to decide what a device lacks |
