# A revoked device that reaches only a relay is not told so

**Found by** a model testing the fixes to relays.

**Symptom.** The device lost its stream, and for as long as no owner was in reach its status said only that it was not connected.

**Cause.** A device believes a denial only after it has [offered its membership to an owner](revoked-device-on-a-relay-is-never-told.md), since a restored cluster may have lost its grant. It found its relay again only by chance, among all nodes.
And a relay with many devices sent it on before it looked at its role.

**Fix.** If no owner answers within 5 s of a relay's denial, the status and `sync` tell of it. The device's writes stay unsaved, and it still appeals once it reaches an owner.
A device that has tried all owners in vain tries its last relay first, and a relay sends on no device that it knows to be no member.

**What failed.** Telling the app only at a second denial, after all owners had been tried, took 12 to 39 s, since silent dials are slow to fail.

**Found in the fix,** by a model testing it. The relay came first only if the draw of scouts had missed it, which in a cluster of six it never does. An idle node's redirect then ended the detour, and a round of silent owners takes long. The simulator's dials fail too quickly to show that, so the test is of the order alone (`route::the_last_relay_is_the_first_scout…`). It fails with the earlier draw.

**Cost.** After a restore that has lost its grant, a device that reaches only a relay is called revoked until it reaches an owner. It is no member of that cluster meanwhile.

**Test.** `relays::serving::a_revoked_device_that_reaches_only_its_relay…` in the simulator.
