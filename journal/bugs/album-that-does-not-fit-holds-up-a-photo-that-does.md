# An album that did not fit kept a photo that did from being offered again

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A batch of eleven photos of 1 MB did not fit on the nodes. A single photo of 2 MB was turned away too, while the disks were fuller or the nodes were out of touch. It was still unsaved 75 s after there was room for it,
and the status spoke of a payload of 1 MB that did not fit.

**Cause.** Of the uploads that are set aside, the device tried only the smallest, and measured a batch by its longest payload. A node judges the sum.

**Fix.** A batch is measured by the sum, which the status gives too. That alone would have moved the bug: a node counts only what it lacks, so an album that is nearly all up can fit where a shorter photo does not.
So the smallest gets every other try, and the rest take turns (`replica/src/upload/aside.rs`).

**Tests.** `dead_ends::an_album_that_does_not_fit_holds_up_no_longer_photo…`, and `an_album_that_is_nearly_all_up…` for the turns.

**Cost.** Beside larger uploads that do not fit, the smallest is tried within 20 s and not 10.
