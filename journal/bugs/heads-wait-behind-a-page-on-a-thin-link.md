# Heads wait behind a page on a thin link

**Found by** the simulator, in seeds 804906 and 7012884 of 0.7.0.

**Symptom.** On 20 kbit/s, digests agreed over 79 s after the last fault. In the second seed, a redirect waited behind the same kind of frame.

**Cause.** A device asks for pages unless its link is known to be thin. A few dozen heads are too little to measure a link by, so it asked for pages of 100 to 165 kB.
A node sends the fragments of one frame without a break, and such a page takes 40 to 66 s.

**Fix.** Until the rate is measured, a link with a slow dial counts as thin: the device pulls, and the node cuts those answers to eight frames.
Cutting pages on the node was considered, and would have needed pages of several sizes in the cache that a crowd shares.

**Cost.** On a fast link whose dial takes over 0.2 s, the first 48 kB or so of content come by pulls. That was not measured.

**Test.** `thin_links::heads_do_not_wait_behind_content…` in the simulator.
