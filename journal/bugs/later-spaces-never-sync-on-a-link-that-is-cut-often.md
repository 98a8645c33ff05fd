# Later spaces never sync on a link that is cut often

**Found by** a model testing devices on thin links.

**Symptom.** Of 50 spaces at 20 kbit/s, with a cut every 10 s, 32 lacked their one new order after 150 s.

**Cause.** After each cut all spaces subscribed at once, in the same order. The subscriptions alone took 15 s of the link, and their first rounds 30 s.

**Fix.** A subscription is compressed. After two cuts in a row have met spaces that were not through, the spaces take turns, the one that has waited longest first.

**What failed.** Taking turns from the first such cut on delayed a change of address on a good link, which a scenario caught. And a turn that timed out was at first taken for one that was through.
On real processes, where the link had been fast before, all 50 timed out before each cut, so no cut ever met a turn. Only the case in `checks/bugs` showed that.

**Test.** `cuts::every_one_of_many_spaces_gets_its_turn` in `crates/replica`.

**Cost.** After two such cuts, a return takes one more round trip for each doubling of the number of spaces. Dials do not take turns, so a device whose spaces lie on dozens of nodes still dials them all after each cut.
