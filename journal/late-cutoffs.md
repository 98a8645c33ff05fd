# Cutoffs that come late

**Problem.** A cutoff is checked once, at intake, and counts whenever it is saved. An owner can log one and crash, and a device can hold one that a restore has lost.
Either may come back days later. Testers lost 50 of 50 new objects that way, [both](bugs/late-cutoff-deletes-what-was-saved-since.md) times.

A returning owner cannot judge its last records again, since a co-owner may have shown them. Nor can a later edit void a cutoff: replicas would disagree on what is dead, by the order in which they heard.

## Decisions

| question | chosen | rejected |
|---|---|---|
| where objects go after a lift | in one period that ends just after the latest time told. The lift tells the time | periods by the clock, which pile up for ever |
| old objects under a longer rule | the command saves the rule, and then hears all three owners or fails | looking first. A cutoff can be logged between the look and the save |
| when it has to hear them | if any rule of the type has ever been due | if the last rule was. A repeat of the failed command would succeed |
| names after a lift | refused if a rule was ever due, unless the type has names already | refused once any time was told. A rule that was set by mistake and lifted at once would bar names for good |
| a cutoff from a device | taken if it is a repeat, or the rule allows it and it reaches no undated period with objects | taken if the rule allows it. The same device brings that rule back just before |
| the edits behind a refused cutoff | the node closes the space if they limit anything, and `cluster open` signs that afresh | dropping them, which undoes revocations, and lifts too. Holding the cutoff until it is due, which may be never |
| how the node learns of them | it says "not permitted", on which devices of 0.9.0 too show all their lost edits | a new refusal |
| what the node stores of them | nothing. The device is told to give up only once nothing is lacking | a section of the ledger |
| a lost edit that is ahead of the node's clock | turned away for now | refused. One slow clock would cost all later edits |
| edits while `cluster expire` runs | a seal, a second look at each owner, then the cutoff | digests in the cutoff, which one owner would check once |
| how a seal ends | any later time that is told ends it. The cutoff bears the very next millisecond, so intake sees whether another edit came between | signing the rule again, which the cluster's journal would not know of |

The seal and the first time at which a rule was due are left out of `Retention`'s encoding, since offers bear a hash of that. Whoever needs them reads the membership's history.

The simulator's operator opened a restored cluster before its lost cutoffs were saved again, which `cluster open` never does. In seed 359 a tablet came first, and the space closed a second time with nobody to open it.
Making it wait took refused cutoffs out of all seeds, so that was undone. It should open again instead. The seeds sign no seals yet.

`model::cutoffs` in `crates/rules` plays all stories of ten steps on real members. It finds a loss with each of four parts left out. It has no seals and no roles; the node's tests have those.

## What a tester found in the first version

| what | why | now |
|---|---|---|
| `cluster expire` exited with 0 although types had failed | their errors were gathered and never reported | it fails, and names each |
| a lost seal took later grants with it, even with a whole journal | it was judged like its cutoff | a seal deletes nothing, and always comes back |
| a shorter `keep` ended the seal of a cutoff that an absent owner held; a repeated lift barred names, and moved the period of keyed writes | every edit of a rule told the time | only the lift of a standing rule does |
| one node's slow clock refused lifts and seals | the owner that was drawn decided | it takes two |
| a node's folder that was restored after `cluster open` brought a cutoff, which deleted 20 of 20 new objects | a restore's cutoffs were not judged | in an open space the command judges them as a device's, and restores nothing if one fails. A space that has closed again is not checked |
| a tablet sent 400 kB of sealed edits again every few seconds | the pause of contested batches ended at 10 s | their size adds to it, by at most half of the wait so far |
| a tablet brought back the rule that `restore --until` had undone, and the timer deleted all again | only cutoffs are refused | `--until` works only in a separate cluster |

Their cases are in `checks/bugs/cases/seals.py`.

## The second design

Three losses were left, and each was a decision that one owner or one command could not make soundly.

| question | chosen | rejected |
|---|---|---|
| a rule beside a cutoff on an absent owner | both are [claimed](../docs/internals/claims.md#cutoffs-rules-and-grants), and each waits for the other's claim | hearing all three before the save, which stops every lift beside a dead owner and still leaves a window. Claims as rivals by rank: one owner's own edits would wait for each other |
| an edit on an absent owner | no cutoff unless all three answer, if an edit could hold it back | not confirming that edit later, since the feed shows it anyway. A claim for each period that an owner writes in, which would let most expiries go on but is on the path of every write |
| a cutoff from a device | refused also if its periods have been written to since the opening, or the node has restarted and cannot tell | taken only as a repeat. That was built: a tester found tablets of 0.9.0 wrongly in step, and expired objects back for good, after any such restore |
| grants behind a refused cutoff | `cluster open` signs a copy of each, which replaces its original and the copies of what that replaces | losing them, which refuses the work under them. Signing each device's resulting role: a tester had a tablet that missed a promotion return first, and the promotion then did not replace that role |
| more shown edits than a node keeps | the device is never told to give them up, and the space closes once to tell the operator | closing it at each call, from which there is no way out |

Under `--even-if-edited`, the seal was at first left out unless a period from before the rule had objects. A tester's tablet filled one during the run, and lost 10 of 11. Now it is left out only once those periods are gone.

The opening alone proved too little: a tester edited an object between two restores. So an owner also reads the time of each edited object's last change, and refuses if there are too many to read. A clock that is behind can still hide such an edit.

An offer's later edits make no claims while an earlier one waits. Otherwise a sender that goes from owner to owner would hold itself up for ever.

## The third design: a seal names what it covers

Each mend of the second design had added a condition, and each condition had a hole: a restart forgot the opening, a large period could not be read, and a slow clock or an offline edit hid a later one. All were guesses at one question: does this period hold anything that the signer never saw?

| question | chosen | rejected |
|---|---|---|
| how an owner knows that | the seal has each period's digest. That takes no clock and no memory, and holds for any size and any number of restores | digests that `cluster open` signs: every restore would change the space's digest. Closing the space for the operator to judge: far too costly for the usual case |
| a backup that lacks a period's last writes | `cluster restore` tells the nodes the time of its backups, and they note the digests. Those count for later cutoffs | refusing always, which would bring expired objects back more often than before. The times of changes, which devices set. Nodes' folders, whose age nothing proves |
| `--even-if-edited` | dated periods need no evidence, since the next `cluster expire` would take them | signing seals for those too, which would need all three owners |
| an edit at another owner | a [freeze](../docs/internals/claims.md#freezes) that all three have answered | two owners in two-owner mode: the third could still call its edit saved. Holding the offer in the queue, which stops the space's other offers. Freezing at each offer, by which a refused cutoff could hold up writes for ever |
| a device of 0.9.0 whose cutoff may not come back | it is never told to give it up, so it [says that it is not in step](bugs/old-tablet-keeps-a-refused-cutoff.md) | making it reload its members. Even a failed commit only adds to those in memory |

The first build answered `Contested` during the freeze. A device that was enrolled behind the cutoff took that for a verdict on its appeal, and stayed shut out. A case showed it only by taking 30 s longer.

The simulator and a model testing the fix found two more mistakes in it. A freeze's name had the same hash as the claim of an ordinary cutoff, so a crashed owner's cutoff held up all writes of its type. And a freeze was renewed beside a dead owner, where it could never be answered. Now none is made then.

## Costs

- Nothing expires while an owner is away, but under `--even-if-edited`.
- A rule cannot be changed while an absent owner may hold its type's cutoff. Beside any absent owner a lift or a longer `keep` exits with 1, since that may run 0.9.0.
- A cutoff takes one more edit, and two more reads at each owner. An interrupted run leaves writes to the due periods waiting until the next.
- If a lost cutoff is refused, its objects are back until the next `cluster expire`, and the space can close a second time.
- A lost cutoff waits for all three owners. Its device's `sync` waits with it, as does that of a device of 0.9.0 until a refused one's periods have expired again.
- A seal takes 38 bytes more for each period.
- `space retain` reads the whole membership.

## What is left

- An owner that runs 0.9.0 heeds neither seals nor freezes.
- An object cannot both keep a saved edit and stay deleted. Its period and all later ones stay, just as if the edit had come before the expiry.
- Labels, and new or shorter rules, behind a refused cutoff were lost, and are now [signed afresh too](bugs/settings-behind-a-refused-cutoff.md). If a lift is behind it, its objects are back for good. That is the price of never deleting an edit.
- A lift that the journal repeats tells no time, since a second time would move the period of keyed writes.
- Devices of 0.9.0 still use the oldest period after a lift.
- A writer can hold back its type's expiry, by editing an old object or making undated ones, as honest devices do. Those objects have to stay. Later periods stay with them only because a cutoff covers all before it. [None can leave periods out](bugs/dishonest-writer.md#stopping-an-expiry) beside replicas of 0.9.0.
