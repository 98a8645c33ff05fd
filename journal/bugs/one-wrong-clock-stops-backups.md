# One dead node and one wrong clock stop all backups

**Found by** a model reading the fix for [wrong clocks](wrong-clock-prunes-a-backup.md).

**Cause.** Of two clocks that differ either may be wrong, so the command did nothing. But only pruning needs the right time.

**Fix.** If the machine agrees with one of the two, the run goes on, and takes nothing out. It is dated by the later clock, since the earlier one would shorten the time to undo its deletions.

**Cost.** Those deletions can stay up to a day longer, and `--until` can leave that run out. Clocks that are further apart still stop the backup, or one that is years ahead would keep erased data for years.

**Test.** `a_tie_goes_to_the_later_clock…` in `crates/survey`.
