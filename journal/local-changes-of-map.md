# Local changes of map

**Problem.** Each stage of a change of map closed every link, and waited for all nodes but one. So adding a node to thirty made 5,700 connections, and any two dead nodes blocked every change, a lost zone above all.
For the same reason every node linked to every other, and 300 idle nodes were not ready in 30 s.

This is the argument for rules that look only at the owners of what moves. They are `Change` and `Party` in `crates/rules/src/moving.rs`. They were written and model-checked first, then [reviewed](#the-review) by somebody else, who [put them into the node](#in-the-node).

## The rules

A *move* is the old and the new owners of some spaces. One map makes any number of moves, each of which may change one, two or all three owners. Changes still come one at a time.

| | rule | code | without it, in the model |
|---|---|---|---|
| 1 | A majority of the old map's nodes chooses the next map, and later chooses between its seal and its withdrawal | `Agreement`, `Change::next` | `WithdrawalIsNotChosen` |
| 2 | A link begins only at the same stage. One between two parties to a move ends at each stage. Others stay | `Change::ends_link` | `LeaversStayLinked`, `LinksOutlastTheEnd` |
| 3 | An old owner's log is *final* once it has sealed, has seen another old owner sealed, and is whole among the old owners | `Party::proof` | `FirstSealCounts`, `StartersLogCounts` |
| 4 | After the seal a new owner votes only with two final logs, or with all three if the others are those of sealed leavers | `Party::may_vote` | planted bugs; `StayersLogIsUnproven` |
| 5 | A start reads the new co-owners too, unless the node has never vouched among them. A newcomer knows that only from two old owners that it has found unsealed since the start | `Party::has_never_vouched` | `NewcomerTrustsItsStage` |
| 6 | The change ends once, in every move, all but one of the new owners have had those logs | `Change::next` | `DoneAreCountedTogether` |
| 7 | A new owner that enters the end without them reads its new co-owners afresh | `Party::enter` | `LatecomerGoesOn` |

The wait before the seal, for all but one of the old and of the new owners of each move, is for availability alone. The model seals at any time.

## Why a barrier finds every saved change

It assumes the [start rule](../docs/internals/starting.md) within each set of three owners: a starting node acknowledges nothing before it has asked both co-owners, and votes only once it has read them. And at most one node at a time is on an old disk and has yet to recover.

1. **Only one of seal and withdrawal ever exists** (rule 1). So the stages form one line, and after a withdrawal no node has ever been sealed.
2. **Once any log is final, the old owners never again save or pass a barrier.** Two of them are sealed, and the third has no link with either (rule 2). If one goes back to an old disk, it has to ask the other, and so seals again before it acknowledges anything.
3. **So a final log has all that its owner ever vouched for under the old owners.** Each such change is on two of the three, so any two final logs have it. So do all three logs: a leaver cannot recover after the seal, so at most one has lost anything.
4. **Every voter under the new owners has all those changes.** Before the end that is rule 4. At the end two new owners have had them. At most one of those has lost them since, and a node that lacks them reads both co-owners (rule 7), of which one has them.
5. **Nothing is saved under the new owners before a log is final,** since its taker votes. So by step 2 no barrier of the old owners misses it. Among the new owners the start rule holds as ever, and rule 5 skips it only for a node that cannot have acknowledged anything.

No step mentions a node outside the move. Other moves only delay the end. That is why other links may stay, and other nodes be dead.

## Votes

`Agreement` is safe if no node votes twice in a step. A node's *witnesses* are the peers that its next start would read. It gives its own votes only to them, takes votes only from them, votes only once it has read them all, and stores every vote before it tells it.
That needs no link between all voters, so it holds as it is once nodes link to co-owners alone. Writing it down found [a bug](bugs/two-maps-of-one-version-are-chosen.md) in the released code.

## What the model explores

| world | scope | states |
|---|---|---|
| `moving` | one owner changes; any number of old disks, one after another; the leaver restarts | 625,026 |
| | two owners change; one old disk | 427,410 |
| | all three change; one old disk | 1,514,884 |
| | two or three change, the leavers restart, and one newcomer reads; any number of old disks | 141,533; about 41,000 |
| `agreement`: three voters, one lost disk | split votes and a second try | 671,542 |
| | restarts; pledges; voters that are not peers | 437,362; 346,563; 36,895 |

Besides the flaws above, `planted-bugs.toml` has eight substitutions in the two rules' source that these worlds catch.

## What it corrected

- **I had links end only at the seal.** A leaver that had reached the end, and dropped the space, then counted as a read old owner for a starter that was still at the seal.
- **I had a node tell no votes at all to one that is no witness.** But it may be that one's witness, and have the only copy of its vote.
- **I took a leaver for recovered once the change had ended.** Back on a disk from before the seal, it then bore out a second old disk, and with a third owner that lagged the old owners served again. So a leaver on an old disk counts as a loss until it has heard of the end again, or is switched off.

Rule 5 came from reasoning. With all links, a newcomer on an old disk hears of the seal from any node. With few links, all its peers may lag as far as its disk does.

## The review

I found no hole in the five steps. The rules could stop for good, though, and the model only shows that progress is possible.

| finding | what became of it |
|---|---|
| A leaver that restarts after the seal is never final. So one power cut would have stopped, for ever, each space with two leavers. The old code got past that by reading all nodes | `Proof::Unproven`. My first thought was to count any three sealed logs. But a stayer can be read, then recover from a leaver, which then loses its disk. So only leavers' logs count so, and the model bears that out |
| `Change::between` gave nothing for a map without groups, so the old rules would have had to stay beside the new | [stand-ins](#maps-without-groups) |
| The seal waited for every newcomer, so no node could be removed beside a dead one that gains its spaces, as 0.8.0 allows | that wait is the node's, and spares an old member after 30 s |
| Reading a peer also firmed the seal, which is wrong for a pledged node | two calls |
| Rule 7 had leavers and bystanders start over too | it applies to new owners alone |
| An owner that was given up had no place | it counts as an unproven log, so both others must be read. A second does not count |
| A stayer could pledge to a newcomer before any seal was firm, and on an old disk be spared the start that recovers that pledge | every node pledges beside a new pair only once two old owners' seals are firm |
| A node that goes from one change straight into the next could keep a note for a group that was dissolved in between | such a pair counts as new |

With unproven logs and two newcomers, the model did not end in 45 s, and the run of all its tests had taken 6 GB after seven minutes. So that case has one reader and a stronger property: whoever has the old logs has the write.

**Still outside the model:** pledges with several newcomers, cursors, a second change, and votes on a disk that goes back to a stage with other witnesses. The last rests on rule 5: a pair of a later map is read
unless the node has found that map unsealed since its start, and then it cannot have voted under it. The seeds of `instep-sim --maps` play all four. A [check from outside](changes-of-map-from-outside.md) has since read the node's code for stages, votes and losses.

## In the node

**No `Party` is stored.** A node keeps what each peer's log has proved, and in which pairs, and builds the `Party` of a move when it needs one. A `Pong` has the same facts, so its receiver runs the same code. One for each move would be thousands without groups.

**Rule 5 needs no message.** A link begins only at the same stage, so any peer that a node has read before its own seal was unsealed after that node's start.

**Who is there** has to reach nodes that have no link with the parties, since a majority votes on the seal. A set of finished nodes that only grows would seal beside a newcomer that has died since. So peers report a node as missed, and it overrules them with a higher number.

**Votes on the next map wait for the end of a change.** That leaves one set of voters and witnesses at a time.

**A new boot is taken when a dropped space comes back,** and no longer when it is dropped. Otherwise every leaver would close all its links.

I had missed that a finding of a lost payload was renewed only because each node stayed a while at the seal. A bystander now passes it at once, so findings of unmoved spaces carry over. An old test caught that.
The seeds found that a copy which a withdrawal cuts short left its payloads behind, since those come ahead of the records.

### Maps without groups

| option | |
|---|---|
| keep the old rules for them | two mechanisms, of which most old tests would run only the dying one |
| list every move | 485,000 for one node added to a hundred, and 16 million to put those into groups |
| **stand-ins** | the rules ask about old and new owners apart. So the cluster's waits need each set of three once, and a node needs its worst move from each old set. All links end, as before |

### Links

A node's peers are those of its groups, and the parties to its moves. `Entered` tells of a stage on links that last, and maps go by their hashes unless the receiver lacks them.

Votes need the peers to be connected without a dead zone.

| option | |
|---|---|
| a ring of further links on every node | four more links each, and a node that restarts beside a dead neighbour could not vote, since no pledge covers that one |
| have the table's builder see to it | a node would depend on a property that it does not check. It was built, and deleted |
| **bridges:** groups without spaces, only where needed | they start, pledge and witness as any group does. A new table needs none |

A node that only guesses at the map still asks all nodes, every 3 s, so six empty neighbours do not pass for the loss of every disk.

## Figures

Idle processes of the release build with one thread each, in three zones on one machine of 32 cores. Other work kept its load between 100 and 140.

| nodes | all ready, from the first process's start | CPU until then | cores each | `remove-node` |
|---|---|---|---|---|
| 30 | 0.6 s | 0.8 s | 0.010 | 1.1 s |
| 300, four runs | 2.6, 3.6, 5.8 and 7.1 s, of which about half to start the processes | 16 to 24 s | 0.008 to 0.009 | 4 to 12 s |

An idle node has 6 peers and gets 48 messages a second, among 12 nodes or 48. Tests hold those counts, and that a link closes at a change just if `Change::ends_link` says so.
