# `seconds_behind` is under 1 with heads that are 5 s old

**Found by** a model that checked a record of clients' requests.

**Symptom.** A device's node was cut off from the other two owners. For 5 s the device lacked a saved change and said that its heads were under a second old.

**Cause.** A beat's age was that of its cut, which is zero while the node has no newer one. A node that is cut off never has a newer one.

**Fix.** The age is at least that of the node's last read barrier, counted from when its round began, since one can pass late. A relay counts from when it asked its owner for one.

**Test.** `field_cases::staleness::heads_from_a_node_that_is_cut_off…`.

**Cost.** Barriers repeat with the heartbeat, so `seconds_behind` is up to half a second higher in ordinary use, and up to a second on a relay. That is all that the node can vouch for.
