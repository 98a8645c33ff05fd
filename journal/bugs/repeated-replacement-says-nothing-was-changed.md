# A repeated `replace-node` said that nothing was changed, and advised `--accept-loss`

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** The map was chosen and copying. Another node had restarted, and had yet to read the one that was leaving, which was up. The command, repeated to watch, failed. The change ended by itself.

**Cause.** The check that the leaving node can be spared came before the look at what the cluster had chosen.

**Fix.** That check is made only while there is something to refuse. Watching still fails, with "the change cannot end", if the leaving node is down and waited for (`cli/src/operate/cluster/reshape.rs`).

**Test.** `a_repeated_replacement_does_not_say…` in `crates/cli/tests/operate.rs`.

**Cost.** None.
