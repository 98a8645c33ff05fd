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

At 30 ms a turn, an edit waits 2 s with the fix and 29 s without, but a `sync` 24 s even with it, against 0.07 s if nobody widens. `rings::nor_does_a_sync…` is expected to fail for that. No cost up to 50 ms made an edit wait over 2 s. No run showed a gain from content waiting for turns of bulk. The model has no sockets' threads.
Edits do wait once sending is dear too. At 30 ms a turn and 4 ms a kilobyte, eight times the above, one waits 42 s beside the crowd, and under 1 s before it widens. `rings::nor_do_live_changes…` is expected to fail for that.
At 10 ms and 4 ms it waits 4.5 s, and at 100 ms and 0.5 ms 6 s. Whether the real node of one core waits for the same reason is not known.
The model's first form let the feed visit the saver only when it had no frame to make, unlike the serving thread, and showed 7 s of lag that was its own.

**Cost.** A widening tablet that has fallen behind shares its queue with that crowd, so on saturated nodes its own rounds can take seconds.
Bulk and catch-ups stop while the sockets' threads are behind. Their rates on large machines have not been measured again.
