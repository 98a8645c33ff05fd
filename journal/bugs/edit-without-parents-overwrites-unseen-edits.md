# An edit of an object that was shown as pending overwrites what the user never saw

**Found by** a model testing the clients.

**Symptom.** An editor showed a pending object, whose `held_heads` are empty, and later posted with those heads as the manual says. The edit followed the content that had arrived meanwhile, with no conflict. An empty `key=` was dropped likewise, so a repeat doubled the object.

**Cause.** The HTTP API took an empty parameter for an absent one, also where absence means something else. The library refused both.

**Fix.** Empty parents and keys are passed on, so the library refuses them. An empty filter or time-out still counts as absent, since nothing is written by it.

**Test.** `http::bad_requests_name_their_cause…` in `crates/cli`.
