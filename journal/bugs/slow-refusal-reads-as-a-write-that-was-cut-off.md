# A `put` that the device is slow to refuse says that it may have been written

**Found by** a model fixing [the same message on a full disk](full-disk-reads-as-a-write-that-was-cut-off.md), as a lead.

**Symptom.** The process that served the device was paused for 3 s during a `put` of 32 MiB to a type that is not selected. The command said "may or may not have been made (Broken pipe)", and not why it was refused.

**Cause.** The HTTP library waits a second for `100 Continue`, and then sends the payload unasked. The server reads no payload that it has not asked for, so the connection broke.

**Fix.** The command waits for as long as the device takes, as it does for any other answer. It costs nothing, since the server always either asks or answers.

**Not chosen.** Having the server read such a payload: a client that has not sent it would have its next request taken for it.

**Test.** `meanwhile::a_put_that_the_device_is_slow_to_refuse…` in `crates/cli`.
