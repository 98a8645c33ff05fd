# An old node serves a private type that no grant has named

**Symptom.** An unlimited writer saved `private/pay`. A node of 0.10.0, not yet upgraded or rolled back, sent it to every reader. No release had it.

**Cause.** The mark that stops such nodes came with the first grant that named a private type, and nothing tied a write to it.

**Fix.** Two rules, each at the end that knows.

- An owner logs private content only behind the mark. Logs are shipped in order, so no co-owner has the one without the other.
- A device sends private content only to a node whose hello says that it knows private types. Any other counts as having turned the batch away, so the rest of the outbox goes on.

A new private type in an unmarked space is refused, by the device itself if it holds the members. Work that a restore has lost, and writes to a type that is in use, wait for the mark instead, so none is dropped.
`space allow-private` writes the mark where no grant has to name a type.

| option | why not |
|---|---|
| The writer or the node writes the mark | Only an admin's edit of the members is valid, and a tablet of 0.10.0 would never get past another's |
| Mark every new space | No node could be rolled back, also where nothing is private |
| The device alone goes by the members that it holds | After a restore it has a mark that the cluster lacks |
| A ledger section that 0.10.0 refuses | An empty node of 0.10.0 would be refilled with the content |
| Spare a type that is in use | An old tablet could begin the type, and all that is written later would be exposed |
| Refuse the writes of 0.10.0 too | Its programs may have a type of that name, and have to keep working |

**Cost.** An app that already has a type named `private/…` saves it from upgraded devices only once the nodes are upgraded and the space is marked.

**Left.** What a program of 0.10.0 writes, or hands back after a restore, goes to any node. `cluster restore` is spared both rules, and relies on the mark being in its sources.

**Tests.** In `checks/bugs/cases/private_types.py`, beside the real 0.10.0: `a_node_that_is_rolled_back_serves_a_private_type_that_no_grant_names` and `a_private_write_from_before_the_upgrade…`. The last two scenarios in `private_types.rs` of the simulator.
