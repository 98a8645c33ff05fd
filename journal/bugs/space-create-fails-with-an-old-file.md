# `space create` fails with an old cluster file

**Found by** a model testing the operator's tools.

**Symptom.** It timed out if the one remaining node did not own the space.

**Cause.** The node's verdict overtook its map, and the command hung up on the verdict.

**Fix.** A map goes in the same queue as verdicts.

**Test.** `spaces_are_created_with_a_cluster_file…` in `crates/cli/tests/restoring`.
