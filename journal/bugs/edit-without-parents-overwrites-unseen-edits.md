# An edit of an object that was shown as pending overwrites what the user never saw

**Found by** a model testing the clients.

**Symptom.** An editor showed a pending object, whose `held_heads` are empty, and later posted with those heads as the manual says. The edit followed the content that had arrived meanwhile, with no conflict.

**Cause.** The HTTP API took an empty parameter for an absent one, also where absence means something else. The library refused it.

**Fix.** Empty parents are passed on, so the library refuses them.

**Undone.** An empty `key=` was refused too, at first. The check against the OpenAPI description then failed, since that has said since 0.7.0 that it counts as absent. It overwrites nothing, so it stays so.

**Test.** `http::bad_requests_name_their_cause…` in `crates/cli`.
