# A stub with nine heads costs its whole history

**Found by** a model testing how nodes serve devices.

**Symptom.** A tablet that skips an object with nine branches was sent 32 bytes for each change that it had missed: 110 s for 27,000 on a thin link.
With 540,000 the frame passed its limit, and never arrived.

**Cause.** More than eight heads travel as a difference. That listed the parents of every change in the span, so that it would fit a device at any point within it.

**Options.** Leaving out all parents that were made within the span looks right, but devices are often a little past its start: spans start early so that a crowd shares them, and a cursor
from another owner is approximate. They would compare at nearly every beat. Keeping whole heads with every change would take kilobytes for each.

**Fix.** A difference lists only the first 256 changes that came and went within it. A device that is further along finds the sum wrong, and compares. The history also keeps
up to 256 heads whole once in about as many changes, so a span with more changes than heads sends just the heads.

**Cost.** An object with 9 to 256 heads takes up to 32 bytes more for each change, in a node's memory and in the feed.

**Tests.** `a_stub_with_many_heads_costs…` in the simulator; `stub_with_nine_heads_costs_its_whole_history` and `long_difference_never_arrives` in `checks/bugs`.
