# A tablet on a thin link gets a long membership late

**Found by** the simulator, seeds 188, 20473, 22174, 32066 and 48005. **Fixed.**

**Symptom.** Digests agreed late. At the limit, a tablet on a thin link was still pulling a membership with many edits of retention. It kept objects whose cutoff had yet to come.

**Causes.**

- Only the first pull of the membership was urgent. Its further parts each queued behind the chunks of a large payload.
- A node cuts a part by its size on the disk. After a cut the device asked for fewer changes, but added one again after each part that fitted.
  Where one or two changes fill an answer, every other part was cut, and each cut gave up all parts on their way.

**Fix.** All parts of the membership are urgent. A longer part is tried only once 31 in a row have fitted.

| on 20 kbit/s | before | after |
|---|---|---|
| 101 edits of the membership beside a photo of 2 MB, round trips of 1 s | over 600 s | 144 s, and still over 600 s with the second change alone |
| 60 edits of 12 kB that compress well, round trips of 4.8 s | 299 s | 124 s, by the second change alone |

Seed 188 had taken another course by then, so the first row stands in for it.

**Left as it is.** A history that is too short to have an index is pulled by its heads, one answer to a round trip. The first tests showed no gain for that reason.

**Tests.** `thin_links::a_long_membership_does_not_wait_behind_a_large_payload` and `a_history_that_the_node_cuts_short…`.
