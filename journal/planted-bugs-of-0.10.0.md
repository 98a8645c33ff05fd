# Planted bugs of 0.10.0

Many fixes had gone in since all planted bugs were last run. At 50032ee7 all 273 ran, and 261 were caught: 51 by random seeds, within the first 50, and 210 by their named tests.

## Six were missed by their tests

| bug | why | now |
|---|---|---|
| an answer is stored although the index has passed it | A look-up is dropped once the index has passed its barrier, so the test's answer never got that far | A new scenario gives a pin's look-up an outdated answer |
| a second copy is taken for an orphan while its batch waits | The node also remembers by itself that the batch is under way | A new scenario restarts that node |
| a device offers back a period that the node lacks | An upgraded node puts such a comparison off | The scenario also counts the device's comparisons |
| a sync on a link that is not measured waits among the catch-ups | It takes 2.5 s against 1.1 s, and the test allows 3 s | A new scenario allows the first sync 2 s |
| a former owner does not say that it keeps a copy | Its scenario had been renamed, so no test ran | The name is mended, and `cargo test` checks that each scenario exists |
| a round that has outlasted the history keeps a goal of its own | See below | Replaced by "merged heads start after the cursor" |

The last one costs only scans, and no longer measurably. With twelve settings of link, load and spacing, eight joining tablets took 89 to 317 runs with the bug and 81 to 392 without. Neither was always the lower.
Giving each goal an edge of its own was not caught either. So `old_heads::rounds_that_outlast…` no longer shows that scans are shared. It takes a larger crowd to tell whether they are.

## Six were not caught by the first seeds

Each got about 150 s of a core, and not the 3,000 seeds that the script allows. So it is not known whether the seeds would catch them. An existing test catches each, and the list now names that.

- A node whose disk hangs keeps its links.
- A device's metadata is not read from its spare.
- An index is trusted although its files disagree.
- A repeat is called saved by its record alone.
- A node without room goes on beside a single copy.
- A retry offers what a discard has left of a batch.

The script has since caught all twelve as they are now listed, and one that was added.
