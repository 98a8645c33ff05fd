# Recorded requests, before and after the first fixes of 0.10.0

Three models that had written none of the code ran a load under faults, and checked each record by about 80 rules. The load has names, keys, SQL, retention, erasure, moves, restores and rebuilds. The third one's form is `checks/record`.

| code | runs | requests | faults | confirmed writes lost |
|---|---|---|---|---|
| ad17d811 | 12 | 550,494 | 2,189 | none |
| ca3baa75 and 1ab104ee | 10 | 321,322 | 770 | none |
| 158f0871 and 937430f1 | 26 | 1,006,205 | 1,943 | none |

The first two met the known expiry of a cursor. The second found [false reports of damage](bugs/sound-tablet-reports-damage-after-a-copy.md). Two of its rules were changed, for the new conflicts of first puts and for changes of `keep`.
Neither checked the promises about scale, the bindings, upgrades, monitoring, or wrong clocks.

The third added wrong clocks, changes of `keep`, spaces' own admins, 666 killed commands and 257 restores. It found no new bug, and its rules caught 46 of 46 falsifications.
After a disaster, a change since the backup counted only if the device that selects all had shown it. Two runs missed the 60 s, by the wait of create-only names after `cluster open`, and such names were then left out of the disasters.
Its rules for conflicts of puts were written after reading the code. Beside what its README lists, it did not check nested conflicts or clocks that jump.

## Seen once, and not explained

It is not known whether 0.9.0 has these.

- **Two tablets said that they were in step, with another digest than all nodes.** That was 91 s after an expiry that followed restores, and that held some periods back. Both selected that type and not all others. The next grant ended it. Two like loads, 44 aimed rounds and 463 later comparisons at rest did not repeat it. [One possible cause](bugs/a-cut-that-fails-is-never-taken.md) is fixed.
- A former owner logged "cannot store a large payload" just after a move, and the cluster was not healthy for 60 s. Twelve more moves did not repeat it.
- After damage to a device's index, a named object's heads went back. That was on ad17d811. [Three causes](bugs/heads-go-back-after-damage-to-the-index.md) of that symptom are fixed in 0.11.0.

## What the testers of the fixes found

Each group of fixes was read and tried by a model that had written none of it. Every one of them found bugs that the fixes had brought, among them a timer that demoted a working writer, a null that removed another importer's field, and a backup's spare grants being pruned.
The random load found only one of those. Reading a change and aiming at it found the rest.

The second group of fixes went the same way. Six testers found over twenty bugs in them, several of which lost data. Four came from one fix, which refused every lost cutoff, and that was undone.
Four more runs of the load at 832400b3, with 131,520 requests and 397 faults, lost no confirmed write. One showed a head beside its own ancestor, which no tester had seen. By the record, a kept on-demand write had been offered again. That is mended, with no test.

## Later runs

| commit | runs | requests | faults | result |
|---|---|---|---|---|
| b6f90f97 | 6 | 200,003 | 526, and 16 restores | no rule broken |
| 82812179, one at b05c10ca | 9 | 348,660 | 753, and 8 disasters | one flag, which was the checker's: a cursor expired for damage that the device had found only later |

The second row was run by a model that had written none of the code. With a load and checker of its own, it also checked about 200,000 saved changes: absences of 2 to 20 minutes under faults, all relays failing, and logs of 1.2 GB. All held.
Saves took at most 0.39 s while a zone died, and 0.32 s beside a wiped owner. So the 4.2 s of the large run did not show on one machine.

Not checked by those: B6 to B8, B10; S10, S11, S13, S17, S19; D5, D18, D21 to D30, D34, D36, D37, D42, D43; W6, W14, W15, W18; Q4, Q6, Q9, Q10; R1, R3, R5, R6, R10, R12 to R14; all of I and U; M, but as faults; most of F, E, K and O. Limits on memory were tried only at a node's start, and mostly did not bite.

## At 50032ee7

A new model ran 25 plays, with 880,369 requests, 3,760 faults and 33 disasters, and found no bug of the product. It added absences of 125 to 230 s, all relays failing together, failing reads, writes and renames, and rolling upgrades beside 0.9.0.
With half the devices on 0.9.0, three rules were broken, only on those devices, by bugs that 0.10.0 has fixed there.

Two flags were the checker's, and their rules were narrowed, each with a new falsification. The narrowing was read by somebody else.
- A folder that is put back lists a refusal that a later retry had ended. It cannot know of that before its next `sync`, and drops it within 6 s of one.
- A live query slept through an on-demand order, which had a row for 70 ms.

CI now runs the checker and its 50 falsifications on three of these records. A live play could fail by chance, since no seed fixes its timing.

## At 3a15ee49

Another new model ran six plays, with 138,424 requests, 438 faults and 18 disasters. They had changes of `keep`, wrong clocks, power cuts, full disks, lost cutoffs and interrupted commands. No rule was broken.
Only the nodes' reserve for packing, the backup's spares and a put's wait for its dial can have changed since.

No rule checked these promises, and many others only in part: all of I, N, M and U; B6 to B8, B10; S4 to S20, but for S14; D3, D5, D12, D18 to D30, D34, D36, D37, D42, D43; W6, W14, W15, W18; Q4, Q6, Q9, Q10; R1, R3, R5, R6, R10, R12 to R14; F, but for F2; E7, E9 to E12; K2, K3, K7 to K10, K13; O, but for O1, O9 and O18.
