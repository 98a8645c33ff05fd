# A tablet that was frozen for six minutes takes old beats for new

**Found by** a model testing the core.

**Symptom.** It says `in_step` for 4 s with no network, and `seconds_behind` starts from 0.

**Cause.** A beat's stamp wraps after 328 s, by when a link was thought to have timed out. But a frozen process can read its socket before it looks at its timers.

**Fix.** A connection that has been silent for half of that time is closed when anything arrives on it.

**Tests.** `staleness::a_device_that_was_frozen…` in the simulator, and `long_sleeps/`.
