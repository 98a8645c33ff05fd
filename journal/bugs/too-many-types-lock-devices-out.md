# Too many types lock every device out

**Found by** a model testing access.

**Symptom.** Three writers on three owners each added 3,000 types at once. Every device that reconnected was then disconnected, for good. A lone writer got 4,095 types, not 4,096.

**Cause.** Each owner checks the limit against its own log, and a subscription with over 8,192 cursors was taken for an attack. The count included the membership.

**Fix.** Cursors are only hints. A node ignores those past six times the limit, and a device sends as many as fit its frame; the other types are compared. The membership is not counted.

A restored cluster takes back types past the limit from any writer but their author.

**Left.** Writers at different owners can pass the limit together, and [no exact limit is possible](../limit-on-types.md).

**Tests.** `a_device_with_cursors_for_more_types…` and `a_space_has_a_limit_on_types` in `crates/node/tests`, which both fail with their fixes out. The whole story passed in the simulator too, but took over ten minutes there, so it is not kept.
