# A `sync` hangs on a relay that changes owner

**Found by** a model testing the serving side.

**Symptom.** With a pinned object that keeps changing, a `sync` on a relay never returned after the relay had changed owner, and the device's heads froze.

**Cause.** The `sync` had paused the feed to pull the object. A relay answers no pull until the device's heads are in its new owner's order, and a paused session began no round that would put them there.

**Fix.** A paused session gets one round if its last ended before the change of order. Answering the pull as it was would have stored changes beyond the heads.
The device also [gives up any pause](sync-stops-live-changes.md) in which nothing arrives, so no other cause can freeze it so.

**Test.** `relays::changing_owner::a_sync_in_its_last_step_ends_although_its_relay_changes_owner`.
