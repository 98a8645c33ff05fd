# A node that is far behind reports a digest that it has only copied

**Symptom.** None from outside, which is the trouble. The promise is that replicas report the same digest within 60 s. A far-behind or wiped owner passed on its peer's sums, so the check compared a number with itself.
A head that came wrong, or never came, changed nothing. A wiped owner even installed those sums as its index's own.

**Fix.** The taker computes (`crates/store/src/copy/tally.rs`). A wiped owner adds up every entry. One that is far behind notes its own index when it asks, and for each entry that comes takes out its old heads and adds the new.
The giver's sums only check the result.

| choice | why |
|---|---|
| A snapshot of the own index, not the live one | The streams go on indexing, so "the old heads" would move under the sum. The snapshot keeps the index's runs of that moment on disk until the node has caught up. |
| The cursor of the *fsynced* log | The first version used the furthest cursor. On a full disk the records behind it never reach the index, so the sums could not have agreed. |
| If the sums differ, ask for every head | The own index can lack a change before the cursor, such as one that waits for a parent, or have one that the giver has yet to index. Starting from nothing always adds up, and costs only time. |
| The heads in memory, 72 bytes each | A later change has to take out the heads before it. The file that had them was never read, could not be written on a full disk, and is gone. Looking them up in a copy's own file would read most of it in each round. |
| Keep `digests-0` and `digests-1` | Deleting them was planned. But the manual promises that the digest does not go back at a restart, and what they hold is now the node's own result. |

**Cost.** `cargo bench -p instep-store -- node`, 3M objects, every head sent, one thread, one run on a loaded machine. The target for any absence is 15 s.

| | CPU | for each tree |
|---|---|---|
| over the own index, in which about half the trees had other heads | 3.9 s | 1.3 µs |
| from nothing, as a wiped owner | 2.2 s | 0.74 µs |

A wiped owner's digest took 1.2 s before, so it should now come about 2 s later; that was not timed on real nodes. Spreading types over threads was not tried, since the target is met on one.

**Test.** In `crates/store/tests/store/copying.rs`: one bit of one head is flipped on its way, and no digest is shown. `far_behind::it_computes_its_digest…` in the simulator counts bytes, since a wrong sum would otherwise hide behind the second try. It has a planted bug.
