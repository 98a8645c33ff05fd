# A backup is pruned only on proof

## The problem

A full run replaced the earlier ones if it was of the same restore epoch and had their edits of the members. Each of those two conditions had been
added after a loss. Three more ways past them were then found, and each destroyed the only copy of 20 of 20 objects. In one, disks were rolled back,
which changes neither the epoch nor the members. So no test of circumstances can do.

## Options

| option | outcome |
|---|---|
| mend each guess about epochs | not built: it misses rolled-back disks |
| compare heads, as packs of other epochs were | not built: it trusts that a run with a head has its ancestors, which damage can make untrue |
| take a record that arrives under a known deletion as proof that the deletion was undone | not built. A node omits a dead record only once the deletion is durably indexed, so by the rule a sound cluster can send one |
| ask the cluster for each purge, as it was asked for cutoffs | not built: a second mechanism, whose cost grows with all erasures in every run |
| **compare every id** | chosen. A lacking deletion is one more lacking id, so it also replaces the questions about deleted spaces and cutoffs |

The comparison is made twice. At the end of a full run it brings the news of a loss within the hour. Before removal it covers damage since, and full
runs that 0.9.0 called complete. A full run that falls short is simply left incomplete, so the catalog needs no new field, and the next run compares
again.

The catalog's decoder refuses extra bytes, so 0.9.0 would take a new field for damage. New facts are therefore files beside it: the fork, the lost
payloads and the spare members. Each has a safe meaning when it is absent.

## Costs

- A full run has its spaces read twice more, old and new. Ids take 32 bytes each, up to about 512 MiB. A space of more than 16 million changes is read once for each such share, so that time is quadratic. None of this has been timed.
- Each restore is followed by a full run of all spaces, which doubles the packs for `--undo-days`.
- After a loss that the operator accepts, every run fails until the backup is restored or a new folder is used. Erased data stays in that space's packs meanwhile.

## What is still inferred

- Bytes that fail their checksum go once a full run of their epoch is complete, since their ids cannot be read.
- On a full disk no run can end, so due deletions are applied without the cluster's word that it still has them.
- A rollback is noticed only if it takes the cut out of the log of the owner that is asked. If it is not noticed, no full run replaces anything.
