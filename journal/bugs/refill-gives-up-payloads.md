# A refilling node gave up payloads that a co-owner had

**Found by** a model testing the voting rules on real processes.

**How it showed.** The link to the third owner, which lacked the photos, was reset again and again. The refilling node was ready with fewer than half of 500 photos, and the next lost disk took up to 348.

**Cause.** Sixteen denials gave a payload up. One count served all holders, each new link asked again, and progress did not reset it. A failed read and 20 s of silence counted as denials too, so it needed no fault of a link.
A change of map trusted the same count, and could have dropped a copy that was still needed.

**Fix.** The count is gone. A failed fetch only leads to a question, and a payload is lost only if every holder has said "no" in two rounds, without having had it in between. The rule is `Search` in `crates/rules`. See [the design](../payloads-and-saving.md).

**Tests.** `payloads::lost::no_run_of_denials_resets_and_silences…`; the model's `SomeDenialsAreEnough`, `OneRoundIsEnough`, `ArrivalIsNotTold` and `FindingOutlivesOwners`. In `checks/bugs`: `payloads/flaky_third_owner…` and `payloads/refill_gives_up_a_video…`.

**Cost.** A start waits for as long as a holder has a payload and cannot send it. A payload that nobody has now costs two round trips, where it cost half a minute.
