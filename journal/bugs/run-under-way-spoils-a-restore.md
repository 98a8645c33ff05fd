# A run that is under way spoils a restore

**Found by** a model testing the operator's tools, in 0.9.0. **Fixed.**

**Symptom.** After a disaster during a run, 18 of 20 restored orders stayed pending, and `sync` never returned. And `--until` a time just before a
deletion restored the deletion.

**Cause.** A run commits changes before their payloads have come, and a restore saved those without them. A pass reads on to later deletions, which
were dated at the run's start.

**Fix.** A restore leaves out the batches whose payloads were not fetched, with their descendants, and fails. `--without-payloads` adds them. That
order can be corrected, and the other cannot. Payloads that no owner had, or that have rotted, are listed in `lost-payloads`, and hold nothing back. A
deletion begins a new pack, which is dated no earlier than it was saved.

**Not chosen.** Committing changes only with their payloads: one payload in doubt would keep all later changes of its space out of the backup.

**Tests.** `backups::under_way`, and the cases in `unfinished_runs.py`.
