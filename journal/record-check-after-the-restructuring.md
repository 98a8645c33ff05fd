# Checking the promises from outside, after the restructuring

**The problem.** Within an hour the node began to write its ledger in a job and to hold its outputs meanwhile, intents went, the replica was split into parts,
both protocols and the stored formats changed, and the log got segments and packs. The simulator passed, but it shares its authors and its idea of a disk with the code.

A model that wrote none of that did this testing, with real processes on one loaded machine. **It found no loss and no wrong answer.** It found three faults in
`checks/promises`, and one wait that may be needless. The harness is not part of the project.

## What is promised, and what looked at it

| promise | what the record has to show |
|---|---|
| Saved means safe; an old disk hides nothing; changing the map loses nothing | Whatever any device called saved, or showed of another, is read by a new device at the end, with all others off and one more node wiped. |
| A batch is saved whole | All or none in the cluster, also after a discard and a retry, and on a device where a `sync` ends. |
| Replicas converge | One digest within 60 s, and equal digests mean equal heads. |
| No partial tree; nothing is silently missing | Histories are whole, heads cover what is held, no head follows another, and each selected object is present or pending. |
| Reads are whole, and their changes are told; an edit wins over what its author held | Values and conflicts equal an independent replay. Events and `changed` miss nothing. |
| Skipping rests on verified roots | Types never differ, and writes to unselected types fail. |
| Devices see only saved changes, and never go backwards | Heads cover their earlier selves, across kills and the upgrade. |
| `sync` and `fetch` are barriers | Each has all that was known to be saved before it, unless a fetch is `unchecked`. `seconds_behind` is right to 50 ms. |
| A local write is never dropped | It ends saved, listed or discarded. A failed write does not exist, unless it was `unconfirmed`. |
| A final refusal is never wrong | Only a later retry saves it. One in doubt that is saved has left the list in the end. |
| Revocation holds | Nothing written after it is saved from that device or shown to it, and valid work is not refused. |
| Damage is mended | Every node ends whole, and `verify` passes. |
| One node's failure barely stalls saving | The longest save beside each single fault. |

Not looked at: power cuts (a killed process keeps what the kernel has), lying nodes, half-written stub pairs, the times of "bulk slows only bulk", and scale.

The checker came from the test of 0.7.0, and let four known breaches pass. It now allows none, and it caught 27 of 27 forged records.

## The runs

| kind | runs | what they had | result |
|---|---|---|---|
| recorded load, 3 to 6 nodes | 20 | 605,655 requests, 198,731 writes, 1,938 faults, 11.3M checks | 16 clean; [four flagged](#false-alarms), none for a fault of the product |
| logs of 20 MB to 1.2 GB | 11 | 520,500 writes, 132 faults, 40 full reads by a new device through one node | clean |
| `checks/promises` | 7 | an upgrade, small disks, and the faults that CI does not play | five passed; [two stalled](#what-was-wrong-in-checkspromises) |

The faults were kills, pauses, partitions, thin links, wipes, old disks, full disks, damage, restores, revocations and absences of up to 30 s. For the held outputs there were
55 starts, and 20 clean stops beside a dead node, while a disk's fsyncs, writes or renames were slow or failed. About half were aimed at the ledger alone, and about half ended in a kill.
There were 18 changes of map, and 28 such faults during a copy and its installation.

- Devices listed 662 final refusals and 569 in doubt. None was wrong.
- Where the cluster was open and its nodes were up, digests agreed within 2.5 s of the last write.
- Beside a single fault, the longest save took 1.15 s for a slow disk, and 0.29 s otherwise.
- A node 110 MB behind, on 8 Mbit/s, had the right digest after 3 to 4 s, and a wiped one within 2 s. It stayed right through more writes and restarts of either side.

**Upgrades.** Seven runs began on 0.8.0 with unsaved writes. The recorded ones had photos and refused writes too, and at least six had a refilled node. Nodes were killed 98 times during their first starts, mostly
at a chosen fsync, write or rename. No space closed, nothing was lost, and `verify` passed. A device of 0.8.0 says `it runs a newer instep`, and saves its writes once it is upgraded.

**Packs** were tried just before they landed, mostly with segments of 64 KiB to 4 MB and no unpacked tail: 12 kills and errors at the draft, its rename and the deletions; eight kinds of damage,
of which parity mended four and four set the log apart; four full disks; a far-behind and a wiped co-owner; and two of the recorded runs. A log of 1.2 GB from 0.8.0 was packed with the usual settings.
After the landing, a new log of that size met four full disks with the usual settings. Two of those nodes became ready again before any room was added.

## What was wrong in `checks/promises`

CI plays only some of its faults, so two had gone stale unseen. Every fault should be played before a release.

| fault or check | what was wrong | now |
|---|---|---|
| `no_write_is_dropped` | The mark of doubt excused a change that was both saved and listed, even after a new grant. | It does so only while the device is revoked. A forged record shows that it fails. |
| `remove_device_folder` | It waited for an empty outbox, but an unconfirmed write now stays there. | It waits for the write that was taken, and allows one other. |
| `outlive_dead_node` | Its last step restarts both partners, one on a copy, and stalled. The same story stalls 0.8.0. | That disk is rolled back like a snapshot. |

The last was first taken for a deadlock of the held outputs, since one node said that it waited for the other "to confirm this node's log". The other's `/readyz` had the cause.
A node that sees that its folder is a copy drops its notes, so a partner that starts at the same time waits for the dead third. The guarantees list that wait.

## Open

- An old disk that goes unnoticed lets the space go on there, and one that is noticed stops it. Safety does not rest on noticing, so a copy might keep its notes. The model of the start rule has not been asked.
- While one owner is far behind on 8 Mbit/s, a restart of a sound one took 9 to 17 s to be ready, against 18 s on 0.8.0. The guarantees list that wait too. Its cause was not looked for.

## False alarms

Each shows as a long list of breaches, so the next tester may meet them too.

| what it seemed | what it was |
|---|---|
| Wrong values and conflicts | A keyed write was repeated after a `leave`, and the checker did not know [twins](repeated-writes.md). Once it did, the same record passed. |
| A revoked device got later writes | Two operators ran at once, and a `--reinstate` overlapped the revocation. With one, the same kind of run passed. |
| A space stopped for good | A paused node was ended by a SIGHUP, probably for the harness's orphaned process group. In a session of its own, the same seed passed. |
| A restore lost everything | Copied folders close the cluster without `--recover`, as promised, and the harness never opened it. |

## The replaced tests

| test | verdict |
|---|---|
| `salvage::nothing_is_salvaged…` | Only its set-up changed. Its planted bug is still caught. |
| three seeds that were expected to fail | `relays::far_devices` and `dead_ends::a_backlog_is_not_offered…` script them, and each catches its planted bug. |
| `frame.rs` | Trailing bytes are no error any more, by design. The test now demands the same message with them, and still an error for a short frame. |
| `crates/net` | Each earlier case is there with the new versions, and there are more for the nodes' protocol. |
| `checks/promises` | It had become weaker in the one point above. |
