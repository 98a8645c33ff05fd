# A relay takes a cursor that only its former owner could serve

**Found by** the simulator, seed 24548. **Fixed.**

**Symptom.** A tablet went between an owner and a relay every 2 s, and never got in step.

**Cause.** A cursor from the middle of a stored run names a place in one owner's log alone. The relay had followed that owner, so it could place the cursor and began the stream.
But its copy no longer reached back so far, and it can ask its present owner only by a place in that one's log. It ended the stream as unavailable.
A relay that has begun a stream is not one that has failed the device, so the owner sent the device there again.

**Wrong guess.** The trace is full of requests for payloads that are answered as missing. Those only follow the ended streams.

**Fix.** Such a cursor counts as one that the relay cannot place. The device goes to the owner, which keeps it for a while.

That alone did not turn the seed. On its thin link the tablet still had such a cursor after the owner's 15 s, was handed on and sent back again, and each move put off its heads.
So on a thin link those 15 s now begin once the device has caught up.

**Tests.** `relays::old_cursors::a_relay_sends_a_device_to_its_owner_if_only_its_former_owner_could_serve_the_cursor` and `an_owner_keeps_a_device_on_a_thin_link…`.
