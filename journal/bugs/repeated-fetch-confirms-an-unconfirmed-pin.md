# A repeated fetch succeeds while its pin is unconfirmed

**Found by** a model testing a device, as a lead.

**Symptom.** On a disk that failed every fsync, `fetch` of a skipped object was `unconfirmed`. Its repeat succeeded, although a restart could still undo the pin.

**Cause.** The pin was in effect, so the object was no longer skipped, and the repeat waited for no fsync.

**Fix.** A `fetch` of a pinned object also waits for the fsync while [its pin](fetch-fails-for-another-objects-pin.md) is not durable. Waiting always would have failed reads of old pins on a bad disk.

**Test.** `a_fetch_is_unconfirmed_for_as_long_as_its_pin_is` in `crates/device`.
