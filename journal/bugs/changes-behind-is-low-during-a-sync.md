# `changes_behind` is too low while a `sync` holds up live changes

**Found by** a model that checked a record of clients' requests.

**Symptom.** It was 1 with 79 changes missing.

**Cause.** The device learnt what was to come only from the feed's frames, and a paused feed sends none.

**Fix.** During a pause the node says each second how many changes it keeps back.

**Cost.** A new message, of a few bytes each second while a pause lasts.

**Test.** `getting_in_step::changes_that_a_sync_holds_up…` in the simulator.
