# `space erase` never ends if a period expires meanwhile

**Found by** a model checking a record of clients' requests on real processes. 0.9.0 has it too.

**Symptom.** An erasure that began just before an expiry was still running 90 s later, with no output.

**Cause.** The search for an object's root pulls in each type that the space had when it began. A node answers `Later` for a period that has expired since, and the search asked again with no limit. `cluster repair` and `cluster restore` use the same search.

**Fix.** After each `Later`, the search reads the rules of retention, and passes over a period that has expired. A time-out would have had a long search start again.

**Test.** The case `erase_never_ends_once_a_period…`.
