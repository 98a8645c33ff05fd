# A payload that was lost everywhere kept the cluster unhealthy for good

**Found by** a review of the stricter `cluster status`.

**Cause.** A copy is current only with all its payloads. If no device has a lost one either, nothing could ever change that, so `status --wait` and the alert for copies were of no more use.

**Options.**

| option | why not, or why |
|---|---|
| Call the cluster healthy, and list the loss | A script would not see that data had gone |
| Have each node store what was accepted | A wiped or new node would know nothing of it |
| **Keep the accepted losses in the operator's folder** | Chosen. The nodes go on asking devices, as before |

**Fix.** `instep cluster status --accept-lost-payloads` notes a hash of the set that each space has lost. The space is still listed, and counts against health again if that set changes, or it lacks anything else.
A lost payload used to hide the other lacks of its space, and no longer does. The metric `lost_payloads` has an alert of its own.

**Test.** `an_accepted_loss_is_kept…` in `crates/cli`.

**What failed.** At first only their number was kept. A model testing disks had two come back, lost two others, and was told that all was healthy.

**Cost.** If a device brings back only some, the rest have to be accepted again.
