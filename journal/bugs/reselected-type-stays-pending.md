# A type stays pending after it was dropped during a slow catch-up

**Found by** a model testing the serving side.

**Symptom.** A type was deselected, by the user or by a nearly full disk, while its content trailed its heads. Selected again, it stayed pending until somebody wrote to it.

**Cause.** A device fetches nothing of a type whose last frame said that more follows. The node dropped the trailing content without another frame.

**Fix.** The node sends one more frame. Clearing the flag on the device would not do: frames that are already on their way set it again.

**Tests.** `getting_in_step::a_type_that_is_dropped…` and `content_that_trails…`.
