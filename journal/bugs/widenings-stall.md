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

## Not built

| idea | why not |
|---|---|
| serve the last edge's page while the new one is made | it spends pulls to save pages. By arithmetic, pulls already cost an owner about three times what pages do at 17 tablets a second |
| give turns by seniority | the queue may be on an owner, which does not know a relay's devices. And the last of a crowd would start late and then be limited by their links |
| relays answer pulls from their copies | it would take most pulls off the owners, but is a second way to decide what a device lacks |
