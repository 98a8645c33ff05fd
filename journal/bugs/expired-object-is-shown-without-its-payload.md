# On a full disk, an expired object is shown without its payload

**Found by** the simulator, seed 9100393 at eec75a83.

**Symptom.** A tablet under a quota listed a photo as present, and its payload gave `damaged`.

**Cause.** The commit with the cutoff had failed. The members in memory only grow, so they kept it, and the period's large payloads were removed on their word while its objects stayed in the store.

**Fix.** A period's payloads go only once the store has dropped it. That commit may draw 64 KiB more of the reserve than a flush.

**Cost.** A disk whose reserve is too spent for that commit no longer gets the payloads' room. Narrowing still frees it.

**Test.** `retention::an_expired_object_has_its_payload_for_as_long_as_a_full_disk_shows_it`.
