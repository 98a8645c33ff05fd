# A far tablet that edits a busy on-demand object falls ever further behind

**Found by** a model testing returning tablets.

**Symptom.** With round trips of 3 s and four changes a second, a selected work order was 53 s old after 55 s.

**Cause.** Each frame with another device's head for a tree with queued changes stopped the inbox for a round trip, and the answers were forgotten after it. An edit made during that wait raised a further question about the same frame.

**Fix.** One question covers all the frames that have arrived, and its answers last until those are applied. "The node lacks it" holds for any frame that was sent before the answer.
An edit that this process has made since is not asked about, since no such frame can cover it.

**Cost.** Frames of heads that wait behind a question are read twice. Such a tablet is still up to two round trips behind.

**Tests.** `moving_goals::a_far_tablet…` in the simulator, and the case of that name in `returning.py`.
