# The promises of 0.11.0, and the record that was checked against them

A model that had written none of the code listed what the project's brief, the README, the guarantees and the pages on sites, sharing, access, enrolment, backup and buckets promise.
It then played [checks/record](../checks/record/README.md) on optimised builds, on one machine that other work overloaded up to tenfold. So the runs say nothing about speed.

**Problem.** Private types and bundles met faults in one scripted drill each, with five rules, of which two had no falsification. No random fault ever met them.
They are now the parts `private` and `bundles`, with 15 more rules. Each has a falsification, which CI tells in a stored record. The runs that CI plays do not have these parts, since no seed fixes their timing.

## What judges each promise

A rule is named by its first words. "None" means no rule of the record, and the last column then says what else looks at it.

### The brief and the guarantees

| promise | rules | not judged here |
|---|---|---|
| A saved change survives the loss of any one machine | B1 S2 D8; S2 every payload; S1 a write reads back; one node alone saves | Power cuts only with `power` |
| All replicas have one digest within 60 s, whatever they select | B2 one digest; B2 B3; all members have one digest | Large spaces |
| No partial tree, and a skipped object has the right heads | B3 D41; B3 a present; B3 heads cover; B9; B2 B3 | |
| After widening, each object is present or pending | B4 D4; after sync the selected; D10 a sync ends | Crowds that widen together |
| Skipping rests on verified roots; writes to unselected types fail | B5 an object has; B5 writes to; D31 | Forged roots, and half-written stubs: the simulator |
| A local write is never dropped | S1 S3; S3 only; S1 an own write; W11 E5 | |
| A batch is saved whole | W1 a batch; W1 a sync; W1 W2; a sync ends on all | |
| A final refusal is never wrong | W12; W13; S2 W11; R4 | |
| Devices see only saved changes, and never go backwards | B1 S2 D8; R11; each head that is shown; D9 | |
| `sync` and `fetch` are barriers | D10, three rules; D33, two rules | |
| In step is checked | D11, two rules; a digest differs only | |
| No edit loses unseen, and each change has an event | D13; D15; D16; D38; D39; D40; an unbroken stream | Nested conflicts |
| Grants and revocations hold | R2 R7 R8; R2 K6; R9; a write without the right | |
| What is deleted stays deleted, and objects expire only by their rule | E8 S21; nothing is left of; E1 E2 E6; E3; E4 | |
| An old or damaged disk hides nothing | B1 S2 D8; a starter waits; no owner lacks; a device mends; a store verifies | |
| Changing nodes loses nothing | all of these with `maps`; `rules/reshaping.py` | |
| One node's failure stalls saving for at most 1.3 s | a write is saved while two owners work, within two minutes | **The 1.3 s:** the simulator |
| Bulk slows only bulk | none | The simulator's crowds, of which [over a third miss](seeds-of-0.11.0.md#crowds) |
| Folders of earlier releases open, and a release talks to the one before | all rules, with `--upgrade-from` | |
| The README's figures, and the bindings | none | The workloads, and the bindings' own tests |

### Sites

| promise | rules | not judged here |
|---|---|---|
| A box cannot make any answer wrong | all rules with `sites`; a box alone makes nothing saved | **Boxes that lie:** the simulator |
| Tablets find a box, and leave one that is dead, stale or behind them | some device has been served; a device gets in step whatever; every box ends | The limit of 45 s. The rule allows 60 s |
| A box serves what it has without its uplink | a box serves what | The end of that after 24 hours |
| A restart fetches only what was missed; a lost disk loses nothing | a restarted box; a device gets in step whatever | |
| A revoked box gets nothing later | a revoked box | |
| Each change crosses the uplink once; writes bypass the box; uploads take turns; a box keeps within its disk | none | The simulator, and the workloads |

### Sharing

| promise | rules | not judged here |
|---|---|---|
| Proposals have their true author, value and payload | a proposal has its true; a proposal's value; a proposed payload; shared work is shown | |
| Nothing is shared unless the app asks | nothing is proposed unless; only shared work | |
| Proposals are no part of reads, queries or the digest, and only their author saves them | a proposal is no part; B1 S2 D8, Q1 Q2 and D11 with `bundles`; W12 | |
| A proposal goes when it is saved or erased, or its author loses the right | a proposal goes once; a proposal goes with; the search for erased bytes | Expiry, the seven days, and any of it after a restore |
| A damaged bundle is refused, and receiving is safe to repeat | a bundle is invalid just if | Bundles that are forged with a key, or of another space; the limits of size |
| A countersigned change is `saved` only if it is | a countersigned change | |
| No private type goes into a bundle | no bundle has a private type | |
| A box passes shared work on, also without its uplink | shared work is shown | The second that it may take |

### Access

| promise | rules | not judged here |
|---|---|---|
| New content goes only to members that may read it, boxes too | private content reaches only; a private object is shown only | Frames that are never stored, and altered tablets: the simulator. Restores. Nodes of 0.10.0, which is a known issue |
| The others keep stubs, are told `forbidden`, and cannot pin | after sync every member; after sync any other member; all members have one digest | |
| A wider grant brings the type, and a lesser one drops it | after sync a reader; after sync any other member; private content reaches its; a private object reads back | That dropped content leaves the files |
| Limited writers read what they may write; content cannot be guessed | none | The simulator, and the crates' tests |
| `--when-drained`, and `space history` | none | `moving_crews` in the command's tests |

### Backups, buckets and enrolment

| promise | rules | not judged here |
|---|---|---|
| A backup can be killed, and has all that was saved before its run | a backup has all; a backup has nothing; O9 K4; K5 | |
| One that follows is at most 2 s behind | the part `follow` | Not played: it needs a quiet machine |
| A space that has lost data is closed, and no restore undoes a revocation or an erasure | K11; K12; the loss of two; no space opens; no loss is accepted; a rebuild undoes; a restored cluster lets; E8 S21 | |
| What devices hold comes back | S22 K14; held content outlives | Proofs of a former writer's work |
| Backup keys; `--until`; restoring from a device's folder; the 7 days | none | The command's tests, and the simulator |
| Buckets: outages, a second writer, conditional writes | none | `checks/bugs/bucket.py` |
| Enrolment: the last user's rights, lapses, the operator's last word | none | `crates/enrol/tests`, and `checks/enrol` |

23 older rules still have no falsification of their own name, such as "B3 no head follows another" and "S1 an own write stays until refused".

## The runs

| commit | runs | requests | changes | faults | disasters | forms |
|---|---|---|---|---|---|---|
| be617f11 | 14 | 462,208 | 56,767 | 1,359 | 4 | nine of random faults: plain; and with bundles, private types or sites beside refusals, storms, relays, disasters, killed commands, full and damaged disks, thin links, wrong clocks and power cuts. The drills of sites, disks, relays and reshaping, and the upgrade from 0.10.0 |
| 3cc38020 | 6 | 312,368 | 86,078 | 783 | 25 | four of random faults, with sites and bundles, and private types or disasters. The harsh drills, and a storm of maps |
| 547718b7, before a rebase | 1 | 16,755 | 2,431 | 10 | 0 | the drills of sites |
| 557b75f5 | 7 | 276,642 | 38,751 | 386 | 3 | three of random faults: plain; sites, bundles and private types; sites, bundles and disasters. The drills of sites, disks and relays. The upgrade from 0.10.0, which [ended early](#what-was-flagged) |
| all | 28 | 1,067,973 | 184,027 | 2,538 | 32 |  |

**No record shows a loss or a wrong answer.** The faults of the reshaping drills and of the aftermath are not counted. Four first runs, in which the new rules were still being mended, are left out.
The simulator found [a wrong answer at a box](bugs/a-new-tablet-at-a-stale-box-calls-saved-objects-absent.md) that no record could have shown, since no rule judges `index_complete` after a join.

## What was flagged

| flag | cause |
|---|---|
| An expired object was still known: a `fetch` answered `erased` | **The checker's.** The object had been erased and then expired, and the tablet had heard only of the first. An erasure is final, so it asked no node. That answer is now held to its last `sync` |
| A box was still filling a minute after the load | **The load's.** It was wiped after all three first nodes had been replaced, and came back with the first cluster file. That is a stated limit. Its tablets went to the owners after 13 s |
| The upgrade at 557b75f5, with `--seed 1502`, ended in its aftermath: `cluster open` refused after a restore | **Open.** The drill `resize` had moved a space, and `open` said that a restored folder had a space that had moved since its backup. The drills copy the folders just after a move, so the former owner probably still had it, and the refusal would then be right. That was not proven. No other rule was broken up to there, but the last two disasters were not played. The seed that CI plays does not reach `resize` |

The product's code at 557b75f5 is that of the release. The drills of reshaping were not repeated on it.
