# Going back to an owner brings content twice

**Found by** the simulator, seeds 7105208 and 7111097 of 0.9.0. **Fixed** for those two ways.

**Symptom.** A thrifty tablet moved 200 and 324 kB in 25 s in which it got nothing new. Nothing was lost or wrong.

**Cause.** A cut has a position in each owner's log, and that of an absent owner stands still. Whoever turns to that owner gets all since then again.

- In 7105208 a relay went back to its owner of choice, which was still cut off from the one that it followed. A device checks for that, and a relay did not. All its devices got the changes again.
- In 7111097 the tablet's own check passed. It calls a position stale after 2 s, and the burst had come within 2 s of the owner's death.

**Fix.** Relays use the devices' `Positions`. Neither goes back by choice to an owner whose position stood still for 2 s, or while 64 KiB came. A change of owner after a failure is as it was.

**Cost.** After such a burst they stay where they are until the space's next change.

**Tests.** `homes::a_device_does_not_get_a_burst_again…` and `relays::changing_owner::a_relay_goes_back_to_its_own_owner_only…`. Both failed before.

**Left as it is.** Positions are noted for a space, and cursors are kept for each type. If only another type changes after the owner is back, the device returns, and gets the first type's changes once more: 406 kB in a trial.
Noting them for each type would keep a device away for as long as that type is quiet. That trades traffic against the owners' balance, and breaks no promise either way.
