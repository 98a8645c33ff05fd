# The upgrade closes spaces of a cluster that was open

**Found by** a model testing the operator's tools.

**Symptom.** Under 0.7.0 one of two zones had been restored, and the cluster had gone on saving. After the upgrade 5 of 12 spaces admitted no device.

**Cause.** 0.7.0 closed a space only if all three owners were restored, but each node remembered the restore for as long as two peers had been in it. The upgrade took that for a present loss.

**Fix.** The first start forgets the loss if each space of the node has an owner that 0.7.0 knew to have kept its data.

**Left.** If 0.7.0 has any space closed, the upgrade also closes those with two of the restored owners. The `cluster open` that is due anyway ends both.

**Test.** `a_restore_under_0_7_0_is_forgotten…` in `crates/node/src/ledger/earlier.rs`.
