# `cluster devices` lists tablets as in step, seen or members when they are not

**Found by** a model testing what an operator is told.

**Symptom.** A tablet with 151 of 10,000 orders was in step, a dead one was seen 30 s after its death, and a revoked one was listed.

**Cause.** A session was stamped with the present time. The list took the best of a device's spaces, ignored its pages, and believed any owner's members.

**Fix.** A device is seen when it was last heard. Bytes that follow a silence count for its start, since the node may have been paused. A seat notes the age of each beat that it takes, which includes a relay's lateness. The time stands still until 3 s after the last page has left, and the list takes the worst space. The command fails if some members are not from a current owner.

**Wrong guess.** That a device widens until 3 s after its last page was *made*. At 256 kbit/s one page takes longer than that to send.

**Left.** For the round trip between a new selection and its first request, a device still counts as in step.

**Again.** A model testing the fix showed that a space which a device had left held its time back for good. Passing over all spaces that have not seen it lately would call a device in step that cannot reach their owners.
At first a space was passed over if one of its current owners had heard the device 10 s later. A model testing the core showed that this also passed over one that could not serve the device's last visit.
No silence proves a leaving, so now the device says so as it unsubscribes, and nothing else counts (`left_spaces/…`, `missed_spaces/…`). One that leaves while offline keeps the older time, which is true.

**Test.** The cases `watching/…as_in_step`, `…dead_tablet_as_seen…` and `…still_listed…`.
