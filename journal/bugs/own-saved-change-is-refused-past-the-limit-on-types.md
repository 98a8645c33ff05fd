# After a restore, an author's own saved change is refused because the space has too many types

**Found by** a review of the limit on types.

**Symptom.** A change of a new type was saved after the backup. After the restore, other new types filled the space first. The author offered its change again, and it went to the refused list.

**Cause.** A node took an offer for one that brings back saved changes if its sender was not their author. It could not tell an author's own from new ones.

**Fix.** The device knows, and says so in one bit of the offer's standing. Such an offer is held to three times the limit, which is what the owners can have admitted side by side. The node's guess is gone.

| other option | why not |
|---|---|
| a higher limit for all after a restore | a program that makes a type for each object would reach that one too, and the saved change be refused again |
| go by the change's time | wall clocks decide nothing |

**Cost.** New changes that share a frame with such a one get the higher limit too.

**Test.** `recovery::an_author_brings_back_a_saved_change…` in the simulator's scenarios, and `saving::a_space_has_a_limit_on_types` in `crates/node/tests/cluster`.
