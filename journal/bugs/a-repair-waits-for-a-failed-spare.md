# A repair waits for a spare that has failed

**Symptom.** A replacement stayed at "copying" for good, and no other spare was used. That was if the spare's disk filled up, if the node that it replaced still had links, or if a second spare of the same change was sound. No release had it.

**Cause.** Nothing recorded who had begun a change. So the repair withdrew only one of a certain shape: all leavers were missed, and so were all newcomers.

**Fix.** The repair notes its spares in `replacing.json` before it proposes them, and the guess is gone. It withdraws its own change once any of them has been missed for `--after`, or for as long has had a bad disk.

The test of a full spare found a second wait. Such a spare finished its copy without the payloads, and the change passed its fence, where nothing can be withdrawn. The nodes then waited for it as for one that has yet to be started.
So a new node that cannot write now keeps the change before the fence. If one fails past it, the others go on after 30 s, as without any other new owner.

**What failed.** That last rule alone. The full spare then joined, had to read its co-owners afresh, and held up its own replacement.

| option | why not |
|---|---|
| Replace one node at a time | A dead zone would lack its copies for much longer |
| Propose a further map without the failed spare, and so keep the sound one | The change would pass its fence with an owner that has nothing, and could no longer be withdrawn |

**Cost.** A withdrawal also uses up the sound spares of that change. An operator's own replacement is never withdrawn, as one with a spare for a dead node was before.

**Left.** That wait remains for any node whose refill has no room, and so for a spare that fills up at the very fence.
A spare's two disks still count as one when it is chosen. If one is too small, that now costs the spare and a withdrawal.

**Tests.** The cases `spares/a_repair_waits_for_good_for_a_spare_that_fills_up`, `…for_the_spare_of_a_full_node` and `…for_one_of_two_spares`, and `a_change_ends_although_its_new_node_dies_at_the_seal` in `crates/node`.
