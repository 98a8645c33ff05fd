# A device stays offline for minutes after an outage with unanswered DNS

**Found by** a model testing platforms.

**Symptom.** With nodes known by name, a device was in step 92 s after an outage of 300 s in which its lookups were dropped too. With 18 nodes it was still offline after 600 s.

**Cause.** Each dial queued a blocking lookup for one of four threads, and that stayed queued when the dial was dropped. New dials waited behind all the stale ones.

**Fix.** The same as [for nodes](dials-pile-up.md): a name has one lookup at a time, and after a second a dial goes on with the addresses that were last found. The first case now takes 1.1 s.

**Tests.** `dials_share_a_hanging_lookup…` in `crates/net`, and `names/device_stays_offline_long_after_an_outage` in `checks/bugs`.

**Cost.** A node whose name has moved may be dialled once more at its old address.
