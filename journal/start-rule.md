# The start rule

**Problem.** A node that saw no sign of loss went on with one peer after two seconds. With real processes, one flipped byte in the log's last
record, or an older copy of the folder, then hid a saved change, and `replace-node` of the slow peer lost it for good. The simulator had missed this
because it always passed `--recover`, and harmed only records older than 1.5 s.

## Options

| option | verdict |
|---|---|
| close the two ways in, with a longer ledger and a marker file | An old disk carries an old ledger and an old marker. Nothing on a disk can vouch for that disk. |
| always read both co-owners | Safe, and the base of the rule. Alone, it stops a space whenever one owner restarts beside a dead one. |
| **the same, with pledges and notes** | A dead node needs no operator. The price is a wait after a power cut that one machine does not survive. |

[The model](start-rule-model.md) checks the rule itself. These choices came from fitting it to the node.

- **State by pair of co-owners,** not by peer or by space. By peer, a payload that only a dead node has would hold up spaces that the dead node does
  not own. By space, a wiped node would know nothing of the spaces that it has lost. A message names only the third owners that it does not count for, so it is
  empty while all is well.
- **Acknowledgements count before the vote does.** Holding them back until a node is whole deadlocks: a node with a hole needs its unsaved records
  acknowledged before it can mend it, and its starting peers cannot read it until then. An acknowledgement is true of any disk, and is unsafe only while a
  note may exist that the node does not know of.
- **A reading node indexes on any acknowledgement,** or a refill beside a starting peer would keep the whole history in memory. The state `Confirming` makes up
  for that before anything is served.
- **Notes are mutual.** The first plan had a pledger remember each payload that it had promised to the third owner, across restarts. If both
  are pledged, neither can save the third's late record before it has the payload, and nothing has to be remembered.

## A payload with one copy

A node's word that it holds a payload is the one thing that no note covers, since the payload has no record yet. A and B are pledged, and A logs a change whose payload B holds.
The record reaches the returning C alone, and A is wiped and is whole by B's note. The record is now on C and the payload on B, and there were two ways to call that saved.
Both were reproduced with real nodes before the fix (`pledges` in `crates/node/tests`).

| order | fix |
|---|---|
| A gets the record from C and acknowledges it. B has the payload, and counts that | a pledged owner that lacks the payload of an unsaved record gives and counts no acknowledgement beside that pair |
| B goes back to a disk from before its pledge, before A has its note again, and saves with C | a starter that nobody holds a note for works with an owner that is pledged to it alone, until that pledge is withdrawn |

| not taken | why |
|---|---|
| copy payloads that have no record | Nothing lists them, and abandoned uploads would be copied for ever. |
| always save a change only once both of its two owners have the payload | The third owner would hold up the space for each transfer. |
| for the second order, only have B withhold acknowledgements while it lacks the payload | The first guess. The model broke it in 13 steps: B has the payload, and it is C that counts without it. |
| have B write the pledge again | Its old disk may be pledged to C. Waiting to learn which holds can deadlock three starters. |

The first fix stops all spaces of those three owners for the transfer, where one space was held back before. While a pledge stands, both partners have each payload before its record, so
it takes a lost disk or a partner that is far behind to get there. An acknowledgement already names the pairs that it does not count for, so no message changed.

## What failed

With the flag and the 1.5 s taken out of the simulator, 8,000 ordinary seeds passed, but 4 of 2,000 seeds that damage logs did not. A follower had passed a
hole, the shipper came back on a copy from before the damage, and the stream resumed beyond the lost record. The old guard needed the shipper to know of its
own loss. A new boot id for each hole would have worked, but ages devices' cursors out after 256 holes. So the follower keeps its cursor before
the hole until the shipper has mended it.

A leaving node that was cut off from all but one peer at the seal never got a firm seal, and that peer waited for it for ever because it was not absent. It is now
passed over as an absent one is.

About twenty of the node's tests had used a restart beside an absent node as their way to fall behind. They now freeze the node, which keeps it
whole and so still tempts it to serve.
