# `fetch` gives up at once, although the network is back

**Found by** a model testing suspected bugs.

**Symptom.** After an outage of 15 s, 12 of 12 fetches gave `not_held` in no time. `pin` did the same, and a held object came `unchecked`.

**Cause.** "Every owner has failed" counted dials from before the call, and the device pauses for up to 10 s between those.

**Fix.** A call in an outage has all three owners dialled at once, and subscribes at each that answers (`stream/recheck.rs`). It gives up only once each has failed an attempt that began after it.

Clearing the route's failures at each call would be shorter, but regular calls would then never give up. And restarting the route would keep the device from ever asking other nodes for a newer map.

**Cost.** Where packets vanish, an offline `fetch` takes 1.5 to 3 s, or its time-out if that is shorter. It was instant. A time-out of zero still is.

**Tests.** `fetching::a_fetch_does_not_go_by_the_dials_that_failed_before_it` in the simulator, and `fetch_gives_up_at_once_although_the_network_is_back`.
