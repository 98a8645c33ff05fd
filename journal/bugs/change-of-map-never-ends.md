# A change of the map never ends

**Found by** a model testing changes of the map.

**Symptom.** It went on for as long as photos came. Beside an owner that was full or could not dial, it stuck past the fence, and so did all later ones.

**Cause.** A step ended only at an instant when no payload was lacking. The ailing owner was heard, so nobody missed it.

**Fix.** A node notes the log's end when it has read all for a step, anew at each stage and start, and waits for the payloads before that. Past the fence, one that has been unable to write, or to reach two old owners, for 30 s declares itself away.

**Wrong guess.** That such a node reaches no party at all. It reached the new node.

**Left.** A change still waits past the fence while two of a space's new owners are dead or full (`a_change_ends_although_two_new_owners…`, expected to fail).
For dead ones no safe fix exists. Those two are a quorum, so they may have saved a change that no other node has heard of, and nobody can tell them from two that are only cut off. Both ways out are in the model of `crates/rules`, and each loses a saved change:
withdrawing once no living node knows of a write (`WithdrawalFollowsTheSeal`), and ending on one new owner's word (`DoneAreCountedTogether`). The space would wait for two dead owners without any change too, and the same commands end both waits.
A review pointed out that this does not hold for full ones, which still answer. Each could promise in its ledger to save nothing under the new map, and the change be withdrawn if neither has. That has not been modelled or built.

**Test.** The cases `reshaping/change_never_ends…` and `reshaping/…wedges_add_node…`.
