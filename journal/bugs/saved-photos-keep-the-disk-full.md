# Photos that have filled the disk keep it full

**Found by** a model testing the clients.

**Symptom.** A tablet took photos offline until its disk was full. All were saved, but deselecting them freed nothing, and nothing was received. A revoked one was never told, so it could neither discard them nor leave.

**Cause.** A payload stays while its change is in the outbox, and that leaves only once its heads are stored or the revocation is taken in. Neither fitted. Only records counted towards the [reserve](../room-for-a-backlog.md), and a photo's is short.

**Fix.** Large payloads count too, as up to 1 MiB of records. So the reserve has 3 MiB more for the heads that were missed.

**Second fix.** A model testing that fix kept storing photos once online. They took the whole loan before the first heads came, since the guard allowed an overdraft of 4 MiB, which is more than photos hold back.
A space with queued payloads now takes no writes while a loan is out and the room is short. The test is `new_photos_do_not_take_…`.
Another program can still take the loan, which is made a round trip before the heads come: `photos_give_their_room_back_although_another_program…` is expected to fail. Lending only as heads are stored was not tried.

**Turned down.** Narrowing could delete the payloads of saved changes that are still queued. That needs no room, but does nothing for a revoked device, and an object that is selected again would be present without its bytes.

**Cost.** A write that brings the unsaved payloads to 1 MiB is followed by 4 MiB of noise, which is not fsynced. A folder that 0.7.0 has filled gets no reserve, and missed heads that take more than it still do not fit.

**Test.** `full_disk::photos_that_have_filled_the_disk_…` in `crates/replica`. `photos_give_their_room_back_although…` is expected to fail: the reserve takes about 29,000 of its 50,000 heads.
