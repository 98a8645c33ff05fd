# Old nodes go on saving after a rebuild

**Found by** a model testing real processes. **Open.**

**Symptom.** Two nodes were only paused when the cluster was rebuilt and restored, against the manual's first step. They woke and were ready. A tablet that had been away reached them, and was told that four writes were saved. The rebuilt cluster lacks those.

**Cause.** Two owners are a quorum, and nothing tells them of the new era. They did dial a new node at a reused address, but saw another key and, unlike a device, did not ask for its map.

**What would narrow it.** Nodes could take a newer signed map from an unknown key at a known address, and stop. That does nothing where no address is reused or the old site is cut off, since the old nodes' inputs then equal those of a sound run.
The simulator's `restore_across_maps` skips the old nodes' return when it ends in a rebuild, so it does not reach this.
