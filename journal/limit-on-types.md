# The limit on types

A space was said to have at most 4,096 types. Three writers at three owners each added 3,000 at once, and all were saved.
This is why the limit cannot always be exact, and what holds in its place.

## No exact limit fits the other promises

Whether a change is valid follows from it and its ancestors alone, and what is logged is finished. So a type cannot be taken back once
any owner has logged it, and a limit can act only before that. Two histories show that it cannot act exactly there.

1. **A restore.** A backup has 4,000 types. Then 96 more are saved, the cluster is restored, and another writer saves 96 others.
   The devices with the first 96 return. Either saved changes are refused, or the space has 4,192 types. Nothing that the nodes
   could have agreed on helps, since the restore has taken that too.
2. **An owner that falls silent.** A is about to log 3,000 new types, and is cut off. B and C are offered 3,000 others. They cannot tell whether A has logged
   its own, whatever A has told them beforehand. If they accept, and A has, the limit is passed when it returns. If they refuse, and A has not, a space with no types
   has refused 3,000. If they wait, two sound owners do not save.

The first history is a proof: no protocol keeps the limit across a restore. For the second, a review saw a way out: A hands its whole batch to a co-owner first, and the owners agree on an order
of all batches with new types, so that B can finish A's.

## Without restores, it would cost saving a promise

Every way out is a consensus protocol. Suppose that the limit were exact: a batch is refused only if it does not fit beside the saved ones, and two sound owners always decide. Let each owner be offered a batch of 3,000 types of its own,
with a value in it. Then exactly one batch is saved, and every sound owner learns which. So three nodes have agreed on one of their values, although one may stop.

No deterministic protocol does that in every run if messages can take any time (Fischer, Lynch and Paterson, 1985). Saving today needs no such agreement, since any two owners can finish anything. So a first write to a type would get
a wait that no other write has: two sound owners that reach each other, and go on outbidding a third that is slow. Time-outs or chance make such a wait short in practice, as in Paxos, but give it no bound.
It would not be rare, either. An owner cannot skip the agreement while the space is far from the limit, since one batch that it has not heard of can have 4,096 types. And votes would have to outlast wiped disks and changes of map, or wait for those.

So an exact limit can be built only by making saving less available, and would still not hold. It was not built. The limit is there to stop a program that names a type for each object, which the quota does as well.

## Options

| option | why not |
|---|---|
| Each owner may use a third of the room | A lone writer gets 1,365 types in a batch, and the last type can never be added |
| Only the first owner admits types while it is up | A device that reaches only another owner waits for good |
| Owners announce new types in their pings, and count those that they have heard of | One answer is not enough: A asks B, B asks C and C asks A, and each sees two of three. With all answers, it is the second history again. And three writers with 3,000 each all see 9,000, so all are refused |
| No limit | Each type costs every node and device memory, and time in each round. A program that names a type for each object should be stopped early |

## What holds

An owner refuses a new type once it knows of 4,096. Each of three can admit that many unseen by the others, so a space can have up to 12,288, and all of it works.
A device that brings back saved changes after a restore [says so](bugs/own-saved-change-is-refused-past-the-limit-on-types.md), and is held only to that number.

A model that checked this argument saw that it covers only an absent owner and a restore. So while all three answer, [the limit is exact](bugs/owners-pass-the-limit-on-types-together.md).
`large_data/space_past_the_limit_on_types_fails_or_keeps_growing` passes the limit beside an absent owner, and then requires that each owner refuses further types,
that the saved ones can be written to, that a wiped owner refills, and that a new device gets them all.

That case once failed on a loaded machine, where the new device took 40 s. Work that grows with the square of the types was suspected, since each of a device's turns goes over all of them. But a turn takes in all that has come, so a slower one is also a rarer one.
A new device used 0.6 core-seconds for 2,000 types, 1.5 for 4,000, 2.0 for 6,000 and 4.3 for 9,000. With the nodes and the device on one busy core, 6,000 took 4.1 to 5.3 s in ten runs. The 40 s did not show again, and their cause is not known.

## A first sync among 9,000 types is slow

`large_data/space_past_the_limit_on_types…` gives a new device 60 s. It has twice failed on a machine that had two to four times more work than cores.
In one profile, on a busy machine, that sync took 13 s, and 6.5 core-seconds of the device's thread. The top entries were lookups by type, since each turn of a space goes through all its types.
So the time seems to grow faster than their number. Neither the code nor the case was changed.
