# A skipped object shows a change as a head beside its own child

**Found by** a model that checked a record of clients' requests.

**Symptom.** The answer to an edit was lost, another device edited on top, and the type was narrowed away. When the link came back the heads were the edit and its child. They became the child alone with no event, so an app that follows events kept the wrong ones.

**Cause.** An own change is a head until the index is known to cover it. For a skipped object only a verdict and then a barrier show that, and retiring the change told nobody.

**Fix.** Retiring tells of the object if that moves its heads.

**Test.** `reads::cases::an_event_tells_when_an_own_edit…`.

**Left.** Until that barrier, about two round trips and 300 ms, both are shown (`a_skipped_object_never_shows…` is expected to fail). They cover exactly the right changes. With heads alone the device cannot tell this from a concurrent edit, where both are right. Showing the node's heads alone would hide an unsaved write. Holding the object at its old heads would stop it for as long as an upload takes, and go backwards after a restart. A cure needs the node to say, with the heads, which of the device's queued changes they cover.
