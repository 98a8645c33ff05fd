# A replacement gets other spaces than its predecessor's

**Found by** a model testing changes of the map, and one testing upgrades.

**Symptom.** With two replacements in one zone, a new node got 9 of its predecessor's 20 spaces. In a cluster from 0.8.0, a replacement moved other nodes' spaces.

**Cause.** Old and new nodes were paired by their order. Without groups, owners follow from a hash of the nodes' numbers, and the new node has a new one.

**Fix.** The command passes the pairs. Outside groups, it pins each space that would go astray. Letting a node hash under its predecessor's number would need no pins, but nodes of 0.9.0 could not use such a map.

**Cost.** 34 bytes of map for each pin. Past 4,096 the command refuses, and names other ways.

**Test.** The cases `reshaping/replacement_gets…` and `upgrading/a_replacement_in_an_upgraded_cluster…`.
