# A put on a thrifty device fetches its object's photos

**Found by** [a test that failed by chance](../flaky-tests.md#a-put-that-was-taken-for-an-offline-one).

**Symptom.** A put of a pending object fetched the large payloads that the pace holds back, if the device was behind or a node took over a second.

**Cause.** The put asks whether a node can be reached, and named its object in that question. A named object is looked up, and a look-up brings payloads at any pace.

**Fix.** It names the object only at the live pace.

**Cost.** None.

**Test.** `puts::a_put_on_a_thrifty_device_that_is_behind_fetches_no_photo` in `crates/cli`.
