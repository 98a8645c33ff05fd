# Links for relays

**Problem.** A relay's notes went over the links for replication, and were dropped without one. So a node could not stop linking to all others, a relay's bulk stood ahead of saves, and each stage of a change of map broke every stream.

| option | verdict |
|---|---|
| keep a replication link to each node that might relay | That is every node |
| each node dials a link for what it sends | No rule is needed for two that dial at once, but an invitation takes two dials in a row, and there are twice as many links |
| **the first to speak dials, and the other answers on that link** | Two that dial at once keep both, and each sends on its own |

The links belong to the saver, which has the map and the dials. A note does not make it take a turn, as it did before.

**What had rested on the old links.** A relay heard of a closed space before any note from its owner, since both came on one link. Now the owner refuses to supply a closed space. Found by reading.

**An invitation** was counted on for 0.6 s. With dials of 1.2 s, three owners then started 107 devices of a crowd of 108 by themselves. With 1.5 s more they start fewer than half, and a dial that fails ends the wait at once.
