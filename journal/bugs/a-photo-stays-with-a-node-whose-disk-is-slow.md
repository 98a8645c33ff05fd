# A photo stays with a node whose disk is slow

**Found by** a run on real machines, and traced by a model on a disk that does 30 operations a second.

**Symptom.** A photo that had gone up to that node was saved after 10 to 18 s. Beside a disk that hangs outright it takes 5 s at most.

**Cause.** The node is heard and calls itself sound. The device's rule for a slow node left uploads out, and that for a mute node left out one that had been asked for.

**Fix.** The device takes an upload to the next owner a second after its last byte has crossed, or after the node last asked for anything. Whichever owner is first gives the verdict.
The wait doubles with each move. If a move does not help, the device learns that as the usual wait, so a cluster that is slow all over is not sent everything twice.

Having the node turn the upload away was the other option, but a node cannot know whether the others are any quicker.

**Test.** `uploads::a_photo_leaves_an_owner_whose_disk_is_slow_…` and `photos_do_not_keep_going_up_twice_…` in `crates/replica`.

**Cost.** A payload that went up in under half a second, which co-owners do not follow, goes up twice.
