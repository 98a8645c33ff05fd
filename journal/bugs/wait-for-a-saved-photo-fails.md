# Waiting for a saved photo fails

**Found by** a model testing the example apps.

**Symptom.** `wait_saved` gave `not_held` for an on-demand photo that had a caption, after a restart or 4,096 later saves.

**Cause.** The device had freed the object, and the change was no head. Only a short list in memory knew that it was saved.

**Fix.** The device asks its node where the change lies, with a question that nodes of 0.9.0 answer too. A stored list of saved changes would work offline, but would grow for good, and miss types that are narrowed later.

The first version never had the owners tried anew, so offline it waited for its whole time-out. A model testing it found that, and its case is in `offline_waits`.

**Cost.** Such a wait takes a round trip, and sends a relay's device back to an owner. Offline it still gives `not_held`.

**Tests.** `meanwhile::a_photo_that_is_skipped…` in `crates/cli`; `apps/waiting_for_a_saved_photo_fails`.
