# Erased payloads are logged as lost

**Symptom.** A node that comes back on an old disk logs the error `no node has these large payloads`, and is then ready.

**Cause.** It asks for the payloads that it lacks before it has read of their deletion. Its co-owners have removed them, and say that they lack them too.

**Fix.** A loss is logged once it has stood for 10 s after the node has read its co-owners. The finding, the status and the appeal to devices do not wait.

**Test.** `payloads/erased_photos_are_logged_as_lost` in checks/bugs, which also demands that a real loss is logged.
