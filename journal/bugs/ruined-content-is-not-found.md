# A type whose content is all ruined stays present

**Found by** a model testing the device's store.

**Symptom.** All 2,000 orders were zeroed. A minute later the device was in step, with nothing pending.

**Cause.** Spot checks read entries but no content, and the pass that does had 100,000 other objects before it.

**Fix.** Spot checks read content, and each type gets one in turn, however small. A hit has the whole type read at full speed. It is found in about a second.

**Cost.** Each step of the scrub reads eight more objects.

**Test.** `spares::spot_checks_find_the_ruined_content…` in `crates/store`.

**Left.** A few stubs that are wrong under a right checksum still wait for the slow pass. [A read or a change](wrong-stub-keeps-a-device-out-of-step.md) finds them sooner.
