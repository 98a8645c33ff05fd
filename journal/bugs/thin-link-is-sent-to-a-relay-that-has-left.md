# A device on a thin link is sent to a relay that has left the space when it arrives

**Open. Found by** the simulator, in seed 38974.

**Symptom.** A tablet on 20 kbit/s, with round trips of 4.8 s, got the right digest after 84 s, where 79.5 s are promised. With a longer limit the seed passes every other check, so nothing is lost or wrong.

**Cause.** In the middle of a catch-up, an owner handed the tablet on to a relay. The redirect waited 5 s behind data, and the dial took 10 s more. By then the relay no longer served the space, and sent the tablet back. It got no heads for over 30 s. The seed's owners hand devices on at a load of only 200 bytes a second.

**No fix was tried.** Owners could keep a device on a long link until it has its heads. That changes how load spreads, and would have to be measured.

**Test.** The seed itself, as `should_panic` in the simulator's `seeds.rs`. It has no scenario yet, so a change to the protocol can make it pass without fixing anything.
