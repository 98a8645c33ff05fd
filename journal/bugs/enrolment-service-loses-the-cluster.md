# The enrolment service loses a cluster whose nodes are replaced

**Found by** a model that tested 0.11.0 on real processes, before its release. **Fixed.**

**Symptom.** All three nodes were replaced, one by one. A service that had been idle meanwhile then admitted nobody, and a busy one did not start again. The manual said that devices need nothing.

**Cause.** The service has a device's folder, but only a client. That hears of a map when it asks for something, and stores none.

**Fix.** It asks a node every 10 s, and writes any newer map into its folder. It still needs the new file if it is down meanwhile, or if all nodes go within those 10 s.

**Test.** The case `the_enrolment_service_loses_a_cluster_whose_nodes_are_replaced`.
