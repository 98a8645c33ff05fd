# Waits that were given up keep their places for an hour

**Found by** a model testing damage to a device.

**Symptom.** After 512 `sync --timeout 1` in a space that could not save, `put --wait` and `sync` timed out in a sound one.

**Cause.** The wait ran on a blocking thread, which a closed connection does not end.

**Fix.** `fetch` waits in slices, as writes did. A `sync` would begin again with each slice, and never end on a slow link, so it looks once a second whether its request still exists.

**Test.** `handing_over::a_sync_whose_client_has_left_gives_up_its_thread`.
