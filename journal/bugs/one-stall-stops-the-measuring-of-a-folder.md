# One stall stops the measuring of a folder for minutes

**Found by** [a test that failed by chance](../flaky-tests.md#a-pause-of-a-hundred-stalls).

**Symptom.** A box went far past its disk budget and gave nothing up, or went on saying that it was past it. A node's figure for its folder could be as old.

**Cause.** The pause after a measuring was a hundred times as long as that had taken, up to five minutes. A stall of 0.3 s in the walk of a few dozen files thus cost 30 s.

**Fix.** The pause is also at most 10 ms for each file.

**Cost.** A folder whose files take over 0.1 ms each to measure costs more than 1% of a thread, if it has fewer than 30,000.

**Test.** `disk_use::tests::a_stall_in_one_measuring_does_not_put_off_the_next` in `crates/server`.
