# Lost edits past a node's limit are dropped in silence

**Found by** a model reading the code.

**Symptom.** A device shows the edits behind a refused cutoff before it gives them up. A node kept 8 MiB of them. If a revocation came later, the device was told to give that up too.

**Cause.** "Not kept" was taken for "not there". So were the edits of an admin whom those same edits had made one.

**Fix.** Such a device is turned away for now, and keeps its edits until their cutoff has been signed again. The space closes once, and `cluster open` says why. The new admin's edits count.

**Test.** `retention::a_device_gives_up_no_edits…` in the node.
