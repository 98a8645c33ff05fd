# Stale entries of the journal decide a restore

**Found by** a model testing the operator's tools on real processes.

**Symptom.** A tablet was revoked, and from elsewhere reinstated and revoked again. `repair` copied nothing, and a restore let the tablet in. A second lift of a rule was lost likewise. And a promotion that 0.9.0 had left unrepeated made an admin of a tablet that was no member.

**Cause.** `repair` compared only what an entry said, and a restore only which edits it had. Nothing ever retired an entry of 0.9.0.

**Fix.** A role or rule counts as recorded only if its entry names the edits that stand. `repair` ends an old grant for a device that the open space does not name, and such a promotion to admin is never repeated.

**Cost.** The first `repair` after a restore can add one more file.

**Test.** The cases in `stale_entries.py`.
