# A device goes to and fro between a relay and the wrong owner

**Found by** the simulator.

**How it showed.** On a link with a round trip of 5 s, a device went from an owner to a relay and back for 80 s, and never got in step.

**Cause.** It had to compare, so the relay ended its stream and named the one owner that would keep it. Meanwhile the device had asked for the places of some changes, and applied nothing until the answer, not even that end.
The stream was gone by then, so the answer was "unavailable". The device went to another owner, which sent it to the relay again.

**Fix.** A node remembers why a stream has ended until the device closes it, and gives that as the answer. The device could have looked for the end in its inbox, but on a thin link the answer overtakes it.

**Test.** `relays::serving::a_device_goes_to_its_relays_owner_if_a_comparison…` in the simulator.

**Cost.** A few bytes for each such stream, for a round trip.
