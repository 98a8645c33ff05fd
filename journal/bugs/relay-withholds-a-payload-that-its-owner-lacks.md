# Tablets on a relay waited minutes for a photo that the relay's owner had no room for

**Found by** a model testing the core.

**Cause.** A relay asks only the owner that it follows. A tablet that was told that the payload was missing left for an owner, which sent it back to the same relay, and its patience doubled each time.

**Options.** The relay could change owners, but each may lack another payload. It could ask a second owner, but only its own stream has a window, and puts revocations ahead of answers.

**Fix.** A relay that passes on such an answer tells all owners to keep that device, which then goes round them as any other does.

**Test.** `relays::serving::a_device_on_a_relay_gets_a_photo…` in the simulator's scenarios.

**Cost.** Those devices wait 5 s or more, and are served by the owners for a while.
