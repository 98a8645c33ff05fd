# `cluster devices` shows a dead tablet as seen "now", and one with refused writes as in step

**Symptom.** One node ran 400 days ahead for some seconds. A tablet that died then was never listed as silent. And a tablet whose sign-off had been refused looked like any other.

**Cause.** The latest time among the nodes won, and a future one counted as recent. A node also cut a future time in step down to the present. Devices told nothing of their writes.

**Fix.** A time that is over a minute ahead of the operator's clock counts as unknown, with a warning that names the node. The node keeps it, since a clock that is wrongly behind would otherwise destroy all its times.
Devices [report](../reports-from-devices.md) their unsaved and refused writes, also in a space that has revoked them.

**What is left.** A clock that was an hour ahead makes a device look an hour less silent, once that hour has passed.

**Tests.** `device_lists/a_lost_tablet_is_never_listed…`, `a_time_in_step_from_a_clock_that_was_ahead…` in the node, and `fleet::a_moved_tablet_reports…`.
