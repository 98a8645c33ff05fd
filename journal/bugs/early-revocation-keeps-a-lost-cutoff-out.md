# A revocation before the restore keeps a lost cutoff from coming back

**Found by** a model testing the fixes for restores.

**Symptom.** A lost tablet was revoked between `cluster rebuild` and `cluster restore`. Another tablet's cutoff was then refused, and an expired reading was back for good.

**Cause.** A restore [tells the nodes how old a space is](../late-cutoffs.md) only if it has come from backups alone, and took "the cluster has no such space" for that. The revocation had made the space again. The same test had been wrong for the journal's deletions, and was mended only there.

**Fix.** Both now ask whether the cluster has ever had an object of the space. An age of zero looked like a shorter test. But folders that are put back in a cluster's first era have that too, and their later edits would have been open to the cutoff.

**Test.** The case in `early_revocations`. It costs nothing.
