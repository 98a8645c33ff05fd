# A comparison on a thin link queues behind content

**Found by** the simulator, in seed 12303855 of 0.10.0.

**Symptom.** A tablet's digest still differs 60 s after the last write. It does not claim to be in step.

**Cause.** Its link has 20 kbit/s and round trips of 5 s. After a change of map it has to compare two types, which takes two rounds of asks and two questions about places. A third type has matched, and its content is pulled meanwhile.
The node answers asks first, but cannot take back an answer of 16 KiB that it has begun, or what fills the link. So each round trip took 10 to 19 s.

**Fix.** On a thin link, nothing but the membership and what the app asks for is fetched during a comparison, and only one fetch is on its way until all types have matched.

**Wrong turn.** The first fix only held fetches back during a comparison, and gained nothing in the scenario. Twelve pulls had left 44 ms before the frame that began it.

**Cost.** On such a link, a widening waits for a comparison, and gets one answer in each round trip during a catch-up of heads. Live changes and large payloads are not held back.

**Test.** `comparing::a_comparison_on_a_thin_link_does_not_queue_behind…`. The heads took 49 s beside content, and 27 s alone.
