# A repeated sign-in whose record is erased fails those beside it

**Found by** a model that tested 0.11.0 on real processes, before its release. **Fixed.**

**Symptom.** The repeat got 503, which tells an app to repeat it again. By the code, so did up to 499 requests that were decided with it, for as long as its token was valid.

**Cause.** A repeat makes the same record again, and all records of a batch are offered together. The cluster answered that a deletion covers one.

**Fix.** The service leaves out such a record, and offers the rest.

**Test.** `a_request_can_be_repeated_after_its_record_is_erased`.
