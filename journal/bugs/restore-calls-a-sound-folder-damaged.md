# A restore calls a sound node's folder damaged

**Found by** a model testing real processes, before any release had `cluster restore`.

**Symptom.** Each restore from a node's folder logged "stored data is damaged".

**Cause.** The command sets the folder's log apart in memory, in order to read it as it lies. That removes the index, and the next opening reported the missing index as damage.

**Fix.** A missing index is reported only if there is a log for it to describe.

**Test.** `backups::one_space_is_restored_from_a_nodes_folder…` in `crates/cli`.
