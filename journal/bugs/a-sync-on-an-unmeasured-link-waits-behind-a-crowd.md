# A sync on a link that is not measured waits behind a crowd

**Found by** a scenario of the simulator, which began to fail after other work on joins and races. **Fixed.**

**Symptom.** Beside [a crowd that widens](live-changes-wait-behind-a-widening-crowd.md) on slow nodes, a `sync` took 4.5 s.
The device changed nodes twice, and at the last its round waited 2.5 s, until all catch-ups that had started earlier were served.

**Cause.** A short round that a `sync` waits for counts as live, except on a thin link. Any link with frames below the usual 112 KiB counted as thin for that.
A device that has received too little to measure its link asks for 32 KiB.

**Fix.** The exception holds only for frames below 16 KiB.

**Tests.** `rings::nor_does_a_sync_on_nodes_that_are_three_times_as_slow` in the simulator showed it, with its bound of 3 s. The bug now costs 2.5 s there, so `rings::nor_does_the_first_one…` allows 2 s.
