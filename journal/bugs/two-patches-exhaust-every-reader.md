# Two small patches make every reader run out of memory

**Found by** a model testing the limits.

**Symptom.** Two concurrent patches, each with 25,000 fields under one name of 64 KB, took over 3 GB to read on every device, even after the object was deleted.

**Cause.** Each conflict has its whole path. And conflicts were worked out before the tombstone was looked at.

**Fix.** The value is merged first, and a deleted object's conflicts are not sought. Each top-level field's conflicts may take four times the memory of the writes in it, and 64 KB. Past that it has one conflict, with each change as a side. That repeats nothing, hides no edit, and is settled by the usual rule.

Two other ways were weighed. Sharing paths in memory only moves the gigabytes to the answer. An error would leave the object unreadable, and so nobody could settle it. The allowance depends on the fork alone, so all replicas list the same.

**Test.** `conflicts::a_list_of_conflicts_is_never_many_times_as_large_as_its_patches`.

**Left.** Parsed JSON still takes up to a hundred times its text, as for 4 MiB of `[{"v":1},…]`.
