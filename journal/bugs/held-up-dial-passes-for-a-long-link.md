# A dial that an outage has held up passes for a long link

**Found by** the simulator, in one of 1,200 or so seeds. It is **open**, and no test repeats it yet.

**Symptom.** A tablet neither saves nor gets in step for 48 s, although its nodes and its link are sound. It then goes on by itself.

**Traced.** After a partition, its dials get through. It changes its address 0.2 s later, before either of the two connections that it keeps has brought an answer. It closes them only after 48 s.

**Guessed.** A connection's first round trip is taken as half of its dial, which here includes the partition, and all time-outs follow from that. Only an echo would put it right.
