# A late cutoff deletes all that was saved since

**Found by** a model testing deletions on real processes, and by another that followed up leads. **Fixed.**

**Symptom.** A node crashed with a cutoff that only it had logged. The rule was lifted and 50 objects were saved. When the node returned, none was left.
A tablet that brought back a cutoff after a restore did the same. Under a longer `keep`, old objects went that the command had just confirmed as kept.

**Cause.** With no rule, new objects went in the oldest period, which any later cutoff covers. `space retain` took two owners' word. A cutoff that a device brought back skipped all checks.

**Fix.** [The design](../late-cutoffs.md) has the options and costs. Objects after a lift are out of reach, no rule changes while an absent owner may hold a cutoff, and a lost cutoff is checked.

**Wrong guesses.** The first plan took a lost cutoff if the standing rule allowed it. But the tablet brings that rule back first. The plan also saved only revocations from behind a refused cutoff. A lift lies there too, and the timer would have deleted what it spared.
A tablet that had given up its cutoff went on hiding those periods, since its members in memory only ever grew. The cases on real processes did not see that, and the simulator did.

**Test.** `model::cutoffs` in the rules; `retention::a_device_brings_back_a_cutoff_only…`, `…neither_a_cutoff_nor…` and `…a_revocation_and_a_lift…` in the node; `a_tablet_gives_up_a_lost_cutoff…` in the simulator; `late_cutoffs` in the CLI;
and the cases `returning_owner_deletes…` and `returning_tablet_deletes…`.
