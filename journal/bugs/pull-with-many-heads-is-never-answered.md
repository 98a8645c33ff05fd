# A pull that names many heads is never answered

**Found by** a model testing how nodes serve devices.

**Symptom.** A tablet with 150 pinned objects of 900 heads each missed one edit to each. They stayed pending for good, and the connection was reset again and again.

**Cause.** A pull was sized by its answer alone, and named every held head. At 131,072 heads it passed the limit on a device's frame.

**Options.** Cutting pulls by bytes does nothing for one object with that many heads. Naming only some of them is safe, but the node then sends all that those do not cover,
which is most of the history, and again after each cut. The node's search from many heads was also quadratic: each round trip took it 1,024 changes back, and carried all the heads both ways.

**Fix.** Pulls are cut by bytes, and one never names more than 128 heads of a tree. Past that the device says how many changes it holds, since all replicas have nearly one order, and
goes further back if the answer lacks parents (`replica/src/stream/fill/guesses.rs`). It also names 16 heads that it lacks. The answer ends at the last of those,
which keeps it within the device's known heads: a bare range of changes would not be. Another 16 of its own show whether a restored cluster has lost content.

**A bug in that fix,** found by a model testing thin links. Live changes are stored in a pending tree if their parents are held, so the count overshoots. The device forgot its setback whenever that count changed, and at each cut.
An object with 200 heads then stayed pending for as long as it was edited, or for good on a link that was cut every 10 s. Now the device remembers across sessions how far in the order its answers have got,
and uses the count only when it knows nothing else. Its setback starts afresh only once it has got past the place where it failed.
The test of that also showed that parts of 96 KiB were mostly lost to cuts, so on a thin link they now take about a second.

**Cost.** Where two orders differ far back, changes that are held come again.

**Tests.** Those about pulls and about an object with many heads in `crates/sim/tests/scenarios/large_data.rs`, and `large_data/pull_that_names_many_heads_is_never_answered` in `checks/bugs`.
