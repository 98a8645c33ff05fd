# A change of map hangs, or stops saving, beside a dead old owner

**Found by** a model testing the operator's tools.

**Symptom.** If a node died while it gave a copy, the change never ended. If it was dead before, the map was sealed without its copies, and those spaces saved nothing for 35 to 43 s.

**Cause.** A new owner had each space from one fixed old owner.

**Fix.** Every old owner ships it, so a copy fails over as in a refill, and what any of them has covered counts after the seal. Choosing the one source by who is up would not do: a cursor of one source's would be used for spaces that it never shipped. For the same reason, a change that 0.7.0 began forgets its cursors for the copy at the upgrade.

**Cost.** What is saved between the copy and the seal reaches the new owner up to three times. A change that is upgraded half-way streams its spaces again.

**Test.** `a_new_node_has_all_its_spaces_before_the_seal…` in `crates/node/tests/cluster/maps.rs`.
