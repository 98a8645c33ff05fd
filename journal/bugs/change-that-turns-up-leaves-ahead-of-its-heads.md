# A refused change that turns up saved leaves its child beside an ancestor

**Found by** seeds 6333 and 46798. **Fixed** in 0.9.0.

**Symptom.** The index has H. The device has written X on H, and Y on X, and both are on the refused list, in doubt. They turn up saved, and the heads are then H and Y until the feed comes. On a revoked device it never does.

**Cause.** A lone, small change that turned up was dropped from the list as saved. That is right once the known heads cover it. But two kinds of evidence come ahead of the heads: a late verdict, and a batch that turns up in another object.
Only X shows that Y follows H.

**Wrong guess.** That 6333 was one more way for [a restore to lose a parent](restore-sets-a-head-beside-its-descendant.md) unnoticed. The loss was noticed, and the restore only put the changes on the list.

**Fix.** On such evidence the change goes back to the outbox, which keeps any saved change until the index covers it. A verdict also no longer ends a parent's being missing, which only heads may do.

**Cost.** The app is told of the save a round trip later.

**Tests.** `orphans::a_late_verdict_on_a_listed_edit…`, `nor_does_a_retry_after_that_verdict` and `refusals::a_batch_that_turns_up_in_one_object_keeps…`. The last two have planted bugs.
