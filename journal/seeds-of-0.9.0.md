# The last sweeps of 0.9.0

The target was 100,000 seeds that pass. It is missed: fewer were run, and about one in 600 fails, against 6 in 100,000 with 0.8.0.

| code | seeds | failed |
|---|---|---|
| a0a5b94d, with retention beside restores and wrong clocks on nodes | 0 to 3,999 | 4 |
| 6018b555, which adds deletions that a device asks for ahead of its feed | 4,000 to 49,999 | 77 |

[The known issues](../KNOWN-ISSUES.md) list all 77, and seed 50197 from a thousand that was not finished. None is mended. The families `--logs`, `--zones` and `--maps` were not swept.
Eleven threads on a busy machine ran 5 to 9 seeds a second.

## Leads

These come from traces and from reading the code. None has been confirmed by a fix.

- **Counts (23 seeds).** The four traces that were read all have erasures, and count one object as pending that the list shows as present. `Local::entry` gives a tree with a queued purge that purge as its only head.
  `Overlay::add` replaces only a change's parents, and `TypeOverlay::replace` counts from its result. Try moving the rule into `Overlay::add`.
- **A read of an erased object (7591).** `payload` answers from the outbox and the refused list before it looks for a purge.
- **A missing object.** In 13408 the tablet had a flipped byte in its content, and failed at its next start. It may have lost the cutoff by which the check excuses the object. In 7117 there is no such damage.
- **A head beside its descendant.** In 6333 it follows a restore, on a type that was deselected while writes to it were queued. 7861 has no restore.

## Planted bugs

Of 237, 217 now share one build, in which an environment variable turns each on. The others need a build each.
One run caught 211 and missed 8. It ended at a substitution that no longer compiled, so 18 have no result.

| missed | since |
|---|---|
| a fetch takes an expired object in the outbox for one that was never saved | The cutoff came ahead of the answer. The test now puts 299 edits before it, and fails with the bug. |
| a move that is cut short is not finished | It names a test of the store, which has not been run against it. |
| a relay sheds only to those that are below their share | It names a test of the pool, which has not been run against it. |
| a relay gets an answer ahead of a revocation | Open. In the scenario the owner sends the revocation before the read runs. |
| a look-up is answered whoever asks | Open. The node also drops a read whose session has ended, which seems to hide the bug. |
| a round that has outlasted the history keeps a goal of its own | Open. |
| an owner that is far behind takes heads from one that lacks its own | Open. |
| a pending object takes a change ahead of its heads | Open. |
