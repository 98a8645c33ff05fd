# The last sweeps of 0.9.0

The target was 100,000 seeds that pass on the final code. It is missed: far fewer were run, none of the sweeps had the last commit, and about one in 4,000 fails, against 6 in 100,000 with 0.8.0.
The simulator [could not be made much faster](simulator.md#its-speed-in-090).

| code | seeds | failed |
|---|---|---|
| a0a5b94d, with retention beside restores and wrong clocks on nodes | 0 to 3,999 | 4 |
| 6018b555, which adds deletions that a device asks for ahead of its feed | 4,000 to 49,999 | 77 |
| c61e3c04 and f7cba6af, with some of the fixes for those | 50,000 to 54,799 | 5 |
| five commits from 66d88c51 to c5e64d0b | 54,800 to 60,824 | 1 |
| de6f880f | 2,475 from 60,825 on | 1 |

Up to 3,150 seeds from 52,750 on ran with two looser checks of progress, which were then reverted.

The causes of the 77 are in [bugs](bugs). Some were errors of the checks, and [each changed check was reviewed](changed-tests-0.9.0.md).

| later seed | cause |
|---|---|
| 50300, 51659 | [The check missed objects that had expired](bugs/simulator-misses-objects-that-have-expired.md). |
| 52489 | A head beside its descendant. The fixes for the earlier such seeds turn it. |
| 52540 | Digests agreed late on a thin link, with retention. It passes after [the fix for long memberships](bugs/thin-link-catches-up-late-in-one-seed.md), but its trace was not read for this page, so that may be luck. |
| 54474 | [A hung disk was taken for a slow node](bugs/hung-disk-is-taken-for-a-slow-node.md). |
| 59182 | Open. A tablet with a full disk is answered `Gone` again and again, as when [the rest of a batch waits](bugs/rest-of-a-batch-waits-for-a-hung-disk.md). |
| 62936 | Open. At the limit a tablet is at its seventh pull of the membership. Each takes a round trip of 5 s, and the first two waited 13 and 20 s behind content. The fix for long memberships left pulls by heads as they were. |

## The other families

| family | at 23ee7710 | failed | from c61e3c04 to de6f880f | failed |
|---|---|---|---|---|
| `--logs` | 2,000 | 1 | 2,400 | 0 |
| `--zones` | over 1,300, then stopped | 2 | 472 | 0 |
| `--maps` | between 250 and 1,000, then stopped | 1 | 232 | 0 |

- **`--logs` 1185** waited in vain for a scrub. The seed has the scrub off, and turns it on for one start. The node then set its log apart and started once more, without it. It now stays on until the wait ends.
- **`--zones` 1110 and `--maps` 250** saw an offer that was cut short, as did the seeds in which the simulator joined pieces of two records.
- **`--zones` 1339** missed an object of a type with retention, at the start after a flipped byte, as seed 13408 did.

The last three pass now. They were matched to those causes by their symptoms, and not replayed with one fix alone.

## Planted bugs

Of 241, 222 can share one build, in which an environment variable turns each on. The other 19 need a build each.
The one run of the whole list, when it had 237, caught 211 and missed 8, and ended at a substitution that no longer compiled.

That one and the 19 have since been run, and all are caught. To spare the builds, each of the 19 was put behind the same variable, in the place of its expression or constant. The whole list was not run again.

| missed | since |
|---|---|
| a fetch takes an expired object in the outbox for one that was never saved | Caught. The cutoff came ahead of the answer, so the test now puts 299 edits before it. |
| a move that is cut short is not finished | Caught by a test of the store. |
| a relay sheds only to those that are below their share | Caught by a test of the pool. |
| a relay gets an answer ahead of a revocation | Caught. The operator took so long to find an owner that this was idle again, and flushed at once. Edits now keep it busy. One try still met a flush by chance, so there are three, 20 ms apart. |
| a look-up is answered whoever asks | Caught, as "a sounding is answered whoever asks". A look-up needs a session and is checked again after its read. A sounding has only this check, and had no test. |
| an owner that is far behind takes heads from one that lacks its own | Caught. Heads that do not add up are never shown, and waiting for 20 s did not change that. The test now looks at a second space too, in which they do add up. |
| a pending object takes a change ahead of its heads | Caught by a scripted test that there already was. |
| a round that has outlasted the history keeps a goal of its own | **Still missed,** so `plant-bugs` fails. |

The last may be no bug. Its scenario counts the runs that a node makes from its store, and in every variant the node made fewer with the "bug":

| tablets | with the goal moved | without |
|---|---|---|
| 8 at 150 kbit/s, 0.5 s apart | 158 | 119 |
| 24 at 150 kbit/s, 0.2 s apart | 179 | 163 |
| 24 at 250 kbit/s, 0.2 s apart | 239 | 190 |
| 10 at 150 kbit/s, 2 s apart | 433 | 259 |

These are small spaces, and runs differ in cost. Measure `session/renewing.rs` at full size, and remove the move if it gains nothing there either.

## The last sweep

At 233561f6, 2 of the seeds from 64,000 to 68,999 failed. 67202 is the batch that waits on a full disk, and 64069 is [a new wrong answer](bugs/saved-batch-is-refused-to-a-revoked-tablet.md).
