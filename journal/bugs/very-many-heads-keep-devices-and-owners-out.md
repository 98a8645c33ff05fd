# Over 524,000 heads keep new devices out, and a wiped owner from refilling

**Found by** a model testing access. The owner's case was found by looking for the same mistake.

**Symptom.** One writer gave an object 540,000 heads. Every owner then sent a new device a frame over the limit, for good, even if the device skipped the type.

**Cause.** A tree's heads travel whole in a listing, in the feed if the tree is new, in a copy of a space, and in a node's request for a history. Frames were limited to 16 MiB.

**Options.** Intake cannot bound heads: three owners can each extend all of them at once. Heads could be fetched in slices, but they must appear at one instant, and the tree goes on changing.
The device would have to gather them apart from its index and apply the feed to both, which is a second comparison within one tree. Both ends hold the whole set in memory anyway.

**Fix.** A message from a node may be as long as a store's record, 1 GiB. A device gets it in fragments of at most 4 MiB, within its credit, with verdicts in between, and goes on from the last fragment after a cut if the heads are still the same.
Neither end takes one such message for a peer that ignores flow control. Between nodes it is one frame.

**Cost.** The streams of other spaces on that connection wait behind it.

**Left.** Heads that changed between cuts [started again each time](heads-that-change-start-again-after-each-cut.md).

**Tests.** `a_message_of_any_length…` in `crates/feed/tests`, `a_batch_takes_more_heads…` in `crates/wire/tests`, and the two cases `large_data/heads_past_the_limit…` in `checks/bugs`.
