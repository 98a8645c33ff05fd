# A device on a long link is handed back and forth, and gets its heads late

**Found by** the simulator, in seeds 25,848 and 45,798. **Open.**

**How it showed.** Digests agreed 84 and 85 s after the faults, where the promise allows 80 and 79 s. With a longer limit both seeds pass all other checks, so nothing was lost or wrong in them.
The late device did not claim to be in step.

**Cause.** It is the product's. The device has a round trip of 4.8 s, and must compare. An owner starts its session and then hands it to a relay, which gives it back.
A node keeps a device that is comparing (`may_move`), but knows of that only once the first request has come. Here the session has ended by then, so the request gets no answer.
Each move costs 10 to 35 s, with the dial and what is already on the link. The first seed has two moves, and the second four.

Both seeds have nodes take relays from 200 bytes a second, so that they come and go with a few frames. The default is 2 Gbit/s, but crowds bring relays too.
Nothing limits the number of moves, so a load that keeps coming and going might delay a device for longer. That was not tried.

**Why it is open.** It was found too late for a change to how crowds are spread. A node could count a session as comparing from the moment that it tells the device to compare, for some of that link's round trips.
That would also keep a crowd without cursors on a swamped owner, and would not help where a relay is let go.

**Test.** `relays::spreading::a_device_on_a_long_link_converges…` runs the second seed, and is expected to fail. Any change to the protocol may alter its course, so its passing would not show a fix.
Scripted stories with one to six such devices that return to four or five nodes, with and without cursors, all had their heads within 50 s.
