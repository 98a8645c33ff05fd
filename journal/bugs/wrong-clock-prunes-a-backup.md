# One wrong clock prunes a backup

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** Seconds after a mistaken deletion, the backup had 0 of its 20 objects. One run had a clock that was days behind, or ahead.

**Cause.** Runs were dated, and pruning was timed, by the command's own clock.

**Fix.** Both go by the nodes' median. Keeping each run's time at least the last one's was not chosen: one fast clock would date all later runs in the
future.

**Cost.** A machine whose clock is a minute off makes no backup, and says so. It takes two upgraded nodes.

**Tests.** The cases `one_run_with_a_slow_clock…` and `…fast_clock…`. Three others let days pass by such a clock, and now give `--undo-days 0`. They
still show their bugs in 0.9.0.
