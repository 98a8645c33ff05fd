# Each relay has every change read again

**Symptom.** In Larkspur at e7a5ff49, an owner of the busy space was wiped at 400 s and began to refill at 420 s. From 455 s the space's tablets got almost nothing, until the run gave up 60 s after play.
Saving went on, with waits of up to 16 s. The two other owners reached their limit of 12,688 devices, and the runner took them for vanished.

**Cause,** from traces, profiles and the code.

1. An owner read each change from its store once for each relay, under the saver's lock. Two owners had 14 relays each.
2. The refill's jobs took over a core on one of them. Its serving thread ran 0.25 of the time, and waited for a processor for 0.6. It made 19 turns a second, where it had made over 300.
3. About 30 s later, which is how old a copy may be, relays gave up their devices. Those filled both owners with dials. Seven tenths of the serving thread's time then went into reading for relays, which never caught up.
4. Both threads gave devices' inputs 0.5 ms in each turn, however long that was. Closes wait in that lane too: an owner counted 12,700 connections while the kernel had 6,000.

**Fix.** A space's streams share what they have read in the last 30 s. Devices' inputs get a quarter of the time that the other thread has held them up, and at most 10 ms.

| on the same seed, but other machines | before | with both |
|---|---|---|
| cores for relays' entries on each of three owners | 0.10 to 0.11 | 0.03 |
| on each of two, from 425 to 455 s | 0.15 to 0.19 | 0.03 to 0.05 |
| the fuller owner then: idle cores; serving thread ran; waited | 0.32; 0.25; 0.60 | 0.30; 0.23; 0.63 |
| the crowd at 490 s, at p99 | never in step | 5.8 s |

The first two rows are the shared reading's own gain. The longer slices were not measured by themselves. That owner was as starved as before, and the space held. Whether owners now recover once relays do give up has not been seen.

| not tried | why not |
|---|---|
| a lower priority for the refill's jobs | It needs a second pool of threads, and a busy node might then never give a copy. |
| two such jobs in place of four | It would slow every refill, and leave the cost for each relay. |

**Test.** `devices_keep_a_share_of_the_time_between_long_visits`, and two of the cache alone in `read_cache.rs`. No test shows that streams share it, or brings the collapse about.

Also seen, and left: one owner ran out of open files at its limit of 20,000, although the shares of that limit are meant to prevent it.
