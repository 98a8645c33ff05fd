# `select`, `leave` or a discard takes effect although it has failed

**Found by** a review.

**Symptom.** After one failed fsync the call gave `io` or `storage_full`, and yet the type was dropped, or the space left.

**Cause.** Every call that waited for the fsync was failed, but only writes were withdrawn.

**Fix.** [The next fsync decides](../unconfirmed-calls.md): the call succeeds, or is `unconfirmed`.

**Test.** `driver::commits::tests` in `crates/device`; `device_disk/select_takes_effect_although_it_has_failed` in `checks/bugs`.
