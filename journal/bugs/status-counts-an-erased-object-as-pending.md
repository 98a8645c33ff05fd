# The status counts an erased object as pending, and the list shows it as present

**Found by** 23 of 46,000 seeds, such as 4260. **Fixed** in 0.9.0.

**Cause.** A purge that the device has asked for waits in the outbox until the feed brings its head. It names no parent, so laying it over the index set it beside the old heads.
Only `Local::entry` knew that a purge follows all. The counts, the digest and snapshots were made from the heads before that rule.

**Fix.** The rule is applied where an overlay is stored, so all of them see the same heads.

**Not chosen.** Moving it to `Overlay::add`: an overlay that is moved on with the index does not pass through there.

**Test.** `erasure::the_status_counts_an_object_as_the_list_shows_it…`, with a planted bug.
