# After the owners restart, a device on a thin link with cuts hardly gets its heads

**Found by** a model testing the fix for [heads behind held content](heads-behind-held-content-after-a-restore.md), which had caused it.

**Symptom.** 2,000 pinned objects were edited and the owners restarted while a device was off. With 20 kbit/s up and a cut every 10 s, it had a quarter of the heads after 120 s. Without the restart it had all in 2 s. One object with 1,500 heads never moved.

**Cause.** Any new boot of a node was taken for a possible restore, so the device asked about each held object that had moved. A question is three times as long as the head that raises it, and its answer ends with the session.

**Fix.** A restart does not change the map's era, and `cluster open` after a restore always does. So the device doubts the feed only in an era in which its digests have not matched yet.

**Tests.** `reads::heads::a_restart_of_the_owners_raises_no_question…` and the one after it, in `crates/replica`.

**Open.** After a real restore the questions are needed, and such a link stalls in the same way until it holds for as long as one frame's questions take. Answers cannot simply be kept, since the next session may be with a node that has another order. `reads::heads::after_a_restore_the_heads…` is expected to fail: 708 of 2,000 heads arrive in twelve sessions of 10 s, and all do without the new era.

**Tried.** Applying heads as their answers come gave 700, and was taken out. In that test each session brings about 58 heads, and its 27 KB fill the downlink. So the answers seem to wait behind later frames, which the next cut throws away.

A trace confirmed that: a new process allows 16 KiB before it knows its link, which is 6.5 s here, and the first answer waits behind that. To give no further credit while a question is open therefore did not get the test through.
A credit of 4 KiB, less what is unapplied, for as long as a space's era is in doubt gave 1,919. The rest is the uplink: a frame's questions take 2.3 s of it, so sessions of under 4 s would still bring nothing.
That was taken out too. Credit is for a whole connection, so one space that waits would stop the others, and a fast link with long round trips would never show its rate. A fix needs shorter questions, or a node that says when a cursor lies within what it was restored to.
