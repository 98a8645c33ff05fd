# A walk kept only its spare blocks

Never released. In two random seeds with tiny directories, a tablet's `sync` did not end while its node made thousands of walks.

A walk goes back further than the cursor that it is for, since others may come with earlier ones. If it found more than a directory holds, it kept the oldest blocks.
Those could all be spare, so the waiting run took another walk, and an eviction in between began it all again. At the default sizes that takes six million spare changes of one type.

A walk that has reached its cursor now stops at half of that memory. In `old_content::a_walk_that_finds_more_than_a_directory_holds_keeps_what_is_waited_for`, the first run had taken 14 walks, and now takes 2.
