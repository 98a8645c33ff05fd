# A cut that fails is never taken

**Found by** two models, each reading the code for why [two tablets were in step with a wrong digest](../record-check-of-0.10.0.md). It has that symptom, but nothing shows that it was that run's cause.

**Symptom.** The tablets of one node lack the space's last changes, and get fresh beats, until its next change or barrier.

**Cause.** A flush forgot that a space had changed even if it could take no cut, since "the sessions are about to end". They end only if one looks while the node may not answer, and idle ones look once a beat.

**Fix.** The space stays due until it has its cut. A cut that a change follows also [ages](in-step-on-heads-from-before-a-partition.md) now, whether or not another is taken.

A ring likewise noted the membership as sent without looking at how far its cut reached. No way to a shorter cut was found, but it now notes only what it has sent. No test can fail without that: an owner takes a new cut after any change, and a relay shows changes only with their cut. An assertion of it held in the scenarios of relays, rights and recovery.

**Read with no find.** A lost cutoff that a device keeps in memory, a period that comes back after it was dropped, and a new type in an expired period's place.

**Test.** `the_last_change_reaches_a_tablet…` in `crates/feed/tests/widening.rs`. **Cost.** None.
