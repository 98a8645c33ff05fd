# A deletion that was undone prunes the live space from the backup

**Found by** a model testing real processes, before any release had backups. **Fixed.**

**Symptom.** A deleted space was brought back with `rebuild` and `restore --until`, and runs went on into the same backup. They exited 0, and took out all of the space's objects, new ones too. A restore deleted the space again.

**Cause.** A backup's deletions cover all of its runs, and nothing compared them with the cluster.

**Fix.** The catalog lists the deleted spaces. A run that finds one of them live backs up the others, prunes nothing, and fails with the advice to use a new folder.

**Test.** `backups::a_space_that_was_deleted_after_the_backup…` in the command line's tests.
