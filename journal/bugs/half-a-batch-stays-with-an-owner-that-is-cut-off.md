# Half a batch stays with an owner that is cut off

**Found by** a review of [an earlier fix](an-upload-stays-with-an-owner-that-is-cut-off.md), which had left it so on purpose.

**Symptom.** A batch that takes 200 s of its link was 60% up when its owner lost the other two. The rest went up to that owner too, and only then all of it to another: 299 s from the cut, where 200 s would do.

**Cause.** No other owner has a batch's parts, and a node cannot tell whether it will soon be in touch again. So it guessed: past the half, staying was the smaller risk.

**Fix.** Nobody guesses. The node turns the batch away at any stage, and keeps its parts. The device starts again at the next owner, and asks the first each second how far it is. It goes back if that one can save again while it still has more.

**What failed.** Turning the batch away and no more. A blink of 6 s then cost all that had been sent: 208 s, where 86 s would do. On a thin link, blinks some minutes apart could keep a batch going round the owners for good.

**Tests.** `uploads::a_batch_that_is_over_half_up_leaves…` and `a_batch_goes_back_to_the_owner…` in `crates/replica`. Each fails with its half of the fix out.

**Cost.** About 150 bytes a second, or a dial, until the second owner has overtaken the first. A device remembers one such owner for each space.
