# A long batch is called saved while one owner has its photo

**Found by** a review, and reproduced in the simulator.

**Symptom.** A batch of 1,000 writes and a photo was saved, and its verdict was lost with the connection. The owner with the photo's second copy then lost its disk.
The tablet came back, was told "saved" at once, and was free to drop its own copy.

It takes the loss of the remaining copy as well to lose the photo, which is a second owner's loss at a time. But the tablet's copy is there for just that case.

**Cause.** A node remembers for ten minutes that a batch which came in parts was saved, so that it need not be sent again. That answer passed by the
[rule for repeats](../payloads-and-saving.md#the-rule).

**Fix.** It remembers only batches without large payloads. Any other is gathered and decided again.

**Cost.** After a lost verdict, such a batch's records go up again. Its payloads do not.

**Test.** `batches::a_long_batch_whose_verdict_was_lost…` in the simulator.
