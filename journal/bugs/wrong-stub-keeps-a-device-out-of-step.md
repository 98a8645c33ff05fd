# One stub that is wrong under a right checksum keeps a device out of step

**Found by** a review of what the scrub finds late. Only a fault of memory or of the software makes such a stub.

**Symptom.** Once the object changed, the digest differed for good, and the device listed the whole type from one node after another. If the object was held, each read of it failed. Both lasted until the scrub's slow pass ended: two days at 3M objects.

**Cause.** Replacing a stub takes its heads out of the type's sum, and wrong heads leave the sum wrong. A comparison sees only entries, which agreed. And a read whose heads did not fit the history told nobody.

**Fix.** Either has the type counted again at full speed: a digest that still differs after three passes, or a history whose sound records do not fit its heads. The comparison then mends the entry.

**Cost.** Lists fail for the seconds of that count, as after any damage to the index.

**Test.** `comparing::a_stub_that_is_wrong_under_a_right_checksum…` in the simulator.

**A skipped object that does not change** kept its wrong heads until the pass came.
Nothing else on the disk differs, so whatever finds the stub has to read it, and to read a share of the entries finds it with that chance. To read it is not enough either: the only other record of its heads is the type's sum, which takes every entry.
A node knows them, but reads work offline. A checksum in each stub would only be one more under which it could be wrong. So the time is that of a whole pass.

That was once given as a proof that nothing can be done, and a model refuted it. The two days are only the scrub's pace of 30 entries a second. `verify` checked 300,001 skipped objects in 0.40 s (one run, with the folder in memory), so a pass over those each hour would take about 0.1% of a core at 3M.

**Fix.** A second tally reads only the index, a 2,048th of it in each step of the scrub, and so all of it in 55 minutes. It mends nothing, but has a type that differs counted again. It starts at opening in a store of 10,000 trees or more, and never in one whose slow pass is shorter than that.
Sharing the slow pass's own tally was rejected: that pass would then have skipped the content of pinned objects.

**Cost.** By the figure above, 2 ms of each step at 3M objects, which a local call can wait for. No tally outlasts the process, so a device that is never open for an hour checks only the start of a very large index.

**Tests.** `spares::one_wrong_stub_among_many…` and the one after it, in `crates/store`.
