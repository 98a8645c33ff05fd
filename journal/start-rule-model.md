# A model of the start rule

The separate model has since given way to [one that drives the node's own code](voting-core.md).

**Problem.** 0.5.0 lost a saved change when one owner came back on an older disk while the other holder was slow. 100,000 simulated
seeds had passed, because they kept to the same assumptions as the code. The replacement, with pledges and notes, has many small
steps whose order matters, and random runs seldom rewind a node twice at just the right moments.

## Options

| option | verdict |
|---|---|
| more seeds only | Still needed, since they run the real code. But the shortest way to break some steps takes 9 to 13 exact moves. |
| TLA+ | Needs Java in CI, and a second language. |
| stateright over the real `Node` | Its state has logs, clocks and buffers, so no two states are equal. |
| **stateright over a separate model** | Runs in `cargo test`. It can drift from the code, so a change to the rule has to be made in both. |

## Keeping it small

The first version let every owner pledge in every scope, made offering, shipping and becoming whole steps of their own, and had not
finished after 100 s. Four cuts made it fit. A start ends as soon as it may. Without a large payload, a save is one step. And a pledge
bears only on the start of its maker, so notes on all three are kept only in the scope that has nothing else. The
other scopes also limit how many nodes start at once.

| scope | states |
|---|---|
| `Pledges` | 277,000 |
| `LateMessages` | 1,159,000 |
| `Payload` | 499,000 |
| `NewOwner` | 782,000 |
| `DeadOwner`, `DeadOwnerReplaced` | 1,200 and 345,000 |

A rewind is not limited to disks that the node really had: it may bring any pledge and any notes. That needs no history in the state, and
covers more.

## What it showed

Every step of the pledge is needed: each has a counterexample when it is left out. The model was written before the code, and then
made to match it. Between them the two versions found these.

- **A payload without its record.** H tells N that it holds a payload, N logs the change and is cut off. H pledges to P, but has no record
  and so passes nothing on. H is wiped and is whole by P's note. N returns, and the change is saved with its payload on N alone.
  Copying such payloads too closes this in one step, but nothing lists them. So a note needs a pledge in return, a pledged owner calls
  no change saved without its payload, and neither is released until both have read the third.
- **A record without its payload.** The first model stepped around two orders of events that left a saved payload with one copy. [They are closed](start-rule.md#a-payload-with-one-copy).
- **A seal is a confirmation too.** A is pledged to C, seals with B, and saves with B under the new map. Rewound to before the seal, it
  reads C by its note, and the two serve the old map. So two old owners confirm a seal, and pledges bind them as they do for a change.
- **One seal can be forgotten,** even without pledges. A new owner reads A's sealed log, A is rewound and saves once more under the old
  map, and the new owner still counts its read. The same rule closes this.

A wrong guess: that a pledged owner should simply seal after its partner. Mutual pledges then wait for each other, and letting partners seal
together fails along a chain of two pledges.

## What it leaves out

A second change, and so anything about order within a log. Time. Two late messages at once. Pledges among the new owners while the old
ones' still stand. Two changes of owners in a row.
