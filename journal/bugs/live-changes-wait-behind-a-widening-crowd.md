# Live changes wait behind a widening crowd

**Found by** a model testing under stress.

**Symptom.** 2,500 tablets widen on three nodes that share two cores. Devices that do not widen get live changes 6 to 38 s late, and their saves take seconds.

**Cause,** from printing the feed's queues every second. There were three.

1. A session left its ring for every request. So each widening tablet's stream was made for it alone, 16 times a second, in the most urgent class.
   That queue was 800 long, and starved the pages, so the widening did not end either.
2. A writer is often off its ring, and stood in that same queue. One late round, or a change of node, put it among the catch-ups, where the crowd had gone too.
   Those turns also served pages, so the crowd's rounds stayed too slow for it ever to get back.
3. The sockets' threads write long frames in the order of arrival. Up to 128 MiB of pages were made ahead of them, and a live frame of 8 KiB waited 1 to 4 s behind those.

**Fix.**

1. A session keeps its seat while it fetches content. It leaves if the members have changed, so a revoked device gets no page.
   Ring and answers leave in the order of making, since a device drops an answer that is older than its heads.
2. Each class has a queue of its own for devices that widen. While a crowd catches up, its content waits for turns of bulk.
3. Only live frames are made while 8 MiB of others wait for a socket's thread, and not for a link.

| p99 of the office's lag, on a quiet machine | before | after |
|---|---|---|
| the nodes share two cores | 0.52, 0.69 and 0.76 s | 0.07, 0.34 and 0.08 s |
| one core | 21 and 24 s | 5.3 s |
| one core, and nobody widens | 3.4, 5.7 and 3.6 s | 0.4, 0.9 and 6.5 s |

Three further runs on one core, two of them with the fix, were cut off at 132 s before they had reported. One core does not carry the live load alone, so it cannot show whether anything is left.
There the office's slowest save took 11 s with the fix, 28 and 53 s without, and 0.8 to 9 s with nobody widening. On two cores of a busy machine, the lag was 1.0 s with the fix.

**Wrong guesses.** The third cause was the first suspect, and is the smallest. With the first and third fixed, bystanders still lagged 6 s.
A class of its own for widening devices in step helped those that stayed on their node, and left one that had moved 23 s behind.
Raising the runs' priority did not quieten the shared machine, so single runs there differed tenfold.

**Test.** `rings::a_tablet_keeps_its_seat_while_it_widens` and `a_tablet_that_is_revoked_while_it_widens…` in the simulator; `a_crowd_that_widens…`, `bulk_is_made_no_faster…`, `only_bulk_that_waits…` and `an_answer_leaves_after…`
in `crates/feed`; `late/live_changes_wait_behind_a_widening_crowd` in `checks/bugs`, which runs only when it is named. On a quiet machine that case passes without the fix too.
So `rings::live_changes_do_not_wait_behind_a_crowd…` has the simulator charge a node 10 ms for each turn, while 150 tablets widen. These are the bystander's longest waits there:

| left out | an edit | a `sync` | the crowd is done after |
|---|---|---|---|
| nothing | 0.9 s | 1.9 s | 37 s |
| keeping the seat | 1.0 s | 10 s | over 120 s |
| the queues of their own | 1.0 s | 4.5 s | 39 s |
| content waiting for turns of bulk | 1.1 s | 1.9 s | 35 s |
| all three | 2.4 s | 13 s | over 120 s |

No run showed a gain from content waiting for turns of bulk. The model has no sockets' threads.

**What was left, and its fix in 0.9.0.** At 30 ms a turn a `sync` still waited 13 to 24 s. With 4 ms a kilobyte too, eight times the above, an edit waited 42 s. A trace showed why.
A node that is late with its echoes looks silent, so the crowd and the bystander change nodes, and all become catch-ups. A new connection's turn had one frame, however short, so the bystander waited 3 to 5 s for each of four.

4. A short round that a `sync` waits for counts as live, and a catch-up's turn makes at least 16 KiB. A long round does not count, since a returning crowd's syncs wait too.
5. Widening rests for as long as it has made the serving thread late. Meanwhile, and for 2 s, the node enters no [race](../steering.md).

| with | 30 ms a turn: a `sync`; an edit | the crowd is done after | 4 ms a kilobyte too: an edit |
|---|---|---|---|
| 4 | 1.6 s, mostly 0.4; 1.0 s, mostly 0.6 | 33 s | 14.5 s and more |
| 4 and 5 | 2.2 s, mostly 0.11; 1.7 s, mostly 0.13 | 54 s | 2.1 s |

The two halves of 4 were not measured apart. The plan had been to answer the crowd with `Later`. That was not built: a request that waits in its queue costs nothing, and one that is put off comes again every second.
The model's first form let the feed visit the saver only when it had no frame to make, unlike the serving thread, and showed 7 s of lag that was its own.

**Cost.** Where each page makes a node late, widening takes up to twice as long. A widening tablet that has fallen behind shares its queue with that crowd, so on saturated nodes its own rounds can take seconds.
Bulk and catch-ups stop while the sockets' threads are behind. Their rates on large machines have not been measured again.
