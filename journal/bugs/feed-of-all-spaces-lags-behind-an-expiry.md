# The feed of all spaces lags behind an expiry

**Found by** a model testing the clients, from reading the code.

**Symptom.** A ticket expired together with 100,000 skipped readings. A read of it gave `not_found`, and `GET /v1/changed` then listed nothing and said that there was no more. A later call listed it.

**Cause.** Expired objects enter the logs a slice at a time. The feed of one space finishes that before it ends a page, and the feed of all spaces did not.

**Fix.** It does so too. It finds such spaces by their records of expiry, so an idle call does not look at every space.

**Cost.** Such a call waits for those slices, and fails if the disk cannot take them.

**Test.** The case in `late_expiries`.
