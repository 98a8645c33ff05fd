# Payloads lost while a node was down, and a log set apart, raised no alert

**Found by** a model testing the operator's tools, as what was left of [damaged payloads raising none](damaged-payloads-raise-no-alert.md).

**How it showed.** A stopped node lost all 30 payload files, and fetched them again at its start without a word. And a log that was damaged past its parity was set apart, refilled and deleted between two scrapes.

**Cause.** A start takes every absent payload for one that has yet to come. And only a gauge told of a log that is set apart.

**Fix.** A start counts the payloads that it does not find, and what exceeds the ledger's count goes to `repaired_trees_total` and the log (`node/src/payloads/stocktaking.rs`).
The alert also watches a new counter, `damaged_log_bytes_total`. It counts bytes, since counters start again when the node reopens its folder, and a second 1 after a first would show no increase.

**A lead that led nowhere.** A false "payload has gone" was once reported. In 1,400 seeds every such warning followed a loss that had been dealt. By reading, a disk that cannot say whether it has a file also raises it.

**Tests.** `damage::a_start_counts_the_payloads_that_have_gone…` and `a_log_that_was_set_apart_is_still_counted…`.

**Cost.** One more metric.
