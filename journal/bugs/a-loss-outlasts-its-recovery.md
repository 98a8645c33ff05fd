# A loss outlasts its recovery

**Found by** the seventh seed with zones.

**Symptom.** A node lost its disk, read all its peers, and said that it was ready and no longer recovering. Fourteen seconds later a co-owner lost data, and their spaces were closed as if both had lost it together.

**Cause.** The node forgot its loss only once it was whole beside every pair of other nodes. That takes an acknowledgement from one of each pair, even of two with which it shares no space. Its status looked only at pairs that can have spaces.
Zones made such pairs possible, and groups make them the rule.

**Fix.** The loss ends once the node has read all its peers, and is whole in every space that it can own.

**Test.** `maps::a_loss_is_over_when_its_node_says_so…` in `crates/node`.
