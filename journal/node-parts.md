# Giving the node's state owners

**Problem.** The node's files were small, but each was a slice of one of three objects. Any function that had `Shared` could write the ledger, append to the log, answer a device or stop the node, and
nearly all had it. `Peers` mixed connections with the right to vote. Sparse links, local changes of map and compaction each have to change one of those without the other.

| | 0.8.0 | now |
|---|---|---|
| fields that any part could change | 20, in `Shared` | none |
| functions that take all of them, counted just before the last step | 345 | 0 |
| of those 345, that may change the log; the ledger; that may send | 345 each, or read all | 51; 55; 162 |
| files with `impl Shared` | 9 | 0 |
| files with `impl Saver` | 9, in three folders | only in `saver/` |
| state in `Peers` | 31 fields, with methods in 10 files | `Links`, `Groups`, `Rounds` and `LossWatch`, which only `Replication` changes |
| imports that run upward | 46 of 197 | 0, by a test |
| lines | 17,900 | 20,200 |

The lines are the price. Most are signatures and calls that no longer fit on one line.

## Where the fields went

Placements went to the ledger, whose layout they follow from. Suspects, look-aheads and "what has just been logged" went to the log. The answers to offers went to the intake, the
salvage's progress to the salvage, and each setting to the part that uses it. That left the log, the ledger, the outputs and the time.

| option for those four | verdict |
|---|---|
| keep them in one small struct | It is `Shared` again. Of 345 functions, 91 need one of the four, 110 two, 78 three, and only 66 all. |
| a read-only view of ledger, links, groups and time | Fewer arguments, but payloads, intake, salvage and copying each change something in the ledger. |
| the time inside `Ready` | It would have spared most of the long signatures, but made every function that reads the clock able to send. |
| **pass each by itself** | A signature says what a function can do. 31 functions then had over seven arguments. Each got a named struct for what belonged together, or was split. |

The rewrite was mechanical. Marking every such function deprecated made the compiler list its callers, which gave the call graph and so each function's needs. Making every reference
shared then made it list those that change anything.

## Links and groups

`Links` records who has said what, and knows nothing of voting. A `Group` is one set of three owners: its `Pact`, and its spaces that come as copies. `Group::handle` takes an event and returns what to persist
and send. `Groups` reads the links, and never changes them.

| option | verdict |
|---|---|
| each group runs its own rounds | One `Ping` to a peer serves every group that it is in, and a node of a hundred is in 4,851. So rounds are shared, and the group decides whose answer counts. |
| the links call the groups when a link ends | That is the upward import. The links queue their changes, `Replication` passes them on after each call, and a review asserts that none is left. |
| upper parts get `Links` and `Groups` apart | Nearly every question, such as "is there a quorum", needs both. They get `Replication`, and from it only shared references to the two. |
| a group sends at each event | A word is sent only at a review, which is paced in large clusters. So only the event `Report` returns any. |

## How I knew that nothing changed

The simulator's fingerprint covers every frame and its time.

| step | seeds | result |
|---|---|---|
| fields to their owners | 100 | all pass, with other fingerprints: the intake's answers now leave before a turn's other messages to devices |
| links and groups | 100 | 98 identical. In the one of the other two that I traced, only the fingerprint differed. The status counts a group that has nothing but a copy under way as reviewed, which may be why |
| arguments in place of `Shared` | 400 | identical |
