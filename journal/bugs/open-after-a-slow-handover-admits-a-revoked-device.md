# After a slow handover by a removed node, `cluster open` opens spaces that were never listed

**Found by** a model testing restores. The first `open` gave up after 10 s of the handover. The second opened the space without asking for a check, and a device that had been revoked after the backup saved a write.

**Cause.** The list that `cluster status` had shown counted as complete although a former node had spaces to hand over. The only other guard lasted for one run of `open`.

**Fix.** A list is not complete while a former node waits. Since one may call only after the list was shown, the list also says which handovers had ended, and `open` refuses once after any other. Its refusal names the spaces.

**Test.** `restoring::spaces_that_removed_nodes_hand_over_after_open_has_given_up_are_not_opened_unseen`.
