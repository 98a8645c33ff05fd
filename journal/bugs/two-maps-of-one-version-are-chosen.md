# Two maps of one version are chosen

**Found by** writing down, for the model checker, from whom a starting node gets its votes back. It was then reproduced on the node's own code.

**Symptom.** A and B are pledged to each other. C comes back while B is cut off, and A and C choose a map. A loses its disk, C is cut off, and B comes back. A and B then choose another successor of the same map.
I did not find a way from there to a lost change, since a pledged node's seal is not firm without its partner.

**Cause.** A starting node voted once it had read every peer that it awaited. Since pledges, that need not be every peer, and it still told its votes to all.

The model showed a second way, without pledges. A node passed on others' votes before it had stored them. So a wiped voter could ask C before its vote got there, and B after a restart had made B forget it.

**Fix.** A node gives its own votes only to *witnesses*, the peers that its next start would read, and takes votes only from them. It stores every vote before it tells it.

**Test.** `maps::a_pledged_node_chooses_no_map_with_the_third…` in `crates/node`, and the world `agreement` of the model. The simulator now checks that every vote in a frame is on its sender's disk.

**Cost.** Among three nodes, a pledged one cannot choose a map with the third until its partner is back or given up. Its spaces wait for the same.
