# A demoted device has its old role again after a restore

**Found by** a model testing backups on real processes of 0.9.0.

**Symptom.** A reader was made an admin after the backup, and a reader again while it was off. After the restore the operator saw a reader. The tablet then brought back its grant, and was an admin.

**Cause.** The journal repeated a lost limit only if the restored members exceeded it. The higher grant came later.

**Fix.** A lost limit is always signed in a closed space, as an edit that replaces no other. The least role counts, so it caps whatever comes back.

Signing the lesser of the limit and the restored role was suggested. But promotions are in the journal too, so that would demote a promoted writer for good, and refuse its saved work. Of 4,240 stories played on `Members`, 262 ended too high before, 171 too low with that fix, and none either way with the cap.

**Cost.** A device that the backup lacks now gets its last role from the journal. The restore's plan lists that as a grant.

**Test.** `journal::a_demoted_device_does_not_bring_back_its_higher_role` in `crates/cli`.
