# A slow dial passes for a long link

**Found by** the simulator's seeds. It is in 0.10.0. **Fixed.**

**Symptom.** A device took 50 s to notice that a new connection was dead.

**Cause.** Half of a dial's time stands for the round trip until the first echo. An outage had held the dial up for 20 s, so the device allowed five round trips of 10 s.
The network then dropped the connection before that echo.

**Fix.** No dial counts for more than the longest round trip that has to work. And a node that has not been heard 15 s after its dial is given up, as a device is.

**Not chosen.** Trusting the last connection's round trip would notice it in 4 s. But a device that has really moved to a link of 5 s would then lose its first connection there.

**Test.** `links::a_connection_that_dies_at_once_is_given_up_soon_although_an_outage_has_held_up_its_dial`.
