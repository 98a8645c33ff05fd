# A saved field vanishes when an older twin arrives

**Found by** a model testing writes. A model of puts then found a second way to it.

**Symptom.** A crew removed `crew`, an importer put `crew.lead`, and the crew added `crew.van`. Another importer had taken the same step earlier, offline. Once it connected, about half of the objects lost their lead, with no conflict.

**Cause.** The older twin is replayed in its own turn, which can be before the removal. The edit of `crew.van` had seen both the removal and, through the later twin, the lead. So it counted as settling a clash that its author never saw.

**Fix.** A value that a replacement above it wipes out unseen is a side of a conflict there. Only a write that truly follows both settles that. The value is as before, since releases must agree on it. See [the rules](../puts-and-conflicts.md).

**What the first try got wrong.** Three levels deep, the property test found at once a conflict with one side: the replacement had itself been replaced from above. Now only the later replacement lists the value.

**Tests.** `names::promises` in `crates/sim`.
