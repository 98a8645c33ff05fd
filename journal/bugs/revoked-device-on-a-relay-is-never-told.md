# A revoked device on a relay is never told, and its writes are never refused

**Found by** the outside check of the promises, with relays, in one run of CI. Four more tries of that fault showed it twice, once on an older build. One of 4,000 seeds of the simulator met it on the same day.

**Symptom.** A device that had been revoked while it was off stayed at `connected: false` with no problem named. Its 93 writes were neither saved nor refused after two minutes.

**Cause.** A device that is turned away although it holds a grant first offers its membership, which a restored cluster may lack. It believes the denial only once that has been decided.
It made this appeal to the node that had denied it. A relay takes no offers, and an owner sent the device back to a relay each time.

**Wrong guess.** A loop of redirects between owner and relay. The relay does deny by itself.

**Fix.** The device takes its appeal to an owner, and an owner sends no device to a relay that it does not know as a member.

**Cost.** A device that is revoked on a relay makes one more dial before it knows.

**Test.** `relays::serving::a_revoked_device_that_is_sent_to_a_relay…` in the simulator. The older scenario of a revocation on a relay checked only that nothing more was sent.
