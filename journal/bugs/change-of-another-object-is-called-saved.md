# `wait_saved` confirms a change under an object that does not have it

**Found by** a model testing the clients.

**Symptom.** `GET S/objects/X/changes/C/saved` answered 200 for a change of another object, while the route of its payload gave 404. Another space would do too.

**Cause.** The outbox, the refused list and the last verdicts were searched by the change's id alone.

**Fix.** The last verdicts keep their space and object, and a change that any of the three has under another object is `not_found`.

**Cost.** The last 4,096 verdicts take 384 KiB of memory in place of 128.

**Test.** `truthful::a_change_is_not_found_under_another_object_or_space`.
