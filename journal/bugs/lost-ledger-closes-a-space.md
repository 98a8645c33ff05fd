# Spaces close although nothing was lost

**Found by** a review of the rules for [late backups](../late-backups.md).

**Symptom.** One node loses both copies of its ledger. A co-owner that was away while a space was created then closes that space, until `cluster open`.

**Cause.** Only the ledger said which openings and empty starts a folder had seen. Without it, the folder had to count as a late backup.

**Fix.** The index keeps a copy of those, beside what it already has of the ledger. An older copy only makes the folder seem later. There is none while a loss is under way or spaces are kept, since a folder without a ledger keeps those only by counting as late.

**Test.** `a_node_that_loses_its_ledger_beside_a_returning_one_closes_nothing` in `crates/node`.

**What is left.** A folder of 0.7.0 that is [moved at the upgrade](late-backup-of-0-7-0-comes-back-open.md) has no record of openings in its index either. The one fix that was built for it let a revoked device in.
