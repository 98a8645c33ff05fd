# A device that writes does not leave a silent node

**Found by** a model tracing slow returns of the workload runner's tablets.

**Symptom.** With 20 small writes a second, a catch-up stood still for 4.4 s beside a paused node. Without them it went on after 1.2 s.

**Cause.** A node cannot be asked while the way up is full, so its silence was counted only from when all connections should be empty. Once the writes had moved to another owner, each of them put that time in the future.

**Fix.** Silence counts from when the node's own connection should be empty. What is queued for other nodes only adds its length to the patience. Leaving the others out altogether would have a device
that fills its link with an upload leave a sound node, whose question waits behind that.

**Test.** `links::a_device_that_writes_during_its_catch_up_leaves_a_silent_node_all_the_same` in `crates/sim`.
