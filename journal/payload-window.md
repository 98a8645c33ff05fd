# How much of a large payload to ask for at once

**Problem.** One connection carries everything between a device and a node, so a sign-off waits behind whatever chunks
have been asked for. Too few in flight leave the link idle. The aims were 90% of the link, and a wait of about one round
trip.

**Measured** with the rig of `crates/payload/tests/fetching.rs` (virtual time, one 48 MiB payload, 128 KiB chunks, the ramp
included), by changing one line of `Window::limit_bytes`. Each cell is the share of the link, and the longest queue.

| window | 1 Mbit/s, 300 ms | 20 Mbit/s, 60 ms | 50 Mbit/s, 60 ms | 50 Mbit/s, 150 ms |
|---|---|---|---|---|
| fixed, 256 KiB | 99.8%, 2.1 s | 92.7%, 105 ms | 51.5%, 42 ms | 24.4%, 42 ms |
| fixed, 4 MiB | 99.8%, 33.6 s | 99.4%, 1.7 s | 98.5%, 671 ms | 96.4%, 671 ms |
| 1.25 × rate × quickest answer | 99.8%, 2.1 s | 92.7%, 105 ms | 97.1%, 45 ms | 91.3%, 60 ms |
| **2 × rate × quickest answer** | 99.8%, 2.1 s | 99.3%, 105 ms | 97.8%, 87 ms | 93.4%, 186 ms |

No fixed size serves all four links. Of the adaptive ones, 1.25 queues less, but it is within two points of the aim on a
rig with no jitter and no server delay, which real links have. So 2.

**Known cost.** Two requests are always allowed, so at 1 Mbit/s an urgent frame can wait two chunks, 2.1 s. Smaller
chunks would cut that, but their size is part of every payload's hash.

## A path that becomes longer

The delay was the quickest answer that a connection had ever given. When the round trip grew to more than twice that, each
round lowered the measured rate, which lowered the limit, down to two requests for good. It showed when the workload runner
gave links their delay late: widenings took 34 to 39 s in place of 12.

From the window's side a longer path looks just like a queue, so forgetting old minima does not work: under its own queue
of one round trip, the window would double each time it forgot. Probing only at the floor is not enough either, since a path
that grows from 60 to 160 ms holds the window at a few chunks, above the floor. Both were ruled out on paper, and not built.

So after every 64 answer times the window empties and times one request, as BBR does. The time to send the answer is taken
off, or thin links would queue a third chunk. One probe at most doubles the delay, so that a node's hiccup cannot let
megabytes loose on a thin link; if more is called for, the next request probes again.

| link | share of the link, 25 s after the change | longest queue |
|---|---|---|
| 50 Mbit/s, 1 then 60 ms | 99.2% | 147 ms |
| 20 Mbit/s, 1 then 300 ms | 99.1% | 105 ms |
| 80 Mbit/s, 60 then 160 ms | 98.3% | 315 ms |
| 50 Mbit/s, 150 then 20 ms | 99.6% | 105 ms |

On the steady links above, probing costs at most 0.3 points of the share. At 20 Mbit/s the longest queue rose from 105 to
157 ms, because the window refills in one burst.

## Resuming

The `.part` file is the only record of progress: after a restart it is hashed again up to the first bad chunk. The
alternative, a stored watermark, saves that read (an estimated few seconds for 4 GiB, off the main thread) but is one more
thing that can disagree with the data after a torn write. Not built. Within one process nothing is read again: a 1 GB
payload over a link that drops every 5 s received less than 0.1% extra.
