# `changes_behind` is too low on a late relay

**Found by** a model that checked a record of clients' requests.

**Symptom.** It was 0 while the device was 41 s behind.

**Cause.** A device learns what is to come from its node's frames, and a relay knows nothing of changes that its own stream has not brought.

**Fix.** A relay whose copy is 3 s old names its last cut to all three owners, which count the changes after it. It tells its devices that number each second, and they keep it until the next beat.
The owner that it follows could not do this alone, since its answer waits behind the stream.

**Cost.** Two short notes between a late relay and each owner every 0.2 s, and a few bytes a second to each of its devices.

**Test.** `relays::lagging::changes_that_a_late_relay_lacks_count_as_behind`.
