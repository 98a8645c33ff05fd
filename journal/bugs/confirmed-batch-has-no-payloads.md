# A confirmed batch has no payloads

**Found by** models testing the device's store and an app.

**Symptom.** A type was deselected and selected again, or the space left and joined, during a batch of photos. The batch was confirmed, and up to 25 of its 500 photos were gone for good.

**Cause.** Payloads are filed before the write takes the lock, and the clean-up kept only what the outbox named when it began.

**Fix.** Filing gives a `Lease`, and every removal goes through a `Sweep`, which spares whatever has been leased, filed or found since it began.

**Options.** Looking for the files at the commit fails, since a running job removes them just after. Testing only the leases of the moment fails too: a write can lease, commit and let go between the job's start and its unlink.
One mutex held over each unlink would be simpler, but a write ends its leases under the device's lock, and unlinking 8 GiB is slow.

**Cost.** A note is written and removed for each write with large payloads.

**Test.** `leases::narrowing_and_widening…` and `leaving_and_joining…` in `crates/replica`, which put the removal before and after the commit.
