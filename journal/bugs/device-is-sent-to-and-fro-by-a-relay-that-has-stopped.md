# A device is sent to and fro between its owners and a relay

**Found by** the simulator, in seed 7039954 of 0.7.0.

**Symptom.** On a link with a round trip of 5 s, an owner sent a device to a relay three times in 70 s. Each time that node no longer relayed the space when the device got there,
and sent it back. The digests did not agree in time.

**Cause.** The way takes 10 to 15 s, in which a relay can stop and begin again. A device held it against a relay only if it could not reach it, or was turned away without a redirect.

**Fix.** On a thin link, it also names a relay that has sent it back as any other node would, with the list of all owners. On a good link such a trip is cheap, and a crowd that
named a relay which was just starting would shun it for five minutes.

**Test.** `thin_links::a_device_is_not_sent_to_and_fro…` in the simulator: 17 trips in five minutes before, and one after. It stops the relay by cutting it off. Why it had stopped in the seed was not traced.
