# A device on a long link is handed back and forth, and gets its heads late

**Found by** the simulator, in three seeds of 100,000. **Fixed.**

**How it showed.** With round trips of 4.8 s, digests agreed 84 and 85 s after the faults, where the promise allows 80. Nothing was lost or wrong.

**Cause.** An owner handed the device on to a relay while it was catching up. The relay gave it back for a comparison, or had been let go by the time that it arrived. Each move costs 10 to 35 s on such a link, and
nothing limited their number. A node keeps a device that is comparing, but knows of that only once the first request has come.

**Reproducing it.** Earlier scripts with a steady load all had their heads within 50 s. It takes a space that is hot only while the device is served: the relay is then gone when the device arrives, and wanted again when it is back.
With 600 missed heads, that gave up to six moves and 103 s, against 31 s with no move.

**Fix.** Only the device knows its round trip, and when its digests match. With round trips of over 1 s it says so when it subscribes, and the node does not hand it on before its `Matched`. A whole crowd seems far while nodes are slow
to answer its dials, so a node keeps only 128 such devices at a time, and spreads the others as before. Keeping every far device for good would have left a fleet on satellite links with its owners.

**What is left.** A device that returns dials its last relay first, and a relay that is let go sends its devices back. Each costs one trip, after which the device stays.

**Tests.** `relays::far_devices` in the simulator. They replace two seeds, which any change of the protocol could make pass.
