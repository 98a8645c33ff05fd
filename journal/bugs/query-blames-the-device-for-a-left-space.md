# A query says that the device is closed when its space is left

**Found by** a check of recorded requests.

**Symptom.** A live query that waited while its space was left failed with `closed`, which is 503 over HTTP, although the device ran on.

**Cause.** Leaving closes the space's database just as closing the device does, and the database knew only that it was closed.

**Fix.** A call that finds its database closed asks the device for it again. That fails if the device is closed, and otherwise the space has been left.

**Test.** `left_spaces/live_query_says_that_the_device_is_closed_when_its_space_is_left`, which was expected to fail.
