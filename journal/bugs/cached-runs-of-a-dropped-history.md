# Cached runs outlasted the history that numbered their types

Never released. It was found by reading, while the manual's list of what empties the cache was being checked against the code.

A run's key names its type by its place in the space's history. Places are given out by name when a history begins, and after that in order of arrival.
A history is dropped after 20 minutes without a device, and nothing told the runs of that. It had not mattered while they lived for 15 s. The cache on disk and the directories keep them for an hour,
so a history that began again could have been given one type's runs for another.

A space that nobody follows is now reset like any other, which drops everything that was made of it. The scenario is
`old_content::a_history_that_is_begun_again_with_its_types_in_another_order_gets_no_run_of_the_last`. No random seed is idle for that long.
