# A proxy's interim reply fails the dial

**Cause.** The first reply to `CONNECT` was taken for the last. HTTP allows any number of 1xx replies before that, and `100 Continue` counted as a refusal.

**Fix.** They are passed over, within the limit of 16 KiB for all. `101` is still a refusal.

**Test.** `interim_replies_before_the_consent_are_passed_over` in `instep-net`.
