# `fetch` gives up at once, although the network is back

**Found by** a model testing suspected bugs.

**Symptom.** After an outage of 15 s, 12 of 12 fetches gave `not_held` in no time. `pin` did the same, and a held object came `unchecked`.

**Cause.** "Every owner has failed" counted dials from before the call, and the device pauses for up to 10 s between those.

**Fix.** A call in an outage has all three owners dialled at once, and subscribes at each that answers (`stream/recheck.rs`). It gives up only once each has failed an attempt that began after it.

Clearing the route's failures at each call would be shorter, but regular calls would then never give up. And restarting the route would keep the device from ever asking other nodes for a newer map.

**Found in the fix,** by a model testing it. A dial is passed over after 1.5 s, and that counted as a failure. So a tablet that came from a fast link to one with round trips of 1 s still gave `not_held`, and took a put of a pending object as offline.
A call for an object that is not present now waits for as long as such a dial may take. One for a present object does not, since it says `unchecked`, and an offline app should have what it holds soon. A put waits only 5 s, so a slower dial still passes for offline there.

**Cost.** Where packets vanish, an offline `fetch` takes 1.5 to 3 s for a present object and 30 s for an unknown one, or its time-out if that is shorter. It was instant. A time-out of zero still is.

**Tests.** `fetching::a_fetch_does_not_go_by_the_dials_that_failed_before_it` in the simulator, and `fetch_gives_up_at_once_although_the_network_is_back`.
