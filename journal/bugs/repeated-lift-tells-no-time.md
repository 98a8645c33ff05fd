# A lift that the journal repeats tells no time

**Found by** a model reading the code.

**Symptom.** Retention was lifted after the last backup. After the restore, new objects went into a period that a cutoff from before the lift reaches.

**Cause.** `space retain` signs the time ahead of a lift, and that gives later objects their period. The journal repeated the lift alone.

**Fix.** It signs the nodes' time first. It does so even if the restored cluster has no rule, since a device may bring that back.

**Cost.** Repeating a lift fails if the machine's clock is a minute off the nodes'.

**Test.** `journal::a_lift_that_is_repeated…` in `crates/cli`.
