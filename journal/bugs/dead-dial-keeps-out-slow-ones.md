# A dial from an outage keeps out slow ones after it

**Found by** a model testing the core, and the second form by one testing clients.

**Symptom.** After 8 s of silence the network is back, with round trips of 2 s. A `fetch` says `not_held` after 30 s. And `instep pin PREFIX` gave up on any dial of over 1.5 s.

**Cause.** Only one dial to a node went on once it had been passed over, and the oldest kept that place. A question about a prefix counted as having something to fall back on.

**Fix.** One dial in every 7.5 s goes on, so at most four to a node. To keep the newest would replace it before it got through. A prefix is as patient as an id.

**Tests.** `fetching::so_it_does_beside_the_dials…` in the simulator, `dead_dials/` and `far_prefixes/`.
