# A relay that falls ever further behind keeps its tablets

**Found by** a model testing relays.

**Symptom.** The only relay's links dropped to a third of the space's rate. Its tablets were 41 s behind, and their digests agreed 97 s after the last write.

**Cause.** A relay gave its devices up only after 20 s with no cut. Cuts kept coming, each older than the last.

**Fix.** It also gives them up once its copy may be 30 s old, by the time at which it asked for the last barrier that has passed. Digests then agreed 7 s after the last write.
A lower limit would empty the relays onto owners that are merely overloaded for a while, which is how a pool has collapsed before ([relay-pool.md](../relay-pool.md)).

**Cost.** If all streams are over 15 s late because the owners are overloaded, their devices now come back to them. That was not measured at full size.

**Test.** `relays::lagging::a_relay_whose_stream_falls_ever_further_behind_gives_its_devices_back`. Its first form passed without the fix: it had three relays, and slowed their links
before they had changed to the owner of their choice. The bug's notes had said as much. It now has one relay, and waits 38 s.
