# The beats of idle spaces fill a thin link

**Found by** a review of [the fix for 4,096 spaces](device-with-4096-spaces-never-gets-in-step.md).

**Symptom.** 500 idle spaces on 5 kbit/s were never all in step, and by the same arithmetic neither are 2,000 on 20 kbit/s.

**Cause.** Each space had a beat of its own each second, and a space is in step only while its beat is recent.

| option | why not |
|---|---|
| slower beats on a thin link | `in_step` and `seconds_behind` would mean less the more spaces there are |
| take the connection's heartbeat for a beat | it says nothing of a space whose owners are out of touch |
| one message that lists its channels | about a byte for each space and second is still most of 20 kbit/s |
| **one message for the same channels as the last, with the differences** | chosen: 7 bytes while nothing changes |

**Fix.** With over 16 subscriptions, a connection's port takes out each beat that only repeats the one before, and sends one for all of them, with the age of the oldest. A space whose beats stop drops out of it.
The port does that as frames leave, so a joint beat can never call a space level after part of a later batch has gone out.

**Tests.** `thin::a_thin_link_keeps_many_idle_spaces_in_step` in `crates/replica`, which now asks that all are in step at every second, and `a_space_among_many_idle_ones…`; `port::beats` in `crates/feed`.

**Cost.** On such a connection an idle space's `seconds_behind` is up to 1.5 s higher. Nodes still make each space's beat, and the device still notes each, so this saves no CPU.
