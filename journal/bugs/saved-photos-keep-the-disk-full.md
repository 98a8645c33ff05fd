# Photos that have filled the disk keep it full

**Found by** a model testing the clients.

**Symptom.** A tablet took photos offline until its disk was full. All were saved, but deselecting them freed nothing, and nothing was received. A revoked one was never told, so it could neither discard them nor leave.

**Cause.** A payload stays while its change is in the outbox, and that leaves only once its heads are stored or the revocation is taken in. Neither fitted. Only records counted towards the [reserve](../room-for-a-backlog.md), and a photo's is short.

**Fix.** Large payloads count too, as up to 1 MiB of records. So the reserve has 3 MiB more for the heads that were missed.

**Second fix.** That room was lent a round trip before the heads came, and new photos or another program took it. It is now drawn by the very write that stores the heads.

**Third fix.** 50,000 missed heads took more than the reserve. A device whose reserve has run out now deletes the payloads of saved changes that are not selected, once their verdicts are durable.
That had been turned down, since an object that is selected again would be present without its bytes. Such a change now no longer extends the held content, so the object is pending.

**Cost.** A write that brings the unsaved payloads to 1 MiB is followed by 3 MiB of noise, which is not fsynced.

**Test.** `full_disk::photos_…` and `new_photos_do_not_take_…` in `crates/replica`.
