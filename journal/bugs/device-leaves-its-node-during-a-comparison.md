# A device left its node for a photo's sake, in the middle of a comparison

**Found by** the simulator, in one seed of 100,000.

**How it showed.** On 20 kbit/s with a round trip of 5 s, a tablet did not have the digest in time. It changed node twice, and began its comparison again each time.

**Cause.** A device leaves a node that has lacked a payload for 5 s, since that node's disk may be full. A node that has no room for another request gives the same answer. And a late answer of the node that was left counted against the next.
So content delayed heads.

**Fix.** That patience runs only while the index has the node's heads: `payload_missing` in `replica/src/stream/mod.rs`.

**Test.** `dead_ends::a_tablet_stays_with_an_owner_that_gives_no_photo…` in the simulator. A node that really lacked the photo did not show it in four tries: its answers wait behind the comparison's, so the patience never ran out.

**Cost.** A payload that only another owner has comes after the heads, and not during them.
