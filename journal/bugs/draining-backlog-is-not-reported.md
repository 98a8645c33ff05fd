# `revoke --when-drained` revokes a tablet in the middle of its backlog

**Found by** a model that tested 0.11.0 on real processes, before its release. **Fixed.**

**Symptom.** A connected tablet took 30 photos on a link of 400 kbit/s. The command revoked it after 14 s and exited with 0, and 24 photos were refused. It was the same at a box.

**Cause.** A device tells of unsaved writes once the oldest has waited 10 s. But it counted from when that write became first in line, and not from when it was made. So a backlog of any length went untold while one write was saved every 10 s.

**Fix.** The device notes when its writes were made, in steps of a second, until it has told of any. The command now waits 61 s in that story, and nothing is refused.

**Not chosen.** One mark for all writes so far needs no list, but finds a late write only after up to 20 s. Telling whenever the outbox has not been empty for 10 s would make a busy office report for ever.

**Test.** The scenario `a_backlog_that_drains_steadily_is_reported`.
